package store_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// copyOfFolder returns one that hears of nothing more.
func (n *network) copyOfFolder() *admin.Network {
	copied := *n.operator
	copied.Nodes = maps.Clone(copied.Nodes)
	for name, node := range copied.Nodes {
		copied.Nodes[name] = new(*node)
	}
	return &copied
}

func (n *network) rekey(m *machine) {
	n.must(n.operator.Rekey(m.name))
	n.sync()
	n.restart(m, asItIs)
}

func TestARotationInANodesFolderSpreadsOnlyIfItShutsNobodyOut(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 4))
				n, partner := w.pair(3)
				copied, images, isBehind := n.copyOfFolder(), n.snapshot(), seed%4 > 0
				if isBehind && random.IntN(2) == 0 {
					n.install(n.add(1)[0])
					n.awaitMap(2)
				} else if isBehind {
					n.rekey(n.stores[2])
				}
				w.must(copied.RotateRoot())
				rotation := copied.State.Rotations()[0].ID()

				i := random.IntN(2)
				m, cut := n.stores[i], random.IntN(2) == 0
				if seed%3 == 2 {
					m, cut = n.gateway, false
				}
				if m.stop(); seed%3 == 0 {
					emptied(m.disk)
				} else if seed%3 == 1 {
					m.disk.Restore(images[i])
				}
				if cut { // so that it has saved the rotation before it can check it
					n.isolate(m, memnet.Reset)
					n.launch(m, copied.State.Documents())
					time.Sleep(10 * time.Second)
					m.stop()
					n.isolate(m, memnet.Whole)
				}
				n.launch(m, copied.State.Documents())
				time.Sleep(time.Minute)

				nodes := append(slices.Clip(n.stores), n.gateway)
				for _, at := range append(nodes, partner.stores...) {
					if at.Board.State().Has(rotation) == isBehind {
						w.Errorf("the folder was behind: %t, and so was the rotation held at %s", isBehind, at.name)
					}
				}
				for _, at := range nodes {
					for _, other := range nodes {
						if err := at.Board.AdmitHome(n.operator.Nodes[other.name].Identity.Proof); err != nil {
							w.Fatalf("%s shuts out %s: %v", at.name, other.name, err)
						}
					}
				}
				if isBehind { // the advice is to rotate that folder once more
					root, again := copied.State.Rotate(copied.Root, n.state().Documents()...)
					w.must(n.at(n.stores[i]).Publish(w.Context(), copied.State.Rotations()[0], again))
					copied.Root, copied.State = root, n.stores[i].Board.State()
				}
				n.operator.Root, n.operator.State = copied.Root, copied.State
				n.populate(5)
				w.await(time.Minute, partner.holds(counts{n.name: 5}))
				if m != n.gateway {
					if n.restart(m, asItIs); !m.Board.State().Has(rotation) {
						w.Error("the rotation is lost in a restart")
					}
				}
			})
		})
	}
}

func TestWhatTheRootSignedBeforeALossComesBackAfterARotation(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 5))
				n, partner := w.pair(3)
				n.share("vault", "nobody")
				copied := n.copyOfFolder()
				for _, m := range n.stores[:seed%3] { // the copy will not know these keys
					n.rekey(m)
				}
				sign := func(root *trust.Root, kind string) []metadata.Document {
					stolen, err := root.Certify("stolen", trust.RoleStore)
					w.must(err)
					return []metadata.Document{
						n.state().Retire(root, stolen.PublicKey(), random.IntN(2) == 0),
						metadata.NewShareRule(root, n.state().Sharing().Next(n.name, kind, false, []string{partner.name})),
					}
				}
				n.share("cellar", "nobody")
				owners := sign(n.operator.Root, "vault")
				n.publish(owners...)
				time.Sleep(30 * time.Second)

				// A thief of the root gives the partner more, after the loss and before the rotation.
				thiefs := sign(n.operator.Root, "cellar")
				own, err := n.operator.Root.Certify("thief", trust.RoleStore)
				w.must(err)
				thiefs = append(thiefs, metadata.NewCountersignature(own, thiefs...))
				w.cut(n, partner, memnet.Reset)
				n.operator = copied
				n.loseEveryDisk()
				partner.publish(slices.Concat(own.Proof.Documents, thiefs)...)
				n.acceptsTheLoss()
				n.rotate()
				w.cut(n, partner, memnet.Whole)
				time.Sleep(2 * time.Minute)

				for _, m := range n.stores {
					for i := range owners {
						if state := m.Board.State(); !state.Has(owners[i].ID()) || state.Has(thiefs[i].ID()) {
							w.Errorf("of document %d, %s has the owner's: %t, and the thief's: %t", i, m.name, state.Has(owners[i].ID()), state.Has(thiefs[i].ID()))
						}
					}
				}
			})
		})
	}
}
