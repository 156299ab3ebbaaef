package webhook

import (
	"cmp"
	"encoding/binary"
	"slices"

	"entente/internal/answer"
	"entente/internal/least"
	"entente/internal/query"
)

// The most cases that one message describes, and that it lists as closed.
const (
	maxCases  = 100
	maxClosed = 1000
)

// A standing is what a receiver knows of a case: the tier at which it was raised,
// and whether a message named it or only counted it. Zero is a closed case.
type standing uint8

const (
	named standing = 0x80
	// doubted is in place of a tier: a message about the case may or may not have
	// arrived. Whether it is open or closed is then news.
	doubted standing = 0x40
)

// tierOf leaves out the part of a rank that only orders cases of like danger.
func tierOf(rank int) standing { return standing(rank/1000 + 1) }

// A change is the new standing of a case.
type change struct {
	id answer.CaseID
	to standing
}

// told is the open cases that a receiver knows of.
type told map[answer.CaseID]standing

// news is what a receiver has yet to be told.
type news struct {
	changes              []change // in order of id
	open, raised, closed int
	withheld             int // of those raised
	describe             map[answer.CaseID]bool
	closedIDs            []string
	resolve              map[answer.CaseID]bool // the closed cases to describe, and whether each was named
}

func (t told) news(queue []query.OpenCase) news {
	n := news{open: len(queue), describe: map[answer.CaseID]bool{}, closedIDs: []string{}, resolve: map[answer.CaseID]bool{}}
	urgent := least.New(maxCases, func(a, b query.OpenCase) int { return cmp.Or(b.Rank-a.Rank, cmp.Compare(a.ID, b.ID)) })
	still := 0
	for _, c := range queue {
		was := t[c.ID]
		if was != 0 {
			still++
		}
		if tier := tierOf(c.Rank); tier > was&^(named|doubted) {
			n.changes, n.raised = append(n.changes, change{c.ID, tier | was&named}), n.raised+1
			if c.Withheld {
				n.withheld++
			} else {
				urgent.Add(c)
			}
		}
	}
	for _, c := range urgent.Sorted() {
		n.describe[c.ID] = true
	}
	for i, c := range n.changes {
		if n.describe[c.id] {
			n.changes[i].to |= named
		}
	}
	if still != len(t) {
		n.close(t, queue)
	}
	slices.SortFunc(n.changes, func(a, b change) int { return cmp.Compare(a.id, b.id) })
	return n
}

// close adds the cases that have left the queue. A receiver may hold a ticket for
// each that was named, so those that do not fit wait for the next message.
func (n *news) close(t told, queue []query.OpenCase) {
	open := make(map[answer.CaseID]bool, len(queue))
	for _, c := range queue {
		open[c.ID] = true
	}
	listed, others := least.New(maxClosed, cmp.Compare[answer.CaseID]), least.New(maxCases, cmp.Compare[answer.CaseID])
	for id, was := range t {
		if !open[id] && was&named != 0 {
			listed.Add(id)
		} else if !open[id] {
			n.changes, n.closed = append(n.changes, change{id: id}), n.closed+1
			others.Add(id)
		}
	}
	for _, id := range others.Sorted() {
		n.resolve[id] = false
	}
	for _, id := range listed.Sorted() {
		n.changes, n.closed, n.closedIDs = append(n.changes, change{id: id}), n.closed+1, append(n.closedIDs, id.String())
		n.resolve[id] = true
	}
}

// changeSize is the bytes of a packed change: the id, big-endian, and the standing.
const changeSize = 9

func pack(changes []change) []byte {
	b := make([]byte, 0, changeSize*len(changes))
	for _, c := range changes {
		b = append(binary.BigEndian.AppendUint64(b, uint64(c.id)), byte(c.to))
	}
	return b
}

// doubts returns the changes to apply before a message with these changes is sent.
func (t told) doubts(changes []change) []change {
	doubts := make([]change, len(changes))
	for i, c := range changes {
		doubts[i] = change{c.id, doubted | (c.to|t[c.id])&named}
	}
	return doubts
}

// contradicted returns the changes that open a case which is closed, or the reverse.
func (t told) contradicted(changes []change) []change {
	return slices.DeleteFunc(slices.Clone(changes), func(c change) bool { return (c.to == 0) == (t[c.id] == 0) })
}

func (t told) apply(packed []byte) {
	for ; len(packed) >= changeSize; packed = packed[changeSize:] {
		if id, to := answer.CaseID(binary.BigEndian.Uint64(packed)), standing(packed[changeSize-1]); to == 0 {
			delete(t, id)
		} else if to&doubted != 0 {
			t[id] = to | t[id]&named
		} else {
			t[id] = to
		}
	}
}
