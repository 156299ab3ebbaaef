package answer

// Differs reports whether two outcomes differ in more than the rule that decided.
func (o Outcome) Differs(other Outcome) bool {
	other.Rule = o.Rule
	return o != other
}
