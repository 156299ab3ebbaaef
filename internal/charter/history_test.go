package charter_test

import (
	"bytes"
	"regexp"
	"slices"
	"testing"

	"entente/internal/charter"
	"entente/internal/found"
)

var stewards = regexp.MustCompile(`(?m)^by = .*$`)

// draftWithout returns the next treaty, with no entry for a member and no stewards.
func draftWithout(n, gone *found.Network) []byte {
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
	check(found.Agree(draftWithout(a, leaver), a, leaver))
	check(found.Agree(nil, leaver))
	check(found.Agree(nil, leaver, network("ostia")))
	check(found.Agree(nil, a, network("varn")))
	if !leaver.State.Withholds("norvale", "ostia") || leaver.State.Withholds("tessaly", "ostia") || a.State.Withholds("tessaly", "varn") {
		t.Error("records are not relayed to just those with whom their network agreed to share")
	}
}

func TestAJoinerKeepsTheTreatiesAndPartnersThatItHad(t *testing.T) {
	joiner, former, host := network("ostia"), network("pelt"), network("norvale")
	check(found.Agree(nil, joiner, former))
	first := joiner.State.Treaty()
	check(found.Agree(draftWithout(joiner, former), joiner, former))
	check(found.Agree(nil, host))
	check(found.Agree(nil, host))
	text := draft(host, "", joiner.Member())
	check(host.Sign(text))
	_ = joiner.Adopt(host.Public()...) // they wait until it has signed
	check(joiner.Sign(text))
	meet(host, joiner)
	wantStatus(t, text, charter.InForce, host, joiner)

	s := joiner.State
	if !slices.Contains(s.Policy(nil).Earlier, first) || !slices.Contains(s.Others(), "pelt") {
		t.Error("the joiner has forgotten its own treaty, or its former partner")
	}
	check(s.Verify("pelt", store(former).KeyID(), "block", nil, store(former).Sign("block", nil)))
	if !s.Withholds("pelt", "norvale") || host.State.SignedWith("pelt") || s.PolicyVersion(nil) == host.State.PolicyVersion(nil) {
		t.Error("the former partner is passed on to a network that it never signed with, or two policies have one version")
	}
	if proven := must(charter.Build(s.Anchor(), s.GoverningDocuments(false)...)); proven.PolicyVersion(nil) != s.PolicyVersion(nil) {
		t.Error("evidence would not bear out the policy")
	}
}
