package answer

// Differs reports whether two outcomes differ in more than the rule that decided, and whether they are partial.
func (o Outcome) Differs(other Outcome) bool {
	other.Rule, other.Partial = o.Rule, o.Partial
	return o != other
}
