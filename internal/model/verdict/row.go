package verdict

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// Marks say what steps 1 to 3 made of a claim at its origin. A claim that has any is an
// entry of a summary's row. It has no boot, sequence number or reading, and seldom an id.
type Marks uint8

// The marks. Summaries hold these numbers.
const (
	IsEntry Marks = 1 << iota
	wasReplaced
	didReadLater
	didArriveLater
	wasRevoked
	isEcho
	// An answer stands in a row like an entry, but is no claim. Its Ref is what was asked.
	answersNames
	answersOriginal // with the marks and value of a holding

	// Only a repeat is an echo. On a report, that mark says that it is a listing.
	wasListed = isEcho

	// A report that arrived later has been replaced. On one that has not, that mark says that it may be new.
	mayBeNew = didArriveLater

	// Only a listing arrives later and is replaced. On any other report, those marks say that it is a marker.
	hasLapsed = wasReplaced | didArriveLater

	// A token is no claim either. It names an authority whose inputs the row has all left out. No entry has both flags.
	isToken = didReadLater | didArriveLater
)

// IsAnswer reports whether these are the marks of an answer to a Question.
func (m Marks) IsAnswer() bool { return m&(answersNames|answersOriginal) != 0 }

// IsToken reports whether they are those of a token.
func (m Marks) IsToken() bool { return m&isToken == isToken }

// IsClaim reports whether they are those of neither.
func (m Marks) IsClaim() bool { return !m.IsAnswer() && !m.IsToken() }

// AnswersNames reports whether they are those of the answer to its Names.
func (m Marks) AnswersNames() bool { return m&answersNames != 0 }

// An Entry is one item of a row: what an origin's summary says of one fact.
type Entry struct {
	Claim
	ID record.ID // zero unless a ruling may name it
}

// Sound reports whether a Judge can take an entry that came from anyone.
func (e *Entry) Sound() bool {
	switch m := e.Marks &^ (IsEntry | wasRevoked); {
	case e.Marks&IsEntry == 0 || e.Lineage > Doubt || !e.Value.Canonical():
		return false
	case m.IsAnswer():
		return e.Lineage == Unreadable && (m == answersNames && len(e.Ref)%prefixSize == 0 || m&^isEcho == answersOriginal)
	case e.Lineage == Unreadable:
		return m == 0 || m == isToken
	case e.Value.Kind > record.Withdrawn || e.Confidence > 100 && e.Lineage != Doubt:
		return false
	case e.Lineage == Ruling:
		_, readable := record.Weighed(e.Ref)
		return readable && m&^wasReplaced == 0
	case e.Lineage == FirstHand:
		return m&^(wasReplaced|wasListed|didReadLater) == 0 || m&^(wasReplaced|wasListed) == didArriveLater
	default:
		return m == 0 || e.Lineage == Doubt && m == wasListed || e.Lineage == Repeat && (m == isEcho || m == wasReplaced)
	}
}

// A Row is what one network's summary says of a fact. It is valid until the Judge's next call.
type Row struct {
	// Entries are the newest first, then the tokens, and then the answers. They must be judged in this order.
	Entries []Entry
	// Of says which claim each entry stands for. Tokens and answers have no place in it.
	Of []int32
	// RuledAs says likewise by whose id a ruling names each entry.
	RuledAs []int32
	// Verdict is that on the network's own claims.
	Verdict Verdict
}

// Row returns the row of a fact. The claims are all of one network's shareable ones.
func (j *Judge) Row(p *Policy, thing, attribute string, claims []Claim, idOf func(i int) record.ID, q Question) Row {
	j.begin(p, thing, attribute, claims, idOf)
	j.findEntries()
	j.findLive()
	r := &j.row
	r.Verdict = j.decideLive()
	r.Entries, r.Of = r.Entries[:0], j.appendFollowers(j.worthSending(append(r.Of[:0], j.live...)))
	r.RuledAs = r.RuledAs[:0]
	for _, i := range r.Of {
		r.Entries, r.RuledAs = append(r.Entries, Entry{Claim: j.entryOf(i)}), append(r.RuledAs, i+j.entries[i].toListing)
	}
	j.addTokens()
	j.giveIDs(q)
	j.answer(q)
	j.claims, j.idOf = nil, nil
	return *r
}

// worthSending sorts the live entries, and leaves those that can change a verdict.
func (j *Judge) worthSending(live []int32) []int32 {
	if len(live) == 0 {
		// Revoked and null repeats make no entries, but the fact has been spoken of.
		for i := range j.claims {
			if j.inputs[i].Role.IsInput() && j.inputs[i].Role != RoleReplaced {
				live = append(live, int32(i))
			}
		}
	}
	live = j.appendLurking(live)
	slices.SortFunc(live, j.newestFirst)
	if !slices.ContainsFunc(live, func(i int32) bool { return j.entries[i].kind == repeat || j.entries[i].kind == telling }) {
		return live
	}
	hearsay, spare := j.onlyRetold(), j.middleTellings(live)
	return slices.DeleteFunc(live, func(i int32) bool { return spare[i] || j.entries[i].echo && !hearsay })
}

// appendLurking appends the hazards that were replaced by their number alone. They change
// no verdict, but the next claim of their witness could bring them back.
func (j *Judge) appendLurking(list []int32) []int32 {
	from := len(list)
	for _, i := range j.odd {
		if j.entries[i].kind == noEntry && j.inputs[i].Role == RoleReplaced && j.claims[i].Lineage != Ruling && j.claims[i].Lineage != Doubt && j.rule.Sense(j.claims[i].Value) == treaty.Hazard {
			list = append(list, i)
		}
	}
	if len(list) == from {
		return list
	}
	type stream struct {
		witness uint32
		era     int32
		lineage Lineage
	}
	of := func(i int32) stream { return stream{j.now.witnesses[i], j.entries[i].era, j.claims[i].Lineage} }
	newest := make(map[stream]int64, 8)
	for _, i := range list[from:] {
		newest[of(i)] = noEarliest
	}
	for _, i := range j.odd {
		if e := &j.entries[i]; e.kind != noEntry {
			if earliest, wanted := newest[of(i)]; wanted {
				newest[of(i)] = max(earliest, e.earliest)
			}
		}
	}
	return list[:from+len(slices.DeleteFunc(list[from:], func(i int32) bool { return newest[of(i)] > j.entries[i].latest }))]
}

// addTokens gives one to each authority that has inputs and no entry, since readers filter facts by authority.
func (j *Judge) addTokens() {
	first := j.row.Entries[0].Teller
	missing := map[string]bool{}
	for i := range j.claims {
		if authority := j.claims[i].Teller.Authority; authority != first.Authority && j.inputs[i].Role.IsInput() {
			missing[authority] = true
		}
	}
	if len(missing) == 0 {
		return
	}
	for k := range j.row.Entries {
		delete(missing, j.row.Entries[k].Teller.Authority)
	}
	for _, authority := range slices.Sorted(maps.Keys(missing)) {
		j.addBlank(record.Intern(first.Network, "", record.JoinBoot("", authority), authority, ""), isToken, "")
	}
}

// addBlank adds to the row something that is no claim.
func (j *Judge) addBlank(teller *record.Teller, marks Marks, ref string) {
	j.row.Entries = append(j.row.Entries, blank(teller, j.row.Entries[0].Stamp.Era, marks, ref))
}

func blank(teller *record.Teller, era record.Era, marks Marks, ref string) Entry {
	return Entry{Claim: Claim{
		Teller: teller, Stamp: record.Stamp{Era: era, Earliest: record.NoEarliest, Latest: record.NoLatest},
		Value: record.Value{Kind: record.Withdrawn}, Reading: record.NoReading, Lineage: Unreadable, Marks: IsEntry | marks, Ref: ref,
	}}
}

// newestFirst is the order of a row, for entries of one network. A row carries neither exact
// stamps nor boots, so this is the only order by which a step may break a tie between any two.
func (f *fact) newestFirst(x, y int32) int {
	a, b := &f.entries[x], &f.entries[y]
	switch {
	case f.claims[x].Marks|f.claims[y].Marks != 0: // byName has their places in the row
	case a.era != b.era:
		return cmp.Compare(f.eras.at(b.era).Era, f.eras.at(a.era).Era)
	case a.latest != b.latest:
		return cmp.Compare(b.latest, a.latest)
	case a.earliest != b.earliest:
		return cmp.Compare(b.earliest, a.earliest)
	}
	return f.byName(x, y)
}

// middleTellings returns those that are at neither end of a strand. Any other must cross however old
// it is: a retelling elsewhere would revive its bulletin, or another network may have told another value.
func (j *Judge) middleTellings(live []int32) map[int32]bool {
	tellings := slices.DeleteFunc(slices.Clone(live), func(i int32) bool { return !j.now.isSoundTelling(i) })
	j.now.sortTellings(tellings)
	for named := range j.runs(tellings, sameName) {
		j.now.findEnds(named)
	}
	return setOf(slices.DeleteFunc(tellings, func(i int32) bool { return j.now.notes[i].end != 0 }))
}

// isSoundTelling reports whether an entry is a telling whose teller is neither unmapped nor overdrawn.
func (h *evaluation) isSoundTelling(i int32) bool {
	return h.entries[i].kind == telling && h.standings[i]&(isUnmapped|isOverdrawn) == 0
}

func (j *Judge) entryOf(i int32) Claim {
	c, e := j.claims[i], &j.entries[i]
	c.Marks = IsEntry | when(e.kind == unheard || e.replaced || e.kind == noEntry && j.inputs[i].Role == RoleReplaced, wasReplaced) | when(e.doubt == ReadsLater, didReadLater) |
		when(e.doubt == ArrivedLater, didArriveLater) | when(j.now.standings[i]&isRevoked != 0, wasRevoked) | when(e.echo, isEcho) | when(e.widened && (e.kind == report || e.kind == revoked) && e.doubt == 0, mayBeNew) |
		when(c.Lineage == FirstHand && j.now.isListing(i) || e.toListing != 0, wasListed) | when(e.kind == lapsed && c.Lineage == FirstHand, hasLapsed)
	if c.Stamp = j.timing(i); c.Stamp.Earliest > c.Stamp.Latest {
		c.Stamp.Earliest, c.Stamp.Latest = record.NoEarliest, record.NoLatest
	}
	if coarse := toGrain(c.Stamp, j.policy.GrainTicks()); e.kind == ruling || e.widened {
		c.Stamp.Earliest = coarse.Earliest // step 9.5 reads their exact ends
	} else if e.kind != telling && (j.fates == nil || c.Lineage != Bulletin) {
		c.Stamp = coarse
	}
	if c.Lineage == Repeat {
		if _, sought := j.originalOf(i); !sought {
			c.Ref = when(e.lapsed, lapsedOriginal)
		}
	}
	c.Value = *(markerRule{&j.now}).valueOf(i)
	c.Seq, c.Reading, c.Confidence = 0, record.NoReading, record.Percent(c.Confidence)
	c.Until = when(c.Lineage != Unreadable && c.Lineage != Repeat, c.Until)
	return c
}

// GrainTicks returns the grain of the treaty in force, in ticks.
func (p *Policy) GrainTicks() int64 { return int64(p.terms.Grain / record.Tick) }

// toGrain rounds a stamp outward, unless a bound would then be out of range.
func toGrain(s record.Stamp, grain int64) record.Stamp {
	if down := roundDown(int64(s.Earliest), grain); (record.Stamp{Earliest: int32(max(down, math.MinInt32))}).Bounded() {
		s.Earliest = int32(down)
	}
	if up := roundUp(int64(s.Latest), grain); up < math.MaxInt32 {
		s.Latest = int32(up)
	}
	return s
}

// giveIDs gives theirs to the entries that the row's own rulings name, and to those asked for.
// Rulings and repeated hazards get theirs too, since an importer's ruling cannot name them by likeness.
func (j *Judge) giveIDs(q Question) {
	names := slices.Clip(q.Names)
	for _, i := range j.odd {
		if j.entries[i].kind == ruling { // even one that only an earlier treaty would hear
			weighed, _ := record.Weighed(j.claims[i].Ref)
			for _, id := range weighed {
				names = append(names, prefixOf(id))
			}
		}
	}
	wanted := setOf(names)
	for k, i := range j.row.Of {
		c := &j.claims[i]
		always := c.Lineage == Ruling || c.Lineage == Repeat && !j.entries[i].echo && j.rule.Sense(c.Value) == treaty.Hazard
		if !always && wanted == nil {
			continue
		} else if id := j.ruledAs(i); always || wanted[prefixOf(id)] {
			j.row.Entries[k].ID = id
		}
	}
}

// answer ends the row with the question, so that an importer knows what it need not ask again.
func (j *Judge) answer(q Question) {
	add := func(marks Marks, asked string) { j.addBlank(j.row.Entries[0].Teller, marks, asked) }
	if len(q.Names) > 0 {
		var names []byte
		for _, name := range q.Names {
			names = binary.BigEndian.AppendUint32(names, uint32(name))
		}
		add(answersNames, string(names))
	}
	if len(q.Originals) == 0 {
		return
	}
	originals := make([]original, len(q.Originals))
	for k, ref := range q.Originals {
		originals[k], _ = parseOriginal(ref)
	}
	for k, held := range j.holds(originals) {
		add(answersOriginal|held.marks, q.Originals[k])
		j.row.Entries[len(j.row.Entries)-1].Value = held.value
	}
}
