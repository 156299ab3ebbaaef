package timeline

import (
	"cmp"
	"slices"
)

// A Gap is a time that no clock of a network survived, from the last that it had told to the first of its next era.
type Gap struct {
	From, To Instant
	Measured bool // by the counters of machines that stayed up
}

// Gaps returns those of a network, newest first.
func (o *Order) Gaps(network string) (gaps []Gap) {
	if o == nil {
		return nil
	}
	for era, crossings := range o.home {
		for _, c := range crossings {
			if era.Network != network || !c.OneWay || c.B != era {
				continue
			}
			measured := slices.ContainsFunc(crossings, func(m Crossing) bool { return !m.OneWay && m.A == c.A && m.B == c.B })
			if measured || o.cone(c.A, c.B) == nil {
				gaps = append(gaps, Gap{Instant{c.A, c.Sent}, Instant{c.B, c.Latest}, measured})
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
