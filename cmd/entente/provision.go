package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/store"
)

func init() {
	register("provision", groupOperate, "Prepare a new store's data directory, once.", &provisionCmd{})
}

type provisionCmd struct {
	Folder string `arg:"" help:"The store's node folder."`
	IfNew  bool   `help:"Do nothing, and succeed, if the store has had a disk before. The folder remembers that, so it must be writable and outlive the disk. If node.toml sets state, this never provisions."`
}

func (*provisionCmd) Help() string {
	return `It records that the store has never held anything. Do not run it after a lost disk: start the store on the empty disk, and it refills before it counts. With --if-new it is safe before every start, as in an init container.

Examples:

  entente provision /etc/entente/store-1
  entente provision --if-new /etc/entente/store-1`
}

func loadStore(folder string) (*nodefolder.Node, error) {
	setup, err := nodefolder.LoadNode(folder)
	if err == nil && setup.Role != trust.RoleStore {
		err = fmt.Errorf("%s is a %s, which keeps no data", setup.Node, setup.Role)
	}
	return setup, err
}

// provisionedFile, in a store's folder or state directory, says that it has had a disk.
const provisionedFile = "provisioned"

// errNotNew means that a store must not be told that it has missed nothing.
var errNotNew = errors.New("not a new store")

func (c *provisionCmd) Run() error {
	setup, err := loadStore(c.Folder)
	if err != nil {
		return err
	}
	// Two volumes can be lost together, and the folder would then be as it was on the first day.
	if c.IfNew && setup.State != "" {
		fmt.Printf("%s keeps its state apart from its folder, so an empty disk counts as replaced. If it is a new store, run this once without --if-new.\n", setup.Node)
		return nil
	}
	switch err := c.provision(setup); {
	case c.IfNew && errors.Is(err, errNotNew):
		if err := c.remember(setup); err != nil && !c.hasRun(setup) {
			return err
		}
		fmt.Printf("%s has had a disk before, so there is nothing to do.\n", setup.Node)
	case err != nil:
		return err
	default:
		fmt.Printf("%s is ready for %s.\n", setup.DataDir(c.Folder), setup.Node)
	}
	return nil
}

// remember notes in the folder that the store has had a disk.
func (c *provisionCmd) remember(setup *nodefolder.Node) error {
	if err := nodefolder.WriteFiles(setup.StateDir(c.Folder), nodefolder.File{Name: provisionedFile, Bytes: []byte("This store has had a disk. Keep this file.\n")}); err != nil {
		return fmt.Errorf("nothing was changed, as the folder or its state directory must be writable to tell a replaced disk from the first: %w", err)
	}
	return nil
}

// hasRun reports whether the folder shows that the store has had a disk. With --if-new nobody has said that it has not, so a hint is enough.
func (c *provisionCmd) hasRun(setup *nodefolder.Node) bool {
	has := func(file string) bool {
		return slices.ContainsFunc([]string{c.Folder, setup.StateDir(c.Folder)}, func(dir string) bool {
			_, err := os.Stat(filepath.Join(dir, file))
			return !errors.Is(err, fs.ErrNotExist)
		})
	}
	state, _ := metadata.Build(setup.Identity.Anchor(), setup.Documents...) // serve reports what is wrong with them
	rekeyed := slices.ContainsFunc(state.Keys(), func(key metadata.Key) bool { return key.Node == setup.Node && key.Key != setup.Identity.PublicKey() })
	if has(provisionedFile) || c.IfNew && (rekeyed || has(node.MapsFile) || state.HasBeenPlaced(setup.Node)) {
		return true
	}
	return slices.ContainsFunc(setup.Documents, func(doc trust.Document) bool {
		content, err := doc.Open()
		return err == nil && content.Signer == setup.Identity.PublicKey()
	})
}

func (c *provisionCmd) provision(setup *nodefolder.Node) error {
	if c.hasRun(setup) {
		return fmt.Errorf("%s has run before, so it is %w. Start it on the empty disk without provisioning it, so that it knows what it may have lost", setup.Node, errNotNew)
	}
	dir := setup.DataDir(c.Folder)
	if err := host.Dir(dir).Make(); err != nil {
		return err
	}
	lock, err := node.LockData(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	files, err := host.Dir(dir).List()
	if err != nil {
		return err
	}
	if len(files) > 0 {
		return fmt.Errorf("%s is not empty, so %s is %w", dir, setup.Node, errNotNew)
	}
	// The folder comes first. After a crash between the two, the store takes its disk for a lost one, which is safe.
	if err := c.remember(setup); err != nil && (c.IfNew || setup.State != "") {
		return err
	}
	if err := store.Provision(host.Dir(dir)); err != nil {
		// A disk that may have been marked must stay the store's first.
		if notes, unread := logstore.ReadNotes(host.Dir(dir)); notes == nil && unread == nil {
			_ = os.Remove(filepath.Join(setup.StateDir(c.Folder), provisionedFile)) // if it stays, that is safe too
		}
		return fmt.Errorf("provision %s: %w", dir, err)
	}
	return nil
}
