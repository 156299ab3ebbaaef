package store_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/budget"
)

func TestEvidenceThatTheBudgetCannotHoldIsRefused(t *testing.T) {
	inWorld(t, func(w *world) {
		var err error
		w.budget, err = budget.New(256 << 20)
		w.must(err)
		n := w.found("norvale", 1)
		w.boot()
		heavy := func(count int) {
			for range count {
				r := n.report("crew", 2, thing, "closed")
				r.Extra = &record.Extra{Note: strings.Repeat("x", 60_000)}
				n.save(r)
			}
		}
		heavy(10)
		w.must(n.api().Evidence(w.Context(), io.Discard, thing))
		heavy(290)
		if err := n.api().Evidence(w.Context(), io.Discard, thing); !hasStatus(err, http.StatusBadRequest) || !strings.Contains(err.Error(), "--memory") {
			w.Errorf("the evidence of 18 MB of reports gives %v", err)
		}
	})
}
