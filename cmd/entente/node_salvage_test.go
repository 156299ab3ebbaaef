package main

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

func TestARehearsalsDiskIsNotSalvaged(t *testing.T) {
	n, err := admin.New("norvale", 3, admin.Spec{Name: "store", Role: trust.RoleStore, Address: "127.0.0.1:7401", Data: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	setup, cmd := n.Nodes["store"], nodeSalvageCmd{Folder: t.TempDir(), File: filepath.Join(t.TempDir(), "salvaged")}
	if err := errors.Join(setup.Save(cmd.Folder), (&provisionCmd{Folder: cmd.Folder}).Run(), n.Add(n.State.NewRehearsal(n.Root))); err != nil {
		t.Fatal(err)
	}
	setup.Documents = n.State.Documents()
	if err := errors.Join(setup.Save(cmd.Folder), cmd.Run()); err == nil || !strings.Contains(err.Error(), "is of a rehearsal") {
		t.Errorf("the salvage gives %v", err)
	}
}
