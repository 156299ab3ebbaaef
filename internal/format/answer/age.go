package answer

import "time"

// MarkOverdue says that the fact is past its Due. Time takes away Clear, and changes nothing else.
func (s *Summary) MarkOverdue() {
	s.Overdue, s.WasClear, s.Clear = true, s.ClearButForAge(), false
}

// ClearButForAge reports whether the fact is clear, or would be if it were fresh. The queue goes by this, so that time never changes it.
func (s *Summary) ClearButForAge() bool { return s.Clear || s.WasClear && s.Rank == 0 }

// ExplainAge adds to an overdue verdict's sentence. known is false if nothing says how long ago its Due was.
func (v *Verdict) ExplainAge(known bool) {
	switch {
	case !v.Overdue:
	case !known:
		v.Sentence += " It is overdue: no clock can tell how old its reports are."
	case v.Hazard:
		v.Sentence += " It was due to end, or to be reported again, by " + v.Due.Format(time.RFC3339) + ". It stands until a report ends it."
	default:
		v.Sentence += " It is overdue: a new report was due by " + v.Due.Format(time.RFC3339) + "."
	}
}
