package store_test

import (
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
)

// inEachWayOfLeaving runs a story of a network that has gone on without its three machines, which are off.
func inEachWayOfLeaving(t *testing.T, story func(n, old *network, known []trust.Document)) {
	for _, way := range []string{"moved", "drained"} {
		t.Run(way, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				if way == "drained" {
					old, known := n.loseSite()
					story(n, old, known)
				} else {
					n.gateway.stop()
					old := n.site()
					story(n, old, n.moveWhileOff(old.stores...))
				}
			})
		})
	}
}

// tell is 'entente sync --url' for each machine of a former site.
func (n *network) tell(old *network) {
	for _, m := range old.stores {
		_ = m.Board.Publish(n.Context(), n.state().Documents()...) // they count even if the machine can reach no majority
	}
}

func TestAHandOverBringsNoWebhookThatAnEndedTokenMayHaveAdded(t *testing.T) {
	for name, ended := range map[string]bool{"ended": true, "in good standing": false} {
		t.Run(name, func(t *testing.T) {
			inEachWayOfLeaving(t, func(n, old *network, known []trust.Document) {
				token, err := n.operator.Root.Token(trust.Claims{Role: trust.RoleOperator, Name: "bob"})
				n.must(err)
				if ended {
					n.publish(metadata.NewTokenRevocation(n.operator.Root, "bob"))
				}
				defer old.comeBack(known)()
				hook := client.Webhook{Name: "desk", URL: "https://desk.example/", Secret: client.NewSecret(), HomeOnly: true}
				n.must(old.client(token, old.stores...).SetWebhook(n.Context(), hook))
				old.populate(500)
				n.tell(old)
				n.await(time.Minute, n.holds(counts{n.name: 500}))
				time.Sleep(time.Minute)
				listed, err := n.api().Webhooks(n.Context())
				n.must(err)
				if came, told := len(listed.Webhooks) > 0, n.alarmed("keeps back changes of webhooks")() == nil; came == ended || told != ended {
					n.Errorf("the webhook came: %t, and an alarm tells of it: %t", came, told)
				}
			})
		})
	}
}

func TestNothingIsHandedOverThatAStolenKeyMayHaveWritten(t *testing.T) {
	inEachWayOfLeaving(t, func(n, old *network, known []trust.Document) {
		defer old.comeBack(known)()
		old.populate(50)
		thief := old.stores[0]
		time.Sleep(5 * time.Second)
		thief.stop()
		old.stores = old.stores[1:]
		if n.sync(); n.operator.InUse(thief.name) {
			n.must(n.operator.Rekey(thief.name))
			n.operator.Nodes[n.stores[0].name] = n.operator.Nodes[thief.name]
			n.restart(n.stores[0], asItIs)
		}
		_, err := n.operator.Retire(thief.name, true)
		n.must(err)
		n.sync()
		n.tell(old)
		n.await(time.Minute, n.alarmed("a store's key has been stolen"))
		time.Sleep(time.Minute)
		n.must(n.holds(counts{})())
		n.must(n.raised("former_store_serves", true)())
	})
}

func TestASoleStoresOldMachineHandsOverItsRevocations(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		n.gateway.stop()
		old := n.site()
		defer old.comeBack(n.moveWhileOff(old.stores...))()
		old.populate(5)
		old.publish(metadata.NewRevocation(old.identity(), "crew"))
		n.tell(old)
		w.await(time.Minute, n.holds(counts{n.name: 5}))
		if !n.stores[0].Board.Saved().SourceRevoked(n.name, "crew") {
			w.Error("the reports came without the revocation of their source")
		}
	})
}
