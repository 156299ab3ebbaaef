package charter_test

import (
	"errors"
	"testing"

	"entente/internal/charter"
	"entente/internal/found"
)

func TestARotationFromBehindUndoesNothingThatIsInUse(t *testing.T) {
	for name, since := range map[string]func(*found.Network) error{
		"a map": func(n *found.Network) error { return n.Change(found.Change{Drain: []string{"g1"}}) },
		"a move": func(n *found.Network) error {
			return n.Move(found.Spec{Name: "s1", Role: "store", Address: "elsewhere:1"})
		},
		"a new key": func(n *found.Network) error { return n.Rekey("s1") },
		"a resume":  func(n *found.Network) error { return n.Add(n.State.NewPause(n.Root, "tessaly", false)) },
	} {
		a, _ := allies()
		check(a.Add(a.State.NewPause(a.Root, "tessaly", true)))
		_, behind := a.State.Rotate(a.Root)
		check(since(a))
		for _, door := range []func(...charter.Document) (*charter.State, error){a.State.Admit, a.State.AddShared} {
			if next, err := door(behind); !errors.Is(err, charter.ErrBehind) || describe(next) != describe(a.State) {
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
	check(a.Add(charter.NewLoss(other, charter.Loss{Disks: []string{"ended"}})))
	check(a.Add(a.State.EndLosses(stolen, charter.Restored)...))
	check(a.Add(charter.NewLoss(stolen, charter.Loss{Disks: []string{"open"}})))
	before := a.State
	check(a.Add(stale.State.Retire(a.Root, stolen.PublicKey(), true)))
	check(a.Add(a.State.Reinstate(other, before.Voided(a.State))...))
	if open := a.State.OpenLosses(); len(open) != 1 || open[0].Disks[0] != "open" {
		t.Errorf("the open losses are %+v", open)
	}
}

func TestALaterTurnEndsTheSharedCopyOfAPause(t *testing.T) {
	a, b := allies()
	turn := func(n int, paused bool) charter.Document {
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
	check(a.Change(found.Change{Add: []found.Spec{storeSpec("s4")}}))
	check(a.Add(charter.NewSettled(store(a), a.State.LatestMap().ID)))
	if m := must(a.State.Add(behind)).Map("norvale"); m.Version != 2 {
		t.Errorf("map %d is in force again, though its copies may have been deleted", m.Version)
	}
}
