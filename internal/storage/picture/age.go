package picture

import (
	"math"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A verdict says when it falls due, and no stored byte depends on the time. A read compares the two.

// At fixes the time of a read that has not begun, in place of Config.Now.
func (p *Partition) At(now timeline.Instant) *Partition {
	p.now.Store(&now)
	return p
}

// present returns the time of the read, which is taken when it is first needed.
func (p *Partition) present(policy *verdict.Policy) timeline.Present {
	if p.now.Load() == nil {
		var now timeline.Instant
		if p.picture.Now != nil {
			now = p.picture.Now()
		}
		p.now.CompareAndSwap(nil, &now)
	}
	return timeline.Present{Now: *p.now.Load(), Order: policy.Order}
}

// age marks a verdict that is overdue at the time of the read, partial or unconfirmed.
func (p *Partition) age(policy *verdict.Policy, v answer.Verdict) answer.Verdict {
	if v = agedAt(policy, p.present(policy), v); p.unconfirmed {
		v.ExplainUnconfirmed()
	}
	return v
}

func agedAt(policy *verdict.Policy, now timeline.Present, v answer.Verdict) answer.Verdict {
	if now.MayBePast(v.DueAt) {
		v.MarkOverdue()
		v.ExplainAge(now.Earliest(v.DueAt) != math.MinInt64)
	}
	if policy.Sharing.Of(v.Thing).Partial {
		v.ExplainPartial()
	}
	v.DueAt = timeline.Instant{}
	return v
}

// Overdue reports whether the fact is past its due time.
func (r Row) Overdue() bool { return r.view.present.MayBePast(r.due) }

// Partial reports whether some member withholds the fact's kind.
func (r Row) Partial() bool { return r.sharing().Partial }

func (r Row) sharing() sharing.Mark { return r.view.edition.policy.Sharing.Of(r.key.Thing) }

// Clear reports whether the fact is a settled all-clear that is in no queue, and is neither overdue nor partial.
func (r Row) Clear() bool { return r.marks&showsClear != 0 && !r.Overdue() && !r.MayLackReports() }

// concernNow is the verdict's concern, except that what is overdue or partial is no longer known to be safe.
func (r Row) concernNow() verdict.Concern {
	if (r.concern == verdict.AllClear || r.concern == verdict.SafeReading) && (r.Overdue() || r.MayLackReports()) {
		return verdict.Unlisted
	}
	return r.concern
}

func writeDue(w *run.Writer, due timeline.Instant) {
	if w.Name(due.Network); !due.IsZero() {
		w.Era(due.Era)
		w.Signed(due.MS)
	}
}

func readDue(in *run.Reader) (due timeline.Instant) {
	if due.Network = in.Word(); !due.IsZero() {
		due.Era, due.MS = in.Era(), in.Signed()
	}
	return due
}

// told is a hash of all that the change feed tells of a row. A treaty can change its due time alone.
func (o *outcome) told() uint64 {
	if o.due.IsZero() {
		return o.news
	}
	return fold(mix(mix(o.news, uint64(o.due.Era)), uint64(o.due.MS)))
}
