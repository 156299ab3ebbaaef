package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/federation/pull"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/testkit/knownissue"
)

func TestASpokeDoesNotWaitForAnotherThatHasLeft(t *testing.T) {
	inWorld(t, func(w *world) {
		hub, county, leaver := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 1)
		w.link(county, hub)
		w.link(leaver, hub)
		w.boot()
		leaver.populate(5)
		w.await(time.Minute, county.imported(leaver, leaver.now()))
		w.agree(hub.without(leaver), hub, county, leaver)
		time.Sleep(time.Minute)
		store := rpc.At(w.net.Start("", county.identity().Proof.Peer()), county.stores[0].name, county.stores[0].name+":1")
		w.await(time.Minute, func() error {
			relayed, err := pull.CallRelayed.Call(w.Context(), store, struct{}{})
			w.must(err)
			links, err := county.api().Links(w.Context())
			if w.must(err); !slices.Contains(relayed, leaver.name) || len(links.Partners) != 1 {
				return fmt.Errorf("%v are relayed, and the links are %v", relayed, links.Partners)
			}
			return nil
		})
		knownissue.Shows(w.T, "leaver-waits-for-unlinked-members", leaver.state().AwaitsLastReports(county.name), "its parting with the county is open")
	})
}
