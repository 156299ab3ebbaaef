package metadata_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/tool/admin"
)

// signedByTheLastRelease returns three networks under a treaty whose signatures state no protocol.
func signedByTheLastRelease() []*admin.Network {
	all := []*admin.Network{network("norvale"), network("tessaly"), network("ostia")}
	text := draft(all[0], "", all[1].Member(), all[2].Member())
	for _, n := range all {
		signRegardless(n, text)
	}
	meet(all...)
	return all
}

func TestATreatySignatureStatesTheProtocol(t *testing.T) {
	a, b := allies()
	if a.State.ProtocolWith(b.Name()) != metadata.LatestProtocol || a.State.OwesUpgrade() || len(a.State.PartnersBefore(metadata.LatestProtocol)) > 0 {
		t.Errorf("the partner has stated %d", a.State.StatedProtocol(b.Name()))
	}
	check(a.Adopt(metadata.NewStatement(store(b), "protocol", wire.MustMarshal(metadata.LatestProtocol+1), true)))
	if stated, agreed := a.State.StatedProtocol(b.Name()), a.State.ProtocolWith(b.Name()); stated != metadata.LatestProtocol+1 || agreed != metadata.LatestProtocol {
		t.Errorf("a later release has stated %d, and %d is agreed", stated, agreed)
	}
}

func TestAStatedProtocolTravelsThroughARelayAndNeverFalls(t *testing.T) {
	for seed := range uint64(8) {
		random, all := rand.New(rand.NewPCG(seed, 0)), signedByTheLastRelease()
		heard := map[[2]string]bool{} // by one network, of another's upgrade
		for range 20 {
			i := random.IntN(len(all))
			n, next := all[i], all[[]int{1, 2 * random.IntN(2), 1}[i]] // they are in a row
			switch random.IntN(4) {
			case 0:
				check(n.Add(n.State.StateUpgrade(store(n))...))
				heard[[2]string{n.Name(), n.Name()}] = true
			case 1:
				check(n.Add(metadata.NewStatement(store(n), "protocol", [][]byte{{1}, {2}, {0xff}, nil}[random.IntN(4)], true)))
			default:
				check(next.Adopt(n.State.SharedDocuments()...))
				for _, of := range all {
					heard[[2]string{next.Name(), of.Name()}] = heard[[2]string{next.Name(), of.Name()}] || heard[[2]string{n.Name(), of.Name()}]
				}
			}
			for _, at := range all {
				for _, of := range all {
					upgraded := heard[[2]string{at.Name(), of.Name()}]
					waits := slices.Contains(at.State.PartnersBefore(metadata.Protocol3), of.Name()) || at == of && at.State.OwesUpgrade()
					if got := at.State.ProtocolWith(of.Name()); got != map[bool]metadata.Protocol{false: metadata.Protocol2, true: metadata.LatestProtocol}[upgraded] || waits == upgraded {
						t.Fatalf("seed %d: %s has agreed %d with %s, whose upgrade it has heard of: %t", seed, at.Name(), got, of.Name(), upgraded)
					}
				}
			}
		}
	}
}
