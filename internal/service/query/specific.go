package query

import (
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// These make answers store.Specific, so that a store which has no lease refuses only those that show a restricted kind.

// ShowsAny implements store.Specific.
func (reply factReply) ShowsAny(things func(string) bool) bool {
	return reply.Member != nil && things(reply.Member.Thing) || slices.ContainsFunc(reply.Verdicts, func(v answer.Verdict) bool { return things(v.Thing) })
}

// ShowsAny implements store.Specific.
func (p listPart) ShowsAny(things func(string) bool) bool {
	return slices.ContainsFunc(p.Facts, func(s answer.Summary) bool { return things(s.Thing) })
}

// ShowsAny implements store.Specific.
func (p queuePart) ShowsAny(things func(string) bool) bool { return p.List.ShowsAny(things) }

// ShowsAny implements store.Specific.
func (p tablePart) ShowsAny(things func(string) bool) bool {
	return slices.ContainsFunc(p.Rows, func(row answer.Row) bool { return things(row.Thing) })
}

// ShowsAny implements store.Specific.
func (p pairsPart) ShowsAny(things func(string) bool) bool {
	return slices.ContainsFunc(p.Pairs, func(pair answer.Pair) bool { return slices.ContainsFunc(pair.Things[:], things) })
}

// ShowsAny implements store.Specific.
func (p Proofs) ShowsAny(things func(string) bool) bool { return things(p.thing) }

// ShowsAny implements store.Specific.
func (h historyPage) ShowsAny(things func(string) bool) bool {
	return slices.ContainsFunc(h.Runs, func(run record.Packed) bool {
		records, err := run.Unpack()
		return err != nil || slices.ContainsFunc(records, func(r record.Record) bool { return things(r.Thing) })
	})
}
