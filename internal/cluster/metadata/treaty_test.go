package metadata_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

func draft(n *admin.Network, comment string, joiners ...treaty.Member) []byte {
	return fmt.Appendf(must(n.Draft(joiners...)), "# %s\n", comment)
}

// signRegardless signs without the checks that an honest member makes.
func signRegardless(n *admin.Network, text []byte) {
	check(n.Add(n.Root.Document("treaty", map[string]string{"text": string(text)}),
		n.Root.Document("treaty-signature", map[string]string{"treaty": treaty.Digest(text)})))
}

func wantStatus(t *testing.T, text []byte, want string, networks ...*admin.Network) {
	t.Helper()
	for _, n := range networks {
		if d := n.State.Draft(treaty.Digest(text)); d == nil || d.Status != want {
			t.Fatalf("%s: want %q, got %+v", n.Name(), want, d.Status)
		}
	}
}

func TestInForceOnlyWhenAllHaveSigned(t *testing.T) {
	a, b := network("norvale"), network("tessaly")
	text := draft(a, "first", b.Member())
	check(a.Sign(text))
	meet(a, b)
	if a.State.Treaty() != nil || b.State.Treaty() != nil || len(b.State.Networks()) != 1 {
		t.Fatal("one signature bound somebody")
	}
	refused(t, a.State.AdmitPartner(gateway(b).Proof), "no treaty in force")
	check(b.Sign(bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))))
	meet(a, b)
	wantStatus(t, text, metadata.InForce, a, b)
	refused(t, a.Refuse(text, ""), "only a new version")
	refused(t, network("ostia").Sign(text), "does not name ostia")
	refused(t, a.Sign(draft(network("norvale"), "", b.Member())), "does not name norvale")
}

func TestRivalDraftsDuringACut(t *testing.T) {
	a, b := allies()
	first := a.State.Draft(a.State.TreatyDigest()).Text
	ours, theirs := draft(a, "ours"), draft(b, "theirs")
	check(a.Sign(ours))
	check(b.Sign(theirs))
	meet(a, b)
	wantStatus(t, first, metadata.InForce, a, b)
	refused(t, a.Sign(theirs), "must be refused before")
	check(b.Refuse(ours, "no"))
	meet(a, b)
	wantStatus(t, ours, metadata.Refused, a, b)
	refused(t, b.Sign(ours), "has been refused")
	check(a.Sign(theirs))
	meet(a, b)
	wantStatus(t, theirs, metadata.InForce, a, b)
	wantStatus(t, first, metadata.Superseded, a, b)
	if !bytes.Equal(b.State.TreatyVersion(1).Text, first) || len(a.State.Alarms()) != 0 {
		t.Errorf("version 1 is lost, or an honest member is accused: %v", a.State.Alarms())
	}

	// Signing what it had refused does not let a member switch treaties.
	signRegardless(b, ours)
	meet(a, b)
	wantStatus(t, theirs, metadata.InForce, a, b)
	if len(a.State.Alarms()) == 0 {
		t.Error("no alarm")
	}
}

func TestDoubleSigningBindsNobodyElse(t *testing.T) {
	a, b := allies()
	x, y := draft(b, "x"), draft(b, "y")
	signRegardless(b, x)
	signRegardless(b, y)
	meet(a, b)
	if len(a.State.Alarms()) != 1 {
		t.Errorf("alarms: %v", a.State.Alarms())
	}
	check(a.Sign(y))
	refused(t, a.Sign(x), "its parent must be")
	meet(a, b)
	wantStatus(t, y, metadata.InForce, a, b)
	wantStatus(t, x, metadata.Overtaken, a, b)
}

func TestAPartnerCannotChangeTheTreatyAlone(t *testing.T) {
	a, b := allies()
	inForce := a.State.TreatyDigest()
	alone := treaty.Example([]treaty.Member{b.Member()})
	signRegardless(b, alone)
	signRegardless(b, bytes.Replace(must(treaty.Successor(alone)), []byte(treaty.Digest(alone)), []byte(inForce), 1))
	check(b.Add(b.Root.Document("treaty-refusal", map[string]string{"treaty": inForce})))
	check(a.Adopt(b.Public()...))
	if a.State.TreatyDigest() != inForce {
		t.Error("by its own drafts, or a late refusal")
	}
	_, forgetful := b.Root.Rotate([]trust.DocumentID{})
	check(a.Adopt(forgetful))
	if a.State.TreatyDigest() != inForce {
		t.Error("by a rotation that disowns its signature")
	}
}

func TestLateJoiner(t *testing.T) {
	a, b := allies()
	c := network("ostia")
	check(c.Add(metadata.NewRevocation(c.Root, "crew")))
	text := draft(a, "welcome", c.Member())
	refused(t, c.Sign(text), "is not known here")
	check(a.Sign(text))
	meet(a, c)
	check(c.Sign(text))
	meet(a, c)
	wantStatus(t, text, metadata.Waiting, a, c)
	if len(a.State.Revoked()) != 0 || c.State.Treaty() != nil || a.State.Map("ostia") != nil {
		t.Error("the joiner counts before all have signed")
	}
	meet(a, b)
	check(b.Sign(text))
	meet(a, b)
	meet(a, c)
	wantStatus(t, text, metadata.InForce, a, b, c)
	if !slices.Equal(c.State.Partners(), []string{"norvale", "tessaly"}) || b.State.PolicyVersion(nil) != c.State.PolicyVersion(nil) || c.State.TreatyVersion(1) == nil {
		t.Error("two networks that never met disagree")
	}
	offline := must(metadata.Build(b.Root.Anchor(), a.Public()...))
	check(offline.Verify("ostia", store(c).KeyID(), "block", nil, store(c).Sign("block", nil)))

	// The joiner leaves again, and what it signed still verifies.
	leave := bytes.Replace(draft(a, "farewell"), []byte(treaty.ExampleEntry(c.Member())), nil, 1)
	check(admin.Agree(leave, a, b, c))
	parting, _ := a.State.PartingWith("ostia")
	check(a.State.AdmitPartner(gateway(c).Proof))
	check(a.Add(parting.End(store(a))))
	refused(t, a.State.AdmitPartner(gateway(c).Proof), "no treaty in force")
	check(a.State.Verify("ostia", store(c).KeyID(), "block", nil, store(c).Sign("block", nil)))
}

func TestWithdrawingFromADraftThatNobodyCanRefuse(t *testing.T) {
	a, b := network("norvale"), network("tessaly")
	wrongKey := draft(a, "", network("tessaly").Member())
	check(a.Sign(wrongKey))
	refused(t, admin.Agree(nil, a, b), "must be refused before")
	check(a.Refuse(wrongKey, "wrong key"))
	check(admin.Agree(nil, a, b))
	check(a.State.AdmitPartner(gateway(b).Proof))
}

func TestDraftErrors(t *testing.T) {
	a, b := allies()
	key := []byte(b.Member().RootKey)
	refused(t, a.Sign(bytes.Replace(draft(a, ""), key, []byte(network("tessaly").Member().RootKey), 1)), "only a rotation")
	text := bytes.Replace(draft(a, ""), key, key[:len(key)-1], 1)
	line := 1 + bytes.Count(text[:bytes.Index(text, key[:20])], []byte("\n"))
	refused(t, errOf(metadata.ParseTreaty(text)), fmt.Sprintf("line %d: root key of tessaly", line))
}

func TestAWithdrawnDraftIsNotCalledRefused(t *testing.T) {
	a, b := allies()
	text := draft(b, "a mistake")
	check(b.Sign(text))
	meet(a, b)
	check(a.Sign(text))
	check(b.Refuse(text, "a mistake"))
	wantStatus(t, text, metadata.Withdrawn, b)
	meet(a, b)
	wantStatus(t, text, metadata.InForce, a, b)
}

func TestGoingOnWithoutASilentMember(t *testing.T) {
	a, b := allies()
	silent, late := network("ostia"), network("varn")
	check(admin.Agree(nil, a, b, silent))
	before := silent.State.TreatyDigest()
	refused(t, a.Sign(draft(a, ""), "ostia"), "still names ostia")
	text := bytes.Replace(draft(a, "", late.Member()), []byte(treaty.ExampleEntry(silent.Member())), nil, 1)
	refused(t, a.Sign(text, "varn"), "not another member")
	check(a.Sign(text, "ostia"))
	check(b.Sign(text))
	meet(a, late)
	check(late.Sign(text))
	meet(a, late)
	meet(a, b)
	wantStatus(t, text, metadata.Waiting, a, b) // one member alone drops nobody

	check(silent.Refuse(text, "no"))
	check(b.Sign(text, "ostia"))
	check(b.Adopt(silent.Public()...))
	meet(a, b)
	meet(a, late)
	refused(t, silent.Adopt(a.Public()...), "varn: unknown key")
	wantStatus(t, text, metadata.InForce, a, b, late)
	refused(t, a.State.AdmitPartner(gateway(silent).Proof), "no treaty in force")
	check(a.State.Verify("ostia", store(silent).KeyID(), "block", nil, store(silent).Sign("block", nil)))
	if silent.State.TreatyDigest() != before {
		t.Error("the others changed the treaty of the member that they left out")
	}
	if !a.State.Withholds("ostia", "varn") || a.State.Withholds("ostia", "tessaly") || a.State.Withholds("tessaly", "varn") {
		t.Error("records are not relayed to just those with whom their network agreed to share")
	}
}
