package main

import (
	"errors"
	"os"
	"testing"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

func TestAnInitContainerProvisionsOnlyTheFirstDisk(t *testing.T) {
	n, err := admin.New("norvale", 3, admin.Spec{Name: "store", Role: trust.RoleStore, Address: "127.0.0.1:7401", Data: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	setup, cmd := n.Nodes["store"], provisionCmd{Folder: t.TempDir(), IfNew: true}
	if err := errors.Join(setup.Save(cmd.Folder), os.Mkdir(setup.Data+"/lost+found", 0o700), cmd.Run(), cmd.Run()); err != nil {
		t.Fatal(err)
	}
	if files, _ := host.Dir(setup.Data).List(); len(files) == 0 {
		t.Error("the first disk was left empty")
	}
	if err := errors.Join(os.RemoveAll(setup.Data), cmd.Run()); err != nil {
		t.Fatal(err)
	}
	if files, _ := host.Dir(setup.Data).List(); len(files) > 0 {
		t.Errorf("a replaced disk was marked as complete, with %q", files)
	}
}
