package treaty

// NeedsEvidence reports whether a reading is one that no blank cell ends: a hazard, a listed restriction or a limit.
func (r *Rule) NeedsEvidence(x *Reading) bool {
	return x.Sense == Hazard || r.IsListedRestriction(x) || r.IsLimit(x)
}
