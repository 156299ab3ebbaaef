package metadata_test

import (
	"maps"
	"slices"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/knownissue"
)

func TestAStoreThatLostItsDocumentsKeepsNothingFromAFormerRoot(t *testing.T) {
	for _, stolen := range []bool{false, true} {
		a, _ := allies()
		emptied, thief := a.State, a.Root
		check(a.RotateRoot())
		check(a.Add(a.State.EndRotations(store(a), a.State.Rotations())...))
		emptied = must(emptied.Admit(emptied.Retire(thief, store(a).PublicKey(), stolen)))
		honest, _ := a.State.Add(emptied.Documents()...) // each leaves the retirement out
		emptied, _ = emptied.Add(a.State.Documents()...)
		check(honest.AdmitHome(store(a).Proof))
		if describe(honest) != describe(emptied) {
			t.Error("the two stores differ")
		}
	}
}

func TestTheEndOfARotationVoidsNothingThatTheMajorityHeld(t *testing.T) {
	a, _ := allies()
	testCopy := a.State
	_, behind := a.State.Rotate(a.Root)
	rule := metadata.NewShareRule(a.Root, a.State.Sharing().Next(a.Name(), "substation", false, nil))
	stores := must(must(a.State.Admit(rule)).Admit(behind))
	testCopy = must(testCopy.Admit(behind))
	for name, at := range map[string]*metadata.State{"the network's": stores, "a test copy's": testCopy} {
		if !must(stores.Admit(at.EndRotations(store(a), at.Rotations())...)).Has(rule.ID()) {
			t.Errorf("%s end has lifted the rule", name)
		}
	}
}

func TestAFormerRootsOwnStoreCannotOutvoteARotation(t *testing.T) {
	a, _ := allies()
	before, thief := a.State, a.Root
	check(a.RotateRoot())
	fake := must(thief.Certify("fake", trust.RoleStore))
	theirs := must(before.Add(fake.Proof.Documents...))
	_, rival := theirs.Rotate(thief)
	theirs = must(theirs.Add(rival))
	honest, _ := a.State.Add(append(theirs.Documents(), theirs.EndRotations(fake, theirs.Rotations())...)...) // it leaves them out
	if !slices.EqualFunc(honest.Rotations(), a.State.Rotations(), slices.Equal) {
		t.Error("the thief has taken the network")
	}
}

func TestWhatOutlastsARotationPassesADoorThatHeardOfTheRotationFirst(t *testing.T) {
	a, b := allies()
	_, behind := a.State.Rotate(a.Root)
	rule := metadata.NewShareRule(a.Root, a.State.Sharing().Next(a.Name(), "substation", false, nil))
	retirement := a.State.Retire(a.Root, must(a.Root.Certify("stolen", trust.RoleStore)).PublicKey(), true)
	stores := must(must(a.State.Admit(rule, retirement)).Admit(behind))
	stores = must(stores.Admit(stores.EndRotations(store(a), stores.Rotations())...))
	late := metadata.NewShareRule(a.Root, stores.Sharing().Next(a.Name(), "bridge", false, nil))

	rebuilt := must(a.State.Admit(behind))
	rebuilt = must(rebuilt.Admit(rebuilt.EndRotations(store(a), rebuilt.Rotations())...))
	rebuilt, _ = rebuilt.Restore(store(a), append(stores.Documents(), late)...) // each leaves the late one out
	partner, _ := must(b.State.AddShared(behind)).AddShared(append(stores.SharedDocuments(), late)...)
	for name, s := range map[string]*metadata.State{"a rebuilt site": rebuilt, "a partner": partner} {
		if !s.Has(rule.ID()) || !s.Has(retirement.ID()) || s.Has(late.ID()) {
			t.Errorf("%s has the rule: %v, the retirement: %v, the former root's later rule: %v", name, s.Has(rule.ID()), s.Has(retirement.ID()), s.Has(late.ID()))
		}
	}
}

// rebuiltAndRotated returns what stores hold that were started from an old folder, and whose root was then replaced.
func rebuiltAndRotated(old *metadata.State, root *trust.Root, id *trust.Identity, lost, ended bool) *metadata.State {
	if lost {
		old = must(old.Admit(metadata.NewLoss(id, metadata.Loss{Disks: []string{"disk"}, Documents: true})))
	}
	_, rotation := old.Rotate(root)
	s := must(old.Admit(rotation))
	if ended {
		s = must(s.Admit(s.EndRotations(id, s.Rotations())...))
	}
	return s
}

func TestWhatALossTookBeforeARotationComesBack(t *testing.T) {
	a, b := allies()
	id := store(a)
	old := must(a.State.Admit(metadata.NewShareRule(a.Root, a.State.Sharing().Next(a.Name(), "vault", false, nil))))
	docs := map[string]metadata.Document{
		"narrower rule": metadata.NewShareRule(a.Root, old.Sharing().Next(a.Name(), "substation", false, nil)),
		"wider rule":    metadata.NewShareRule(a.Root, old.Sharing().Next(a.Name(), "vault", false, []string{b.Name()})),
		"credential":    must(a.Root.Certify("rekeyed", trust.RoleStore)).Proof.Documents[0],
		"retirement":    old.Retire(a.Root, must(a.Root.Certify("stolen", trust.RoleStore)).PublicKey(), true),
	}
	before := must(old.Admit(slices.Collect(maps.Values(docs))...))
	signed := must(before.Admit(before.Countersign(id)...))
	for story := range 16 {
		lost, ended, byBackup, countersigned, before := story&1 > 0, story&2 > 0, story&4 > 0, story&8 > 0, before
		if countersigned {
			before = signed
		}
		rebuilt := rebuiltAndRotated(old, a.Root, id, lost, ended)
		back, _ := metadata.AddReturned(rebuilt, id, before.SharedDocuments()...) // each may leave some out
		if byBackup {
			back, _ = rebuilt.Restore(id, before.Documents()...)
		}
		published := must(rebuilt.Admit(back.Documents()...))
		published = must(published.Admit(published.EndRotations(id, published.Rotations())...))
		restarted := must(metadata.Build(id.Anchor(), published.Documents()...))
		partner, _ := must(b.State.AddShared(rebuilt.Rotations()...)).AddShared(published.SharedDocuments()...)
		for name, doc := range docs {
			harmless := name == "narrower rule" || name == "credential"
			want := lost && (byBackup || countersigned) || harmless && (lost || byBackup)
			if restarted.Has(doc.ID()) != want || partner.Has(doc.ID()) != want {
				t.Errorf("lost %v, ended %v, by backup %v: home has the %s: %v; a partner: %v", lost, ended, byBackup, name, restarted.Has(doc.ID()), partner.Has(doc.ID()))
			}
			if lost && !byBackup && !harmless && !countersigned {
				knownissue.Limit(t, "retirement-that-no-store-signed-is-dropped", !restarted.Has(doc.ID()), "the %s that a partner hands back is refused", name)
			}
		}
	}
}
