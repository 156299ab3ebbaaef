package gossip

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

func TestAPublisherWaitsOutTheLeaseOfAStoreWithAnotherMap(t *testing.T) {
	var drain, add admin.Change
	for i := range 20 {
		name := fmt.Sprint("norvale-s", 25+i)
		drain.Drain = append(drain.Drain, fmt.Sprint("norvale-s", 5+i))
		add.Add = append(add.Add, admin.Spec{Name: name, Role: trust.RoleStore, Address: name + ":1"})
	}
	for name, change := range map[string]admin.Change{"which has missed a drain": drain, "which alone knows of new stores": add} {
		inWorld(t, 25, []string{"norvale"}, func(w *world) {
			n, publisher, cutOff := w.networks["norvale"], w.nodes["norvale-s0"], w.nodes["norvale-s4"]
			w.stop("norvale-s4")
			check(n.Change(change))
			newMap := append(n.State.Documents(), metadata.NewBegun(publisher.id, n.State.LatestMap().ID))
			docs := []metadata.Document{metadata.NewRevocation(publisher.id, "crew")}
			if change.Drain != nil {
				docs = append(docs, newMap...)
			} else {
				cutOff.Hold(newMap...)
			}
			began := time.Now()
			check(publisher.Publish(w.t.Context(), docs...))
			if waited := time.Since(began); waited < cutOff.Lease() {
				t.Errorf("it waited %v for a store %s, whose lease is %v", waited, name, cutOff.Lease())
			}
		})
	}
}
