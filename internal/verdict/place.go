package verdict

import "entente/internal/record"

// Trust returns the class with which a report speaks of where its thing is, or
// false if it does not count. A repeat is below every class. Bulletin is the name
// of the bulletin that it tells, if its lineage is that.
func (p *Policy) Trust(t *record.Teller, lineage Lineage, bulletin string) (class int, counts bool) {
	own, ok := p.Counts(t)
	switch {
	case !ok || lineage == Unreadable:
		return NoClass, false
	case lineage == Repeat:
		return NoClass, true
	case lineage == Bulletin:
		body, _ := p.terms.IssuerOf(bulletin)
		return body.Class, true
	}
	return int(own), true
}
