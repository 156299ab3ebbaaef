package picture

import (
	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/storage/run"
	"entente/internal/verdict"
)

// ClaimsOfSession returns the claims that are kept of a teller's session on a fact.
func (p *Partition) ClaimsOfSession(key answer.Key, teller *record.Teller) (claims []verdict.Claim) {
	var e run.Entry
	_, err := p.entry(&e, keyOf(key))
	p.note(err)
	for i := range e.Claims {
		if c := &e.Claims[i]; c.Teller.Session == teller.Session {
			claims = append(claims, c.Claim)
		}
	}
	return claims
}
