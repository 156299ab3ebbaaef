package api

import (
	"testing"

	"entente/client"
	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/testkit/knownissue"
	"entente/internal/treaty"
	"entente/internal/trust"
)

// Each try reads the fact before the other is saved, and between them a crew replaces its report. The request does not say what it weighs.
func TestTwoTriesOfOneRequestMakeOneRuling(t *testing.T) {
	closed := client.Text("closed")
	request := &client.Decision{Thing: "bridge/1", Attribute: "status", Value: &closed, Reason: "cracked", AllowUnlisted: true}
	try := func(standing record.ID) record.ID {
		rule := new(treaty.Rule)
		f := dossier{
			Decision: request, network: "norvale", author: trust.Claims{Name: "officer"}, rule: rule, value: rule.Read(closed),
			others: []answer.Input{{Provenance: answer.Provenance{ID: standing}, Value: &closed}},
		}
		p, err := f.plan()
		if err != nil {
			t.Fatal(err)
		}
		return p.id
	}
	first, second := try(record.ID{1}), try(record.ID{2})
	knownissue.Shows(t, "two-tries-make-two-rulings", first != second, "they are %v and %v", first, second)
}
