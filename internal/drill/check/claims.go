package check

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"entente/internal/record"
	"entente/internal/treaty"
)

// A Held is an observation as a network exports it.
type Held struct {
	Observation
	Stamp record.Stamp
}

// A Model is docs/verdict.md written out plainly, with no thought for speed. It
// leaves out rulings and revocations, which no drill makes, and the folding of
// copies, which an export has done.
type Model struct {
	Treaty *treaty.Treaty
	Order  Order
	// ManyEras says that a retry may have been stamped in two eras of one network.
	// An export shows one copy, so it cannot tell replaced claims from superseded ones. See unsure.
	ManyEras bool
}

// A claim is an observation on its way through the steps.
type claim struct {
	*Held
	witness    [2]string // its source, or a bulletin's issuer
	class      int       // -1 if unmapped
	confidence int64
	role       string
	weight     int64

	outnumbered bool // only its reading or its arrival keeps it from being superseded
	doubted     bool // flagged reads-later or arrived-later
}

func (c *claim) lineage() string {
	switch {
	case c.Extra.Repeats != "":
		return "repeat"
	case c.Extra.Bulletin != "":
		return "bulletin"
	}
	return "first-hand"
}

func (c *claim) era() Era { return Era{c.Network, c.Stamp.Era} }

func (c *claim) bounded() bool { return c.Stamp.Earliest != record.NoEarliest }

func groupBy[K comparable](claims []*claim, key func(*claim) K) map[K][]*claim {
	groups := map[K][]*claim{}
	for _, c := range claims {
		groups[key(c)] = append(groups[key(c)], c)
	}
	return groups
}

func where(claims []*claim, keep func(*claim) bool) (kept []*claim) {
	for _, c := range claims {
		if keep(c) {
			kept = append(kept, c)
		}
	}
	return kept
}

func left(claims []*claim) []*claim {
	return where(claims, func(c *claim) bool { return c.role == "" })
}

func give(role string, claims []*claim) {
	for _, c := range claims {
		c.role = role
	}
}

// giveUnlessAll gives a role to the claims that fit, unless all do.
func giveUnlessAll(role string, claims []*claim, fits func(*claim) bool) {
	if some := where(claims, fits); len(some) < len(claims) {
		give(role, some)
	}
}

// bound returns one end of a claim's stamp in milliseconds, if it has that end.
func (m *Model) bound(c *claim, ticks int32) (int64, bool) {
	ms := int64(ticks) * tickMS
	if limit, capped := m.Order.Cap(c.era()); capped {
		ms = min(ms, limit)
	}
	return ms, ticks != record.NoEarliest && ticks != record.NoLatest && c.Stamp.Earliest <= c.Stamp.Latest
}

// leadOf returns the lead of a set over any claim.
func (m *Model) leadOf(set []*claim) func(x *claim) int64 {
	newest := map[Era]int64{} // Floor rises with time, so each era's newest stands for the era
	for _, y := range set {
		if ms, ok := m.bound(y, y.Stamp.Earliest); ok {
			if before, seen := newest[y.era()]; !seen || ms > before {
				newest[y.era()] = ms
			}
		}
	}
	anchor := func(e Era) bool {
		higher := 0
		for other := range newest {
			if other.Network == e.Network && other.ID > e.ID {
				higher++
			}
		}
		return higher < 4
	}
	return func(x *claim) (lead int64) {
		latest, bounded := m.bound(x, x.Stamp.Latest)
		for era, ms := range newest {
			if floor, related := m.Order.Floor(era, ms, x.era()); bounded && related && (era == x.era() || anchor(era)) {
				lead = max(lead, floor-latest)
			}
		}
		return lead
	}
}

// claims is step 1. Those that it leaves without a role are the inputs.
func (m *Model) claims(held []Held) []*claim {
	var all []*claim
	for i := range held {
		c := &claim{Held: &held[i], class: -1, confidence: int64(cmp.Or(held[i].Confidence, 100))}
		c.witness = [2]string{c.Network, c.Source}
		for _, member := range m.Treaty.Members {
			for _, level := range member.Levels {
				if member.Name == c.Network && level.Name == c.Level {
					c.class = level.Class
				}
			}
		}
		all = append(all, c)
	}
	type key struct {
		era                                           Era
		source, boot, lineage, authority, level, name string
		value                                         record.Value
	}
	for k, group := range groupBy(all, func(c *claim) key {
		k := key{era: c.era(), source: c.Source, boot: c.Boot, lineage: c.lineage()}
		if k.lineage == "bulletin" {
			k.authority, k.level, k.name, k.value = c.Authority, c.Level, c.Extra.Bulletin, c.Value
		}
		return k
	}) {
		// From the highest number down, the claim that supersedes is met soonest.
		slices.SortFunc(group, func(a, b *claim) int { return cmp.Compare(b.Seq, a.Seq) })
		give("superseded", where(group, func(x *claim) bool {
			return slices.ContainsFunc(group, func(y *claim) bool {
				if k.lineage == "bulletin" {
					return y.Seq < x.Seq && y.Stamp.Latest <= x.Stamp.Latest
				}
				outnumbers := y.Seq > x.Seq && y.Stamp.Earliest >= x.Stamp.Earliest
				x.outnumbered = x.outnumbered || outnumbers
				arrivedAfter := x.Stamp.Latest > y.Stamp.Earliest && (y.bounded() || x.Stamp.Latest > y.Stamp.Latest)
				return outnumbers && y.ObservedAt >= x.ObservedAt && (x.bounded() || !arrivedAfter)
			})
		}))
	}
	return all
}

// replaceOlder is step 3.1, and step 3.3.
func (m *Model) replaceOlder(claims []*claim) {
	lead := m.leadOf(claims)
	giveUnlessAll("replaced", claims, func(c *claim) bool { return lead(c) > 0 })
}

// latestOfSources is step 3.
func (m *Model) latestOfSources(claims []*claim) {
	for _, told := range groupBy(claims, func(c *claim) [3]string { return [3]string{c.Network, c.Source, c.lineage()} }) {
		for _, session := range groupBy(told, func(c *claim) string { return c.Boot }) {
			give("replaced", where(session, func(c *claim) bool { return c.outnumbered }))
			m.replaceOlder(left(session))
			highest := slices.MaxFunc(left(session), func(a, b *claim) int { return cmp.Compare(a.Seq, b.Seq) })
			give("replaced", where(session, func(c *claim) bool { return c.Seq != highest.Seq }))
		}
		m.replaceOlder(left(told))
		lead := m.leadOf(told)
		for _, x := range told {
			newest, cameLast := int64(record.NoReading), !x.bounded()
			higher := where(told, func(y *claim) bool { return y.Boot == x.Boot && y.Seq > x.Seq })
			for _, y := range higher {
				newest = max(newest, y.ObservedAt)
				cameLast = cameLast && (x.Stamp.Era > y.Stamp.Era || x.Stamp.Era == y.Stamp.Era && x.Stamp.Latest > y.Stamp.Latest)
			}
			readsLater := newest != record.NoReading && x.ObservedAt > newest
			x.doubted = x.role == "replaced" && (readsLater || cameLast && len(higher) > 0) && lead(x) == 0
		}
	}
	give("withdrawal", where(left(claims), withdrawn))
	give("repeat", where(left(claims), func(c *claim) bool { return c.lineage() == "repeat" }))
	give("unmapped", where(left(claims), unmapped))
}

func withdrawn(c *claim) bool { return c.Value.Kind == record.Withdrawn }
func unmapped(c *claim) bool  { return c.class < 0 }

// bulletinsOnce is step 4.
func (m *Model) bulletinsOnce(tellings []*claim) {
	give("unmapped", where(tellings, unmapped))
	type key struct {
		name  string
		value record.Value
	}
	for k, same := range groupBy(left(tellings), func(c *claim) key { return key{c.Extra.Bulletin, c.Value} }) {
		slices.SortFunc(same, func(a, b *claim) int {
			return cmp.Or(cmp.Compare(a.Stamp.Era, b.Stamp.Era), cmp.Compare(a.Network, b.Network),
				cmp.Compare(a.Stamp.Latest, b.Stamp.Latest), cmp.Compare(a.Stamp.Earliest, b.Stamp.Earliest),
				cmp.Compare(a.Source, b.Source), cmp.Compare(a.Boot, b.Boot), cmp.Compare(a.Authority, b.Authority),
				cmp.Compare(a.Level, b.Level), cmp.Compare(a.Seq, b.Seq))
		})
		first := same[0]
		for _, c := range same[1:] {
			if m.leadOf([]*claim{first})(c) > 0 {
				first = c
			}
		}
		give("retelling", where(same, func(c *claim) bool { return c != first }))
		var issuer treaty.Issuer
		for _, listed := range m.Treaty.Issuers {
			if strings.HasPrefix(k.name, listed.Prefix) && len(listed.Prefix) > len(issuer.Prefix) {
				issuer = listed
			}
		}
		first.witness = [2]string{"", cmp.Or(issuer.Prefix, k.name[:strings.LastIndexAny(k.name, ":/")+1])}
		first.class, first.confidence = issuer.Class, 100
	}
	for told := range maps.Values(groupBy(left(tellings), func(c *claim) [2]string { return c.witness })) {
		m.replaceOlder(told)
	}
	give("withdrawal", where(left(tellings), withdrawn))
}

func (m *Model) credible(c *claim) bool {
	return c.class >= m.Treaty.CredibleClass && c.confidence >= int64(m.Treaty.CredibleConfidence)
}

// overtakenBy returns the test of step 5.
func (m *Model) overtakenBy(standing []*claim, rule *treaty.Rule) func(*claim) bool {
	leads := make([]func(*claim) int64, len(m.Treaty.Classes))
	for class := range leads {
		leads[class] = m.leadOf(where(standing, func(c *claim) bool { return m.credible(c) && c.class >= class }))
	}
	return func(c *claim) bool { return leads[c.class](c) > rule.Window.Milliseconds() }
}

// weigh is step 6.
func (m *Model) weigh(counted []*claim, rule *treaty.Rule) {
	lead := m.leadOf(counted)
	for _, shares := range groupBy(counted, func(c *claim) [2]string { return c.witness }) {
		for _, c := range shares {
			fresh := m.Treaty.Classes[c.class].Weight * c.confidence * 10
			c.weight = (fresh >> (lead(c) / rule.HalfLife.Milliseconds())) / int64(len(shares))
		}
	}
}
