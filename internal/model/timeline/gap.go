package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A Gap is a time that no clock of a network survived, from the last that it had told to the first of its next era.
type Gap struct{ From, To Instant }

// ByWallClocks returns the gap's length if the labels are right, which nothing proves.
func (g Gap) ByWallClocks() time.Duration { return g.To.Label().Sub(g.From.Label()) }

// Gaps returns those of a network whose length is unknown, newest first.
func (o *Order) Gaps(network string) (gaps []Gap) {
	if o == nil {
		return nil
	}
	for era, crossings := range o.home {
		for _, c := range crossings {
			if era.Network == network && c.OneWay && c.B == era && o.cone(c.A, c.B) == nil {
				gaps = append(gaps, Gap{Instant{c.A, c.Sent}, Instant{c.B, c.Latest}})
			}
		}
	}
	// Each store may have told of one gap, some from an older era or later on. The narrowest account stands for the rest.
	slices.SortFunc(gaps, func(a, b Gap) int { return cmp.Or(b.From.compare(a.From), a.To.compare(b.To)) })
	narrowest := gaps[:0]
	for _, g := range gaps {
		if len(narrowest) == 0 || g.To.Era <= narrowest[len(narrowest)-1].From.Era {
			narrowest = append(narrowest, g)
		}
	}
	return narrowest
}

func (t Instant) compare(u Instant) int {
	return cmp.Or(t.EraKey.compare(u.EraKey), cmp.Compare(t.MS, u.MS))
}

// gapSlack is by how much a gap may seem to end before it began, since both ends are bounds.
const gapSlack = 2 * time.Second

// Bounded returns the crossing which says that a gap lasted at most some time. Nothing can take a crossing
// back, so the wall clocks must bear it out. They alone would not do, since a power cut can set them all back.
func (g Gap) Bounded(most time.Duration) (Crossing, error) {
	switch shown := g.ByWallClocks(); {
	case shown < -gapSlack:
		return Crossing{}, fmt.Errorf("the stores' wall clocks went back by %s in this gap, so they bear out no length", -shown.Round(time.Second))
	case most <= 0 || most < shown:
		return Crossing{}, fmt.Errorf("by the stores' wall clocks this gap lasted %s", max(shown, 0).Truncate(time.Second)+time.Second)
	}
	c := Crossing{A: g.From.EraKey, B: g.To.EraKey, Sent: g.From.MS, Back: g.From.MS + most.Milliseconds(), Earliest: g.To.MS, Latest: g.To.MS}
	return c, c.Check()
}
