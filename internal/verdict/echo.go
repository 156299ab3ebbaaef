package verdict

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"entente/internal/record"
)

// A bulletin is as old as its first telling. Where one name has been told with two values, a
// later telling of the graver is an echo of the first, or says it anew. Nothing can tell which.

// flagEchoes is step 3.10.
func (j *Judge) flagEchoes() {
	j.own, j.doubted = j.own[:0], j.doubted[:0]
	for _, i := range j.odd {
		if c := &j.claims[i]; c.Lineage == Bulletin && c.Marks == 0 && j.now.standings[i]&isRevoked == 0 {
			j.own = append(j.own, i)
		}
	}
	if len(j.own) < 3 {
		return
	}
	slices.SortFunc(j.own, func(x, y int32) int {
		a, b := &j.claims[x], &j.claims[y]
		return cmp.Or(strings.Compare(a.Ref, b.Ref), strings.Compare(a.Teller.Network, b.Teller.Network),
			cmp.Compare(a.Teller.Witness, b.Teller.Witness), j.byStream(x, y))
	})
	var named, own, read []int32
	for rest := j.own; len(rest) > 0; {
		named, rest = j.cut(rest, func(a, b *Claim) bool { return a.Ref == b.Ref && a.Teller.Network == b.Teller.Network })
		if !j.hasTwoValues(named) {
			continue
		}
		read = slices.AppendSeq(read, maps.Keys(j.lastTellings(named)))
		for more := named; len(more) > 0; {
			own, more = j.cut(more, sameSession)
			j.doubtOldEchoes(own)
		}
		for more := named; len(more) > 0; {
			own, more = j.cut(more, func(a, b *Claim) bool { return a.Teller.Witness == b.Teller.Witness })
			j.doubtEchoes(own, ReadsLater)
			j.doubtOldEchoesAfterRestart(own)
		}
		j.doubtEchoes(named, ArrivedLater)
	}
	if len(j.doubted) > 0 {
		left := j.open(j.own)
		j.dropFollowed(left)
		j.dropSucceeded(left)
		j.flagTellings(true)
	}
	// The verdict may turn on these, so they are inputs.
	for _, i := range read {
		if in := &j.inputs[i]; in.Role == RoleSuperseded {
			in.Role = RoleRetelling
		}
	}
}

// hasTwoValues takes some tellings of one name. It is false of a feed's, and of too few for one to be an echo.
func (j *Judge) hasTwoValues(named []int32) bool {
	one := &j.claims[named[0]]
	return len(named) > 2 && one.feed() == "" && slices.ContainsFunc(named, func(i int32) bool { return j.claims[i].Value != one.Value })
}

// dropFollowed ends the doubt on a telling whose session has gone on to a later bulletin of its series.
func (j *Judge) dropFollowed(left []int32) {
	type run struct {
		session uint32
		series  string
	}
	runOf := func(i int32) run { return run{j.claims[i].Teller.Session, seriesText(j.claims[i].Ref)} }
	highest := map[run]int32{}
	for _, i := range left {
		seq := j.claims[i].Seq
		if held, known := highest[runOf(i)]; !known || seq > j.claims[held].Seq || seq == j.claims[held].Seq && j.compareTwins(i, held) < 0 {
			highest[runOf(i)] = i
		}
	}
	j.doubted = slices.DeleteFunc(j.doubted, func(d doubted) bool {
		next, known := highest[runOf(d.claim)]
		return known && isLaterInSeries(j.claims[next].Ref, j.claims[d.claim].Ref) && j.eras.lead(&j.entries[next].span, &j.entries[d.claim].span) > 0
	})
}

// dropSucceeded ends the doubt on a telling if its network has gone on to a later bulletin of its series, under every treaty.
// Of each name and value it reads only the first telling and the highest class, which are never frozen.
func (j *Judge) dropSucceeded(left []int32) {
	type message struct {
		network, name string
		value         record.Value
	}
	messages := map[message][]int32{}
	for _, i := range left {
		if c := &j.claims[i]; c.feed() == "" && j.now.standings[i]&isOverdrawn == 0 {
			m := message{c.Teller.Network, c.Ref, c.Value}
			messages[m] = append(messages[m], i)
		}
	}
	stays := map[int32]bool{}
	for _, t := range append([]*terms{j.policy.terms}, j.policy.past...) {
		newest := map[shelf]issue{}
		for _, same := range messages {
			first := slices.MinFunc(same, func(x, y int32) int { return cmp.Or(j.byEnd(x, y), j.byStart(y, x)) })
			on, told := j.issueOf(first, t)
			for _, i := range same {
				on.class = max(on.class, t.standing(j.claims[i].Teller).class())
			}
			if held, known := newest[on]; !known || cmp.Or(told.compare(held), j.byStart(first, held.telling)) > 0 {
				newest[on] = told
			}
		}
		for _, d := range j.doubted {
			on, own := j.issueOf(d.claim, t)
			succeeded := false
			for on.class = max(on.class, 0); int(on.class) < len(t.Classes) && !succeeded; on.class++ {
				next, known := newest[on]
				succeeded = known && next.compare(own) > 0 && j.eras.lead(&j.entries[next.telling].span, &j.entries[d.claim].span) > 0
			}
			stays[d.claim] = stays[d.claim] || !succeeded
		}
	}
	j.doubted = slices.DeleteFunc(j.doubted, func(d doubted) bool { return !stays[d.claim] })
}

// A shelf holds the bulletins of one series that a network has told at one class.
type shelf struct {
	network, series string
	dated           bool
	class           int8
}

// An issue is a telling, and its place in its series.
type issue struct {
	telling int32
	edition record.Edition
	serial  uint64
}

func (a issue) compare(b issue) int {
	return cmp.Or(a.edition.Compare(b.edition), cmp.Compare(a.serial, b.serial))
}

func (j *Judge) issueOf(i int32, t *terms) (shelf, issue) {
	c := &j.claims[i]
	on, told := shelf{network: c.Teller.Network, class: t.standing(c.Teller).class()}, issue{telling: i}
	if edition, dated := record.EditionOf(c.Ref); dated {
		on.series, on.dated, told.edition = edition.Series, true, edition
	} else if series, serial, numbered := record.SerialOf(c.Ref); numbered {
		on.series, told.serial = series, serial
	} else {
		on.network = "" // nothing follows such a name
	}
	return on, told
}

// seriesText returns a bulletin's name without its edition or serial.
func seriesText(name string) string {
	if edition, dated := record.EditionOf(name); dated {
		return edition.Series
	} else if series, _, numbered := record.SerialOf(name); numbered {
		return series
	}
	return name
}

func isLaterInSeries(name, other string) bool {
	edition, dated := record.EditionOf(name)
	otherEdition, otherDated := record.EditionOf(other)
	if dated || otherDated {
		return dated && otherDated && edition.Revises(otherEdition)
	}
	series, serial, numbered := record.SerialOf(name)
	otherSeries, otherSerial, otherNumbered := record.SerialOf(other)
	return numbered && otherNumbered && series == otherSeries && serial > otherSerial
}

// doubtEchoes takes some tellings of one name and network, by session and from the highest number down.
func (j *Judge) doubtEchoes(named []int32, flag Flags) {
	if !j.rule.Graded() || !j.hasTwoValues(named) {
		return
	}
	for _, i := range named {
		j.now.readValue(i)
	}
	above := func(x, y int32) bool { return j.outranks(&j.now.values[x], &j.now.values[y]) }
	mildestFirst := slices.Clone(named)
	slices.SortFunc(mildestFirst, func(x, y int32) int { return count(above(x, y)) - count(above(y, x)) })
	lasts := j.lastTellings(named)
	var alike []int32
	ended, newest := int32(-1), map[string]int32{} // of the milder last tellings: the latest to end, and by level the latest to start
	for rest := mildestFirst; len(rest) > 0; {
		alike, rest = cutFunc(rest, func(x, y int32) bool { return !above(y, x) })
		firsts := j.firstByLevel(alike)
		for _, i := range alike {
			first, told := firsts[j.claims[i].Teller.Level]
			lifter, lifted := newest[j.claims[i].Teller.Level]
			if lasts[i] && told && ended >= 0 && j.byEnd(first, ended) <= 0 && j.addsNothingTo(i, first) &&
				(!lifted || j.eras.lead(&j.entries[lifter].span, &j.entries[i].span) == 0) {
				j.doubted = append(j.doubted, doubted{i, flag})
			}
		}
		for _, i := range alike {
			if _, last := lasts[i]; !last {
				continue
			}
			if ended < 0 || j.byEnd(i, ended) > 0 {
				ended = i
			}
			level := j.claims[i].Teller.Level
			if held, known := newest[level]; j.entries[i].earliest != noEarliest && (!known || j.byStart(i, held) > 0) {
				newest[level] = i
			}
		}
	}
}

func (j *Judge) byEnd(x, y int32) int {
	return cmp.Or(cmp.Compare(j.claims[x].Stamp.Era, j.claims[y].Stamp.Era), cmp.Compare(j.entries[x].latest, j.entries[y].latest))
}

func (j *Judge) byStart(x, y int32) int {
	return cmp.Or(cmp.Compare(j.claims[x].Stamp.Era, j.claims[y].Stamp.Era), cmp.Compare(j.entries[x].earliest, j.entries[y].earliest))
}

// lastTellings returns each session's last of each value, which a store keeps, and whether that has the session's highest number.
func (j *Judge) lastTellings(named []int32) map[int32]bool {
	lasts := map[int32]bool{}
	var session []int32
	for rest := named; len(rest) > 0; {
		session, rest = j.cut(rest, sameSession)
		byValue := map[record.Value]int32{}
		for _, i := range session {
			c := &j.claims[i]
			if held, known := byValue[c.Value]; j.inputs[i].Role != RoleCopy && (!known || c.Seq == j.claims[held].Seq && j.compareTwins(i, held) < 0) {
				byValue[c.Value] = i
			}
		}
		for _, i := range byValue {
			lasts[i] = j.claims[i].Seq == j.claims[session[0]].Seq
		}
	}
	return lasts
}

func (j *Judge) compareTwins(x, y int32) int {
	a, b := &j.claims[x], &j.claims[y]
	if c := cmp.Or(count(j.inputs[x].Role == RoleSuperseded)-count(j.inputs[y].Role == RoleSuperseded), record.CompareCopies(a.Stamp, a.Teller, b.Stamp, b.Teller)); c != 0 {
		return c
	}
	return j.byName(x, y)
}

// firstByLevel returns, of some tellings that have no role, the one of each level that ends first.
func (j *Judge) firstByLevel(alike []int32) map[string]int32 {
	firsts := map[string]int32{}
	for _, i := range alike {
		level := j.claims[i].Teller.Level
		if held, told := firsts[level]; j.inputs[i].Role == undecided && (!told || j.byEnd(i, held) < 0) {
			firsts[level] = i
		}
	}
	return firsts
}

// addsNothingTo reports whether step 4 can do without a telling, beside the first of its value and level.
func (j *Judge) addsNothingTo(i, first int32) bool {
	e, f := &j.entries[i], &j.entries[first]
	return j.inputs[i].Role == RoleSuperseded || j.byEnd(first, i) < 0 && past(j.eras.floor(f.era, f.latest, e.era), &e.span) == 0
}
