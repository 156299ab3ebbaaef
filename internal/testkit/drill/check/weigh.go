package check

import (
	"cmp"
	"math"
	"slices"

	"example.org/entente/internal/model/record"
)

const numberHalfLifeMS = 10 * 60_000

// halvings is how often each counted claim's weight halves in step 6.
func (m *Model) halvings(counted []*claim, r rule) map[*claim]int64 {
	k, halvings := m.coarse(), map[*claim]int64{}
	all := greatest(counted, k.earliest)
	for v, same := range groupBy(counted, func(c *claim) record.Value { return c.value }) {
		graver := greatest(where(counted, func(y *claim) bool {
			return r.isNumber(v) && r.isNumber(y.value) && r.caution(y.value, v) < 0 && !r.agrees(v, y.value)
		}), k.earliest)
		for _, x := range same {
			halvings[x] = max(k.lead(all, all, x)/r.HalfLife.Milliseconds(), k.lead(graver, all, x)/numberHalfLifeMS)
		}
	}
	return halvings
}

// winsByFading is the test of faded numbers in step 8. It leaves the weights as they were.
func (m *Model) winsByFading(counted []*claim, r rule, leader record.Value) bool {
	k, halvings := m.coarse(), m.halvings(counted, r)
	defer m.weigh(counted, m.halvings(counted, r))
	for _, x := range counted {
		if r.caution(x.value, leader) < 0 && !r.agrees(x.value, leader) {
			halvings[x] = k.leadOf(counted)(x) / r.HalfLife.Milliseconds()
		}
	}
	m.weigh(counted, halvings)
	return r.decide(counted, false, leader) != "margin"
}

// weigh is the rest of step 6.
func (m *Model) weigh(counted []*claim, halvings map[*claim]int64) {
	for _, own := range groupBy(counted, func(c *claim) [2]string { return c.witness }) {
		values := groupBy(own, func(c *claim) record.Value { return c.value })
		for _, same := range values {
			for _, c := range same {
				c.weight = m.Treaty.Classes[c.class].Weight * c.confidence * 10 >> halvings[c]
			}
			heaviest := slices.MaxFunc(same, func(a, b *claim) int {
				aFrom, aTo := m.bounds(a)
				bFrom, bTo := m.bounds(b)
				return cmp.Or(cmp.Compare(a.weight, b.weight), a.class-b.class, cmp.Compare(a.Network, b.Network),
					cmp.Compare(a.Stamp.Era, b.Stamp.Era), cmp.Compare(aTo, bTo), cmp.Compare(aFrom, bFrom), byName(b, a))
			})
			vote := heaviest.weight
			for _, c := range same {
				c.weight, c.share = 0, 0
			}
			heaviest.weight, heaviest.share = vote/int64(len(values)), vote/int64(len(values))
			if heaviest.value == m.ruleFor(heaviest.Thing, heaviest.Attribute).values(own)[0] {
				heaviest.weight = vote
			}
		}
	}
}

// mayBeStale is the test of unknown age in step 10. It leaves the weights as they were.
func (m *Model) mayBeStale(counted []*claim, r rule, shown record.Value) bool {
	k, halvings := m.coarse(), m.halvings(counted, r)
	defer m.weigh(counted, m.halvings(counted, r))
	split := groupBy(counted, func(c *claim) bool { return r.caution(c.value, shown) < 0 && !r.agrees(c.value, shown) })
	newest := greatest(split[true], func(c *claim) (int64, bool) {
		if to, ends := k.latest(c); ends {
			return to, true
		}
		return math.MaxInt64, true
	})
	vague := slices.ContainsFunc(counted, func(c *claim) bool {
		from, starts := k.earliest(c)
		to, ends := k.latest(c)
		return !starts || !ends || to-from > numberHalfLifeMS
	})
	numbered := slices.ContainsFunc(split[true], func(c *claim) bool { return r.isNumber(c.value) })
	for _, x := range split[false] {
		halfLife := r.HalfLife.Milliseconds()
		if vague && numbered && r.isNumber(x.value) {
			halfLife = min(halfLife, numberHalfLifeMS)
		}
		for era, to := range newest {
			from, starts := k.earliest(x)
			switch floor, related := k.Floor(x.era(), from, era); {
			case !isAnchor(era, newest):
			case !starts || !related || to == math.MaxInt64:
				halvings[x] = 63
			case era.Network == x.era().Network:
				halvings[x] = max(halvings[x], (to-floor+k.LostSince(era, floor))/halfLife)
			default:
				halvings[x] = max(halvings[x], (to-floor)/halfLife)
			}
		}
	}
	m.weigh(counted, halvings)
	warier, rest := r.strength(split[true]), r.strength(split[false])
	if r.hazard(shown) {
		return vague && (warier >= max(1, rest) || 100*rest < int64(r.Margin)*warier)
	}
	hazards := r.strength(where(counted, func(c *claim) bool { return r.hazard(c.value) }))
	return warier >= max(1, rest) || vague && (100*rest < int64(r.Margin)*warier || rest < 4*hazards)
}
