package metadata_test

import (
	"slices"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/tool/admin"
)

// withSpare returns two allies. The first has settled on a map of four stores.
func withSpare() (a, b *admin.Network) {
	a, b = allies()
	check(a.Change(admin.Change{Add: []admin.Spec{storeSpec("s4")}}))
	check(a.Add(metadata.NewSettled(store(a), a.State.LatestMap().ID)))
	return a, b
}

// repairBy returns the proposal, the beginning and the settling of a repair of the first partition.
func repairBy(n *admin.Network, signer string) (placement.ID, []metadata.Document) {
	m, id := n.State.Map(n.Name()), n.Nodes[signer].Identity
	spare := m.Stores[slices.IndexFunc(m.Stores, func(s placement.Node) bool { return !m.Holds(s.Name, 0) })].Name
	r := &placement.Repair{Parent: m.ID, Number: n.State.LastRepair() + 1, Moves: []placement.Move{{From: m.Replicas(0)[0], To: spare}}}
	return r.ID(), []metadata.Document{metadata.NewRepair(id, r), metadata.NewBegun(id, r.ID()), n.State.NewSettled(id, r.ID())}
}

func idsInUse(s *metadata.State) (ids []placement.ID) {
	for _, m := range s.MapsInUse() {
		ids = append(ids, m.ID)
	}
	return ids
}

func TestARepairTakesItsStepsAtHome(t *testing.T) {
	a, _ := withSpare()
	root, shared := a.State.LatestMap().ID, len(a.State.SharedDocuments())
	repair, docs := repairBy(a, "s1")
	for i, want := range [][]placement.ID{{root}, {root, repair}, {repair}} {
		if check(a.Add(docs[i])); !slices.Equal(idsInUse(a.State), want) {
			t.Errorf("after %d documents, %v are in use, want %v", i+1, idsInUse(a.State), want)
		}
	}
	if len(a.State.SharedDocuments()) != shared || a.State.OwesMap() {
		t.Error("partners are told of it")
	}
	if restarted := must(metadata.Build(a.State.Anchor(), a.State.StartingDocuments()...)); restarted.Map(a.Name()).ID != repair {
		t.Error("a store on an empty disk would start without it")
	}
}

func TestTheRootDoesNotWaitForRepairsThatItMissed(t *testing.T) {
	a, _ := withSpare()
	folder := *a
	_, first := repairBy(a, "s1")
	check(a.Add(first...))
	_, second := repairBy(a, "s2")
	check(a.Add(second[:2]...))
	check(folder.Change(admin.Change{}))
	check(a.Add(folder.State.Documents()...))
	next := folder.State.LatestMap().ID
	if due := a.State.MapsDue(); len(due) != 1 || due[0].ID != next {
		t.Fatalf("%d maps are due", len(due))
	}
	want := append(idsInUse(a.State), next)
	if check(a.Add(metadata.NewBegun(store(a), next))); len(want) != 3 || !slices.Equal(idsInUse(a.State), want) {
		t.Errorf("%v are in use, want %v", idsInUse(a.State), want)
	}
}

func TestARepairOutlastsItsKeyAndBlocksNoRotation(t *testing.T) {
	a, _ := withSpare()
	folder, thief := *a, a.Nodes["s2"].Identity
	repair, docs := repairBy(a, "s2")
	check(a.Add(docs...))
	check(folder.Add(folder.State.Retire(a.Root, thief.PublicKey(), true)))
	check(folder.RotateRoot())
	after, err := a.State.Admit(folder.State.Documents()...)
	if err != nil || len(after.Rotations()) != 1 {
		t.Fatalf("a folder that has not heard of the repair cannot retire and rotate: %v", err)
	}
	after = must(after.Add(after.Reinstate(store(a), a.State.Voided(after))...))
	if after.Map(a.Name()).ID != repair {
		t.Errorf("the network has gone back to map %s", after.Map(a.Name()).ID)
	}
	_, more := repairBy(a, "s2")
	if _, err := after.Add(more...); err == nil {
		t.Error("a stolen key still repairs")
	}
}

func TestAMoveLeavesSettledOnlyTheRepairsThatItsRootKnew(t *testing.T) {
	a, _ := withSpare()
	first, docs := repairBy(a, "s1")
	check(a.Add(docs...))
	folder := *a
	second, docs := repairBy(a, "s2")
	check(a.Add(docs...))
	check(a.Add(folder.State.NewAddresses(a.Root, []placement.Node{{Name: "s1", Address: "elsewhere:1"}})))
	if !slices.Equal(idsInUse(a.State), []placement.ID{first, second}) {
		t.Errorf("after the move, %v are in use", idsInUse(a.State))
	}
	if check(a.Add(a.State.NewSettled(store(a), second))); !slices.Equal(idsInUse(a.State), []placement.ID{second}) {
		t.Errorf("once it is settled again, %v are in use", idsInUse(a.State))
	}
}

func TestAMapSaysWhichStoresHaveMovedSinceAnAddressing(t *testing.T) {
	a, _ := withSpare()
	now := func() *placement.Map { return a.State.Map(a.Name()) }
	rival := a.State.NewAddresses(a.Root, []placement.Node{{Name: "s3", Address: "third:1"}})
	alone := must(a.State.Add(rival)).Map(a.Name()).Addressing()
	check(a.Add(a.State.NewAddresses(a.Root, []placement.Node{{Name: "s1", Address: "first:1"}})))
	first := now().Addressing()
	check(a.Add(a.State.NewAddresses(a.Root, []placement.Node{{Name: "s2", Address: "second:1"}})))
	check(a.Add(a.State.NewSite(a.Root)...))
	if m := now(); !m.Knows(first) || m.Addressing() == first || !m.MovedSince(0, "s1") || m.MovedSince(first, "s1") || !m.MovedSince(first, "s2") || m.MovedSince(0, "s3") {
		t.Errorf("the moves are %v", m.Relocations)
	}
	if m := now(); m.Knows(alone) || !m.MovedSince(alone, "s1") {
		t.Error("a move that another folder signed is taken for one of these")
	}
}

func TestARestoreBringsNoRepair(t *testing.T) {
	a, _ := withSpare()
	_, docs := repairBy(a, "s1")
	if after := must(a.State.Restore(store(a), docs...)); after.Map(a.Name()).Repaired() {
		t.Error("a backup has moved a partition, with no copying")
	}
}
