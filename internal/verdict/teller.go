package verdict

import "entente/internal/record"

// Counts returns a teller's class, and whether its claims can count at all.
func (p *Policy) Counts(t *record.Teller) (class int8, ok bool) {
	s := p.standing(t)
	return s.class(), s.barred() == undecided
}
