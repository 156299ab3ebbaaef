package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/tool/admin"
)

// refuseWrites keeps a file from being written, as a read-only mount does. Permissions would not stop root.
func refuseWrites(dir, file string, refuse bool) error {
	if refuse {
		return os.MkdirAll(filepath.Join(dir, file+".new"), 0o700)
	}
	return os.RemoveAll(filepath.Join(dir, file+".new"))
}

func TestAnInitContainerDoesAllOrNothingAndMarksNoReplacedDisk(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n, err := admin.New("norvale", 3, admin.Spec{Name: "store", Role: trust.RoleStore, Address: "127.0.0.1:7401", Data: t.TempDir()})
			if err != nil {
				t.Fatal(err)
			}
			setup, cmd, rng := n.Nodes["store"], provisionCmd{Folder: t.TempDir(), IfNew: true}, rand.New(rand.NewPCG(seed, 0))
			if err := setup.Save(cmd.Folder); err != nil {
				t.Fatal(err)
			}
			marked := func() bool { files, _ := host.Dir(setup.Data).List(); return len(files) > 0 }
			remembered := func() bool { _, err := os.Stat(filepath.Join(cmd.Folder, provisionedFile)); return err == nil }
			hadDisk := false
			for step := range 8 {
				if rng.IntN(2) == 0 {
					err = os.RemoveAll(setup.Data)
				}
				readOnlyFolder, readOnlyDisk := rng.IntN(2) == 0, rng.IntN(4) == 0
				if err := errors.Join(err, refuseWrites(cmd.Folder, provisionedFile, readOnlyFolder), refuseWrites(setup.Data, logstore.StateFile, readOnlyDisk)); err != nil {
					t.Fatal(err)
				}
				wasMarked, wasRemembered := marked(), remembered()
				failure := cmd.Run()
				switch {
				case failure != nil && (marked() != wasMarked || remembered() != wasRemembered):
					t.Fatalf("step %d failed with %q, and changed something", step, failure)
				case hadDisk && marked() && !wasMarked:
					t.Fatalf("step %d marked a replaced disk", step)
				case failure != nil && (hadDisk || !readOnlyFolder && !readOnlyDisk):
					t.Fatalf("step %d failed with %q", step, failure)
				case failure == nil && !hadDisk && (!marked() || !remembered()):
					t.Fatalf("step %d passed over the first disk", step)
				}
				hadDisk = hadDisk || marked()
			}
		})
	}
}
