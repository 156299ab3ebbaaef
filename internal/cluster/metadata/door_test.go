package metadata_test

import (
	"errors"
	"slices"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/flood"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/tool/admin"
)

// fill offers more than a network's budget of one kind.
func fill(t *testing.T, to, from *admin.Network, kind string) {
	var err error
	for _, batch := range must(flood.New(from)).Fill(kind, false) {
		to.State, err = to.State.AddShared(batch...)
	}
	if !errors.Is(err, metadata.ErrOverdraft) {
		t.Fatalf("the last document of kind %s gave %v", kind, err)
	}
}

func TestThePolicySaysOnlyThatAPartnerIsOverdrawn(t *testing.T) {
	a, b := allies()
	c := network("ostia")
	check(admin.Agree(nil, a, b, c))
	check(errors.Join(b.Add(metadata.NewRevocation(b.Root, "crew"), metadata.NewStatement(store(b), "note", nil, true)), a.Adopt(b.Public()...)))
	sound := a.State
	for i, kind := range []string{"credential", "retirement", "revocation", "statement"} {
		a.State = sound
		fill(t, a, b, kind)
		if i == 0 {
			fill(t, c, b, "retirement")
		}
		if !slices.Equal(a.State.Overdrawn(), []string{"tessaly"}) || len(a.State.Revoked())+len(a.State.Statements("note")) > 0 {
			t.Errorf("over its budget of kind %s: overdrawn %v, revoked %v", kind, a.State.Overdrawn(), a.State.Revoked())
		}
		if got := a.State.PolicyVersion(nil); got != c.State.PolicyVersion(nil) || got == sound.PolicyVersion(nil) {
			t.Errorf("over its budget of kind %s, the policy version says too much or too little", kind)
		}
	}
	check(admin.Agree(append([]byte("budget_scale = 2\n"), draft(a, "")...), a, b, c))
	check(admin.Agree(draft(a, "a later treaty does not lower it")[len("budget_scale = 2\n"):], a, b, c))
	if len(a.State.Overdrawn()) > 0 || !a.State.SourceRevoked("tessaly", "crew") {
		t.Error("raising the budget did not bring back what was held")
	}
}

func TestHomeTakesEachOfItsSharingRulesThatAPartnerHolds(t *testing.T) {
	a, b := allies()
	fill(t, a, b, "share")
	b.State = must(b.State.AddShared(a.State.ShareRules()...))
	omitted := func(n *admin.Network) []sharing.Omission { return n.State.Sharing().Omissions(b.Name(), a.Name()) }
	if len(omitted(a)) != 1 || !slices.Equal(omitted(a), omitted(b)) || a.State.PolicyVersion(nil) != b.State.PolicyVersion(nil) {
		t.Errorf("they differ on the policy, or on what an import point omits: %v and %v", omitted(a), omitted(b))
	}
	stolen := must(flood.New(b)).Document("share", 99)
	check(b.RotateRoot())
	if next, _ := b.State.AddShared(stolen); next.Has(stolen.ID()) {
		t.Error("it took a rule of a root that had been replaced")
	}
}

func TestAnOperatorSignsNoSharingRuleThatAPartnerWouldRefuse(t *testing.T) {
	a, b := allies()
	check(b.Add(must(flood.New(b)).Document("share", 0)))
	rule := must(b.ShareRule("vault", []string{admin.WithNobody}))
	if err := b.Share(rule); !errors.Is(err, metadata.ErrBudget) || len(b.State.ShareRules()) != 1 {
		t.Fatalf("with its budget nearly spent: %v", err)
	}
	spent := b.Share(rule)
	knownissue.Shows(t, "sharing-edits-run-out", spent != nil, "signing gives %v", spent)
	check(admin.Agree(append([]byte("budget_scale = 2\n"), draft(a, "")...), a, b))
	check(b.Share(rule))
	if !must(a.State.AddShared(b.State.ShareRules()...)).Sharing().Withholds(b.Name(), "vault", a.Name()) {
		t.Error("the partner lacks a rule for which a treaty had made room")
	}
}

func TestATreatyThatHomeSignedIsOutsideEveryBudget(t *testing.T) {
	a, b := allies()
	for _, kind := range []string{"treaty", "treaty-signature", "treaty-refusal"} {
		fill(t, a, b, kind)
	}
	refusedText, text := draft(a, "refused"), draft(a, "next")
	check(errors.Join(a.Sign(refusedText), b.Refuse(refusedText, "no"), a.Adopt(b.Public()...)))
	check(admin.Agree(text, a, b))
	wantStatus(t, text, metadata.InForce, a, b)
	again := b.Root.Document("treaty-signature", map[string]string{"treaty": treaty.Digest(text), "reason": "another spelling"})
	if _, err := a.State.AddShared(again); !errors.Is(err, metadata.ErrOverdraft) || len(a.State.Overdrawn()) > 0 {
		t.Errorf("a second signature gave %v; overdrawn: %v", err, a.State.Overdrawn())
	}
}

func TestNothingLaterVoidsASealOrASignature(t *testing.T) {
	for name, later := range map[string]func(stale, b *admin.Network) metadata.Document{
		"a rotation from a stale folder": func(stale, b *admin.Network) metadata.Document {
			_, rotation := stale.State.Rotate(b.Root)
			return rotation
		},
		"a second credential, as a gateway": func(_, b *admin.Network) metadata.Document {
			return b.Root.Document("credential", trust.Credential{Node: "a", Role: trust.RoleGateway, Key: store(b).PublicKey()})
		},
		"a retirement as stolen": func(stale, b *admin.Network) metadata.Document {
			return stale.State.Retire(b.Root, store(b).PublicKey(), true)
		},
	} {
		a, b := allies()
		stale := *b
		check(b.Rekey("s1"))
		text := draft(a, "second")
		check(admin.Agree(text, a, b))
		doc := later(&stale, b)
		check(errors.Join(a.Adopt(doc), b.Add(doc)))
		// An outsider has only the documents.
		for _, s := range []*metadata.State{a.State, b.State, must(metadata.Build(a.Root.Anchor(), a.Public()...))} {
			if err := s.Verify("tessaly", store(b).KeyID(), "block", nil, store(b).Sign("block", nil)); err != nil || s.TreatyDigest() != treaty.Digest(text) {
				t.Errorf("after %s, at %s: %v; version %d is in force", name, s.Home(), err, s.Treaty().Version)
			}
		}
		if err := a.Adopt(metadata.NewRevocation(store(b), "crew")); err == nil {
			t.Errorf("after %s, the key can still sign", name)
		}
	}
}

func TestAFormerRootGetsNothingThroughTheDoor(t *testing.T) {
	a, b := allies()
	thiefOfHome, thief := a.Root, b.Root
	check(errors.Join(a.RotateRoot(), b.RotateRoot()))
	meet(a, b)
	text := draft(a, "by a thief")
	for _, doc := range []metadata.Document{
		must(thief.Certify("s9", trust.RoleStore)).Proof.Documents[0], a.State.Retire(thief, store(b).PublicKey(), true),
		thiefOfHome.Document("treaty-signature", map[string]string{"treaty": treaty.Digest(text)}),
	} {
		refused(t, errOf(a.State.Admit(doc)), "does not vouch")
	}
	// Nor does a rival of home's own rotation, even on another store's word.
	for range 20 {
		_, rival := thiefOfHome.Rotate(nil)
		refused(t, a.Add(rival), "rotated already")
	}
}

func TestOnlyWhatForbidsIsSignedAgain(t *testing.T) {
	a, _ := allies()
	stale, stolen := *a, store(a)
	check(a.Add(a.State.NewPause(a.Root, "ostia", true), a.State.NewPause(stolen, "tessaly", true), a.State.NewRateCap(a.Root, "tessaly", 5)))
	check(a.Add(a.State.NewPause(stolen, "ostia", false), a.State.NewRateCap(stolen, "tessaly", 9),
		metadata.NewRevocation(stolen, "crew"), metadata.NewSourceRetirement(stolen, "gauge"), metadata.NewTokenRevocation(stolen, "screen")))
	before := a.State
	check(a.Add(stale.State.Retire(a.Root, stolen.PublicKey(), true)))
	voided := before.Voided(a.State)
	for _, name := range []string{"s2", "s3"} {
		check(a.Add(a.State.Reinstate(a.Nodes[name].Identity, voided)...))
	}
	s := a.State
	if !s.Paused("tessaly") || !s.Paused("ostia") || s.RateCap("tessaly") != 5 || !s.SourceRevoked("norvale", "crew") ||
		!s.TokenRetired(trust.Claims{Role: trust.RoleSource, Name: "gauge"}) || !s.TokenRevoked(trust.Claims{Role: trust.RoleReader, Name: "screen"}) {
		t.Error("the thief's word stands, or something that it had forbidden does not")
	}
	if again := s.Reinstate(a.Nodes["s2"].Identity, voided); len(again) > 0 {
		t.Errorf("%d documents are signed a second time", len(again))
	}
}

func TestOfTheFirstReleasesPausesOnlyTheLatestStands(t *testing.T) {
	a, _ := allies()
	turn := func(n int, paused bool) metadata.Document {
		return a.Root.Document("pause", map[string]any{"partner": "tessaly", "turn": n, "paused": paused})
	}
	if check(a.Add(turn(1, true), turn(2, false))); a.State.Paused("tessaly") {
		t.Error("a pause that was ended stands again")
	}
	check(a.Add(turn(3, true), turn(3, false)))
	if check(a.Add(a.State.SharePauses(store(a))...)); !a.State.Paused("tessaly") || len(a.State.Pauses()) != 1 || a.State.SharePauses(store(a)) != nil {
		t.Errorf("paused: %t, with %d documents for relays", a.State.Paused("tessaly"), len(a.State.Pauses()))
	}
	if check(a.Add(a.State.NewPause(a.Root, "tessaly", false))); a.State.Paused("tessaly") {
		t.Error("it cannot be ended")
	}
}

func TestTheStricterOfTwoControlsWins(t *testing.T) {
	a, _ := allies()
	s := a.State
	check(a.Add(s.NewPause(a.Root, "tessaly", true), s.NewPause(store(a), "tessaly", false)))
	for _, rate := range []int64{0, 7, 5, 0} {
		check(a.Add(s.NewRateCap(a.Root, "tessaly", rate)))
	}
	if !a.State.Paused("tessaly") || a.State.RateCap("tessaly") != 5 || a.State.Paused("ostia") {
		t.Error("it did not")
	}
}
