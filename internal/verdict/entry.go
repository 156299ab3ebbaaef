package verdict

import (
	"math"
	"math/bits"
	"slices"

	"entente/internal/record"
)

// An entry is what steps 1 to 3 make of a claim. Later steps read only this, the
// claim's teller, value and Ref, and its id if a ruling may name it.
type entry struct {
	span
	kind       entryKind
	confidence uint8

	doubt    Flags // ReadsLater, ArrivedLater or neither
	replaced bool  // a ruling whose author has ruled since
	echo     bool  // a repeat that can queue nothing: its original is held, or it gives no warning
	crowded  bool  // its witness has other claims of its lineage
	followed bool  // by one of those, in the order of the claims
	lasts    bool  // it is live, whatever the treaty in force says

	lag         lag
	toNarrowest int32 // added to the claim's index, gives that of its narrowest copy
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
)

// read notes each claim's time, and the fact's eras. It takes each claim for a
// report that stands, and lists those that plainly are not.
func (j *Judge) read() {
	claims := j.claims
	resize(&j.entries, len(claims))
	j.odd, j.summarized = j.odd[:0], j.summarized[:0]
	j.eras.nextFact()
	standings, inputs, entries := j.now.standings[:len(claims)], j.inputs[:len(claims)], j.entries[:len(claims)]
	era, member := &j.eras.all[0], uint16(0)
	for i := range claims {
		c, s := &claims[i], standings[i]
		if c.Stamp.Era != era.Era || s.member() != member || member == 0 {
			era, member = j.eras.place(c, s.member()), s.member()
		}
		inputs[i] = Input{Role: idleRoles[report], Class: s.class()}
		e := &entries[i]
		*e = entry{kind: report, confidence: c.confidence()}
		e.earliest, e.latest = era.bounds(c.Stamp)
		e.era = era.place
		if c.Lineage != FirstHand || c.Value.Kind == record.Withdrawn || s&isRevoked != 0 || c.Marks > IsEntry {
			j.odd = append(j.odd, int32(i))
		}
		if c.Marks != 0 {
			e.lasts, j.summarized = true, append(j.summarized, int32(i)) // only its origin can tell that it is cold
		}
	}
}

// findEntries is steps 1 to 3.
func (j *Judge) findEntries() {
	if j.findCrowd(); len(j.crowd)+len(j.odd)+len(j.summarized) == 0 {
		return
	}
	j.odd = append(slices.DeleteFunc(j.odd, func(i int32) bool { return j.entries[i].crowded }), j.crowd...)
	giveRole(j.inputs, j.odd, undecided)
	if j.takeLatest(); len(j.summarized) > 0 {
		j.standIn()
	}
	warned := false
	for _, i := range j.odd {
		e := &j.entries[i]
		if e.kind = j.kindOf(i); e.kind != noEntry {
			j.inputs[i].Role = idleRoles[e.kind]
		}
		// What a telling, ruling or repeat means depends on other networks, so it never goes cold.
		e.lasts = e.lasts || e.kind == telling || e.kind == ruling || e.kind == repeat
		e.echo = e.kind == repeat && (j.claims[i].Marks&isEcho != 0 || !j.rule.Sense(j.claims[i].Value).Warns())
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
	return [...]entryKind{FirstHand: report, Repeat: repeat, Bulletin: telling, Ruling: ruling, Unreadable: unreadable}[c.Lineage]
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
	seen, first := j.seen, j.claimsSeen
	j.crowd, j.claimsSeen = j.crowd[:0], first+uint32(len(claims))
	for i, witness := range j.now.witnesses[:len(claims)] {
		key := witness<<3 | uint32(claims[i].Lineage)
		at := int(key * 0x9e3779b1 >> (32 - size))
		for ; seen[at].claim >= first; at = (at + 1) & (len(seen) - 1) {
			if seen[at].key == key {
				j.follow(int32(seen[at].claim-first), int32(i))
				break
			}
		}
		seen[at] = slot{key, first + uint32(i)}
	}
}

func (j *Judge) follow(before, i int32) {
	b, e := &j.entries[before], &j.entries[i]
	if !b.crowded {
		j.crowd = append(j.crowd, before)
	}
	j.crowd = append(j.crowd, i)
	b.crowded, b.followed, e.crowded, e.before = true, true, true, before+1
}
