package webhook

import (
	"cmp"
	"encoding/binary"
	"iter"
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

// maxChanges is about the most cases that one message counts. The others are news for the next.
const maxChanges = 1_000_000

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

// A look finds the news among cases that it takes a few at a time. What is told must not change meanwhile.
type look struct {
	news
	known    told
	halvings int
	urgent   *topn.Set[query.OpenCase]
}

// look halves, so many times, the number of cases that a message may name.
func (t told) look(halvings int) *look {
	t.beginLook()
	return &look{
		news:  news{countedOut: map[answer.CaseID]bool{}, outside: map[answer.CaseID]bool{}, describe: map[answer.CaseID]bool{}, closedIDs: []string{}, resolve: map[answer.CaseID]bool{}},
		known: t, halvings: halvings,
		urgent: topn.New(max(1, maxCases>>halvings), func(a, b query.OpenCase) int { return cmp.Or(b.Rank-a.Rank, cmp.Compare(a.ID, b.ID)) }),
	}
}

func (n *news) full() bool { return len(n.changes) >= maxChanges }

func (l *look) take(cases []query.OpenCase) {
	for _, c := range cases {
		was := l.known.of(c.ID)
		if was != 0 && c.Aside == query.AsideOutside && !c.Withheld {
			l.outside[c.ID] = true
			continue
		} else if was != 0 {
			l.known.see(c.ID)
		}
		if c.Aside != 0 {
			l.setAside(c, was)
			continue
		}
		l.open++
		if tier := tierOf(c.Rank); tier > was&tiers || was.wasWithheld() && !c.Withheld {
			l.raise(c, was)
		} else if tier < was&tiers && len(l.falls) < maxChanges {
			l.falls = append(l.falls, change{c.ID, tier})
		}
	}
}

func (l *look) raise(c query.OpenCase, was standing) {
	if !c.Withheld {
		l.urgent.Add(c)
	}
	if l.full() {
		return
	}
	if l.changes, l.raised = append(l.changes, change{c.ID, raisedTo(c.Rank, was&named != 0, c.Withheld)}), l.raised+1; c.Withheld {
		l.withheld++
	}
}

// end names the most urgent of all that were raised, even if the message was full when it came to them.
func (l *look) end() news {
	for _, c := range l.urgent.Sorted() {
		l.describe[c.ID] = true
	}
	counted := len(l.changes)
	l.changes = slices.DeleteFunc(l.changes, func(c change) bool { return l.describe[c.id] })
	for _, c := range l.urgent.Sorted() {
		l.changes = append(l.changes, change{c.ID, tierOf(c.Rank) | named})
	}
	l.raised += len(l.changes) - counted
	l.close(l.known, l.halvings)
	slices.SortFunc(l.changes, func(a, b change) int { return cmp.Compare(a.id, b.id) })
	return l.news
}

// setAside counts a case out. If it was named, the account keeps it, since the receiver still holds it.
func (n *news) setAside(c query.OpenCase, was standing) {
	if was&^named == 0 || n.full() {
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
func (n *news) close(t told, halvings int) {
	// Those that are aside may stay so for long, and must hold up no other.
	last := map[standing]int{named: 1}
	inTurn := func(a, b answer.CaseID) int { return cmp.Or(last[t.of(a)]-last[t.of(b)], cmp.Compare(a, b)) }
	listed, others := topn.New(max(1, maxClosed>>halvings), inTurn), topn.New(max(1, maxCases>>halvings), cmp.Compare[answer.CaseID])
	for id, was := range t.unseen() {
		if was&named != 0 {
			listed.Add(id)
		} else if !n.full() {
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
		n.resolve[id], n.countedOut[id] = true, t.of(id) == named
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
		doubts[i] = change{c.id, doubted | (c.to|t.of(c.id))&named}
	}
	return doubts
}

// contradicted returns the changes that open a case which is closed, or the reverse.
func (t told) contradicted(changes []change) []change {
	return slices.DeleteFunc(slices.Clone(changes), func(c change) bool { return (c.to == 0) == (t.of(c.id) == 0) })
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
		if was := t.of(id); tier < was&tiers {
			t.set(id, was&^tiers|tier)
		}
	}
}

func (t told) apply(packed []byte) {
	for id, to := range unpack(packed) {
		if to&doubted != 0 {
			to |= t.of(id) & named
		}
		t.set(id, to)
	}
}
