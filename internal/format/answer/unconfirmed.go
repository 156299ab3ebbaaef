package answer

// UnconfirmedNote says what Freshness.Unconfirmed means.
const UnconfirmedNote = "some stores' disks may be older than they seem, so saved reports may be missing"

// MarkUnconfirmed is for a fact in an answer that is. As with age, that takes away Clear, and changes nothing else.
func (s *Summary) MarkUnconfirmed() { s.WasClear, s.Clear = s.ClearButForAge(), false }

// ExplainUnconfirmed is MarkUnconfirmed for a verdict. If that was clear, its sentence says why it is not.
func (v *Verdict) ExplainUnconfirmed() {
	if v.Clear {
		v.Sentence += " It is unconfirmed: " + UnconfirmedNote + "."
	}
	v.MarkUnconfirmed()
}

// Qualify takes Clear from a verdict of an answer that is unsure of its time, or unconfirmed.
func (f *Freshness) Qualify(v *Verdict) {
	if f.Known.Explain(v); f.Unconfirmed {
		v.ExplainUnconfirmed()
	}
}
