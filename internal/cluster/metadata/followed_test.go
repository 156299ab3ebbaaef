package metadata_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/tool/admin"
)

// soleRegistrar returns a network that admits others by itself, under a treaty of some version.
func soleRegistrar(name string, version int) *admin.Network {
	n := small(name)
	check(admin.Agree(fmt.Appendf(must(n.Draft()), "\n[admission]\nregistrars = [%q]\nneeds = 1\nhighest_class = \"trained\"\ndropped = []\n", name), n))
	for v := 1; v < version; v++ {
		check(admin.Agree(draft(n, fmt.Sprint("version ", v)), n))
	}
	return n
}

// swap gives each network the other's public documents. Those of a third network may be left out.
func swap(a, b *admin.Network) {
	_ = a.Adopt(b.Public()...)
	_ = b.Adopt(a.Public()...)
}

func enter(crew, registrar *admin.Network) {
	check(crew.Join(inForce(registrar), nil))
	must(registrar.Admit(crew.Public()...))
	swap(crew, registrar)
}

func catchUp(n *admin.Network) {
	check(n.Add(metadata.NewCatchUp(store(n), metadata.AdmissionsOf(n.State).OwedCatchUp())))
}

func wantBehind(t *testing.T, crew, registrar *admin.Network, want bool) {
	t.Helper()
	swap(crew, registrar)
	for _, n := range []*admin.Network{crew, registrar} {
		if behind, _ := metadata.AdmissionsOf(n.State).Behind(crew.Name()); behind != want {
			t.Errorf("%s takes the crew to be behind: %t", n.Name(), behind)
		}
	}
}

func TestACrewFollowsTheStateThatItLastJoinedAndCatchesUpThere(t *testing.T) {
	for _, versions := range [][2]int{{1, 1}, {1, 3}, {3, 1}} {
		for _, how := range []string{"leaves", "is dropped"} {
			t.Run(fmt.Sprint(versions, how), func(t *testing.T) {
				first, second, crew := soleRegistrar("coast", versions[0]), soleRegistrar("inland", versions[1]), small("gulf")
				enter(crew, first)
				catchUp(crew)
				wantBehind(t, crew, first, false)
				refused(t, crew.Join(inForce(second), nil), "first leave")
				check(first.Add(first.State.NewPause(first.Root, "gulf", true)))
				if how == "leaves" {
					check(admin.Agree(nil, crew))
				} else {
					check(admin.Agree(amended(first, "dropped = []", `dropped = ["gulf"]`), first))
				}
				swap(crew, first)

				enter(crew, second)
				check(admin.Agree(draft(first, "later still"), first))
				swap(crew, first)
				wantPartners(t, crew, "inland")
				if !crew.State.HasLeft("coast") || !crew.State.Withholds("coast", "inland") {
					t.Error("the first state's reports no longer count at the crew, or may be passed on")
				}
				wantBehind(t, crew, second, true)
				catchUp(crew)
				wantBehind(t, crew, second, false)
			})
		}
	}
}

func TestACrewThatGoesBackToItsFirstStateCatchesUpAgain(t *testing.T) {
	first, second, crew := soleRegistrar("coast", 1), soleRegistrar("inland", 2), small("gulf")
	for _, state := range []*admin.Network{first, second} {
		enter(crew, state)
		catchUp(crew)
		check(admin.Agree(nil, crew))
		wantPartners(t, crew)
	}
	enter(crew, first)
	wantPartners(t, crew, "coast")
	wantBehind(t, crew, first, true)
}

func TestARequestForAnotherStateEndsAnOpenOne(t *testing.T) {
	first, second, crew := soleRegistrar("coast", 3), soleRegistrar("inland", 1), small("gulf")
	check(crew.Join(inForce(first), nil))
	must(first.Admit(crew.Public()...))
	for range 2 {
		check(crew.Join(inForce(second), nil))
	}
	if swap(crew, first); len(crew.State.Applications()) != 2 {
		t.Errorf("asking the same twice has made %d requests in all", len(crew.State.Applications()))
	}
	wantPartners(t, crew)
	enter(crew, second)
	wantPartners(t, crew, "inland")
}

func TestALossOutdatesALegacy(t *testing.T) {
	hub, leaver := small("hub"), small("leaver")
	check(admin.Agree(nil, hub, leaver))
	check(leaver.Share(must(leaver.ShareRule("substation", []string{"nobody"}))))
	swap(hub, leaver)
	word, _ := hub.State.Sharing().Legacy("leaver", "hub")
	check(hub.Add(metadata.SharingWord{CaughtUp: []sharing.Grant{word}}.Sign(store(hub))))
	if !hub.State.Sharing().Relayable("leaver", "hub") || len(hub.State.Sharing().Restricted("leaver")) == 0 {
		t.Fatal("the legacy does not count, or is not needed")
	}
	check(hub.Add(metadata.SharingWord{Lost: "a disk", Former: []string{"leaver"}}.Sign(store(hub))))
	if hub.State.Sharing().Relayable("leaver", "hub") {
		t.Error("the hub has lost its disk, and still counts as holding the leaver's history")
	}
}

func TestAFounderThatGoesOnAloneIsToldWhomItLosesAndCanAdmitThemAgain(t *testing.T) {
	a, b := small("a"), small("b")
	check(admin.Agree(append(must(a.Draft(b.Member())), strings.Replace(admissionTerms, `, "c"`, "", 1)...), a, b))
	gulf := admit(small("gulf"), a, b)
	meet(a, b, gulf)
	alone := fmt.Sprintf("%s\n[admission]\nregistrars = [\"a\"]\nneeds = 1\nhighest_class = \"trained\"\n", treaty.Example([]treaty.Member{a.Member()}))
	alone = strings.NewReplacer("version = 1", "version = 2", `parent = ""`, fmt.Sprintf("parent = %q", a.State.TreatyDigest())).Replace(alone)
	check(a.Sign([]byte(alone), "b"))
	unkept := func() []string { return metadata.AdmissionsOf(a.State).Unkept(a.State.Draft(a.State.TreatyDigest())) }
	if !slices.Equal(unkept(), []string{"gulf"}) {
		t.Errorf("it is told that it loses %v", unkept())
	}
	knownissue.Shows(t, "lone-founder-loses-its-newcomers", len(a.State.Partners()) == 0, "the founder has no partner")
	enter(gulf, a)
	wantPartners(t, gulf, "a")
	if wantPartners(t, a, "gulf"); len(unkept()) > 0 {
		t.Errorf("it is still told that it loses %v", unkept())
	}
}
