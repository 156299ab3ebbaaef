package admin

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/knownissue"
)

func TestARotationThatIsCutShortReachesNoNodeAndLosesNoKey(t *testing.T) {
	dir, n := t.TempDir(), must(newFrom(someNodes))
	check(n.Save(dir))
	check(n.RotateRoot())
	obstacle := filepath.Join(dir, nodefolder.DocumentsFile+".new")
	check(os.MkdirAll(filepath.Join(obstacle, "full"), 0o700))
	if n.Save(dir) == nil {
		t.Fatal("the folder's documents were saved")
	}
	check(os.RemoveAll(obstacle))
	again := must(Load(dir))
	if again.State.Rotates(must(nodefolder.LoadNode(NodeFolder(dir, "store-1"))).Documents) {
		t.Error("a node's folder has a rotation that the network's lacks")
	}
	check(again.RotateRoot())
	check(again.Save(dir))
	holdsFirst := func(path string) bool { return bytes.Equal(must(os.ReadFile(path)), n.Root.PrivatePEM()) }
	if !slices.ContainsFunc(must(filepath.Glob(filepath.Join(dir, "root-*.key"))), holdsFirst) {
		t.Error("the second rotation overwrote the first one's key")
	}
}

func TestOnlyTheFolderWithANodesNewestKeyRetiresTheOthers(t *testing.T) {
	dir, n := t.TempDir(), must(newFrom(someNodes))
	for range 2 {
		check(n.Save(dir))
		copied := must(Load(dir))
		check(n.Rekey("store-1"))
		check(copied.Add(n.State.Documents()...))
		if _, err := copied.Retire("store-1", true); err == nil || !strings.Contains(err.Error(), "may be newer") {
			t.Errorf("from a copy that is older than the key: %v", err)
		}
	}
	check(n.Save(dir))
	if keys := must(must(Load(dir)).Retire("store-1", true)); keys != 2 {
		t.Errorf("%d keys were retired", keys)
	}
}

func TestARekeyByAnEarlierReleaseCanBeFinished(t *testing.T) {
	dir, n := t.TempDir(), must(newFrom(someNodes))
	check(n.Rekey("store-1"))
	check(n.Save(dir))
	check(os.Remove(filepath.Join(NodeFolder(dir, "store-1"), nodefolder.ReplacesFile)))
	n = must(Load(dir))
	_, err := n.Retire("store-1", true)
	knownissue.Shows(t, "rekey-before-the-upgrade", err != nil, "retiring gives %v", err)
	check(n.Rekey("store-1"))
	if keys := must(n.Retire("store-1", true)); keys != 2 {
		t.Errorf("after another rekey, %d keys were retired", keys)
	}
}

func TestARotationTakesBackWhatAnUnpublishedOneLeftOut(t *testing.T) {
	dir, n := t.TempDir(), must(newFrom(someNodes))
	check(n.Save(dir))
	copied := must(Load(dir))
	check(copied.RotateRoot())
	check(n.Rekey("store-1"))
	check(n.Add(n.State.NewRateCap(n.Root, "tessaly", 1000)))
	copied.running = n.State.Documents()
	check(copied.RotateRoot())
	check(copied.Save(dir))
	copied = must(Load(dir))
	if stores := must(n.State.Admit(copied.State.Documents()...)); len(stores.Held()) != len(copied.State.Held()) || len(n.State.Voided(stores)) > 0 {
		t.Error("the folder and the stores differ, or something was voided")
	}
}

func TestAFolderLoadsWhereverTheMakingOfANodeWasCutShort(t *testing.T) {
	added := Spec{Name: "store-2", Role: trust.RoleStore, Address: "10.1.0.2:7401", URL: "https://store-2.example"}
	for name, makeNode := range map[string]func(*Network) error{
		"store-1": func(n *Network) error { return n.Rekey("store-1") },
		"store-2": func(n *Network) error { return n.Change(Change{Add: []Spec{added}}) },
	} {
		for _, file := range []string{"node.key", "api.pem", nodefolder.ConfigFile, nodefolder.DocumentsFile} {
			dir := t.TempDir()
			check(must(newFrom(someNodes)).Save(dir))
			check(os.RemoveAll(NodeFolder(dir, name)))
			n, obstacle := must(Load(dir)), filepath.Join(NodeFolder(dir, name), file+".new")
			check(makeNode(n))
			check(os.MkdirAll(filepath.Join(obstacle, "full"), 0o700))
			if n.Save(dir) == nil {
				t.Fatalf("%s of %s was saved", file, name)
			}
			check(os.RemoveAll(obstacle))
			n, err := Load(dir)
			if err != nil {
				t.Errorf("without %s of %s: %v", file, name, err)
				continue
			} else if n.Nodes[name] == nil {
				check(makeNode(n))
			}
			check(n.Save(dir))
			check(n.State.AdmitHome(must(nodefolder.LoadNode(NodeFolder(dir, name))).Identity.Proof))
		}
	}
}

func TestANewStoreWaitsAsLongAsTheOthersBeforeARepair(t *testing.T) {
	n := must(newFrom(someNodes))
	n.Nodes["store-1"].RepairAfter = "48h"
	check(n.Change(Change{Add: []Spec{{Name: "annex", Role: trust.RoleStore, Zone: "annex", Address: "10.2.0.1:7401"}}}))
	if got := n.Nodes["annex"].RepairAfter; got != "48h" {
		t.Errorf("its repair_after is %q", got)
	}
}

func TestAMoveChangesOnlyAddresses(t *testing.T) {
	n := must(newFrom(someNodes))
	old := n.Nodes["store-1"]
	old.RepairAfter, old.Debug, old.Seeds, old.Data = "48h", "127.0.0.1:6060", []string{"seed:1"}, "/var/data"
	want := old.Config
	want.Listen, want.API = "10.2.0.1:7401", "moved.example:443"
	check(n.Move(Spec{Name: "store-1", Role: trust.RoleStore, Address: want.Listen, URL: "https://moved.example"}))
	if got := n.Nodes["store-1"].Config; !reflect.DeepEqual(got, want) {
		t.Errorf("the settings are %+v, want %+v", got, want)
	}
}
