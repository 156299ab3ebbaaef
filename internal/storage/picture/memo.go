package picture

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/storage/run"
)

// A memo is what a mirror keeps of a thing besides its rows. Lists read one for each thing, so its usual parts are not in CBOR.
type memo struct {
	SameAs    []string
	Secondary bool
	// Unsafe says that another id which may be this thing leaves room for danger, and UnsafeAtHome that it rests on home-only reports.
	Unsafe, UnsafeAtHome bool
	Facts                []factMemo // in order
	Coverage             *sameas.Coverage
	pairs                memoText
}

type factMemo struct {
	_         struct{} `cbor:",toarray"`
	Attribute string
	Reason    string     // for which a doubt queues it
	Abroad    *sharedRow // if a partner may see it otherwise
	Pending   *answer.Pending
}

// memoKey is that of the row whose value is a thing's memo. Like a statement on a link, no view shows it.
func memoKey(thing string) run.Key {
	return run.Key{Thing: thing, Attribute: record.LinkPrefix, Fact: true}
}

// The flags of a memo.
const (
	isSecondary = 1 << iota
	isUnsafe
	isUnsafeAtHome
)

// appendFor spells the memo for one of a group's ids, and returns a hash of its SameAs. The group gives those.
func (m *memo) appendFor(b []byte, g *Group, place int, pairs []sameas.Pair) (_ []byte, sameAs uint64) {
	text := func(text string) { b = append(binary.AppendUvarint(b, uint64(len(text))), text...) }
	b = append(b, record.LinkPrefix...) // which keeps it out of a run's table of words
	for other := range (g.joint &^ sameas.Only(place)).All {
		text(g.graph.IDs[other])
	}
	sameAs = xxh3.Hash(b)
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
		for _, networks := range [...][]string{pair.Same, pair.Apart, pair.Part, pair.Whole} {
			for _, network := range networks {
				text(network)
			}
			text("")
		}
	}
	return b, sameAs
}

// memoText is the unread part of what appendFor gave. This process wrote it, and its page has a checksum.
type memoText string

func (t *memoText) take(n int) string {
	taken := (*t)[:min(n, len(*t))]
	*t = (*t)[len(taken):]
	return string(taken)
}

func (t *memoText) number() int {
	n, size := binary.Uvarint([]byte((*t)[:min(len(*t), binary.MaxVarintLen32)]))
	t.take(max(size, 1))
	return int(n)
}

func (t *memoText) text() string { return t.take(t.number()) }

func (t *memoText) texts() (all []string) {
	for text := t.text(); text != ""; text = t.text() {
		all = append(all, text)
	}
	return all
}

func memoAt(c *run.Cursor) (m memo) {
	var r row
	r.readVerdict(c)
	t := memoText(r.value.Text)
	t.take(len(record.LinkPrefix))
	m.SameAs = t.texts()
	flags := t.number()
	m.Secondary, m.Unsafe, m.UnsafeAtHome = flags&isSecondary != 0, flags&isUnsafe != 0, flags&isUnsafeAtHome != 0
	if text := t.text(); text != "" {
		var facts []factMemo
		_ = wire.Unmarshal([]byte(text), &facts) // see memoText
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
	verdictRuns []*verdictRun
	cursors     run.Cursors
	thing       string // the last that was sought
	found       memo
}

// memoOf returns a thing's memo, which is empty if it is not mirrored. It is valid until the next call.
func (v *view) memoOf(thing string) *memo {
	m := &v.memos
	if len(m.verdictRuns) == 0 || thing == m.thing {
		return &m.found
	}
	if m.cursors == nil || thing < m.thing {
		m.cursors = cursorsOf(m.verdictRuns)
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

// Pairs yields the pairs of each mirrored thing, from one on and in order.
func (v View) Pairs(from string) iter.Seq2[string, sameas.Pair] {
	return func(yield func(string, sameas.Pair) bool) {
		cursors := cursorsOf(v.memos.verdictRuns)
		defer func() { v.read.note(cursors.Err()) }()
		cursors.Seek(run.Key{Thing: from})
		for c := cursors.Least(); c != nil; c = cursors.After(c) {
			if c.Key.Attribute != record.LinkPrefix {
				continue
			}
			for t := memoAt(c).pairs; t != ""; {
				pair := sameas.Pair{Other: t.text(), State: sameas.State(t.number()), Listed: t.number() != 0, Same: t.texts(), Apart: t.texts(), Part: t.texts(), Whole: t.texts()}
				if !yield(c.Key.Thing, pair) {
					return
				}
			}
		}
	}
}
