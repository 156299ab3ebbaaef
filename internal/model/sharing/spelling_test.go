package sharing_test

import (
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/sharing"
)

func TestALaneIsWithheldAndDeclinedInAnySpelling(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"meter", "Meter", "μετρητής", "meßgerät"} {
		var none *sharing.Rules
		ruled := none.Spell(kind)
		rules := sharing.New(sharing.Signed{
			Rules:     map[string][]*sharing.Rule{"grid": {none.Next("grid", ruled, false, nil)}},
			Declines:  map[string][]*sharing.Decline{"kent": {none.NextDecline("kent", kind, true)}},
			Divisions: map[sharing.Writer]sharing.Division{{Network: "grid", Life: 100}: {kind}, {Network: "grid", Life: 101}: {ruled}},
			Optional:  sharing.Optional{Now: []string{kind}},
		})
		for _, life := range []frontier.Life{100, 101} {
			log := frontier.Log{Origin: "grid", Life: life, Lane: frontier.Bulk.Apart(0)}
			if access := rules.Access(log, "hub"); access != sharing.Omitted {
				t.Errorf("the lane of %s in life %d has the access %d", kind, life, access)
			}
			if !rules.Declines("kent", log) || !rules.IsAmong([]sharing.Stream{{Origin: "grid", Kind: kind}}, log) {
				t.Errorf("the lane of %s in life %d is not declined", kind, life)
			}
		}
	}
}
