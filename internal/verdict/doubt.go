package verdict

import (
	"cmp"
	"slices"

	"entente/internal/record"
	"entente/internal/treaty"
)

// A device's own clock and the order of arrival prove nothing, so they never give
// or take weight. They can only keep a replaced report in sight, and call a person to look.

type doubted struct {
	claim int32
	flag  Flags
}

func byArrival(a, b record.Stamp) int {
	return cmp.Or(cmp.Compare(a.Era, b.Era), cmp.Compare(a.Latest, b.Latest))
}

// A sight is when some reports of one era were most likely seen, at the latest. A sequence number is the
// order of telling, and one that is told with an age or a date may have been seen before a lower number.
type sight struct {
	earliest, middle int64 // in milliseconds
	era              int32 // a place: see eras
}

// sights are those of a set of reports, by era.
type sights struct {
	byEra    [anchorsPerNetwork]sight
	eras     int
	unplaced bool // one of them lacks a bound, or they lie in more eras
}

// backdatedMS is how far the middles of two stamps must be apart. Two tokens never differ by as much.
const backdatedMS = 5000

func (j *Judge) sightOf(i int32) (_ sight, placed bool) {
	s := j.claims[i].Stamp
	return sight{int64(s.Earliest) * tickMS, (int64(s.Earliest) + int64(s.Latest)) * tickMS / 2, j.entries[i].era},
		s.Earliest != record.NoEarliest && s.Latest != record.NoLatest && s.Earliest <= s.Latest
}

func (all *sights) add(s sight, placed bool) {
	switch at := slices.IndexFunc(all.byEra[:all.eras], func(t sight) bool { return t.era == s.era }); {
	case !placed || at < 0 && all.eras == len(all.byEra):
		all.unplaced = true
	case at < 0:
		all.byEra[all.eras], all.eras = s, all.eras+1
	default:
		t := &all.byEra[at]
		t.earliest, t.middle = max(t.earliest, s.earliest), max(t.middle, s.middle)
	}
}

// seenAfter reports whether a claim was most likely seen after each of some others.
func (j *Judge) seenAfter(i int32, others *sights) bool {
	s, placed := j.sightOf(i)
	return placed && !others.unplaced && !slices.ContainsFunc(others.byEra[:others.eras], func(t sight) bool { return !j.eras.follows(s, t) })
}

// follows compares two sights on the lower-numbered of their eras, since a gap
// of unknown length relates only a later era to an earlier one.
func (e *eras) follows(s, t sight) bool {
	switch mine, theirs := e.at(s.era).Era, e.at(t.era).Era; {
	case mine > theirs:
		s = e.onto(s, t.era)
	case mine < theirs:
		beforeItsEra := t.middle < -backdatedMS
		if t = e.onto(t, s.era); t.earliest == noEarliest {
			return beforeItsEra
		}
	}
	return s.earliest > t.earliest && s.middle > t.middle+backdatedMS
}

// onto returns the least that another era can have read at a sight. It has no earliest if they are not related.
func (e *eras) onto(s sight, era int32) sight {
	return sight{e.floor(s.era, s.earliest, era), e.floor(s.era, s.middle, era), era}
}

// endOf returns a sight that is a claim's latest bound alone.
func (j *Judge) endOf(i int32) (_ sight, placed bool) {
	latest := j.claims[i].Stamp.Latest
	return sight{int64(latest) * tickMS, int64(latest) * tickMS, j.entries[i].era}, latest != record.NoLatest
}

// endsAfter reports whether a claim ends well after each of some others, where seenAfter may not tell: one has no
// earliest, or was told in a later era and seen before that began. None may be of a lower era.
func (j *Judge) endsAfter(i int32, others *sights, open bool) bool {
	const margin = 2 * backdatedMS
	end, placed := j.endOf(i)
	if !placed || others.unplaced {
		return false
	}
	for _, t := range others.byEra[:others.eras] {
		switch mine, theirs := j.eras.at(end.era).Era, j.eras.at(t.era).Era; {
		case theirs < mine, theirs == mine && t.middle+margin >= end.middle:
			return false
		case theirs > mine:
			if floor := j.eras.floor(t.era, t.middle, end.era); t.middle+margin >= 0 || floor != noEarliest && floor+margin >= end.middle {
				return false
			}
			open = true
		}
	}
	return open
}

// A notebook stands for some of a session's reports, for as long as all are backdated.
// Their numbers are the order of telling, and do not say that any was seen after a lower number.
type notebook struct {
	whole, read bool // read: one has a reading, which may be a date
}

// mildest is the least grave value of some claims, and the number of the last.
type mildest struct {
	begun bool
	null  bool // one of them is
	value treaty.Reading
	seq   uint64
}

func (m *mildest) add(c *Claim, rule *treaty.Rule) {
	if said := rule.Read(c.Value); !m.begun || m.value.Graver(&said) {
		m.value = said
	}
	m.begun, m.null, m.seq = true, m.null || c.Value.Kind == record.Withdrawn, c.Seq
}

// lifts reports whether a claim is graver than one of them, or is a restriction or limit that one withdraws.
func (m *mildest) lifts(c *Claim, rule *treaty.Rule) bool {
	return m.begun && new(rule.Read(c.Value)).Graver(&m.value) || m.null && rule.Lifts(record.Value{Kind: record.Withdrawn}, c.Value)
}

func (n *notebook) add(c *Claim) {
	n.whole, n.read = n.whole && c.backdated(), n.read || c.Reading != record.NoReading
}

// outlasts reports whether a claim's higher numbers are a notebook, in which nothing
// shows it to be the earlier. The stamp of a date ends at its arrival, so it shows that only by superseding the claim.
func (j *Judge) outlasts(i int32, n *notebook) bool {
	unordered := max(j.entries[i].lag, j.entries[j.narrowest(i)].lag) < outdone || n.read
	return n.whole && unordered
}

// narrowest returns the copy that times a doubted claim, so that a retry cannot undo a proof.
func (j *Judge) narrowest(i int32) int32 { return i + j.entries[i].toNarrowest }

// doubt lists those of a session's inputs, sorted by sequence number, that read or are stamped
// later than every higher number, or end well after them, or have no earliest and arrived after every higher number,
// or that only backdated reports would end.
func (j *Judge) doubt(session []int32) {
	var run []int32
	newest, last := int64(record.NoReading), j.claims[j.narrowest(session[0])].Stamp
	var seen, ends sights
	open, bounded := false, false                                   // one of them has no earliest; one has
	notes, token := notebook{whole: true}, int32(record.NoEarliest) // the greatest earliest
	var mild mildest
	for rest := session; len(rest) > 0; {
		highest := len(rest) == len(session)
		run, rest = j.cut(rest, sameSeq)
		higher, lastHigher, seenHigher, endsHigher, openHigher, boundedHigher, notesHigher := newest, last, seen, ends, open, bounded, notes
		mildHigher, tokenHigher := mild, token
		for _, i := range run {
			reading, stamp := j.claims[i].Reading, j.claims[j.narrowest(i)].Stamp
			graver := mildHigher.lifts(&j.claims[i], j.rule)
			// With no clock and no older token, nothing but its number says that it is the earlier.
			unordered := graver && reading == record.NoReading && stamp.Earliest != record.NoEarliest && stamp.Earliest >= tokenHigher
			// A graver note may be so old that others have answered it, and not this.
			unseated := notesHigher.whole && j.rule.Sense(j.claims[i].Value).Warns()
			switch {
			case highest:
			case reading > higher && higher != record.NoReading, j.seenAfter(j.narrowest(i), &seenHigher), graver && j.outlasts(i, &notesHigher),
				unseated && j.endsAfter(j.narrowest(i), &endsHigher, true):
				j.doubted = append(j.doubted, doubted{i, ReadsLater})
			case stamp.Earliest == record.NoEarliest && byArrival(stamp, lastHigher) > 0:
				// Of a device that sends no token, arrival is all that is known. So its warning holds.
				j.doubted = append(j.doubted, doubted{i, cmp.Or(when(graver || !boundedHigher && j.rule.Sense(j.claims[i].Value).Warns(), ReadsLater), ArrivedLater)})
			case j.endsAfter(j.narrowest(i), &endsHigher, openHigher || unordered):
				j.doubted = append(j.doubted, doubted{i, cmp.Or(when(stamp.Earliest == record.NoEarliest, ArrivedLater), ReadsLater)})
			}
			notes.add(&j.claims[i])
			mild.add(&j.claims[i], j.rule)
			token = max(token, stamp.Earliest)
			ends.add(j.endOf(j.narrowest(i)))
			open, bounded = open || stamp.Earliest == record.NoEarliest, bounded || stamp.Earliest != record.NoEarliest
			seen.add(j.sightOf(j.narrowest(i)))
			if newest = max(newest, reading); byArrival(stamp, last) > 0 {
				last = stamp
			}
		}
	}
}

// flagDoubted is steps 3.4 and 3.5, for the witness in hand.
func (j *Judge) flagDoubted() {
	if len(j.doubted) == 0 {
		return
	}
	told := j.horizonOf(j.told)
	for _, d := range j.doubted {
		if in := &j.inputs[d.claim]; in.Role == RoleReplaced && told.lead(&j.eras, &j.entries[j.narrowest(d.claim)].span) == 0 {
			in.Flags, j.entries[d.claim].doubt = in.Flags|d.flag, d.flag
		}
	}
}

// flagUndercut keeps in sight a graver report that a lower number has replaced, for the witness in hand.
// Its device has restarted its numbering, or has sent an old report under a newer token.
func (j *Judge) flagUndercut() {
	var session []int32
	for rest := j.told; len(rest) > 0; {
		session, rest = j.cut(rest, sameSession)
		var left mildest
		for _, i := range slices.Backward(session) {
			switch in, c := &j.inputs[i], &j.claims[i]; {
			case in.Role == undecided && in.Flags&Renumbered != 0:
				left.add(c, j.rule)
			case in.Role == RoleReplaced && c.Seq > left.seq && j.entries[i].lag == 0 && left.lifts(c, j.rule):
				in.Flags, j.entries[i].doubt = in.Flags&^ArrivedLater|ReadsLater, ReadsLater
			}
		}
	}
}
