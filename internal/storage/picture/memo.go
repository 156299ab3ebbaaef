package picture

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/storage/run"
)

// A memo is what readers are told of a grouped thing besides its rows. Lists read one for each thing, so its usual parts are not in CBOR.
type memo struct {
	SameAs    []string
	Secondary bool
	// Unsafe says that another id which may be this thing leaves room for danger, and UnsafeAtHome that it rests on home-only reports.
	Unsafe, UnsafeAtHome bool
	Facts                []factMemo // in order
	Coverage             *sameas.Coverage
	pairs                packedText
}

type factMemo struct {
	_         struct{} `cbor:",toarray"`
	Attribute string
	Reason    string     // for which a doubt queues it
	Abroad    *sharedRow // if a partner may see it otherwise
	Pending   *answer.Pending
}

// memoKey is that of a thing's storedMemo among its rows. No view shows it.
func memoKey(thing string) run.Key {
	return run.Key{Thing: thing, Attribute: record.LinkPrefix, Fact: true}
}

// The flags of a memo.
const (
	isSecondary = 1 << iota
	isUnsafe
	isUnsafeAtHome
)

// appendFor spells the memo for one of a group's ids. The group gives its SameAs.
func (m *memo) appendFor(b []byte, g *Group, place int, pairs []sameas.Pair) []byte {
	text := func(text string) { b = appendText(b, text) }
	for other := range (g.joint &^ sameas.Only(place)).All {
		text(g.graph.IDs[other])
	}
	b = append(b, 0, mark(place != g.joint.First(), isSecondary)|mark(m.Unsafe, isUnsafe)|mark(m.UnsafeAtHome, isUnsafeAtHome))
	if len(m.Facts) == 0 {
		text("")
	} else {
		text(string(wire.MustMarshal(m.Facts)))
	}
	if m.Coverage == nil {
		text("")
	} else {
		text(string(wire.MustMarshal(m.Coverage)))
	}
	for _, pair := range pairs {
		text(pair.Other)
		b = append(b, uint8(pair.State), mark(pair.Listed, 1))
		for _, networks := range [...][]string{pair.Same, pair.Apart, pair.Part, pair.Whole, pair.Awaited} {
			for _, network := range networks {
				text(network)
			}
			text("")
		}
	}
	return b
}

// A storedMemo is a grouped thing's entry in a verdict run.
type storedMemo struct {
	held, judged bool       // it has one, and its rows are its group's
	totals       Totals     // that it adds to its partition's
	shown        packedText // see memo.appendFor
	ledger
}

// A ledger is what the last judgement of a group leaves for the next.
type ledger struct {
	basis     uint64     // a hash of the labels that it rested on, or zero
	spansEras bool       // a crossing may change it
	twinned   bool       // some of its ids had twins
	elected   bool       // its group has chosen its host, which if it is hosted is the first that it wants
	misplaced bool       // it would now choose another
	hosted    bool       // another id is the thing's host
	lodges    bool       // and it has that one's rows
	heard     uint64     // the label of its own claims that those rest on
	wants     packedText // see groupPass.want
	lodgers   packedText // see lodger
	label     uint64     // see rowsLabel
}

// write uses some room, and returns it.
func (m *storedMemo) write(w *run.Writer, thing string, room []byte) []byte {
	b := append(room[:0], mark(m.judged, 1)|mark(m.spansEras, 2)|mark(m.twinned, 4)|mark(m.hosted, 8)|mark(m.lodges, 16)|mark(m.elected, 32)|mark(m.misplaced, 64))
	b = appendText(appendText(m.totals.appendTo(appendBits(b, m.basis)), string(m.shown)), string(m.wants))
	if m.lodges {
		b = appendBits(b, m.heard)
	}
	w.Byte(0) // in the place of a row's marks
	w.Bytes(b)
	w.Text(string(m.lodgers))
	w.End(memoKey(thing), m.label)
	return b
}

// lodgersAt returns the end of the memo that a cursor is at, which is all that a lodger needs.
func lodgersAt(c *run.Cursor) run.Reader {
	in := c.Body()
	in.Byte()
	in.Bytes()
	return in
}

func copyMemo(w *run.Writer, c *run.Cursor) {
	in := c.Body()
	w.Byte(in.Byte())
	w.Bytes(in.Bytes())
	w.Bytes(in.Bytes())
}

// storedMemoAt returns that at a cursor, which is valid until the cursor moves, or an empty one for nil.
func storedMemoAt(c *run.Cursor) storedMemo {
	if c == nil {
		return storedMemo{}
	}
	return storedMemoIn(c.Body(), c.Label)
}

func storedMemoIn(in run.Reader, label uint64) (m storedMemo) {
	in.Byte()
	t := asText(in.Bytes())
	flags := t.number()
	m.held, m.judged, m.spansEras, m.twinned, m.hosted, m.lodges = true, flags&1 != 0, flags&2 != 0, flags&4 != 0, flags&8 != 0, flags&16 != 0
	m.basis, m.totals, m.shown, m.wants = t.bits(), t.totals(), packedText(t.text()), packedText(t.text())
	m.heard, m.elected, m.misplaced = t.bits(), flags&32 != 0, flags&64 != 0
	m.lodgers, m.label = asText(in.Bytes()), label
	return m
}

func (t Totals) appendTo(b []byte) []byte {
	if b = binary.AppendUvarint(b, uint64(t.Facts)); t.Facts == 0 {
		return b
	}
	return binary.AppendUvarint(appendBits(appendBits(b, t.Digest.Hi), t.Digest.Lo), uint64(t.Contested))
}

func (t *packedText) totals() (sum Totals) {
	if sum.Facts = int64(t.number()); sum.Facts != 0 {
		sum.Digest.Hi, sum.Digest.Lo, sum.Contested = t.bits(), t.bits(), int64(t.number())
	}
	return sum
}

// memoAt returns one that outlasts the cursor's place. Its page has a checksum, so what it spells can be read.
func memoAt(c *run.Cursor) (m memo) {
	t := packedText(strings.Clone(string(storedMemoAt(c).shown)))
	m.SameAs = t.texts()
	flags := t.number()
	m.Secondary, m.Unsafe, m.UnsafeAtHome = flags&isSecondary != 0, flags&isUnsafe != 0, flags&isUnsafeAtHome != 0
	if text := t.text(); text != "" {
		var facts []factMemo
		_ = wire.Unmarshal([]byte(text), &facts) // see above
		m.Facts = facts
	}
	if text := t.text(); text != "" {
		coverage := new(sameas.Coverage)
		_ = wire.Unmarshal([]byte(text), coverage)
		m.Coverage = coverage
	}
	m.pairs = t
	return m
}

// isPooled reports whether the thing's verdicts may be of claims under other ids.
func (m *memo) isPooled() bool { return m.SameAs != nil || m.Coverage != nil }

func (m *memo) fact(attribute string) factMemo {
	if at, found := slices.BinarySearchFunc(m.Facts, attribute, func(f factMemo, attribute string) int { return cmp.Compare(f.Attribute, attribute) }); found {
		return m.Facts[at]
	}
	return factMemo{}
}

// memos finds those of a view's things, quickest in order of name.
type memos struct {
	cursors run.Cursors
	thing   string // the last that was sought
	found   memo
}

// memoOf returns a thing's memo, which is empty if it is not grouped. It is valid until the next call.
func (v *view) memoOf(thing string) *memo {
	m := &v.memos
	if !v.verdictSet.Groups.Some || thing == m.thing {
		return &m.found
	}
	if m.cursors == nil || thing < m.thing {
		m.cursors = v.verdictSet.memoCursors()
	}
	m.thing, m.found = thing, memo{}
	if c := m.cursors.Find(memoKey(thing)); c != nil {
		m.found = memoAt(c)
	}
	if err := m.cursors.Err(); err != nil {
		v.read.note(err)
		v.read.mend(v.generation, err)
	}
	return &m.found
}

// SameAs returns, in order, the other ids that are judged as one with a thing's, even if it has no facts.
func (v View) SameAs(thing string) []string { return v.memoOf(thing).SameAs }

// Secondary reports whether the row's thing is agreed to be one whose id sorts before it. Whatever counts things or
// cases leaves it out. No row is under a filter on ids, which the first id may not pass.
func (r Row) Secondary() bool {
	return r.view.memoOf(r.key.Thing).Secondary && r.sieve.Key.Thing == "" && r.sieve.Thing == "" && r.sieve.Text == ""
}

// FirstID is answer.Summary.FirstID.
func (r Row) FirstID() string {
	if m := r.view.memoOf(r.key.Thing); m.Secondary {
		return m.SameAs[0]
	}
	return r.key.Thing
}

// Doubt returns the reason for which a twin or a link queues the fact, or "".
func (r Row) Doubt() string { return r.memo().Reason }

func (r Row) memo() factMemo { return r.view.memoOf(r.key.Thing).fact(r.key.Attribute) }

// annotate gives a row's summary what its memo adds.
func (r Row) annotate(s *answer.Summary) {
	m := r.view.memoOf(r.key.Thing)
	if reason := r.Doubt(); reason != "" {
		s.Reasons = append(s.Reasons, reason)
	}
	if s.SameAs = m.SameAs; r.ofThing && r.marks&showsClear != 0 && !r.unsafe && m.Unsafe {
		s.HomeOnly = s.HomeOnly || m.UnsafeAtHome // which is all that keeps it from being clear
	}
}

// Pairs yields the pairs of each thing, from one on and in order.
func (v View) Pairs(from string) iter.Seq2[string, sameas.Pair] {
	return func(yield func(string, sameas.Pair) bool) {
		cursors := v.verdictSet.memoCursors()
		defer func() { v.read.note(cursors.Err()) }()
		cursors.Seek(run.Key{Thing: from})
		for c := cursors.Least(); c != nil; c = cursors.After(c) {
			if c.Key.Attribute != record.LinkPrefix {
				continue
			}
			for t := memoAt(c).pairs; t != ""; {
				pair := sameas.Pair{Other: t.text(), State: sameas.State(t.number()), Listed: t.number() != 0, Same: t.texts(), Apart: t.texts(), Part: t.texts(), Whole: t.texts(), Awaited: t.texts()}
				if !yield(c.Key.Thing, pair) {
					return
				}
			}
		}
	}
}
