package store_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"entente/client"
	"entente/internal/host"
	"entente/internal/memnet"
	"entente/internal/route"
	"entente/internal/testkit/knownissue"
)

// Records cross as soon as the link is back. Documents go apart, and are late if the first store is down, or if they are many.
func TestAnImportPointPassesNoRevocationThatHasYetToCross(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.found("norvale", 3), w.found("tessaly", 3)
		var late atomic.Bool
		for _, n := range []*network{a, b} {
			n.wrap = func(honest http.Handler) http.Handler {
				return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
					if late.Load() && r.Header.Get(route.CallerHeader) != "" && strings.HasSuffix(r.URL.Path, "/docs") {
						host.Sleep(r.Context(), 5*time.Second)
					}
					honest.ServeHTTP(out, r)
				})
			}
		}
		w.link(a, b)
		w.boot()
		thief := a.crewAt(a.stores[1])
		time.Sleep(5 * time.Second)
		w.cut(a, b, memnet.Reset)
		if !a.takesReportFrom(thief) {
			w.Fatal("the report was not saved")
		}
		w.must(a.api().Revoke(w.Context(), "crew"))
		revoked := a.now()
		late.Store(true)
		time.Sleep(6 * time.Second)
		w.cut(a, b, memnet.Whole)
		var fact *client.Fact
		w.await(time.Minute, func() (err error) {
			if fact, err = b.at(b.stores[1]).Fact(w.Context(), "bridge/1", "status"); err != nil {
				return err
			}
			if point := fact.Imports[a.name].AsOf; point == nil || !point.After(revoked) {
				return fmt.Errorf("the import point is %v", point)
			}
			return nil
		})
		knownissue.Shows(w.T, "import-point-passes-a-revocation", fact.Clear, "it is %s %v, as of %v", fact.Status, fact.Value, fact.Imports[a.name].AsOf)
	})
}
