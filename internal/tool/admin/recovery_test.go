package admin

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
)

func TestANetworkThatLostOnlyItsRootKeyCanGetAnother(t *testing.T) {
	dir, n := t.TempDir(), must(newFrom(someNodes))
	check(n.Save(dir))
	earliest := must(trust.Encrypt([]byte("a backup's key"), []trust.PublicKey{n.Root.PublicKey()}))
	check(n.RotateRoot())
	key := must(trust.ParseRecoveryKey(must(n.NewRecoveryKey(dir)).File()))
	check(errors.Join(n.RotateRoot(), n.Save(dir)))
	for _, file := range must(filepath.Glob(dir + "/*.key")) {
		check(os.Remove(file))
	}
	if err := must(Load(dir)).RotateRoot(); !errors.Is(err, ErrNoRoot) {
		t.Fatalf("with only the nodes' keys, a rotation gets %v", err)
	}
	must(Recover(dir, key, nil, nil))
	n = must(Load(dir))
	check(n.RotateRoot())
	if _, err := must(n.Keyring(dir)).Decrypt(earliest); err != nil {
		t.Errorf("a backup from before the recovery key: %v", err)
	}
}

func TestARotationAfterARecoveryKeepsWhatOnlyThePartnerHeld(t *testing.T) {
	n, partner := must(newFrom(someNodes)), must(New("partner", 3, Spec{Name: "store", Role: trust.RoleStore, Address: "127.0.0.1:1"}))
	check(Agree(nil, n, partner))
	key := must(n.NewRecoveryKey(t.TempDir()))
	check(n.Add(n.State.NewPause(n.Root, "partner", true)))
	backup := n.State.Documents()
	check(n.Add(n.State.NewPause(n.Root, "partner", false)))
	check(partner.Adopt(n.Public()...))

	n = must(Recover(t.TempDir(), key, backup, partner.Public()))
	check(n.RotateRoot())
	if err := n.Adopt(partner.Public()...); err != nil || n.State.Paused("partner") {
		t.Errorf("the end of the pause is void: %v", err)
	}
}

// Several hands hold copies of one folder. Each rotates, makes recovery keys, or loses all and recovers with any key from any files, and two partners hear of
// them now and then. The model knows a root only by the path of rotations to it, and each rotation by the recovery key that it names.
func TestRecoveriesAndRivalRotationsFollowTheModel(t *testing.T) {
	t.Parallel()
	type step struct{ id, key int }
	type hand struct {
		*Network
		path []step
	}
	leadsTo := func(a, b []step) bool { return len(a) <= len(b) && slices.Equal(a, b[:len(a)]) }
	outcomes := map[string]int{}
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 48))
		var networks []*Network
		for _, name := range []string{"norvale", "tessaly", "ostia"} {
			networks = append(networks, must(New(name, 3, Spec{Name: "store", Role: trust.RoleStore, Address: "127.0.0.1:1"})))
		}
		check(Agree(nil, networks...))
		keys := []*trust.RecoveryKey{must(networks[0].NewRecoveryKey(t.TempDir()))}
		hands, partners := make([]hand, 3), []hand{{Network: networks[1]}, {Network: networks[2]}}
		for i := range hands {
			hands[i] = hand{&Network{Root: networks[0].Root, CA: networks[0].CA, State: networks[0].State}, []step{{}}}
		}
		for id := 1; id <= 30; id++ {
			h, partner := &hands[random.IntN(3)], &partners[random.IntN(2)]
			switch random.IntN(8) {
			case 0:
				check(h.RotateRoot())
				h.path = append(slices.Clip(h.path), step{id, h.path[len(h.path)-1].key})
			case 1:
				keys = append(keys, must(h.NewRecoveryKey(t.TempDir())))
				h.path = append(slices.Clip(h.path), step{id, len(keys) - 1})
			case 2, 3, 4:
				files, key := hands[random.IntN(3)], random.IntN(len(keys))
				path := files.path
				if leadsTo(path, partner.path) {
					path = partner.path
				}
				want := leadsTo(partner.path, path) && path[len(path)-1].key == key
				n, err := Recover(t.TempDir(), keys[key], files.State.Documents(), partner.Public())
				if (err == nil) != want || want && len(n.State.Rotations()) != len(path) {
					t.Fatalf("seed %d: key %d on %v and %v gets %v", seed, key, files.path, partner.path, err)
				} else if want {
					*h = hand{n, path}
				}
				outcomes[fmt.Sprint("recovered ", want)]++
			default:
				want := leadsTo(partner.path, h.path)
				gateway := must(h.Root.Certify("gateway", trust.RoleGateway))
				if err := partner.State.AdmitPartner(gateway.Proof); (err == nil) != want {
					t.Fatalf("seed %d: at %v, a new gateway of %v gets %v", seed, partner.path, h.path, err)
				}
				err := partner.Adopt(h.State.Rotations()...)
				if rival := !want && !leadsTo(h.path, partner.path); rival != errors.Is(err, metadata.ErrRivalRoot) {
					t.Fatalf("seed %d: at %v, the rotations of %v get %v", seed, partner.path, h.path, err)
				} else if want {
					partner.path = h.path
				}
				outcomes[fmt.Sprint("followed ", want)]++
			}
		}
	}
	if len(outcomes) != 4 {
		t.Errorf("the seeds met only %v", outcomes)
	}
}
