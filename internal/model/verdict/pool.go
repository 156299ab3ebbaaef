package verdict

import (
	"example.org/entente/internal/model/record"
)

// Pool readies for Decide the claims of several ids of one thing, each of which has its Under.
//
// Steps 1 to 3 take each id by itself, since a crew mends a typo by withdrawing under the wrong id.
// Step 4 takes an issuer's bulletins together, since each network tells them under its own id. But it
// too goes by id if one of them is a withdrawal, or if one network has told them under several ids.
func (p *Policy) Pool(n int, claim func(i int) *Claim) {
	type teller struct{ issuer, network string }
	under, split := map[teller]uint8{}, map[string]bool{}
	issuerOf := func(c *Claim) (string, bool) {
		if c.Lineage != Bulletin && c.Lineage != Doubt || c.Ref == "" {
			return "", false
		}
		issuer, _ := p.terms.IssuerOf(c.Ref)
		return issuer.Prefix, true
	}
	for i := range n {
		c := claim(i)
		issuer, told := issuerOf(c)
		if !told {
			continue
		}
		by := teller{issuer, c.Teller.Network}
		if before, again := under[by]; c.Value.Kind == record.Withdrawn || again && before != c.Under {
			split[issuer] = true
		}
		under[by] = c.Under
	}
	for i := 0; i < n && len(split) > 0; i++ {
		if issuer, told := issuerOf(claim(i)); told && split[issuer] {
			claim(i).Under |= splitByID
		}
	}
}

// splitByID marks the Under of a claim that step 4 takes by its id. A field would make every claim eight bytes longer.
const splitByID = 1 << 7

// Place returns the Under that the claim was given.
func (c *Claim) Place() uint8 { return c.Under &^ splitByID }

// scope is equal for those of an issuer's bulletins that step 4 takes together.
func (c *Claim) scope() uint8 { return when(c.Under&splitByID != 0, c.Under) }
