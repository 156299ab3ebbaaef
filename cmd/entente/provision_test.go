package main

import (
	"errors"
	"os"
	"testing"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/knownissue"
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

func TestAnInitContainerProvisionsNoDiskOfARebuiltSite(t *testing.T) {
	spec := admin.Spec{Name: "store", Role: trust.RoleStore, Address: "127.0.0.1:7401"}
	for sign, leave := range map[string]func(n *admin.Network, folder string) error{
		"a move": func(n *admin.Network, _ string) error {
			return n.Move(admin.Spec{Name: spec.Name, Role: spec.Role, Address: "127.0.0.2:7401"})
		},
		"an earlier key": func(n *admin.Network, _ string) error { return n.Rekey(spec.Name) },
		"its own word": func(n *admin.Network, _ string) error {
			return n.Add(n.State.NewRanAt(n.Nodes[spec.Name].Identity, spec.Address))
		},
		"a plain provision": func(_ *admin.Network, folder string) error { return (&provisionCmd{Folder: folder}).Run() },
	} {
		spec.Data = t.TempDir()
		n, err := admin.New("norvale", 3, spec)
		if err != nil {
			t.Fatal(err)
		}
		cmd := provisionCmd{Folder: t.TempDir(), IfNew: true}
		err = errors.Join(n.Nodes[spec.Name].Save(cmd.Folder), leave(n, cmd.Folder))
		n.Nodes[spec.Name].Documents = n.State.Documents()
		if err := errors.Join(err, n.Nodes[spec.Name].Save(cmd.Folder), os.RemoveAll(spec.Data), cmd.Run()); err != nil {
			t.Fatal(err)
		}
		if files, _ := host.Dir(spec.Data).List(); len(files) > 0 {
			t.Errorf("in spite of %s, an empty disk was marked as complete", sign)
		}
	}
}

// Its folder has the very bytes of one that was never synced, and whose site is being rebuilt.
func TestAnInitContainerProvisionsAFounderThatWasMoved(t *testing.T) {
	spec := admin.Spec{Name: "store", Role: trust.RoleStore, Address: "127.0.0.1:7401", Data: t.TempDir()}
	n, err := admin.New("norvale", 3, spec)
	if err == nil {
		err = n.Move(admin.Spec{Name: spec.Name, Role: spec.Role, Address: "127.0.0.2:7401"})
	}
	if err != nil {
		t.Fatal(err)
	}
	setup, cmd := n.Nodes[spec.Name], provisionCmd{Folder: t.TempDir(), IfNew: true}
	setup.Documents = n.State.Documents()
	if err := errors.Join(setup.Save(cmd.Folder), cmd.Run()); err != nil {
		t.Fatal(err)
	}
	files, _ := host.Dir(spec.Data).List()
	knownissue.Shows(t, "moved-founder-is-passed-over", len(files) == 0, "its disk has %q", files)
}
