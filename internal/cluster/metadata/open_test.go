package metadata_test

import (
	"bytes"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/tool/admin"
)

func TestMembersThatAreShownRivalRotationsComeToAgree(t *testing.T) {
	a, b, twoFaced := network("norvale"), network("tessaly"), network("ostia")
	check(admin.Agree(nil, a, b, twoFaced))
	for _, member := range []*admin.Network{a, b} {
		root, rotation := twoFaced.State.Rotate(twoFaced.Root)
		check(member.Adopt(rotation, metadata.NewRevocation(root, "told to "+member.Name())))
	}
	_, _ = a.Adopt(b.Public()...), b.Adopt(a.Public()...) // each refuses the other's rotation
	ours, theirs := a.State.PolicyVersion(nil), b.State.PolicyVersion(nil)
	knownissue.Limit(t, "rival-rotations", ours != theirs, "the policy versions are %s and %s", ours, theirs)
}

func TestALaterJoinerHasThePictureThatADroppedMemberLeft(t *testing.T) {
	a, dropped := allies()
	check(a.Sign(draftWithout(a, dropped), "tessaly"))
	check(admin.Agree(nil, a, network("ostia")))
	knownissue.Shows(t, "joiner-lacks-a-dropped-members-reports", a.State.Withholds("tessaly", "ostia"), "they are withheld from it")
}

func TestAWithdrawnDraftNeverComesIntoForce(t *testing.T) {
	a, b := allies()
	text := draft(a, "regretted")
	check(a.Sign(text))
	meet(a, b)
	check(a.Refuse(text, "on second thoughts"))
	check(b.Sign(text))
	meet(a, b)
	knownissue.Limit(t, "withdrawn-draft-comes-into-force", a.State.Treaty().Version == 2, "version %d is in force", a.State.Treaty().Version)
}

func TestANetworkThatHasAPartnerCanJoinAnother(t *testing.T) {
	joiner, _ := allies()
	host := network("ostia")
	check(admin.Agree(nil, host))
	err := admin.Agree(nil, host, joiner)
	refused(t, err, "first leave this one")
	knownissue.Shows(t, "one-treaty-at-a-time", err != nil, "signing gives %v", err)
}

func TestNetworksThatRanAloneComeToOnePolicy(t *testing.T) {
	host, joiner := ranAlone(bytes.Clone)
	ours, theirs := host.State.PolicyVersion(nil), joiner.State.PolicyVersion(nil)
	knownissue.Shows(t, "joiner-keeps-another-policy", ours != theirs, "the policy versions are %s and %s", ours, theirs)
}
