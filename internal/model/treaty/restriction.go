package treaty

// Restricts reports whether a reading is a restriction: it is no warning, and yet some other value is less cautious.
// That is a listed one, a limit, or a number that falls short of hazard_at.
func (r *Rule) Restricts(x *Reading) bool {
	return x.Sense == Clear && r.Graded() && !r.AllClear(x.Value)
}

// IsListedRestriction reports whether a reading is listed as clear before the all-clear, such as "restricted".
func (r *Rule) IsListedRestriction(x *Reading) bool {
	return x.tier == tierClear && x.Value != r.Clear[len(r.Clear)-1]
}

// IsLimit reports whether a reading is a number of an attribute that has limits.
func (r *Rule) IsLimit(x *Reading) bool { return x.IsNumber() && r.HasLimits() }

// RestrictsMore reports whether a reading restricts a value: it is the more cautious, by more than the tolerance.
func (r *Rule) RestrictsMore(x, than *Reading) bool {
	return r.Graded() && than.Sense != NoValue && x.Compare(than) < 0 && !r.Agrees(x, than)
}

// HasLimits reports whether the attribute's numbers are limits, such as on a load. They are unless it has a hazard_at.
func (r *Rule) HasLimits() bool { return r.Numeric && r.HazardAt == nil }
