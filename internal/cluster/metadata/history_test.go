package metadata_test

import (
	"bytes"
	"regexp"
	"slices"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/tool/admin"
)

var stewards = regexp.MustCompile(`(?m)^by = .*$`)

// draftWithout returns the next treaty, with no entry for a member and no stewards.
func draftWithout(n, gone *admin.Network) []byte {
	blocks := bytes.Split(stewards.ReplaceAll(draft(n, ""), nil), []byte("\n[[member]]"))
	return bytes.Join(slices.DeleteFunc(blocks, func(b []byte) bool { return bytes.HasPrefix(b, []byte("\nname = \""+gone.Name())) }), []byte("\n[[member]]"))
}

func TestANameNeverPassesToAnotherRootKey(t *testing.T) {
	a, b := allies()
	check(a.Sign(draftWithout(a, b), "tessaly"))
	again := network("tessaly")
	text := draft(a, "", again.Member())
	refused(t, a.Sign(text), "needs a new name")
	_ = again.Adopt(a.Public()...) // they wait until it has signed
	refused(t, again.Sign(text), "needs a new name")
	check(a.Sign(draft(a, "", b.Member())))
}

func TestALeaversNewPartnerGetsNothingOfThoseWhoStayed(t *testing.T) {
	a, leaver := allies()
	check(admin.Agree(draftWithout(a, leaver), a, leaver))
	check(admin.Agree(nil, leaver))
	check(admin.Agree(nil, leaver, network("ostia")))
	check(admin.Agree(nil, a, network("varn")))
	if !leaver.State.Withholds("norvale", "ostia") || leaver.State.Withholds("tessaly", "ostia") || a.State.Withholds("tessaly", "varn") {
		t.Error("records are not relayed to just those with whom their network agreed to share")
	}
}

func TestAJoinerKeepsTheTreatiesAndPartnersThatItHad(t *testing.T) {
	joiner, former, host := network("ostia"), network("pelt"), network("norvale")
	check(admin.Agree(nil, joiner, former))
	first := joiner.State.Treaty()
	check(admin.Agree(draftWithout(joiner, former), joiner, former))
	check(admin.Agree(nil, host))
	check(admin.Agree(nil, host))
	text := draft(host, "", joiner.Member())
	check(host.Sign(text))
	_ = joiner.Adopt(host.Public()...) // they wait until it has signed
	check(joiner.Sign(text))
	meet(host, joiner)
	wantStatus(t, text, metadata.InForce, host, joiner)

	s := joiner.State
	if !slices.Contains(s.Policy(nil).Earlier, first) || !slices.Contains(s.Others(), "pelt") {
		t.Error("the joiner has forgotten its own treaty, or its former partner")
	}
	check(s.Verify("pelt", store(former).KeyID(), "block", nil, store(former).Sign("block", nil)))
	if !s.Withholds("pelt", "norvale") || host.State.SignedWith("pelt") || s.PolicyVersion(nil) == host.State.PolicyVersion(nil) {
		t.Error("the former partner is passed on to a network that it never signed with, or two policies have one version")
	}
	if proven := must(metadata.Build(s.Anchor(), s.GoverningDocuments(false)...)); proven.PolicyVersion(nil) != s.PolicyVersion(nil) {
		t.Error("evidence would not bear out the policy")
	}
}

func TestANameThatAnEarlierReleaseGaveToAnotherKeyStaysWithIt(t *testing.T) {
	a, first := allies()
	check(a.Sign(draftWithout(a, first), "tessaly"))
	again := network("tessaly")
	text := draft(a, "", again.Member())
	for _, n := range []*admin.Network{a, again} {
		check(a.Add(n.Root.Document("treaty", map[string]any{"text": string(text)}), n.Root.Document("treaty-signature", map[string]any{"treaty": treaty.Digest(text)})))
	}
	wantStatus(t, text, metadata.InForce, a)
	check(a.Sign(draftWithout(a, again), "tessaly"))
	refused(t, a.Sign(draft(a, "", first.Member())), "needs a new name")
	check(a.Sign(draft(a, "", again.Member())))
}

// ranAlone returns two networks that each had a treaty of their own before the common one. amend changes the joiner's.
func ranAlone(amend func([]byte) []byte) (host, joiner *admin.Network) {
	host, joiner = network("norvale"), network("tessaly")
	check(admin.Agree(nil, host))
	check(admin.Agree(amend(draft(joiner, "")), joiner))
	check(admin.Agree(nil, host, joiner))
	return host, joiner
}

func TestAJoinersSummariesHaveTheCommonBasisUnlessItsPastWeighedOtherwise(t *testing.T) {
	halfLives := regexp.MustCompile(`(?m)^half_life = .*$`)
	for same, amend := range map[bool]func([]byte) []byte{
		true:  bytes.Clone,
		false: func(text []byte) []byte { return halfLives.ReplaceAll(text, []byte(`half_life = "97h"`)) },
	} {
		host, joiner := ranAlone(amend)
		check(joiner.Add(metadata.NewRevocation(joiner.Root, "crew")))
		meet(host, joiner)
		theirs, ours := host.State.Policy(nil), joiner.State.Policy(nil)
		for _, origin := range []string{"norvale", "tessaly"} {
			basis := summary.Basis(theirs, origin)
			if (basis == summary.Basis(ours, origin)) != same || summary.Suffices(ours)(basis) != same {
				t.Errorf("the host's rows of %s should do at the joiner: %t", origin, same)
			}
		}
		if len(ours.Earlier) != 2 {
			t.Error("the joiner judges without its own treaty")
		}
	}
}
