package verdict

import "example.org/entente/internal/model/record"

// AboveLowest is the least class whose places a call from the public cannot move.
const AboveLowest = 1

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
		// Anyone can name an issuer, so its word goes no further than its teller's.
		if body, listed := p.terms.IssuerOf(bulletin); listed {
			return min(body.Class, int(own)), true
		}
		return min(AboveLowest, int(own)), true
	}
	return int(own), true
}
