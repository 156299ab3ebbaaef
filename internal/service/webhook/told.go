package webhook

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/service/query"
)

// The most cases that one message describes, and that it lists as closed.
const (
	maxCases  = 100
	maxClosed = 1000
)

// A standing is what a receiver knows of a case: the tier from which a rise is news,
// and whether a message named it or only counted it. Zero is a closed case. One that is
// named and has no tier is aside: it no longer counts, and its end is yet to be told.
type standing uint8

const (
	named standing = 0x80
	// doubted is in place of a tier: a message about the case may or may not have
	// arrived. Whether it is open or closed is then news.
	doubted standing = 0x40
	// otherwise marks a named case that was withheld when it last rose, and an unnamed one that
	// was not. An unnamed case with no mark may thus have been withheld, as in older records.
	otherwise standing = 0x20
	tiers              = otherwise - 1
)

// raisedTo returns the standing of a case that a message raises.
func raisedTo(rank int, isNamed, withheld bool) standing {
	to := tierOf(rank)
	if isNamed {
		to |= named
	}
	if isNamed == withheld {
		to |= otherwise
	}
	return to
}

func (s standing) wasWithheld() bool { return (s&named != 0) == (s&otherwise != 0) }

// tierOf leaves out the part of a rank that only orders cases of like danger.
func tierOf(rank int) standing { return standing(min(rank/1000+1, int(tiers))) }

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
	falls                []change // to lower tiers, which are recorded and not sent
	open, raised, closed int
	withheld             int // of those raised
	describe             map[answer.CaseID]bool
	closedIDs            []string
	resolve              map[answer.CaseID]bool // the closed cases to describe, and whether each was named
	// These are only of a watch.
	linked, moved int
	outside       map[answer.CaseID]bool // the told cases that have left its areas, and may be said to have
	countedOut    map[answer.CaseID]bool // those to resolve that were aside already
}

// news halves, so many times, the number of cases that a message may name.
func (t told) news(queue []query.OpenCase, halvings int) news {
	n := news{countedOut: map[answer.CaseID]bool{}, outside: map[answer.CaseID]bool{}, describe: map[answer.CaseID]bool{}, closedIDs: []string{}, resolve: map[answer.CaseID]bool{}}
	urgent := topn.New(max(1, maxCases>>halvings), func(a, b query.OpenCase) int { return cmp.Or(b.Rank-a.Rank, cmp.Compare(a.ID, b.ID)) })
	still := 0
	for _, c := range queue {
		was := t[c.ID]
		if was != 0 && c.Aside == query.AsideOutside && !c.Withheld {
			n.outside[c.ID] = true
			continue
		} else if was != 0 {
			still++
		}
		if c.Aside != 0 {
			n.setAside(c, was)
			continue
		}
		n.open++
		if tier := tierOf(c.Rank); tier > was&tiers || was.wasWithheld() && !c.Withheld {
			n.changes, n.raised = append(n.changes, change{c.ID, raisedTo(c.Rank, was&named != 0, c.Withheld)}), n.raised+1
			if c.Withheld {
				n.withheld++
			} else {
				urgent.Add(c)
			}
		} else if tier < was&tiers {
			n.falls = append(n.falls, change{c.ID, tier})
		}
	}
	for _, c := range urgent.Sorted() {
		n.describe[c.ID] = true
	}
	for i, c := range n.changes {
		if n.describe[c.id] {
			n.changes[i].to = c.to&tiers | named
		}
	}
	if still != len(t) {
		n.close(t, queue, halvings)
	}
	slices.SortFunc(n.changes, func(a, b change) int { return cmp.Compare(a.id, b.id) })
	return n
}

// setAside counts a case out. If it was named, the account keeps it, since the receiver still holds it.
func (n *news) setAside(c query.OpenCase, was standing) {
	if was&^named == 0 {
		return
	}
	n.changes = append(n.changes, change{c.ID, was & named})
	switch c.Aside {
	case query.AsideLinked:
		n.linked++
	case query.AsideOutside:
		n.moved++
	case query.AsideAtHome:
		n.closed++
	}
}

// tally returns the count of the cases that leave the account as one does.
func (n *news) tally(id answer.CaseID) *int {
	if n.outside[id] {
		return &n.moved
	}
	return &n.closed
}

// retract leaves some cases in the account that the news would have closed.
func (n *news) retract(ids map[answer.CaseID]bool) {
	n.changes = slices.DeleteFunc(n.changes, func(c change) bool { return ids[c.id] })
	for id := range ids {
		*n.tally(id)--
	}
}

// keepAside has the account keep some named cases that the news closes, so that their ends are named once they may be.
func (n *news) keepAside(ids map[answer.CaseID]bool) {
	for i, c := range n.changes {
		if ids[c.id] {
			n.changes[i].to = named
		}
	}
}

// close adds the cases that have left the queue. A receiver may hold a ticket for
// each that was named, so those that do not fit wait for the next message.
func (n *news) close(t told, queue []query.OpenCase, halvings int) {
	open := make(map[answer.CaseID]bool, len(queue))
	for _, c := range queue {
		open[c.ID] = !n.outside[c.ID]
	}
	// Those that are aside may stay so for long, and must hold up no other.
	last := map[standing]int{named: 1}
	inTurn := func(a, b answer.CaseID) int { return cmp.Or(last[t[a]]-last[t[b]], cmp.Compare(a, b)) }
	listed, others := topn.New(max(1, maxClosed>>halvings), inTurn), topn.New(max(1, maxCases>>halvings), cmp.Compare[answer.CaseID])
	for id, was := range t {
		if !open[id] && was&named != 0 {
			listed.Add(id)
		} else if !open[id] {
			n.changes = append(n.changes, change{id: id})
			*n.tally(id)++
			others.Add(id)
		}
	}
	for _, id := range others.Sorted() {
		n.resolve[id] = false
	}
	for _, id := range listed.Sorted() {
		n.changes, n.closedIDs = append(n.changes, change{id: id}), append(n.closedIDs, id.String())
		*n.tally(id)++
		n.resolve[id], n.countedOut[id] = true, t[id] == named
	}
}

// describedAs fits the news to the facts, which were read after the queue. A case that has
// since left it or been withheld is not raised, and one that has moved is told at its new tier.
func (n *news) describedAs(facts []answer.Summary) {
	ranks := map[answer.CaseID]int{}
	for _, f := range facts {
		ranks[f.CaseID()] = f.Rank
	}
	kept := n.changes[:0]
	for _, c := range n.changes {
		if rank, found := ranks[c.id]; n.describe[c.id] && !found {
			n.raised, n.open = n.raised-1, n.open-1
			continue
		} else if n.describe[c.id] {
			c.to = raisedTo(rank, true, false)
		}
		kept = append(kept, c)
	}
	n.changes = kept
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

// inDoubt returns a copy in which every case is news.
func (t told) inDoubt() told {
	all := maps.Clone(t)
	for id, was := range all {
		all[id] = doubted | was&named
	}
	return all
}

// contradicted returns the changes that open a case which is closed, or the reverse.
func (t told) contradicted(changes []change) []change {
	return slices.DeleteFunc(slices.Clone(changes), func(c change) bool { return (c.to == 0) == (t[c.id] == 0) })
}

func unpack(packed []byte) iter.Seq2[answer.CaseID, standing] {
	return func(yield func(answer.CaseID, standing) bool) {
		for len(packed) >= changeSize && yield(answer.CaseID(binary.BigEndian.Uint64(packed)), standing(packed[changeSize-1])) {
			packed = packed[changeSize:]
		}
	}
}

// lower applies falls. It gives the same whatever their order among themselves and the doubts.
func (t told) lower(packed []byte) {
	for id, tier := range unpack(packed) {
		if was := t[id]; tier < was&tiers {
			t[id] = was&^tiers | tier
		}
	}
}

func (t told) apply(packed []byte) {
	for id, to := range unpack(packed) {
		switch {
		case to == 0:
			delete(t, id)
		case to&doubted != 0:
			t[id] = to | t[id]&named
		default:
			t[id] = to
		}
	}
}
