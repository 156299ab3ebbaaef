package check

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// A Held is an observation as a network exports it.
type Held struct {
	Observation
	Stamp     record.Stamp
	Backdated bool

	ID      record.ID // needed only where the fact has rulings
	Revoked bool      // its source is

	cameAgain bool // see isExplainedByCopies
}

// A Model is internal/model/verdict/README.md written out plainly, with no thought for speed. It
// leaves out overdrafts, earlier treaties and unreadable claims, which no storm
// makes, and the folding of copies, which an export has done. It takes ids, the
// spelling of values and rulings, and the editions of bulletins, from the product.
type Model struct {
	Treaty *treaty.Treaty
	Order  Order
	// Overlaps are the times in which two networks loaded one feed apart.
	Overlaps []Overlap
	// ManyEras says that a retry may have been stamped in two eras of one network.
	// An export shows one copy, so it cannot tell replaced claims from superseded ones. See mayHaveCopy.
	ManyEras bool
}

// A claim is an observation on its way through the steps.
type claim struct {
	*Held
	toldBy     []string     // the networks of a bulletin's tellings
	value      record.Value // in the treaty's spelling
	witness    [2]string    // its network and source, or nothing and a bulletin's issuer
	class      int          // -1 if unmapped
	confidence int64
	role       string
	weight     int64
	share      int64 // its weight, had its witness's vote been split evenly

	outnumbered, outdone bool
	flag                 string // reads-later or arrived-later
	cold                 bool
	teller               int    // the highest class that told a bulletin
	mayHold              bool   // it is a telling that step 4 has flagged, and that can hold
	lapsed               bool   // of a report, in step 0
	outrun               bool   // an earlier name of its series was told after it
	start                *int64 // a bulletin's from step 5 on, if step 4.2 has lowered it
	mayBeRetry           bool   // it is a renumbered warning, or came again
	startless            bool   // it is the former, and so has no start after step 3.5
	unlistedIssuer       bool
	lowered              bool // from its issuer's class
	lent                 bool // it has that class, which is above its teller class

	standsFor         *claim // if it is a marker, the last of the claims that it stands for
	anyNumber         bool   // it is a marker of values that are not remembered, and its rule has no hazards
	ended, disordered bool   // see weighMarkers
	suspect           bool   // it is a report that a lapsed one may have replaced

	weighed        []record.ID // by a ruling
	markedReplaced bool
}

func (c *claim) lineage() string {
	switch {
	case c.Extra.Repeats != "":
		return "repeat"
	case c.Extra.Ruling != "":
		return "ruling"
	case c.Extra.Bulletin != "":
		return "bulletin"
	}
	return "first-hand"
}

func (c *claim) era() Era { return Era{c.Network, c.Stamp.Era} }

func (c *claim) read() bool { return c.ObservedAt != record.NoReading }

// calendar counts how many of 1, 2, 4, 8 and so on weeks lie between a date and its stamp's end. It is negative if the date is the earlier.
func (c *claim) calendar() (n int) {
	ahead := c.ObservedAt/1000 - c.Stamp.Era.LabelMS(c.Stamp.Latest)
	for ms := int64(7 * 24 * 3_600_000); ms <= max(ahead, -ahead); ms *= 2 {
		n += cmp.Compare(ahead, 0)
	}
	return n
}

func (c *claim) bounded() bool { return c.Stamp.Bounded() }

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

// A clock reads stamps to some grain, in milliseconds.
type clock struct {
	Order
	grain int64
}

func (m *Model) exact() clock  { return clock{m.Order, 1} }
func (m *Model) coarse() clock { return clock{m.Order, m.Treaty.Grain.Milliseconds()} }

// bound returns one end of a claim's stamp, if it has that end, rounded down for a sign of 1 and up for -1.
func (k clock) bound(c *claim, ticks int32, sign int64) (int64, bool) {
	ms := int64(ticks) * tickMS
	if limit, capped := k.Cap(c.era()); capped {
		ms = min(ms, limit)
	}
	ms -= sign * ((sign*ms%k.grain + k.grain) % k.grain)
	return ms, record.Stamp{Earliest: ticks}.Bounded() && ticks != record.NoLatest && c.Stamp.Start() <= c.Stamp.Latest
}

func (k clock) earliest(c *claim) (int64, bool) {
	if c.startless {
		return 0, false
	} else if c.start != nil && k.grain > 1 {
		return *c.start - (*c.start%k.grain+k.grain)%k.grain, *c.start != math.MinInt64
	}
	return k.bound(c, c.Stamp.Start(), 1)
}

func (k clock) latest(c *claim) (int64, bool) { return k.bound(c, k.stretched(c), -1) }

// stretched returns the end of a claim's stamp. An age may have been counted back over time that was only later found to be lost.
func (k clock) stretched(c *claim) int32 {
	s := c.Stamp
	if !c.Backdated || c.ObservedAt != record.NoReading || s.Latest == record.NoLatest || s.Earliest > s.Latest {
		return s.Latest
	}
	width := int64(s.Wait() / record.Tick)
	if s.Bounded() {
		width = int64(s.Latest) - int64(s.Earliest)
	}
	lostAfter := func(ticks int) int64 { return k.LostSince(c.era(), (int64(s.Latest)+int64(ticks))*tickMS) }
	most := min((lostAfter(0)+tickMS-1)/tickMS, (9*width+1)/2, record.NoLatest-1-int64(s.Latest), math.MaxInt32)
	return s.Latest + int32(sort.Search(int(most), func(ticks int) bool { return lostAfter(ticks) == 0 }))
}

// greatest returns the greatest of one bound in each era. Floor rises with time, so that stands for the era.
func greatest(set []*claim, bound func(*claim) (int64, bool)) map[Era]int64 {
	newest := map[Era]int64{}
	for _, y := range set {
		if ms, ok := bound(y); ok {
			if before, seen := newest[y.era()]; !seen || ms > before {
				newest[y.era()] = ms
			}
		}
	}
	return newest
}

func isAnchor(e Era, among map[Era]int64) bool {
	higher := 0
	for other := range among {
		if other.Network == e.Network && other.ID > e.ID {
			higher++
		}
	}
	return higher < 4
}

// leadOf returns the lead of a set over any claim.
func (k clock) leadOf(set []*claim) func(x *claim) int64 {
	newest := greatest(set, k.earliest)
	return func(x *claim) int64 { return k.lead(newest, newest, x) }
}

// lead is that of a set's newest claims over x, with the anchors of another set.
func (k clock) lead(newest, anchors map[Era]int64, x *claim) (lead int64) {
	latest, bounded := k.latest(x)
	for era, ms := range newest {
		if floor, related := k.Floor(era, ms, x.era()); bounded && related && (era == x.era() || isAnchor(era, anchors)) {
			lead = max(lead, floor-latest)
		}
	}
	return lead
}

// claims is steps 0 and 1. Those that it leaves without a role, and the markers, are the inputs.
func (m *Model) claims(held []Held, r rule) []*claim {
	var all []*claim
	for i := range held {
		c := &claim{Held: &held[i], class: -1, confidence: int64(cmp.Or(held[i].Confidence, 100))}
		_, witness, _ := strings.Cut(c.Boot, "\xff")
		c.value, c.witness = r.Read(c.Value).Value, [2]string{c.Network, c.Source + "\xff" + witness}
		c.weighed, _ = record.Weighed(c.Extra.Ruling)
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
		confirms                                      bool
	}
	m.lapse(all)
	for k, group := range groupBy(left(all), func(c *claim) key {
		k := key{era: c.era(), source: c.Source, boot: c.Boot, lineage: c.lineage(), name: c.Extra.Repeats}
		if k.lineage == "bulletin" {
			k.authority, k.level, k.name, k.value = c.Authority, c.Level, cmp.Or(confirmed(c), c.Extra.Bulletin), c.Value
			k.confirms = confirmed(c) != ""
		}
		return k
	}) {
		// From the highest number down, the claim that supersedes is met soonest.
		slices.SortFunc(group, func(a, b *claim) int { return cmp.Compare(b.Seq, a.Seq) })
		give("superseded", where(group, func(x *claim) bool {
			return slices.ContainsFunc(group, func(y *claim) bool {
				if k.confirms {
					return y.Seq > x.Seq && y.Stamp.Start() >= x.Stamp.Start()
				} else if k.lineage == "bulletin" {
					return y.Seq < x.Seq && y.Stamp.Latest <= x.Stamp.Latest && slices.ContainsFunc(group, func(z *claim) bool {
						return z.Seq > x.Seq && z.Stamp.Latest >= x.Stamp.Latest && (x.Backdated || !z.Backdated)
					})
				}
				outnumbers := y.Seq > x.Seq && y.Stamp.Start() >= x.Stamp.Start()
				endsNoEarlier := y.Stamp.Latest >= x.Stamp.Latest
				kin := x.read() == y.read() && (y.read() && y.calendar() == x.calendar() || !y.read() && y.Value == x.Value)
				postdates := x.Backdated && endsNoEarlier && (kin || y.Stamp.Start() > x.Stamp.Latest)
				outdoes := outnumbers && y.confidence >= x.confidence && (!y.Backdated || postdates)
				x.outnumbered, x.outdone = x.outnumbered || outnumbers, x.outdone || outdoes
				return k.lineage != "ruling" && outdoes && endsNoEarlier && y.ObservedAt >= x.ObservedAt
			})
		}))
	}
	return all
}

// replaceOlder is step 3.1, and step 3.3.
func (m *Model) replaceOlder(claims, set []*claim) {
	lead := m.exact().leadOf(set)
	giveUnlessAll("replaced", claims, func(c *claim) bool { return lead(c) > 0 })
}

// latestOfWitnesses is step 3.
func (m *Model) latestOfWitnesses(claims []*claim) {
	for _, told := range groupBy(claims, func(c *claim) [4]string { return [4]string{c.witness[0], c.witness[1], c.lineage(), c.Extra.Repeats} }) {
		var renumbered []*claim
		for _, session := range groupBy(told, func(c *claim) string { return c.Boot }) {
			give("replaced", where(session, func(c *claim) bool { return c.outnumbered }))
			m.replaceOlder(left(session), left(session))
			highest := slices.MaxFunc(left(session), func(a, b *claim) int { return cmp.Compare(a.Seq, b.Seq) })
			give("replaced", where(session, func(c *claim) bool { return c.Seq != highest.Seq }))
			if slices.ContainsFunc(session, func(c *claim) bool { return c.Seq > highest.Seq }) {
				renumbered = append(renumbered, left(session)...)
			}
		}
		m.replaceOlder(left(told), where(told, func(c *claim) bool { return !c.outnumbered }))
		if told[0].lineage() == "first-hand" {
			m.flag(told)
			latest := left(told)
			for _, x := range where(told, func(x *claim) bool { return x.role == "replaced" }) {
				x.outdone = x.outdone || slices.ContainsFunc(told, func(y *claim) bool {
					return y.Boot == x.Boot && y.Seq > x.Seq && y.Stamp.Era < x.Stamp.Era
				})
			}
			give("", where(told, func(x *claim) bool { return x.role == "replaced" && m.restated(x, latest) }))
			for _, x := range where(renumbered, func(x *claim) bool {
				return slices.Contains(latest, x) && m.ruleFor(x.Thing, x.Attribute).warning(x.value)
			}) {
				x.startless = x.Stamp.Start() <= x.Stamp.Latest
			}
			for _, x := range latest {
				r := m.ruleFor(x.Thing, x.Attribute)
				x.mayBeRetry = x.startless || x.cameAgain && r.graded() && !r.AllClear(x.value)
			}
		} else if isRuling(told[0]) {
			keepReplacedRulings(told)
		}
	}
	give("withdrawal", where(left(claims), func(c *claim) bool { return withdrawn(c) && !isRuling(c) }))
	give("repeat", where(left(claims), func(c *claim) bool { return c.lineage() == "repeat" }))
	give("unmapped", where(left(claims), func(c *claim) bool { return unmapped(c) && !withdrawn(c) }))
}

// flag is step 3.4.
func (m *Model) flag(told []*claim) {
	lead, r := m.exact().leadOf(told), m.ruleFor(told[0].Thing, told[0].Attribute)
	for _, x := range where(told, func(x *claim) bool { return x.role == "replaced" && lead(x) == 0 }) {
		higher := where(told, func(y *claim) bool { return y.Boot == x.Boot && y.Seq > x.Seq })
		if len(higher) == 0 {
			continue
		}
		candidates := where(higher, func(y *claim) bool { return !y.Backdated })
		if candidates == nil {
			candidates = higher
		}
		successor := slices.MaxFunc(candidates, func(a, b *claim) int {
			return cmp.Or(cmp.Compare(a.Stamp.Era, b.Stamp.Era), cmp.Compare(a.Stamp.Latest, b.Stamp.Latest),
				cmp.Compare(a.Stamp.Start(), b.Stamp.Start()), cmp.Compare(a.ObservedAt, b.ObservedAt))
		})
		readsLater := x.read() && successor.read() && x.ObservedAt > successor.ObservedAt
		graver, slack := slices.ContainsFunc(higher, func(y *claim) bool { return r.liftedBy(x, y) }), int64(slackMS)
		if graver {
			slack = 0
		}
		if readsLater || graver && successor.Backdated || m.startsLater(x, successor, slack) || m.endsLater(x, successor, slack) {
			x.flag = "reads-later"
		}
	}
	for _, x := range where(told, func(x *claim) bool { return x.role == "replaced" && !x.outnumbered }) {
		if slices.ContainsFunc(told, func(y *claim) bool {
			return y.role == "" && y.Boot == x.Boot && y.Seq < x.Seq && r.liftedBy(x, y)
		}) {
			x.flag = "reads-later"
		}
	}
	for _, x := range where(left(told), withdrawn) {
		if slices.ContainsFunc(left(told), func(y *claim) bool { return y.Boot == x.Boot && !withdrawn(y) }) {
			x.role, x.flag = "replaced", "reads-later"
		}
	}
}

func (r rule) liftedBy(x, y *claim) bool { return r.saysWorse(x, y) || withdrawn(y) && r.eases(y, x) }

const slackMS = 10_000

func (m *Model) startsLater(x, y *claim, slack int64) bool {
	start, related := m.Order.Floor(x.era(), int64(x.Stamp.Start())*tickMS, y.era())
	return x.bounded() && y.bounded() && !y.Backdated && related && start > int64(y.Stamp.Start())*tickMS+slack
}

func (m *Model) endsLater(x, y *claim, slack int64) bool {
	end, itsEnd := int64(x.Stamp.Latest)*tickMS, int64(y.Stamp.Latest)*tickMS
	if x.Stamp.Era > y.Stamp.Era || x.Stamp.Era < y.Stamp.Era && itsEnd >= -slackMS {
		return x.Stamp.Era > y.Stamp.Era
	}
	itsEnd, related := m.Order.Floor(y.era(), itsEnd, x.era())
	gap, apart := y.ObservedAt/1000-x.ObservedAt/1000, (int64(y.Stamp.Earliest)-int64(x.Stamp.Earliest))*tickMS
	overtaken := x.read() && y.read() && x.bounded() && y.bounded() && end-itsEnd+gap <= slack && gap-apart < 500
	return !related || end > itsEnd && !overtaken
}

// restated is step 3.5.
func (m *Model) restated(x *claim, latest []*claim) bool {
	same := where(latest, func(y *claim) bool { return y.value == x.value })
	if len(same) == 0 || x.outdone || withdrawn(x) {
		return false
	}
	y := slices.MaxFunc(same, func(a, b *claim) int {
		return cmp.Or(cmp.Compare(a.confidence, b.confidence), cmp.Compare(a.Stamp.Era, b.Stamp.Era),
			cmp.Compare(a.Stamp.Start(), b.Stamp.Start()), cmp.Compare(a.Stamp.Latest, b.Stamp.Latest), cmp.Compare(a.Boot, b.Boot))
	})
	k := m.exact()
	xFrom, xStarts := k.earliest(x)
	yFrom, yStarts := k.earliest(y)
	xTo, xEnds := k.latest(x)
	yTo, yEnds := k.latest(y)
	noEarlier := y.era() == x.era() && (!xStarts || yStarts && yFrom >= xFrom) && (!yEnds || xEnds && yTo >= xTo)
	return y.confidence < x.confidence || !noEarlier && k.leadOf([]*claim{y})(x) == 0
}

func withdrawn(c *claim) bool { return c.Value.Kind == record.Withdrawn }
func unmapped(c *claim) bool  { return c.class < 0 }

// cool marks what each network has set aside at home.
func (m *Model) cool(inputs []*claim, r rule) {
	firstHand := where(inputs, func(c *claim) bool { return c.lineage() == "first-hand" && !unmapped(c) })
	type kin struct {
		era   Era
		class int
	}
	k := m.coarse()
	for g, alike := range groupBy(firstHand, func(c *claim) kin { return kin{cmp.Or(c.standsFor, c).era(), c.class} }) {
		covering := where(left(firstHand), func(y *claim) bool { return m.credible(y, r) && y.class >= g.class && y.Network == g.era.Network })
		covering = where(covering, func(y *claim) bool { return y.Stamp.Era >= g.era.ID && !y.suspect })
		lead, leadOfListed := k.leadOf(covering), k.leadOf(where(covering, r.lists))
		for _, x := range alike {
			listsAnEnd := isOwnListing(x) && x.Extra.Until() != 0 && !r.warning(x.value)
			timed := cmp.Or(x.standsFor, x)
			x.cold = !listsAnEnd && lead(timed) > r.Window.Milliseconds() && (!r.takesAnyValue() || !r.lists(x) || leadOfListed(timed) > r.Window.Milliseconds())
		}
	}
	if slices.ContainsFunc(inputs, isLiveSuspect) {
		for _, x := range where(firstHand, func(c *claim) bool { return c.role == "lapsed" }) {
			x.cold = false
		}
	}
	give("set-aside", where(left(firstHand), func(c *claim) bool { return c.cold }))
}

// credible is false of a bulletin that is no hazard, unless a credible class told it.
func (m *Model) credible(c *claim, r rule) bool {
	return c.class >= r.CredibleClass && c.confidence >= int64(m.Treaty.CredibleConfidence) &&
		(c.lineage() != "bulletin" || c.teller >= r.CredibleClass || r.hazard(c.value))
}

// overtakenBy returns the test of step 5, for a claim of any class.
func (m *Model) overtakenBy(standing []*claim, r rule) func(c *claim, class int) bool {
	leads := make([]func(*claim) int64, len(m.Treaty.Classes))
	for class := range leads {
		leads[class] = m.coarse().leadOf(where(standing, func(c *claim) bool { return m.credible(c, r) && c.class >= class }))
	}
	return func(c *claim, class int) bool { return leads[class](c) > r.Window.Milliseconds() }
}

// confirmed returns the feed of a confirmation, as its bulletins start, or "".
func confirmed(c *claim) string {
	start := c.Extra.Bulletin[:1+strings.LastIndexAny(c.Extra.Bulletin, ":/@")]
	if c.lineage() != "bulletin" || c.Seq&2 == 0 || !strings.HasPrefix(c.Boot, "import:2:") || !strings.HasSuffix(start, "@") {
		return ""
	}
	return start
}
