package answer

// MarkPartial says that some member withholds the fact's kind. As with age, that takes away Clear, and changes nothing else.
func (s *Summary) MarkPartial() {
	s.Partial, s.WasClear, s.Clear = true, s.ClearButForAge(), false
}

// ExplainPartial is MarkPartial for a verdict, whose sentence then says so.
func (v *Verdict) ExplainPartial() {
	v.MarkPartial()
	v.Sentence += " It is partial: some member does not share this kind of thing with this network."
}
