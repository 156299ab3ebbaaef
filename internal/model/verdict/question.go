package verdict

import (
	"encoding/binary"
	"maps"
	"slices"

	"example.org/entente/internal/model/record"
)

// A Question is what an importer must know of a network's claims on a fact, beyond its row,
// because the rulings and repeats that it holds may name them.
type Question struct {
	Names     []Prefix `cbor:"1,keyasint,omitempty"` // give its id to each entry whose id begins so
	Originals []string `cbor:"2,keyasint,omitempty"` // say which of these repeats are echoes
}

// A Prefix is the beginning of an id. The answer holds whole ids, so a chance match only costs bytes.
type Prefix uint32

const prefixSize = 4

func prefixOf(id record.ID) Prefix { return Prefix(binary.BigEndian.Uint32(id[:])) }

// Empty reports whether the question asks nothing.
func (q *Question) Empty() bool { return len(q.Names) == 0 && len(q.Originals) == 0 }

// add adds what a claim answers, if it is an answer.
func (q *Question) add(c *Claim) {
	if c.Marks&answersOriginal != 0 && !Overdue.is(c) {
		q.Originals = append(q.Originals, c.Ref)
	}
	for rest := c.Ref; c.Marks&answersNames != 0 && rest != ""; rest = rest[prefixSize:] {
		q.Names = append(q.Names, Prefix(binary.BigEndian.Uint32([]byte(rest[:prefixSize]))))
	}
}

// Ask returns the question to put to a network, or an empty one if its row needs no answer.
// With no row, it is what a row would need. It includes what the row has answered before.
func (j *Judge) Ask(p *Policy, thing, attribute string, claims []Claim, idOf func(i int) record.ID, origin string) Question {
	j.begin(p, thing, attribute, claims, idOf)
	j.findEntries()
	j.findLive()
	q, answered := j.unanswered(rowUnder{network: origin}, j.unknownNames())
	if !q.Empty() {
		q.Names, q.Originals = sortedSet(q.Names, answered.Names), sortedSet(q.Originals, answered.Originals)
	}
	j.claims, j.idOf = nil, nil
	return q
}

func sortedSet[T Prefix | string](a, b []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(append(a, b...))))
}

// unknownNames returns the ids that live rulings name and no claim here is known to have, by ruling.
func (j *Judge) unknownNames() (unknown map[record.ID][]int32) {
	for _, i := range j.odd {
		if j.entries[i].kind != ruling {
			continue
		}
		if unknown == nil {
			unknown = map[record.ID][]int32{}
		}
		weighed, _ := record.Weighed(j.claims[i].Ref)
		for _, id := range weighed {
			unknown[id] = append(unknown[id], i)
		}
	}
	for i := 0; i < len(j.claims) && len(unknown) > 0; i++ {
		// A store need not keep what is superseded.
		if id := j.idOf(i); id != (record.ID{}) && j.inputs[i].Role != RoleSuperseded {
			delete(unknown, id)
		}
	}
	if len(unknown) > 0 {
		live := j.byID(j.live)
		maps.DeleteFunc(unknown, func(name record.ID, _ []int32) bool { return j.appendNamed(nil, name, live) != nil })
	}
	return unknown
}

// unanswered returns what is still to be asked of a network, and what its row answers.
func (j *Judge) unanswered(row rowUnder, unknown map[record.ID][]int32) (q, answered Question) {
	// A row heeds its origin's rulings and repeats, but only those under its own id.
	foreign := func(i int32) bool { return rowUnder{j.claims[i].Teller.Network, j.claims[i].Place()} != row }
	entries, nameless := 0, 0
	for _, i := range j.summarized {
		if foreign(i) {
			continue
		}
		if answered.add(&j.claims[i]); len(unknown) > 0 && j.claims[i].Marks.IsClaim() {
			entries, nameless = entries+1, nameless+count(j.idOf(int(i)) == record.ID{})
		}
	}
	if nameless > 0 || entries == 0 {
		names := map[Prefix]bool{}
		for id, rulings := range unknown {
			if slices.ContainsFunc(rulings, foreign) {
				names[prefixOf(id)] = true
			}
		}
		for _, name := range answered.Names {
			delete(names, name)
		}
		q.Names = slices.Collect(maps.Keys(names))
	}
	known := setOf(answered.Originals)
	for _, i := range j.odd {
		if o, sought := j.originalOf(i); sought && o.Network == row.network && foreign(i) && !known[j.claims[i].Ref] {
			q.Originals = append(q.Originals, j.claims[i].Ref)
		}
	}
	return q, answered
}

// setOf returns nil for no members.
func setOf[T comparable](members []T) (set map[T]bool) {
	if len(members) > 0 {
		set = make(map[T]bool, len(members))
	}
	for _, member := range members {
		set[member] = true
	}
	return set
}
