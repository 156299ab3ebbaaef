package check

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
)

const (
	weekMS = 7 * 24 * 3_600_000
	never  = math.MinInt32
)

func weekAt(c *claim, tick int32) int64 {
	return int64(math.Floor(float64(c.Stamp.Era.LabelMS(tick)) / weekMS))
}

func (c *claim) week() int64 { return weekAt(c, c.Stamp.Latest) }

// asOf returns the week as of which a claim follows others.
func (c *claim) asOf() int64 {
	tick := c.Stamp.Latest
	if c.lineage() == "first-hand" {
		tick = c.Stamp.Start()
	}
	if int64(tick)*tickMS < 6*3_600_000 || c.lineage() == "first-hand" && c.confidence < 50 {
		return never
	}
	return weekAt(c, tick)
}

func follows(y, x *claim) bool { return y.Stamp.Era >= x.Stamp.Era && y.asOf() >= x.week()+5 }

// bestFollowers returns the claims that speak last in each era. One of them follows whatever any of the claims does.
func bestFollowers(claims []*claim) (best []*claim) {
	for _, era := range groupBy(claims, (*claim).era) {
		best = append(best, slices.MaxFunc(era, func(a, b *claim) int { return cmp.Compare(a.asOf(), b.asOf()) }))
	}
	return best
}

// newestFirst is the order by which markers are chosen.
func newestFirst(a, b *claim) int {
	return cmp.Or(cmp.Compare(b.Stamp.Era, a.Stamp.Era), cmp.Compare(b.Stamp.Latest, a.Stamp.Latest), cmp.Compare(a.Source, b.Source), cmp.Compare(a.Boot, b.Boot),
		cmp.Compare(a.Authority, b.Authority), cmp.Compare(b.Seq, a.Seq), bytes.Compare(a.ID[:], b.ID[:]))
}

func saysAWord(c *claim) bool { return !withdrawn(c) && len(c.Value.Text) <= 256 }

// byValue groups the claims of words by their values, as those are remembered. The ones past the cap are under null.
func byValue(claims []*claim) map[record.Value][]*claim {
	word := func(c *claim) record.Value {
		if c.Value.Kind == record.Number {
			return record.Value{Kind: record.Number}
		}
		return c.Value
	}
	claims = where(claims, saysAWord)
	words := slices.SortedFunc(maps.Keys(groupBy(claims, word)), func(a, b record.Value) int {
		return cmp.Or(len(a.Text)-len(b.Text), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Text, b.Text), cmp.Compare(a.Mant, b.Mant))
	})
	return groupBy(claims, func(c *claim) record.Value {
		if slices.Index(words, word(c)) >= 16 {
			return record.Value{Kind: record.Withdrawn}
		}
		return word(c)
	})
}

// remember gives a marker the value that it is read as.
func (m *Model) remember(x *claim, word record.Value) {
	if r := m.ruleFor(x.Thing, x.Attribute); word.Kind == record.Withdrawn && x.lineage() != "repeat" {
		x.value = append(slices.Clip(r.Hazards), record.Value{Kind: record.Number})[0]
		x.anyNumber = len(r.Hazards) == 0
	}
}

// seriesOf returns the series in which a telling can lapse, or "", and its place there.
func seriesOf(c *claim) (string, []uint64) {
	if series, place := placeOf(&word{claim: c}); c.lineage() == "bulletin" && ofNoFeed(c) && place != nil && !slices.Equal(place, loaded) {
		return series, place
	}
	return "", nil
}

func byPlace(a, b *claim) int {
	_, x := seriesOf(a)
	_, y := seriesOf(b)
	return slices.Compare(x, y)
}

// lapse is step 0.
func (m *Model) lapse(all []*claim) {
	takesPart := func(c *claim) bool {
		series, _ := seriesOf(c)
		return c.Stamp.Latest != record.NoLatest && c.Stamp.Earliest <= c.Stamp.Latest &&
			(series != "" || c.lineage() != "bulletin" && !isRuling(c) && !strings.HasPrefix(c.Boot, "import:"))
	}
	for _, group := range groupBy(where(all, takesPart), func(c *claim) [4]string {
		series, _ := seriesOf(c)
		return [4]string{c.Network, c.Level, c.lineage(), series}
	}) {
		best := bestFollowers(group)
		if !slices.ContainsFunc(group, func(x *claim) bool { return slices.ContainsFunc(best, func(y *claim) bool { return follows(y, x) }) }) {
			continue // as in any one storm, whose busiest facts are too large to take in pairs
		}
		if slices.SortFunc(group, newestFirst); group[0].lineage() == "first-hand" {
			m.lapseReports(group)
		} else {
			m.lapseRetold(group)
		}
	}
}

// thirdWeek returns the last week as of which three sources have reported in an era or later ones.
func thirdWeek(group []*claim, era record.Era) int64 {
	var weeks []int64
	for _, own := range groupBy(where(group, func(y *claim) bool { return y.Stamp.Era >= era && saysAWord(y) }), func(c *claim) string { return c.Source }) {
		weeks = append(weeks, slices.MaxFunc(own, func(a, b *claim) int { return cmp.Compare(a.asOf(), b.asOf()) }).asOf())
	}
	if slices.Sort(weeks); len(weeks) < 3 {
		return never
	}
	return weeks[len(weeks)-3]
}

// lapseReports takes a group from the newest down.
func (m *Model) lapseReports(group []*claim) {
	third, lastEra := map[record.Era]int64{}, record.Era(0)
	for era := range groupBy(group, func(c *claim) record.Era { return c.Stamp.Era }) {
		if third[era] = thirdWeek(group, era); third[era] != never {
			lastEra = max(lastEra, era)
		}
	}
	for _, own := range groupBy(group, voice) {
		withdrawals, best := where(own, withdrawn), bestFollowers(own)
		for _, x := range own {
			followed := x.week()+5 <= third[x.Stamp.Era] || slices.ContainsFunc(best, func(y *claim) bool { return follows(y, x) })
			if followed && (withdrawals == nil || x != withdrawals[0]) {
				x.role, x.lapsed = "superseded", true
			}
		}
	}
	for word, same := range byValue(group) {
		firstWeek := int64(math.MaxInt64)
		for _, era := range slices.Sorted(maps.Keys(groupBy(same, func(c *claim) record.Era { return c.Stamp.Era }))) {
			x := slices.MinFunc(where(same, func(c *claim) bool { return c.Stamp.Era == era }), func(a, b *claim) int { return cmp.Compare(a.week(), b.week()) })
			if x.week() < firstWeek && x.week()+5 <= third[era] {
				m.remember(x, word)
				x.role, x.standsFor = "lapsed", m.timeOfMarker(x, lastEra, third[lastEra], third[group[len(group)-1].Stamp.Era])
			}
			firstWeek = min(firstWeek, x.week())
		}
	}
}

// timeOfMarker returns a claim that ends when the last of those that a marker stands for can have.
func (m *Model) timeOfMarker(x *claim, era record.Era, thirdThere, thirdEver int64) *claim {
	zero := era.LabelMS(0)
	end := (thirdThere-4)*weekMS - zero
	if passed, related := m.Order.Floor(Era{x.Network, era}, 0, x.era()); era != x.Stamp.Era && !related {
		end = max(end, 0)
	} else if era != x.Stamp.Era {
		end = max(end, min(0, (thirdEver-4)*weekMS-zero+max(0, zero-x.Stamp.Era.LabelMS(0)-passed)))
	}
	timed := *x
	timed.Held = &Held{Observation: x.Observation, Stamp: record.Stamp{Era: era, Earliest: record.NoEarliest, Latest: int32(math.Ceil(float64(end) / float64(tickMS)))}}
	return &timed
}

// lapseRetold takes a group of repeats or tellings, from the newest down.
func (m *Model) lapseRetold(group []*claim) {
	gone := where(group, func(x *claim) bool {
		return slices.ContainsFunc(group, func(y *claim) bool { return follows(y, x) && (x.lineage() == "repeat" || byPlace(y, x) > 0) })
	})
	give("superseded", gone)
	mark := func(x *claim) {
		if x.role, x.standsFor = "lapsed", x; x.lineage() == "repeat" {
			x.role = "repeat"
		}
	}
	for word, same := range byValue(gone) {
		m.remember(same[0], word)
		mark(same[0])
	}
	if len(gone) > 0 && gone[0].lineage() == "bulletin" {
		mark(slices.MaxFunc(gone, byPlace))
		if i := slices.IndexFunc(gone, withdrawn); i >= 0 {
			mark(gone[i])
		}
	}
}

// weighMarkers is the end of step 4.2.
func (m *Model) weighMarkers(markers []*claim, words []*word, r rule) {
	for series, markers := range groupBy(markers, func(c *claim) string { s, _ := seriesOf(c); return s }) {
		kept := those(words, func(w *word) bool { s, _ := seriesOf(w.claim); return s == series })
		last := slices.MaxFunc(markers, byPlace)
		old := func(w *word) bool { return byPlace(w.claim, last) <= 0 }
		sound := those(kept, func(y *word) bool { return !y.retold && !y.disputed })
		disordered := slices.ContainsFunc(those(kept, old), func(w *word) bool {
			return slices.ContainsFunc(markers, func(x *claim) bool { return byPlace(x, last) == 0 && m.endsAWeekAfter(w.claim, x) }) &&
				!slices.ContainsFunc(sound, func(y *word) bool { return !old(y) && y.teller >= w.teller && m.later([]*word{y}, w.claim) })
		})
		for _, x := range markers {
			own := slices.MaxFunc(where(markers, func(y *claim) bool { return y.Network == x.Network && y.Level == x.Level }), byPlace)
			x.disordered, x.ended = disordered, !disordered && slices.ContainsFunc(sound, func(y *word) bool {
				starts, least := map[Era]int64{y.era(): y.start}, int64(0)
				if old(y) {
					least = 3 * weekMS
				}
				_, dated := editionOf(y.claim)
				return y.teller >= x.class && byPlace(y.claim, own) > 0 &&
					(dated && !r.warning(x.value) && !r.isNumber(x.value) || y.start != math.MinInt64 && m.exact().lead(starts, starts, x) > least)
			})
		}
		for _, w := range kept {
			if w.disordered = disordered; old(w) && !w.retold && !r.warning(w.value) {
				w.claim.start = new(int64(math.MinInt64))
				if !slices.ContainsFunc(markers, func(x *claim) bool { return m.later([]*word{m.wordOf(x)}, w.claim) }) {
					w.start = math.MinInt64
				}
			}
		}
	}
}

func (m *Model) endsAWeekAfter(y, x *claim) bool {
	_, end := m.bounds(y)
	_, itsEnd := m.bounds(x)
	floor, related := m.Order.Floor(y.era(), end, x.era())
	return end == math.MaxInt64 || related && floor-itsEnd > weekMS
}

// mayCount reports whether one of the claims that a marker stands for could still count or hold.
func (j *judgement) mayCount(marker *claim) bool {
	r, c := j.rule, new(*marker.standsFor)
	if c.lineage() == "bulletin" {
		j.giveToIssuer(c)
		if c.class = max(c.class, marker.class); marker.ended || withdrawn(marker) {
			return false
		}
	}
	credible := c.class >= r.CredibleClass
	switch {
	case marker.cold:
		return false
	case r.Descriptive:
		return j.Value.Kind == record.Withdrawn
	case marker.disordered || c.lineage() == "bulletin" && slices.ContainsFunc(j.standing, func(y *claim) bool {
		return y.witness == c.witness && (slices.Contains(j.counted, y) || !j.overtaken(y, y.teller))
	}):
		return true
	case credible && r.hazard(c.value) && r.takesAnyValue():
		return !j.overtakenBy(where(j.counted, r.lists), r)(c, c.class)
	case j.overtaken(c, max(c.class, 0)):
		return false
	case credible && (!r.AnyClassAnswers || !j.overtaken(c, j.Treaty.CredibleClass)), unmapped(marker), len(j.rulings) > 0:
		return true
	}
	return j.coarse().leadOf(j.counted)(c)/r.HalfLife.Milliseconds() < int64(bits.Len(uint(j.Treaty.Classes[c.class].Weight*1000)))
}

// lapsedCauses returns the entries that queue the fact as lapsed.
func (j *judgement) lapsedCauses() []*claim {
	told := slices.ContainsFunc(j.inputs, func(c *claim) bool { return c.role == "lapsed" && c.lineage() == "bulletin" && j.mayCount(c) })
	return where(j.inputs, func(c *claim) bool {
		warier := j.rule.caution(c.value, j.Value) < 0 && j.disagrees(c)
		named := slices.ContainsFunc(j.settling, func(ruling *claim) bool {
			return j.weighs(ruling, c) && (c.role != "lapsed" || j.coarse().leadOf([]*claim{ruling})(c.standsFor) > 0)
		})
		if c.role != "lapsed" {
			return (c.disordered || told && (slices.Contains(j.counted, c) || c.lineage() == "bulletin" && !c.Revoked && !unmapped(c) && c.role != "retelling")) && !j.rule.Descriptive && warier && !named
		}
		return (warier || j.Value.Kind == record.Withdrawn || c.anyNumber || c.Value.Kind == record.Number) && !named && j.mayCount(c)
	})
}

// findSuspects is step 3.8.
func (j *judgement) findSuspects() {
	k := j.coarse()
	markers := where(j.inputs, func(c *claim) bool { return c.role == "lapsed" && c.lineage() == "first-hand" && !j.rule.Descriptive })
	for _, x := range j.reports {
		from, known := k.earliest(x)
		if !known {
			from, known = k.latest(x)
		}
		starts := map[Era]int64{x.era(): from}
		x.suspect = !isOwnListing(x) && slices.ContainsFunc(markers, func(m *claim) bool {
			return m.Network == x.Network && (!known || k.lead(starts, starts, m.standsFor) == 0)
		})
	}
}

func isLiveSuspect(c *claim) bool { return c.suspect && !c.cold }

func (r rule) exceeds(a, b record.Value) bool { return r.caution(a, b) < 0 && !r.agrees(a, b) }

// doubtSuspects readies the second judgement that they ask for.
func (j *judgement) doubtSuspects() {
	for _, x := range where(j.inputs, isLiveSuspect) {
		if j.rule.exceeds(x.value, *j.shown) {
			x.start, x.flag = new(int64(math.MinInt64)), "reads-later"
		} else {
			x.role, x.cold = "set-aside", true
		}
	}
}

// leansOnSuspects reports whether that judgement queues a fact that has been ranked, and whether for a danger.
func (j *judgement) leansOnSuspects(held []Held) (leans, danger bool) {
	other, _ := j.hear(held, supposing{shown: &j.Value})
	hidden := j.Rank == 0 && (len(other.lapsedCauses()) > 0 || slices.ContainsFunc(other.causes(), func(c *claim) bool { return c.role == "revoked" }))
	leans = hidden || j.rule.exceeds(other.Value, j.Value)
	return leans, hidden || leans && j.rule.hazard(other.Value)
}
