package main

import (
	"fmt"
	"slices"

	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/server/node"
)

func init() {
	register("provision", groupOperate, "Prepare a new store's data directory, once.", &provisionCmd{})
}

type provisionCmd struct {
	Folder string `arg:"" help:"The store's node folder."`
}

func (*provisionCmd) Help() string {
	return `It records that the store has never held anything. Do not run it after a lost disk: start the store on the empty disk, and it refills before it counts.

Examples:

  entente provision /etc/entente/store-1`
}

func loadStore(folder string) (*nodefolder.Node, error) {
	setup, err := nodefolder.LoadNode(folder)
	if err == nil && setup.Role != trust.RoleStore {
		err = fmt.Errorf("%s is a %s, which keeps no data", setup.Node, setup.Role)
	}
	return setup, err
}

func (c *provisionCmd) Run() error {
	setup, err := loadStore(c.Folder)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(setup.Documents, func(doc trust.Document) bool {
		content, err := doc.Open()
		return err == nil && content.Signer == setup.Identity.PublicKey()
	}) {
		return fmt.Errorf("%s has run before. Start it on the empty disk without provisioning it, so that it knows what it may have lost", setup.Node)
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
		return fmt.Errorf("%s is not empty, so %s is not a new store", dir, setup.Node)
	}
	if err := store.Provision(host.Dir(dir)); err != nil {
		return fmt.Errorf("provision %s: %w", dir, err)
	}
	fmt.Printf("%s is ready for %s.\n", dir, setup.Node)
	return nil
}
