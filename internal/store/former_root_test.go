package store_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memnet"
)

// rotate does as the command does.
func (n *network) rotate() {
	n.Helper()
	api := n.at(n.stores[0])
	n.must(n.operator.RotateRoot())
	rotations := n.operator.State.Rotations()
	n.must(api.Publish(n.Context(), rotations[len(rotations)-1]))
}

func TestAReplacedRootChangesNothingThroughAStoreThatMissedTheRotation(t *testing.T) {
	// With the replaced key, a thief can also certify a store of its own, whose word the one that is behind takes.
	for _, way := range []string{"by the API", "as a store"} {
		t.Run(way, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n, partner := w.pair(3)
				n.share("substation", "nobody")
				before, thief, token, behind := n.operator.State, n.operator.Root, n.operator.OperatorToken(), n.stores[2]
				n.isolate(behind, memnet.Reset)
				n.rotate()

				next := *before.LatestMap()
				next.Version++
				forged := append(metadata.NewMap(thief, &next),
					metadata.NewShareRule(thief, before.Sharing().Next(n.name, "substation", true, nil)),
					before.Retire(thief, n.identity().PublicKey(), true),
					before.NewAddresses(thief, []placement.Node{{Name: n.stores[0].name, Address: "nowhere:1", URL: "https://nowhere:2"}}))
				if way == "by the API" {
					forged = append(forged, before.NewPause(thief, partner.name, true), metadata.NewTokenRevocation(thief, "night-desk"))
				}
				for _, doc := range forged {
					if way == "as a store" {
						behind.Board.Hold(doc)
					} else if err := n.client(token, behind).Publish(w.Context(), doc); err == nil {
						w.Fatal("a store with no majority has published")
					}
				}
				n.isolate(behind, memnet.Whole)
				time.Sleep(time.Minute)
				for _, m := range append(slices.Clip(n.stores), n.gateway) {
					state := m.Board.State()
					for _, doc := range forged {
						if state.Has(doc.ID()) {
							w.Errorf("%s heeds %.60q", m.name, doc)
						}
					}
					if state.Paused(partner.name) || state.TokenRevoked(trust.Claims{Role: trust.RoleOperator, Name: "night-desk"}) {
						w.Errorf("%s has paused the link, or revoked the token", m.name)
					}
				}
				n.stores[1].stop()
				n.confide("substation/1", "road/1")
				w.await(time.Minute, partner.imported(n, n.now()))
				w.await(time.Minute, partner.holds(counts{n.name: 1}))
			})
		})
	}
}

func TestStoresThatWereGivenRivalRotationsFollowTheOneThatAMajorityTook(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		rival, rotation := n.operator.State.Rotate(n.operator.Root)
		n.isolate(n.stores[2], memnet.Reset)
		n.stores[2].Board.Hold(rotation)
		n.rotate()
		n.isolate(n.stores[2], memnet.Whole)
		for range 2 {
			time.Sleep(time.Minute)
			for _, m := range n.stores {
				_, err := m.Board.CheckToken(n.operator.OperatorToken())
				if _, trusted := m.Board.State().TokenKey(rival.PublicKey().ID()); trusted || err != nil {
					w.Fatalf("%s follows the rival: %v", m.name, err)
				}
			}
			n.stores[2].stop()
			n.launch(n.stores[2], []trust.Document{rotation})
		}
	})
}

func TestANameThatWasNeverEnrolledHereCanBeEnded(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		forge := func(name string) string {
			token, err := n.identity().Token(trust.Claims{Role: trust.RoleSource, Name: name, Authority: name, Level: treaty.ExampleLevel(n.name, 2)})
			w.must(err)
			n.save(n.report(name, 2, "bridge/"+name, "open"))
			return token
		}
		tokens := []string{forge("0"), forge("1"), forge("2")}
		if err := n.api().Revoke(w.Context(), "misspelt"); !hasStatus(err, http.StatusNotFound) {
			w.Errorf("revoking a misspelt name gives %v", err)
		}
		_, err := n.api().RevokeAs(w.Context(), client.Revocation{Name: "0", Disclose: true})
		w.must(err)
		n.publish(n.state().Retire(n.operator.Root, n.operator.Nodes[n.stores[2].name].Identity.PublicKey(), true))
		w.must(n.at(n.stores[0]).Revoke(w.Context(), "1"))
		_, err = n.at(n.stores[0]).Retire(w.Context(), "2")
		w.must(err)
		for i, token := range tokens {
			_, err := n.stores[0].Board.CheckToken(token)
			if fact := n.fact(fmt.Sprint("bridge/", i)); err == nil || fact.Clear != (i == 2) {
				w.Errorf("name %d: its token gives %v, and its bridge is %+v", i, err, fact)
			}
		}
	})
}
