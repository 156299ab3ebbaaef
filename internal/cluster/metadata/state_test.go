package metadata_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func refused(t *testing.T, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("want an error with %q, got %v", cause, err)
	}
}

func errOf[T any](_ T, err error) error { return err }

func storeSpec(name string) admin.Spec {
	return admin.Spec{Name: name, Role: trust.RoleStore, Zone: "secret-zone-" + name, Address: name + ".secret:1"}
}

func network(name string) *admin.Network {
	return must(admin.New(name, 3, storeSpec("s1"), storeSpec("s2"), storeSpec("s3"),
		admin.Spec{Name: "g1", Role: trust.RoleGateway, Address: "g1.secret:1"}))
}

func allies() (a, b *admin.Network) {
	a, b = network("norvale"), network("tessaly")
	check(admin.Agree(nil, a, b))
	return a, b
}

func store(n *admin.Network) *trust.Identity   { return n.Nodes["s1"].Identity }
func gateway(n *admin.Network) *trust.Identity { return n.Nodes["g1"].Identity }

// meet passes public documents round until each holds all that it can.
func meet(networks ...*admin.Network) {
	for range 2 {
		for _, to := range networks {
			for _, from := range networks {
				if err := to.Adopt(from.Public()...); !errors.Is(err, metadata.ErrUnknownKey) {
					check(err)
				}
			}
		}
	}
}

// describe spells out everything that a State says.
func describe(s *metadata.State) string {
	var drafts []string
	for _, d := range s.Drafts() {
		drafts = append(drafts, fmt.Sprint(d.Digest, d.Status, d.Signed, d.Refusals))
	}
	return string(must(json.Marshal([]any{
		s.Documents(), drafts, s.Partners(), s.PolicyVersion(nil), s.Keys(), s.Map("norvale"), s.PreviousMap(), s.Map("tessaly"),
		s.Paused("tessaly"), s.RateCap("tessaly"), s.Statements("note"), s.Revoked(),
		s.Others(), s.Overdrawn(), s.RivalRoots(), s.Limits("tessaly"), s.Undisclosed(), s.Withholds("tessaly", "ostia"),
	})))
}

func TestAddLeavesTheOldStateAlone(t *testing.T) {
	a, _ := allies()
	base := must(a.State.Add(metadata.NewRevocation(a.Root, "1"), metadata.NewRevocation(a.Root, "2"), metadata.NewRevocation(a.Root, "3")))
	left := must(base.Add(metadata.NewRevocation(a.Root, "left")))
	right := must(base.Add(metadata.NewRevocation(a.Root, "right")))
	left = must(left.Add(metadata.NewRevocation(a.Root, "4")))
	if base.SourceRevoked("norvale", "left") || left.SourceRevoked("norvale", "right") || !left.SourceRevoked("norvale", "left") {
		t.Error("States share what they should not")
	}
	if base.PolicyVersion(nil) == right.PolicyVersion(nil) || must(right.Add(right.Documents()...)) != right {
		t.Error("a revocation must change the version, and a repeat nothing")
	}
}

func TestAPartnerGovernsOnlyItself(t *testing.T) {
	a, b := allies()
	before := a.State
	for _, doc := range []metadata.Document{
		b.State.NewRateCap(b.Root, "tessaly", 1), metadata.NewTokenRevocation(b.Root, "operator"), metadata.NewStatement(store(b), "note", nil, false),
		metadata.NewMap(b.Root, b.State.LatestMap())[0],
	} {
		refused(t, a.Add(doc), "stays in its own network")
	}
	refused(t, a.Adopt(a.State.NewRateCap(a.Root, "tessaly", 1)), "stays in its own network")
	refused(t, a.Add(metadata.NewRevocation(gateway(b), "crew")), "a gateway may not")
	refused(t, a.Add(store(a).Document("credential", store(b).Proof.Credential)), "a store may not")
	impostor := network("norvale")
	if err := a.Add(metadata.NewRevocation(impostor.Root, "crew")); !errors.Is(err, metadata.ErrUnknownKey) {
		t.Errorf("a network that took home's name: %v", err)
	}
	if describe(a.State) != describe(before) {
		t.Error("something got in")
	}
	check(a.Add(metadata.NewRevocation(b.Root, "crew"), metadata.NewSettled(store(b), a.State.LatestMap().ID), b.State.NewPause(b.Root, "tessaly", true)))
	check(a.Change(admin.Change{Add: []admin.Spec{storeSpec("s4")}}))
	check(a.Add(metadata.NewBegun(store(a), a.State.LatestMap().ID), metadata.NewSettled(store(b), a.State.LatestMap().ID)))
	if a.State.SourceRevoked("norvale", "crew") || !a.State.SourceRevoked("tessaly", "crew") || a.State.PreviousMap() == nil || a.State.Paused("tessaly") {
		t.Error("the partner's word counted at home")
	}
	refused(t, a.State.AdmitHome(gateway(b).Proof), "not under the root key")
	refused(t, a.State.AdmitHome(store(impostor).Proof), "not under the root key")
	refused(t, a.State.AdmitPartner(gateway(network("tessaly")).Proof), "not under the root key")
	refused(t, a.State.AdmitPartner(gateway(network("ostia")).Proof), "no treaty in force")
	refused(t, a.State.AdmitPartner(store(b).Proof), "not a gateway")
	if _, ok := a.State.TokenKey(store(b).KeyID()); ok {
		t.Error("a partner's store can mint tokens")
	}
	if public := string(trust.Join(a.Public())); strings.Contains(public, "secret") {
		t.Error("an address or zone is public")
	}
}

func TestAFloodIsBounded(t *testing.T) {
	a, b := allies()
	body, size := make([]byte, 700<<10), 0
	for i := range 40 {
		body[0] = byte(i)
		_ = a.Adopt(metadata.NewStatement(store(b), "flood", body, true)) // the last few are refused
	}
	refused(t, errOf(a.State.AddShared(metadata.NewStatement(store(b), "more", body, true))), "32 MiB at most")
	for _, doc := range a.State.Documents() {
		size += len(doc)
	}
	if size > 33<<20 {
		t.Errorf("holding %d MiB", size>>20)
	}
	check(a.Add(metadata.NewRevocation(b.Root, "crew"), metadata.NewStatement(store(a), "note", body, true)))
}

func TestTwoRotationsDuringACut(t *testing.T) {
	a, b := allies()
	oldStore, oldGateway, thief := store(b), gateway(b), b.Root
	signature := oldStore.Sign("block", []byte("old"))
	for range 2 {
		check(b.RotateRoot())
		for _, node := range []string{"s1", "g1"} {
			check(b.Rekey(node))
			must(b.Retire(node, false))
		}
	}
	check(a.State.AdmitPartner(gateway(b).Proof))
	if err := a.State.Verify("tessaly", store(b).KeyID(), "block", nil, nil); !errors.Is(err, metadata.ErrUnknownKey) {
		t.Errorf("before the documents cross: %v", err)
	}
	meet(a, b)
	check(a.State.AdmitPartner(gateway(b).Proof))
	check(b.State.AdmitHome(b.Nodes["s2"].Identity.Proof))
	check(a.State.Verify("tessaly", oldStore.KeyID(), "block", []byte("old"), signature))
	check(a.State.Verify("tessaly", store(b).KeyID(), "block", nil, store(b).Sign("block", nil)))
	refused(t, a.State.Verify("tessaly", oldStore.KeyID(), "block", []byte("new"), signature), "signature is not")
	refused(t, a.State.Verify("norvale", oldStore.KeyID(), "block", []byte("old"), signature), "unknown key")
	refused(t, a.State.Verify("tessaly", gateway(b).KeyID(), "block", nil, gateway(b).Sign("block", nil)), "not a store")
	refused(t, a.State.AdmitPartner(oldGateway.Proof), "retired")
	if a.State.Treaty() == nil || b.State.Treaty() == nil {
		t.Error("the treaty did not survive")
	}

	// The old root is now worth nothing.
	refused(t, a.State.AdmitPartner(must(thief.Certify("g9", trust.RoleGateway)).Proof), "has replaced")
	refused(t, a.Add(metadata.NewRevocation(thief, "crew")), "does not vouch")
	rivalRoot, rival := thief.Rotate(nil)
	refused(t, a.Adopt(rival), "rotated already")
	refused(t, a.State.AdmitPartner(must(rivalRoot.Certify("g9", trust.RoleGateway)).Proof), "rival")
	if _, ok := b.State.TokenKey(thief.KeyID()); ok {
		t.Error("the old root's tokens are good")
	}
}

func TestStolenKey(t *testing.T) {
	a, _ := allies()
	old := store(a)
	check(a.Add(metadata.NewRevocation(old, "rightly")))
	check(a.Rekey("s1"))
	must(a.Retire("s1", false))
	if _, ok := a.State.TokenKey(old.KeyID()); !ok {
		t.Error("a routine change of key voided its sources' tokens")
	}
	must(a.Retire("s1", true))
	refused(t, a.Add(metadata.NewRevocation(old, "wrongly")), "does not vouch")
	if _, ok := a.State.TokenKey(old.KeyID()); ok || !a.State.SourceRevoked("norvale", "rightly") {
		t.Error("want its tokens void and its earlier documents kept")
	}
}

// FuzzBody signs what it is given, as a partner that misbehaves would.
func FuzzBody(f *testing.F) {
	a, b := allies()
	check(b.RotateRoot())
	check(b.Add(metadata.NewRevocation(b.Root, "crew"), metadata.NewSettled(store(b), b.State.LatestMap().ID), metadata.NewStatement(store(b), "note", nil, true),
		b.State.Retire(b.Root, gateway(b).PublicKey(), true)))
	meet(a, b)
	for _, doc := range b.State.Documents() {
		c := must(doc.Open())
		f.Add(c.Kind, c.Body)
	}
	home := func(s *metadata.State) string {
		return fmt.Sprint(s.TreatyDigest(), s.Partners(), s.Keys(), s.Map("norvale"), s.Paused("tessaly"), s.SourceRevoked("norvale", "crew"))
	}
	f.Fuzz(func(t *testing.T, kind string, body []byte) {
		if trust.CheckName(kind) != nil || !json.Valid(body) || strings.ToValidUTF8(string(body), "") != string(body) {
			return
		}
		s, _ := a.State.Add(b.Root.Document(kind, json.RawMessage(body)), store(b).Document(kind, json.RawMessage(body)))
		if home(s) != home(a.State) {
			t.Fatalf("a partner's %s changed home's governance", kind)
		}
	})
}

func BenchmarkAdd(b *testing.B) {
	a, _ := allies()
	var docs []metadata.Document
	for i := range 10_000 {
		docs = append(docs, metadata.NewRevocation(store(a), fmt.Sprint("crew-", i)))
	}
	s := must(a.State.Add(docs...))
	for name, doc := range map[string]metadata.Document{
		"statement":  metadata.NewStatement(store(a), "note", nil, true),
		"revocation": metadata.NewRevocation(store(a), "one more"),
		"credential": must(a.Root.Certify("s9", trust.RoleStore)).Proof.Documents[0],
	} {
		b.Run(name+" to 10000", func(b *testing.B) {
			for b.Loop() {
				must(s.Add(doc))
			}
		})
	}
}
