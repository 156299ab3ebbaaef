package main

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

// The model: only an operator's own provision marks a disk, and only while both volumes are empty. The folder is never written.
func TestAStoreWithAStateDirectoryIsProvisionedOnlyByHand(t *testing.T) {
	t.Parallel()
	spec := admin.Spec{Name: "store", Role: trust.RoleStore, Address: "127.0.0.1:7401", Data: t.TempDir(), State: t.TempDir()}
	n, err := admin.New("norvale", 3, spec)
	if err != nil {
		t.Fatal(err)
	}
	folder := t.TempDir()
	if err := n.Nodes["store"].Save(folder); err != nil {
		t.Fatal(err)
	}
	files := func(dir string) []string { names, _ := host.Dir(dir).List(); return names }
	first, random := files(folder), rand.New(rand.NewPCG(1, 2))
	var marked, remembered bool
	for step := range 100 {
		switch random.IntN(4) {
		case 0:
			marked, err = false, os.RemoveAll(spec.Data)
		case 1:
			remembered, err = false, os.RemoveAll(spec.State)
		case 2:
			err = (&provisionCmd{Folder: folder, IfNew: true}).Run()
		default:
			if err = (&provisionCmd{Folder: folder}).Run(); !marked && !remembered {
				marked, remembered = true, true
			} else if errors.Is(err, errNotNew) {
				err = nil
			}
		}
		if err != nil || marked != (len(files(spec.Data)) > 0) || !slices.Equal(files(folder), first) {
			t.Fatalf("step %d gives %v, and leaves %q on a disk that should be marked: %t, and %q in the folder", step, err, files(spec.Data), marked, files(folder))
		}
	}
	spec.State = spec.Data + "/state"
	if _, err := admin.New("norvale", 3, spec); err == nil {
		t.Error("a state directory may lie in the data directory")
	}
}
