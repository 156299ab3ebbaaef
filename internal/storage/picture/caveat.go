package picture

import (
	"math"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
)

// This file finds a fact's answer.Caveats, for a single verdict and for a list's row alike. No stored byte depends on them.

// Unconfirm has a read that has not begun show nothing as clear, since the partition may lack saved reports.
func (p *Partition) Unconfirm() { p.caveats |= answer.Unconfirmed }

// Unconfirmed reports whether Unconfirm has been called.
func (p *Partition) Unconfirmed() bool { return p.caveats&answer.Unconfirmed != 0 }

// NoteOtherPolicy has a read that has not begun show nothing as clear that rests on a summary, since one was made under another rule or policy.
func (p *Partition) NoteOtherPolicy() { p.otherPolicy = true }

func summaryCaveats(onSummary, otherPolicy bool) answer.Caveats {
	if onSummary && otherPolicy {
		return answer.OtherPolicy
	}
	return 0
}

// caveatsOf returns those that a policy and the time put on a fact of a thing. Those of the whole read come on top.
func caveatsOf(policy *verdict.Policy, now *timeline.Present, thing string, due timeline.Instant) (c answer.Caveats) {
	if now.MayBePast(due) {
		c |= answer.Overdue
	}
	if mark := policy.Sharing.Of(thing); mark.NotHeld {
		c |= answer.Partial | answer.NotHeld
	} else if mark.Partial {
		c |= answer.Partial
	}
	return c
}

// age gives a verdict its caveats at the time of the read.
func (p *Partition) age(policy *verdict.Policy, v answer.Verdict) answer.Verdict {
	v = agedAt(policy, p.present(policy), v)
	v.Explain(p.caveats | summaryCaveats(v.FromSummary, p.otherPolicy))
	return v
}

func agedAt(policy *verdict.Policy, now timeline.Present, v answer.Verdict) answer.Verdict {
	c := caveatsOf(policy, &now, v.Thing, v.DueAt)
	v.ExplainAt(c, c&answer.Overdue == 0 || now.Earliest(v.DueAt) != math.MinInt64)
	v.DueAt = timeline.Instant{}
	return v
}

// caveats returns the fact's own, whether or not it stands for its thing.
func (r Row) caveats() answer.Caveats {
	return caveatsOf(r.view.edition.policy, &r.view.present, r.key.Thing, r.due) | r.view.read.caveats | summaryCaveats(r.marks&restsOnSummary != 0, r.view.read.otherPolicy)
}

func (r Row) clearance() answer.Clearance {
	c := answer.Clearance{AllClear: r.marks&showsClear != 0, Caveats: r.caveats()}
	if r.ofThing && c.Clear() && (r.unsafe || r.view.memoOf(r.key.Thing).Unsafe) {
		c.Caveats |= answer.UnsafeThing
	}
	return c
}

// qualify gives the row's summary its clearance.
func (r Row) qualify(s *answer.Summary) {
	c := r.clearance()
	s.SetAllClear(c.AllClear)
	s.Qualify(c.Caveats)
}

// Clear is the Clear of the row's Summary.
func (r Row) Clear() bool { return r.clearance().Clear() }

// MayLackReports reports whether the fact has any caveat but its age.
func (r Row) MayLackReports() bool { return r.caveats()&^answer.Overdue != 0 }

// Partial reports whether some member withholds the fact's kind.
func (r Row) Partial() bool { return r.sharing().Partial }

func (r Row) sharing() sharing.Mark { return r.view.edition.policy.Sharing.Of(r.key.Thing) }

// concernNow is the verdict's concern, except that what has a caveat is no longer known to be safe.
func (r Row) concernNow() verdict.Concern {
	if (r.concern == verdict.AllClear || r.concern == verdict.SafeReading) && r.caveats() != 0 {
		return verdict.Unlisted
	}
	return r.concern
}
