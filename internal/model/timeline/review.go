package timeline

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// Tightening is how much a crossing must narrow one side of the cone to be
// worth a new policy version.
const Tightening = 30 * time.Second

// TighteningEach is that for each other member of the treaty, where it comes to more. The pairs grow with the square
// of the members, and so each member records no more crossings in all than it would with three others.
const TighteningEach = Tightening / 3

// Wants reports whether a crossing is worth recording. Between networks it is
// at the first contact of its two eras, if it breaks the cone, or if it tightens
// the cone by Tightening. At home it is if it relates what was not related.
func (o *Order) Wants(c Crossing) bool { return o.WantsAmong(c, 1) }

// WantsAmong is Wants for a network whose treaty has so many other members.
func (o *Order) WantsAmong(c Crossing, others int) bool {
	if o == nil {
		return true
	}
	if c.A.Network == c.B.Network {
		return o.cone(c.B, c.A) == nil || !c.OneWay && o.cone(c.A, c.B) == nil
	}
	met := func(held Crossing) bool { return held.A == c.A && held.B == c.B }
	if !slices.ContainsFunc(o.between[c.A.Network][c.B.Network], met) {
		return true
	}
	tightening := max(Tightening, TighteningEach*time.Duration(others))
	for _, c := range []Crossing{c, c.reversed()} {
		r := o.cone(c.A, c.B)
		// What counts is the effect: contrary evidence may keep the cone wide whatever is added.
		with, _ := o.direct(c.A, c.B, c)
		if r.cone(c.Sent) > c.Latest || with.cone(c.Back)-r.cone(c.Back) >= tightening.Milliseconds() {
			return true
		}
	}
	return false
}

// Alarms says, in order, what the evidence shows to have gone wrong.
func (o *Order) Alarms() []string {
	if o == nil {
		return nil
	}
	o.alarmsFound.Do(func() { o.alarms = o.findAlarms() })
	return slices.Clone(o.alarms)
}

func (o *Order) findAlarms() (alarms []string) {
	for era := range o.caps {
		alarms = append(alarms, fmt.Sprintf("%s signed a stamp ahead of its own time: %s is capped", era.Network, era))
	}
	for era, ceilings := range o.ceilings {
		for _, c := range ceilings {
			alarms = append(alarms, fmt.Sprintf("%s holds stamps of %s that are ahead of the cone", c.Witness.Network, era))
		}
	}
	networks := slices.Sorted(maps.Keys(o.between))
	for i, a := range networks {
		for _, b := range networks[i+1:] {
			if o.broke(a, b) {
				alarms = append(alarms, fmt.Sprintf("the crossings of %s and %s do not fit the drift cone: a clock broke", a, b))
			}
		}
	}
	slices.Sort(alarms)
	return slices.Compact(alarms)
}

// broke reports whether the newest eras of two networks are related by crossings that contradict each other.
func (o *Order) broke(a, b string) bool {
	if len(o.between[a][b]) == 0 {
		return false
	}
	_, breaks := o.direct(o.newest(a), o.newest(b))
	return breaks > 0
}

// newest returns the greatest era of a network that has met another network.
func (o *Order) newest(network string) EraKey {
	era := EraKey{Network: network}
	for _, crossings := range o.between[network] {
		for _, c := range crossings {
			era.Era = max(era.Era, c.A.Era)
		}
	}
	return era
}

// String names the era by its network and label.
func (k EraKey) String() string {
	return fmt.Sprintf("%s's era of %s", k.Network, k.Era.Label(0).Format(time.RFC3339))
}
