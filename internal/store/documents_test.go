package store_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/federation/attest"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memnet"
)

// revokeWithout revokes a source while the last store is cut off, which it stays.
func (n *network) revokeWithout() (away *client.Client, setCut func(memnet.Cut)) {
	last := n.stores[len(n.stores)-1]
	setCut = func(cut memnet.Cut) { n.isolate(last, cut) }
	_, err := n.api().Enrol(n.Context(), client.Enrolment{Name: "crew", Authority: "crew", Level: treaty.ExampleLevel(n.name, 2)})
	n.must(err)
	n.save(n.report("crew", 2, "bridge/1", "open"))
	setCut(memnet.Reset)
	n.must(n.client(n.operator.OperatorToken(), n.stores[0]).Revoke(n.Context(), "crew"))
	return n.client(n.operator.OperatorToken(), last), setCut
}

func TestAStoreThatWasAwayObeysARevocationAtOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		away, setCut := n.revokeWithout()
		setCut(memnet.Whole)
		fact, err := away.Fact(w.Context(), "bridge/1", "status")
		if w.must(err); fact.Status != "unknown" {
			w.Errorf("the fact is %s on the word of a revoked source", fact.Status)
		}
	})
}

func TestTheListOfDocumentsHasEveryOneThatWasPublished(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		time.Sleep(10 * time.Second)
		away, setCut := n.revokeWithout()
		own, err := away.Documents(w.Context(), client.Stale())
		w.must(err)
		if _, err := away.Documents(w.Context()); err == nil {
			w.Error("a store that is cut off listed the documents")
		}
		n.stores[0].stop()
		setCut(memnet.Whole)
		all, err := away.Documents(w.Context())
		if w.must(err); len(all) <= len(own) {
			w.Errorf("%d documents after the revocation, and %d before", len(all), len(own))
		}
	})
}

func TestAStoreThatIsCutOffDoesNotCallANewKeysTokenBad(t *testing.T) {
	inWorld(t, func(w *world) {
		n, stranger := w.found("norvale", 3), w.found("tessaly", 1)
		w.boot()
		_, setCut := n.revokeWithout()
		unknown := n.client(stranger.operator.OperatorToken(), n.stores[2])
		if _, err := unknown.Status(w.Context()); err == nil || client.Refused(err) {
			w.Errorf("while it was cut off: %v", err)
		}
		setCut(memnet.Whole)
		if _, err := unknown.Status(w.Context()); !client.Refused(err) {
			w.Errorf("with a majority: %v", err)
		}
	})
}

func TestAStoreGivesAPausedPartnerNothingThoughItsGatewayHasNotHeard(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.found("norvale", 1), w.found("tessaly", 1)
		w.boot()
		n.populate(10)
		gateway := w.net.Start("a gateway that is behind", n.operator.Nodes[n.gateway.name].Identity.Proof.Peer())
		to := rpc.Endpoint{Transport: partner.callsThrough(gateway, n), URL: "https://" + n.stores[0].name + ":1"}
		log := frontier.Log{Origin: n.name, Lane: frontier.Bulk}
		calls := map[string]func() (io.ReadCloser, error){
			"watch": func() (io.ReadCloser, error) {
				return store.CallWatch.Open(w.Context(), to, store.WatchRequest{Digests: true, Shortfalls: true, Challenge: attest.NewChallenge().Bytes()})
			},
			"fetch": func() (io.ReadCloser, error) {
				return store.CallFetch.Open(w.Context(), to, store.FetchRequest{Spans: []frontier.Span{{Log: log, Range: frontier.Range{To: 1}}}})
			},
		}
		for _, paused := range []bool{false, true} {
			board := n.stores[0].Board
			w.must(board.Publish(w.Context(), board.State().NewPause(n.operator.Root, partner.name, paused)))
			for name, open := range calls {
				stream, err := open()
				if err == nil {
					stream.Close()
				}
				if errors.Is(err, rpc.ErrUnavailable) != paused {
					w.Errorf("paused is %t, and a %s gave %v", paused, name, err)
				}
			}
		}
	})
}
