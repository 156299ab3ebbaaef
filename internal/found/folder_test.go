package found

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestARotationThatIsCutShortReachesNoNodeAndLosesNoKey(t *testing.T) {
	dir, n := t.TempDir(), must(newFrom(someNodes))
	check(n.Save(dir))
	check(n.RotateRoot())
	obstacle := filepath.Join(dir, documentsFile+".new")
	check(os.MkdirAll(filepath.Join(obstacle, "full"), 0o700))
	if n.Save(dir) == nil {
		t.Fatal("the folder's documents were saved")
	}
	check(os.RemoveAll(obstacle))
	again := must(Load(dir))
	if again.State.Rotates(must(LoadNode(NodeFolder(dir, "store-1"))).Documents) {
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
