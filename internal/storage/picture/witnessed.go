package picture

import (
	"iter"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// Witnessed yields, in no order, the claims on a fact that a teller's witness has made in any boot, but for the superseded.
func (p *Partition) Witnessed(key answer.Key, teller *record.Teller) iter.Seq[*verdict.Claim] {
	return func(yield func(*verdict.Claim) bool) {
		for _, claims := range p.sessionsOf(key, teller).claims {
			for i := 0; i < len(claims) && claims[i].Teller.Witness == teller.Witness; i++ {
				if !yield(&claims[i].Claim) {
					return
				}
			}
		}
	}
}
