package verdict

import (
	"encoding/json"
	"math/bits"

	"entente/internal/record"
)

// An entry is what steps 1 to 3 make of a claim. Later steps read only this, the
// claim's teller, value, confidence and Ref, and its id if a ruling may name it.
type entry struct {
	span
	kind entryKind

	doubt    Flags // ReadsLater, ArrivedLater or neither
	replaced bool  // a ruling whose author has ruled since
	echo     bool  // a repeat that can queue nothing: its original is held, or it gives no warning
	crowded  bool  // its witness has other claims
	live     bool

	lag         lag
	toNarrowest int32 // added to the claim's index, gives that of its narrowest copy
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

// read notes each claim's time, and the fact's eras.
func (j *Judge) read() {
	claims := j.claims
	j.entries, j.witnesses = sized(j.entries, len(claims)), sized(j.witnesses, len(claims))
	j.eras.nextFact()
	standings, inputs, entries, witnesses := j.now.standings[:len(claims)], j.inputs[:len(claims)], j.entries, j.witnesses
	for i := range claims {
		c, s := &claims[i], standings[i]
		era := j.eras.placed(c, s.member())
		if era == nil {
			era = j.eras.place(c, s.member())
		}
		inputs[i], entries[i], witnesses[i] = Input{Class: s.class()}, entry{}, c.Teller.Witness
		e := &entries[i]
		e.earliest, e.latest = era.bounds(c.Stamp)
		e.era = era.place
	}
}

// findEntries is steps 1 to 3.
func (j *Judge) findEntries() {
	if j.findCrowd(); len(j.crowd) > 0 {
		j.takeLatest()
	}
	claims := j.claims
	all, n, warned := sized(j.all, len(claims)), 0, false
	standings, inputs, entries := j.now.standings[:len(claims)], j.inputs[:len(claims)], j.entries[:len(claims)]
	for i := range claims {
		c, e := &claims[i], &entries[i]
		if inputs[i].Role == undecided && c.Lineage == FirstHand && c.Value.Kind != record.Withdrawn && standings[i]&isRevoked == 0 {
			e.kind = report
		} else if e.kind = j.kindOf(i); e.kind == repeat {
			e.echo = !j.rule.Sense(c.Value).Warns()
			warned = warned || !e.echo
		}
		all[n], n = int32(i), n+count(e.kind != noEntry)
	}
	if j.all = all[:n]; warned {
		j.findOriginals()
	}
}

// kindOf is the end of step 3. A claim that makes no entry has its role.
func (j *Judge) kindOf(i int) entryKind {
	c, in, e := &j.claims[i], &j.inputs[i], &j.entries[i]
	isRevoked, null := j.now.standings[i]&isRevoked != 0, c.Value.Kind == record.Withdrawn
	switch {
	case in.Role != undecided && e.doubt != 0:
		e.span = j.entries[j.narrowest(int32(i))].span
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
	}
	return [...]entryKind{FirstHand: withdrawal, Repeat: repeat, Bulletin: telling, Ruling: ruling, Unreadable: unreadable}[c.Lineage]
}

// findCrowd lists the claims whose witness has more than one. Most have one, and need no sorting.
func (j *Judge) findCrowd() {
	// A sparse table spares a small fact wrong guesses at branches, and a dense one spares a large fact cache misses.
	witnesses := j.witnesses
	size := bits.Len(uint(max(2*len(witnesses), min(16*len(witnesses), 4096))))
	j.seen, j.crowd = sized(j.seen, 1<<size), j.crowd[:0]
	seen := j.seen
	clear(seen)
	for i, witness := range witnesses {
		at := int(uint64(witness*0x9e3779b1) << size >> 32)
		for seen[at] != 0 && witnesses[seen[at]-1] != witness {
			at = (at + 1) & (len(seen) - 1)
		}
		if seen[at] == 0 {
			seen[at] = int32(i + 1)
			continue
		}
		if first := seen[at] - 1; !j.entries[first].crowded {
			j.entries[first].crowded = true
			j.crowd = append(j.crowd, first)
		}
		j.entries[i].crowded = true
		j.crowd = append(j.crowd, int32(i))
	}
}

// An original is how a repeat names the observation that it retells.
type original struct {
	boot
	Seq uint64
}

type boot struct{ Network, Source, Boot string }

// findOriginals marks as echoes the repeats whose original is an input, or a later
// first-hand report of that boot is. Only so is the answer the same after pruning.
func (j *Judge) findOriginals() {
	wanted, sources := map[int32]original{}, map[string]bool{}
	for _, i := range j.all {
		var o original
		if e := &j.entries[i]; e.kind == repeat && !e.echo && json.Unmarshal([]byte(j.claims[i].Ref), &o) == nil && o != j.nameOf(i) {
			wanted[i], sources[o.Source] = o, true
		}
	}
	held, highest := map[original]bool{}, map[boot]uint64{}
	for i := range j.claims {
		if c := &j.claims[i]; j.inputs[i].Role != RoleSuperseded && sources[c.Teller.Source] {
			o := j.nameOf(int32(i))
			if held[o] = true; c.Lineage == FirstHand {
				highest[o.boot] = max(highest[o.boot], o.Seq)
			}
		}
	}
	for i, o := range wanted {
		j.entries[i].echo = held[o] || highest[o.boot] > o.Seq
	}
}

func (j *Judge) nameOf(i int32) original {
	t := j.claims[i].Teller
	return original{boot{t.Network, t.Source, t.Boot}, j.claims[i].Seq}
}
