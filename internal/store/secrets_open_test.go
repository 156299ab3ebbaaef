package store_test

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/testkit/knownissue"
)

func TestAGatewayCannotReadWhatIsForAPartner(t *testing.T) {
	inWorld(t, func(w *world) {
		n, trusted, excluded := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 1)
		w.boot()
		n.share("substation", trusted.name)
		trusted.share("substation", n.name)
		n.publish(trusted.operator.State.ShareRules()...)
		n.confide("substation/1")
		time.Sleep(10 * time.Second)
		held := n.ownSpans()
		gateway := w.net.Start("a gateway that is taken over", n.operator.Nodes[n.gateway.name].Identity.Proof.Peer())
		reads := func(as *network) (got bool) {
			to := rpc.Endpoint{Transport: forwarded{gateway, as.name}, URL: "https://" + n.stores[0].name + ":1"}
			s := n.stores[0].Store
			w.must(fetch.NewClient(s.Board, s.Routes, s.Budget).Blocks(w.Context(), to, held, func(blocks []block.Block) error {
				got = got || len(blocks) > 0
				return nil
			}))
			return got
		}
		if reads(excluded) {
			w.Fatal("the rule is not in force")
		}
		got := reads(trusted)
		knownissue.Shows(w.T, "gateway-poses-as-any-partner", got, "in the name of a partner that has never called, it reads the restricted report: %t", got)
	})
}

func TestARepeatThatItsSenderMarkedUnderAnEarlierReleaseIsNotOfferedForRelease(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		n.keptOnSuspicion("refuge/1", "crew") // those releases stored a marked repeat just so
		held, err := n.api().HeldBack(w.Context())
		w.must(err)
		knownissue.Shows(w.T, "old-marked-repeat-is-listed", len(held.Observations) > 0, "%d are listed", len(held.Observations))
	})
}
