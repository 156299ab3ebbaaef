package store_test

import (
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/platform/trust"
)

func TestATokenThatAFormerSiteIssuesIsRefusedAfterATakeover(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		earlier := n.enrol(client.Enrolment{Name: "clerk", Role: trust.RoleReader})
		n.enrol(n.source("gauge"))
		n.publish(n.state().NewSite(n.operator.Root)...)
		issued := func(by trust.Signer, name string) string {
			token, err := by.Token(trust.Claims{Role: trust.RoleReader, Name: name})
			w.must(err)
			return token
		}
		for name, c := range map[string]struct {
			token string
			works bool
		}{
			"from before":         {earlier, true},
			"of the root":         {issued(n.operator.Root, "auditor"), true},
			"for a stranger":      {issued(n.identity(), "stranger"), false},
			"with a greater role": {issued(n.identity(), "gauge"), false},
		} {
			if _, err := n.client(c.token, n.stores...).Status(w.Context()); (err == nil) != c.works || err != nil && !client.Refused(err) {
				w.Errorf("a token %s gets %v", name, err)
			}
		}
	})
}
