package main

import (
	"errors"
	"fmt"
	"io"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/tool/inspect"
)

type nodeSalvageCmd struct {
	Folder string `arg:"" help:"The node folder of a store that is not running."`
	File   string `arg:"" type:"path" help:"The file to write."`
}

func (*nodeSalvageCmd) Help() string {
	return `It is for a store that was retired before it had handed over. The file is no backup of the network, and restoring it ends no loss.

Examples:

  entente node salvage /etc/entente/store-2 store-2.entente && entente restore store-2.entente`
}

func (c *nodeSalvageCmd) Run() error {
	setup, err := loadStore(c.Folder)
	if err != nil {
		return err
	}
	dir := setup.DataDir(c.Folder)
	lock, err := node.LockData(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	var records int
	var unread []error
	if err := writeWhole(c.File, func(w io.Writer) (err error) {
		records, unread, err = inspect.Salvage(w, host.Dir(dir), setup.Identity, setup.Documents)
		return err
	}); err != nil {
		return err
	}
	fmt.Printf("Wrote %d records to %s.\n", records, c.File)
	if len(unread) > 0 {
		return fmt.Errorf("the rest could not be read: %w", errors.Join(unread...))
	}
	return nil
}
