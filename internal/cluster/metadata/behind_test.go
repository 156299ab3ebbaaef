package metadata_test

import (
	"errors"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

func TestARotationFromBehindUndoesNothingThatIsInUse(t *testing.T) {
	for name, since := range map[string]func(*admin.Network) error{
		"a map": func(n *admin.Network) error { return n.Change(admin.Change{Drain: []string{"g1"}}) },
		"a move": func(n *admin.Network) error {
			return n.Move(admin.Spec{Name: "s1", Role: "store", Address: "elsewhere:1"})
		},
		"a new key": func(n *admin.Network) error { return n.Rekey("s1") },
		"a resume":  func(n *admin.Network) error { return n.Add(n.State.NewPause(n.Root, "tessaly", false)) },
	} {
		a, _ := allies()
		check(a.Add(a.State.NewPause(a.Root, "tessaly", true)))
		_, behind := a.State.Rotate(a.Root)
		check(since(a))
		for _, door := range []func(...metadata.Document) (*metadata.State, error){a.State.Admit, a.State.AddShared} {
			if next, err := door(behind); !errors.Is(err, metadata.ErrBehind) || describe(next) != describe(a.State) {
				t.Errorf("after %s, the rotation gives %v", name, err)
			}
		}
		if _, current := a.State.Rotate(a.Root); len(must(a.State.Admit(current)).Rotations()) != 1 {
			t.Errorf("after %s, the root cannot be rotated", name)
		}
	}
}

func TestAStolenKeysLossesStayAsTheyWere(t *testing.T) {
	a, _ := allies()
	stale, stolen, other := *a, store(a), a.Nodes["s2"].Identity
	check(a.Add(metadata.NewLoss(other, metadata.Loss{Disks: []string{"ended"}})))
	check(a.Add(a.State.EndLosses(stolen, metadata.Restored)...))
	check(a.Add(metadata.NewLoss(stolen, metadata.Loss{Disks: []string{"open"}})))
	before := a.State
	check(a.Add(stale.State.Retire(a.Root, stolen.PublicKey(), true)))
	check(a.Add(a.State.Reinstate(other, before.Voided(a.State))...))
	if open := a.State.OpenLosses(); len(open) != 1 || open[0].Disks[0] != "open" {
		t.Errorf("the open losses are %+v", open)
	}
}

func TestALaterTurnEndsTheSharedCopyOfAPause(t *testing.T) {
	a, b := allies()
	turn := func(n int, paused bool) metadata.Document {
		return a.Root.Document("pause", map[string]any{"partner": "tessaly", "turn": n, "paused": paused})
	}
	for n, paused := range []bool{true, false, true, true, false} {
		check(a.Add(turn(n+1, paused)))
		check(a.Add(a.State.SharePauses(store(a))...))
		if meet(a, b); a.State.Paused("tessaly") != paused || b.State.Withholds("norvale", "tessaly") != paused || a.State.SharePauses(store(a)) != nil {
			t.Errorf("after turn %d, home or a relay does not have the pause as %t", n+1, paused)
		}
	}
}

func TestARotationThatAnEmptyStoreLetInVoidsNoMap(t *testing.T) {
	a, _ := allies()
	_, behind := a.State.Rotate(a.Root)
	check(a.Change(admin.Change{Add: []admin.Spec{storeSpec("s4")}}))
	check(a.Add(metadata.NewSettled(store(a), a.State.LatestMap().ID)))
	if m := must(a.State.Add(behind)).Map("norvale"); m.Version != 2 {
		t.Errorf("map %d is in force again, though its copies may have been deleted", m.Version)
	}
}

func TestAMapThatAnEarlierReleasesRotationVoidedStaysVoid(t *testing.T) {
	a, _ := allies()
	var keeps []trust.DocumentID
	for _, h := range a.State.Held() {
		keeps = append(keeps, h.ID)
	}
	rotation := a.Root.Document(trust.KindRotation, map[string]any{"key": must(trust.NewRoot("next")).PublicKey(), "keeps": keeps})
	running := must(a.State.Add(rotation))
	check(a.Change(admin.Change{Add: []admin.Spec{storeSpec("s4")}}))
	check(a.Add(metadata.NewSettled(store(a), a.State.LatestMap().ID)))
	told, _ := running.Add(a.State.Documents()...) // by a store that has started from its folder
	for _, s := range []*metadata.State{told, must(a.State.Add(rotation))} {
		if m := s.LatestMap(); m.Version != 1 {
			t.Errorf("map %d has come back, though the network has run without it", m.Version)
		}
	}
}

func TestASecondRotationKeepsWhatARefusedOneLeftOut(t *testing.T) {
	a, b := allies()
	check(a.Add(a.State.NewPause(a.Root, "tessaly", true)))
	root, behind := a.State.Rotate(a.Root)
	folder := must(a.State.Add(behind))
	check(a.Rekey("g1"))
	check(a.Change(admin.Change{Add: []admin.Spec{storeSpec("s4")}}))
	check(a.Add(a.State.NewPause(a.Root, "tessaly", false)))
	meet(a, b)
	check(b.Adopt(behind))
	forged := metadata.NewRevocation(a.Root, "crew")

	_, again := folder.Rotate(root, a.State.Documents()...)
	stores := must(a.State.Admit(behind, again))
	check(stores.AdmitHome(a.Nodes["s4"].Identity.Proof))
	check(b.Adopt(stores.SharedDocuments()...))
	check(b.State.AdmitPartner(gateway(a).Proof))
	if len(a.State.Voided(stores)) > 0 || len(stores.Rotations()) != 2 || len(b.State.RivalRoots()) > 0 || b.State.Withholds("norvale", "tessaly") {
		t.Error("something was voided, or the partner follows another root")
	}
	refused(t, errOf(stores.Admit(forged)), "does not vouch")
}

func TestARestoreLeavesEveryNodeWhereItIs(t *testing.T) {
	second := admin.Spec{Name: "g2", Role: trust.RoleGateway, Address: "g2.secret:1"}
	moved := admin.Spec{Name: "s1", Role: trust.RoleStore, Address: "elsewhere:1"}
	for name, c := range map[string]struct {
		move, copyIsLater bool
		change            admin.Change
		version           int
	}{
		"a gateway is added":                 {change: admin.Change{Add: []admin.Spec{second}}, version: 2},
		"a gateway is replaced":              {change: admin.Change{Add: []admin.Spec{second}, Drain: []string{"g1"}}, version: 1},
		"a store is drained":                 {change: admin.Change{Drain: []string{"s3"}}, version: 1},
		"a store moves":                      {move: true, change: admin.Change{Add: []admin.Spec{second}}, version: 1},
		"a store moves, as the copy has too": {move: true, copyIsLater: true, change: admin.Change{Add: []admin.Spec{second}}, version: 2},
	} {
		a := network("norvale")
		copied := a.State
		if c.move {
			check(a.Move(moved))
		}
		if c.copyIsLater {
			copied = a.State
		}
		check(a.Change(c.change))
		if got := must(copied.Restore(store(a), a.State.Documents()...)).LatestMap(); got.Version != c.version {
			t.Errorf("%s: the restored map is %d, with %v and %v", name, got.Version, got.Stores, got.Gateways)
		}
	}
}

func TestARestoreLeavesANetworkWithAsManyDocumentsAsItsBackup(t *testing.T) {
	a := network("norvale")
	copied := a.State
	check(a.Change(admin.Change{Add: []admin.Spec{storeSpec("s4")}}))
	check(a.Add(metadata.NewSettled(store(a), a.State.LatestMap().ID)))
	for _, by := range []string{"s1", "s2"} {
		copied = must(copied.Restore(a.Nodes[by].Identity, a.State.Documents()...))
		if got, want := len(copied.Held()), len(a.State.Held()); got != want || copied.LatestMap().Version != 1 {
			t.Errorf("restored at %s, it has %d documents of %d, and map %d", by, got, want, copied.LatestMap().Version)
		}
	}
}

func TestNoWordFromBeforeALossSkipsAMove(t *testing.T) {
	a, b := allies()
	unplanned := a.State
	check(a.Change(admin.Change{Add: []admin.Spec{storeSpec("s4")}, Drain: []string{"s2"}}))
	waiting, second := a.State, a.State.LatestMap().ID
	check(a.Add(metadata.NewBegun(store(a), second)))
	moving := a.State
	check(a.Add(metadata.NewSettled(store(a), second), metadata.NewStatement(a.Nodes["s2"].Identity, metadata.HandedOver, nil, false)))
	meet(a, b)
	for name, copied := range map[string]*metadata.State{"is not signed": unplanned, "waits": waiting, "has begun": moving} {
		handedBack, _ := copied.AddShared(b.Public()...) // it refuses some
		for by, got := range map[string]*metadata.State{"a backup": must(copied.Restore(store(a), a.State.Documents()...)), "a partner": handedBack} {
			got = must(got.Add(waiting.Documents()...))
			if inUse := got.MapsInUse(); inUse[0].Version != 1 || len(inUse) != len(copied.MapsInUse()) || len(got.Statements(metadata.HandedOver)) > 0 {
				t.Errorf("map 2 %s: after %s, %d maps are in use from %s, and %d stores have handed over",
					name, by, len(inUse), inUse[0].ID, len(got.Statements(metadata.HandedOver)))
			}
		}
	}
	settled := must(waiting.Add(metadata.NewSettled(a.Nodes["s3"].Identity, second)))
	if got := must(settled.Restore(store(a), a.State.Documents()...)); len(got.Statements(metadata.HandedOver)) != 1 {
		t.Error("a store that has left the map has not handed over")
	}
}

func TestADroppedMemberIsToldHowToRejoin(t *testing.T) {
	a, dropped := allies()
	leaving := draftWithout(a, dropped)
	check(a.Sign(leaving, "tessaly"))
	joining := must(a.Draft(dropped.Member()))
	check(a.Sign(joining))
	refused(t, dropped.Sign(joining), "treaty adopt")
	check(dropped.Adopt(a.Public()...))
	refused(t, dropped.Sign(joining), "gone on without tessaly since version 2")
	check(dropped.Sign(leaving))
	check(admin.Agree(joining, a, dropped))
}
