package picture

import (
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
	"slices"
	"strings"
)

// A new rule comes into force on every replica at once, so none could answer while the others judged everything again.
// So from a store's upgrade until its network raises its cluster version, it tries each fact under the next rule too,
// and marks the rows that would change. The raise then judges only those.

// foresee has an edition try its facts under a policy that differs only in its Terms, unless that is nil.
func (e *edition) foresee(next *verdict.Policy) {
	if e.next = next; next != nil {
		e.fingerprint.Next = newEdition(next, 0).fingerprint.Terms
	}
}

// shiftOfRows is shiftBetween, for rows that may have been tried under the next rule.
func shiftOfRows(a, b *fingerprint) shift {
	switch {
	case a == nil || b.Next != 0 && a.Next != b.Next:
		return shift{all: true}
	case a.Next == 0 || a.Next != b.Terms:
		return shiftBetween(a, b)
	}
	tried := *a
	tried.Terms = a.Next
	s := shiftBetween(&tried, b)
	s.foreseen = true
	return s
}

// tryNext marks the row that has just been judged. A busy fact is marked untried, since no cold map holds for the next rule.
func (h *refreshPass) tryNext(key run.Key) error {
	next := h.edition.next
	if h.now.changesNext = next != nil; next == nil || h.claims.size(key) >= h.partition.picture.BusyClaims {
		return nil
	}
	var then row
	err := h.partition.seat(h.workspace, h.claims, summons{key: key, policy: next, exact: true, whole: true}, func() { h.workspace.fill(&then, next) })
	h.now.changesNext = !h.now.agrees(&then)
	return err
}

// changesNow reports whether the next rule has come, and the row at a cursor is marked.
func (h *refreshPass) changesNow(old *run.Cursor) bool {
	if !h.shift.foreseen || old == nil {
		return false
	}
	h.was.readVerdict(old)
	return h.was.changesNext
}

// visitMarked has the pass visit each marked row once the next rule has come, by giving its key an empty recent row.
// Finding those takes only the verdict runs, so it costs about as much as a list.
func (h *refreshPass) visitMarked() error {
	if !h.shift.foreseen {
		return nil
	}
	rows := cursorsOf(h.from.verdictRuns)
	rows.Seek(run.Key{})
	for c := range rows.Each {
		if c.Key.Fact && c.Size() > 0 && !record.IsLink(c.Key.Attribute) && h.changesNow(c) {
			key := run.Key{Thing: strings.Clone(c.Key.Thing), Attribute: strings.Clone(c.Key.Attribute), Fact: true}
			h.claims.recent = append(h.claims.recent, run.Row{Entry: run.Entry{Key: key}})
		}
	}
	slices.SortStableFunc(h.claims.recent, func(a, b run.Row) int { return a.Key.Compare(b.Key) })
	return rows.Err()
}
