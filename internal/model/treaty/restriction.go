package treaty

// Restricts reports whether a reading is a restriction: it is no warning, and yet some other value is less cautious.
// That is a listed one, a limit, or a number that falls short of hazard_at.
func (r *Rule) Restricts(x *Reading) bool {
	return x.Sense == Clear && r.Graded() && !r.AllClear(x.Value)
}

// IsListedRestriction reports whether a reading is listed as clear before the all-clear, such as "restricted".
func (r *Rule) IsListedRestriction(x *Reading) bool {
	return x.tier == tierClear && !r.AllClear(x.Value)
}

// HasLimits reports whether the attribute's numbers are limits, such as on a load. They are unless it has a hazard_at.
func (r *Rule) HasLimits() bool { return r.Numeric && r.HazardAt == nil }
