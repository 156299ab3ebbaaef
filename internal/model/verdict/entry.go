package verdict

import (
	"math"
	"math/bits"
	"slices"

	"example.org/entente/internal/model/record"
)

// An entry is what steps 1 to 3 make of a claim. Later steps read only this, the
// claim's teller, value and Ref, and its id if a ruling may name it.
type entry struct {
	span
	kind       entryKind
	confidence uint8

	doubt    Flags // ReadsLater, ArrivedLater or neither
	replaced bool  // a ruling whose author has ruled since
	echo     bool  // a repeat that can queue nothing: its original accounts for it, or no value is less cautious
	frail    bool  // the original that accounts for it can be superseded, and then no longer does
	crowded  bool  // its witness has other claims of its lineage
	followed bool  // by one of those, in the order of the claims
	lasts    bool  // it is live, whatever the treaty in force says
	widened  bool  // it may be a retry, and so older than its stamp says, or may be new
	lapsed   bool  // it skips steps 1 to 3, and is a marker if it is an entry
	anyValue bool  // it is a marker of the values that are not remembered
	suspect  bool  // it is a report that a lapsed one may have replaced

	lag         lag
	from        int32 // if it is widened, what stands for its stamp's Earliest; for a marker of reports, its Latest
	toNarrowest int32 // added to the claim's index, gives that of its narrowest copy
	toListing   int32 // likewise, that of the listing of an own feed that a doubt confirms
	before      int32 // one more than the index of the claim that it follows, or 0
}

type entryKind uint8

const (
	noEntry entryKind = iota
	report            // first-hand, and still standing
	telling
	repeat
	ruling // or the withdrawal of one
	withdrawal
	unheard // replaced, but in doubt
	revoked
	unreadable
	weightless // a doubt
	lapsed     // a marker of reports or tellings
)

// read notes each claim's time, and the fact's eras. It takes each claim for a
// report that stands, and lists those that plainly are not.
func (j *Judge) read() {
	claims := j.claims
	resize(&j.entries, len(claims))
	j.odd, j.summarized = j.odd[:0], j.summarized[:0]
	j.eras.nextFact()
	for i := 0; i < len(claims); i++ {
		s, alike := j.now.standings[i], claims[i:]
		if s.member() == 0 || s&isRevoked != 0 {
			alike = alike[:1]
		}
		i += j.eras.place(&claims[i], s.member()).read(alike, j.now.standings[i:], j.entries[i:], j.inputs[i:]) - 1
		c := &claims[i]
		if c.Lineage != FirstHand || c.Value.Kind == record.Withdrawn || s&isRevoked != 0 || c.Marks > IsEntry {
			j.odd = append(j.odd, int32(i))
		}
		if c.Marks != 0 {
			j.entries[i].lasts, j.summarized = true, append(j.summarized, int32(i)) // only its origin can tell that it is cold
		}
	}
	j.eras.placed()
	for i := int32(0); j.eras.order.HasLostTime() && int(i) < len(claims); i++ {
		if e, s := &j.entries[i], j.stampOf(i); s != claims[i].Stamp {
			e.earliest, e.latest = j.eras.at(e.era).bounds(s.Earliest, s.Latest)
		}
	}
}

// stampOf returns a claim's stamp. That of a report with an age allows for time that was found to be lost after it was saved.
func (f *fact) stampOf(i int32) record.Stamp {
	c := &f.claims[i]
	if c.backdated() && c.Reading == record.NoReading {
		return f.eras.order.Stretch(c.Teller.Network, c.Stamp)
	}
	return c.Stamp
}

// read takes the first claim, which is of this era, and those that follow for as long as they are of its era and
// standing. It stops after one that is no plain report, and returns how many it took.
//
// Like the other loops over all of a fact's claims it calls nothing, or its variables would not stay in registers.
func (era *era) read(claims []Claim, standings []standing, entries []entry, inputs []Input) int {
	standings, entries, inputs = standings[:len(claims)], entries[:len(claims)], inputs[:len(claims)]
	first := standings[0]
	for i := range claims {
		c, s := &claims[i], standings[i]
		if c.Stamp.Era != era.Era || (s^first)&^anyClass != 0 {
			return i
		}
		in, e := &inputs[i], &entries[i]
		*in = Input{Role: RoleSetAside, Class: s.class()}
		*e = entry{}
		e.kind = report
		e.confidence = c.confidence()
		e.era = era.place
		e.earliest, e.latest = era.bounds(c.Stamp.Earliest, c.Stamp.Latest)
		if uint8(c.Lineage)|uint8(c.Marks) != 0 || c.Value.Kind == record.Withdrawn {
			return i + 1
		}
	}
	return len(claims)
}

// findEntries is steps 0 to 3.
func (j *Judge) findEntries() {
	j.dropLapsed()
	j.takeWitnesses()
	j.findSuspects()
}

// takeWitnesses is steps 1 to 3.
func (j *Judge) takeWitnesses() {
	if j.findCrowd(); len(j.crowd)+len(j.odd)+len(j.summarized) == 0 && !j.now.mayList {
		return
	}
	j.odd = append(slices.DeleteFunc(j.odd, func(i int32) bool { return j.entries[i].crowded }), j.crowd...)
	if j.fates != nil || len(j.summarized) > 0 {
		j.odd = slices.DeleteFunc(j.odd, func(i int32) bool { return j.entries[i].lapsed })
	}
	giveRole(j.inputs, j.odd, undecided)
	if j.takeLatest(); len(j.summarized) > 0 {
		j.standIn()
	}
	if j.now.mayList {
		j.replaceRelisted()
	}
	j.endDoubts()
	warned := false
	for _, i := range j.odd {
		e := &j.entries[i]
		if e.kind = j.kindOf(i); e.kind != noEntry {
			j.inputs[i].Role = idleRoles[e.kind]
		}
		// What a telling, ruling or repeat means depends on other networks, so it never goes cold.
		e.lasts = e.lasts || e.kind == repeat || e.kind != noEntry && (j.claims[i].Lineage == Ruling || j.claims[i].Lineage == Bulletin) ||
			e.kind == weightless && j.claims[i].Ref != "" || (e.kind == report || e.kind == withdrawal) && j.now.listsAnEnd(i) // nor may what step 11 reads
		e.echo = e.kind == repeat && (j.claims[i].Marks&isEcho != 0 || !j.mayQueue(j.claims[i].Value))
		warned = warned || e.kind == repeat && !e.echo
	}
	if warned {
		j.findOriginals()
	}
}

// kindOf is the end of step 3. A claim that makes no entry has its role.
func (j *Judge) kindOf(i int32) entryKind {
	c, in, e := &j.claims[i], &j.inputs[i], &j.entries[i]
	isRevoked, null := j.now.standings[i]&isRevoked != 0, c.Value.Kind == record.Withdrawn
	switch {
	case in.Role != undecided && e.doubt != 0:
		e.span = j.entries[j.narrowest(i)].span
		return unheard
	case in.Role != undecided:
		return noEntry
	case c.Lineage == Repeat && isRevoked:
		in.Role = RoleRevoked
		return noEntry
	case c.Lineage == Repeat && null:
		in.Role = RoleWithdrawal
		return noEntry
	case isRevoked:
		return revoked
	case c.Lineage == FirstHand && null:
		return withdrawal
	}
	return [...]entryKind{FirstHand: report, Repeat: repeat, Bulletin: telling, Ruling: ruling, Unreadable: unreadable, Doubt: weightless}[c.Lineage]
}

// A slot is one of a hash table of witnesses and lineages. It is free if its claim is of an earlier fact.
type slot struct {
	key   uint32
	claim uint32 // the last with that key, counted from the Judge's first
}

// findCrowd lists the claims whose witness has more than one of a lineage, and links
// each to the one before. Most have one, and need no sorting.
func (j *Judge) findCrowd() {
	claims := j.claims
	if j.claimsSeen == 0 || j.claimsSeen > math.MaxInt32 {
		clear(j.seen[:cap(j.seen)])
		j.claimsSeen = 1
	}
	// A sparse table spares a small fact wrong guesses at branches, and a dense one spares a large fact cache misses.
	size := bits.Len(uint(max(2*len(claims), min(16*len(claims), 2047))))
	resize(&j.seen, 1<<size)
	first := j.claimsSeen
	j.crowd, j.claimsSeen = j.crowd[:0], first+uint32(len(claims))
	for i := 0; i < len(claims); i++ {
		var before uint32
		if i, before = enter(j.seen, claims, j.now.witnesses, first, i); i < len(claims) {
			j.follow(int32(before-first), int32(i))
		}
	}
}

// enter puts claims in a table, from one on, until it meets one whose key was there. It returns that, and the slot's claim.
func enter(seen []slot, claims []Claim, witnesses []uint32, first uint32, i int) (int, uint32) {
	for witnesses = witnesses[:len(claims)]; uint(i) < uint(len(claims)); i++ {
		key := witnesses[i]<<3 | uint32(claims[i].Lineage)
		for at := uint64(key*0x9e3779b1) * uint64(len(seen)) >> 32; ; at = (at + 1) & uint64(len(seen)-1) {
			if s := &seen[at]; s.claim < first {
				s.key, s.claim = key, first+uint32(i)
				break
			} else if before := s.claim; s.key == key {
				s.claim = first + uint32(i)
				return i, before
			}
		}
	}
	return i, 0
}

func (j *Judge) follow(before, i int32) {
	b, e := &j.entries[before], &j.entries[i]
	if !b.crowded {
		j.crowd = append(j.crowd, before)
	}
	j.crowd = append(j.crowd, i)
	b.crowded, b.followed, e.crowded, e.before = true, true, true, before+1
}
