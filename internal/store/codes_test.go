package store_test

import (
	"net/http"
	"testing"

	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/enrolment"
)

func TestALateRequestForCodesRevivesNone(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		crew := n.source("crew")
		lost, r := n.code(crew), enrolment.New(n.stores[0].Store, n.name)
		issue := func(request string) string {
			codes, err := r.Issue(w.Context(), []trust.Claims{{Role: trust.RoleSource, Name: crew.Name, Authority: crew.Authority, Level: crew.Level}}, request)
			w.must(err)
			return codes[0]
		}
		first, newest, late := issue("first"), issue("second"), issue("first")
		for _, code := range []string{lost, first, late} {
			if err := n.redeem(n.stores[1], code, "finder"); !hasStatus(err, http.StatusConflict) {
				w.Errorf("a code that was voided gave %v", err)
			}
		}
		w.must(n.redeem(n.stores[1], newest, "crew"))
	})
}
