package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"entente/client"
	"entente/internal/terminal"
)

func init() {
	register("backup", groupOperate, "Copy all of a running network's data to a file.", &backupCmd{})
	register("restore", groupOperate, "Add a backup to a running network.", &restoreCmd{})
	register("carry", groupOperate, "Take data to a partner on a drive, when there is no link.", &carryCmd{})
}

type backupCmd struct {
	File string `arg:"" type:"path" help:"The file to write. It is replaced only once the backup is whole."`
	remote
}

func (*backupCmd) Help() string {
	return `The file has everything saved before the command began: home-only reports, enrolments and documents too.
It has no private key, and is not encrypted.

Examples:

  entente backup monday.entente && entente verify monday.entente`
}

func (c *backupCmd) Run(ctx context.Context) error {
	return saveArchive(&c.remote, c.File, func(api *client.Client, w io.Writer) error { return api.Backup(ctx, w) })
}

func saveArchive(r *remote, path string, write func(*client.Client, io.Writer) error) error {
	api, err := r.connect()
	if err != nil {
		return err
	}
	if err := writeWhole(path, func(w io.Writer) error { return write(api, w) }); err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err == nil {
		fmt.Printf("wrote %s, %d bytes\n", terminal.Text(path), info.Size())
	}
	return err
}

type loadFlags struct {
	File string `arg:"" type:"path" help:"The file to read."`
	JSON bool   `help:"Print the result as JSON." name:"json"`
	remote
}

type restoreCmd struct{ loadFlags }

func (*restoreCmd) Help() string {
	return `It only adds: nothing written since the backup is lost, and running it again is harmless.
After losing every disk, start the stores on empty directories first.

Examples:

  entente restore monday.entente`
}

func (c *restoreCmd) Run(ctx context.Context) error { return c.load(ctx, (*client.Client).Restore) }

func (c *loadFlags) load(ctx context.Context, load func(*client.Client, context.Context, io.Reader) (client.Loaded, error)) error {
	f, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer f.Close()
	api, err := c.connect()
	if err != nil {
		return err
	}
	loaded, err := load(api, ctx, f)
	switch {
	case err != nil && loaded.Added == 0:
		return fmt.Errorf("load %s: %w", c.File, err)
	case err != nil:
		err = fmt.Errorf("load %s: %w; what was added stays, and loading again is harmless", c.File, err)
	case len(loaded.Refused) > 0:
		err = fmt.Errorf("part of %s was refused, and the rest is loaded", c.File)
	case loaded.Lacking > 0:
		err = fmt.Errorf("%d records that the maker of %s holds are in neither it nor this network; have it exported with --all", loaded.Lacking, c.File)
	}
	return errors.Join(err, c.print(loaded))
}

func (c *loadFlags) print(loaded client.Loaded) error {
	if c.JSON {
		return terminal.JSON(os.Stdout, loaded)
	}
	t := terminal.NewTable(os.Stdout)
	t.Row("records added", loaded.Added)
	t.Row("records held already", loaded.Held)
	t.Row("documents added", loaded.Documents)
	if loaded.Order != "" {
		t.Row("order", loaded.Order)
	}
	for _, why := range loaded.Refused {
		t.Row("REFUSED", why)
	}
	return t.Flush()
}

type carryCmd struct {
	Export carryExportCmd `cmd:"" help:"Write what a partner was last known to lack."`
	Import carryImportCmd `cmd:"" help:"Check and load a file that a partner exported."`
}

func (*carryCmd) Help() string {
	return `Each file also says what its maker holds, so the one that is carried back is smaller.

Examples:

  entente carry export tessaly /media/drive/for-tessaly.entente     # at Norvale
  entente carry import /media/drive/for-tessaly.entente             # at Tessaly`
}

type carryExportCmd struct {
	Partner string `arg:"" help:"The network that will import it."`
	File    string `arg:"" type:"path" help:"The file to write."`
	All     bool   `help:"Leave nothing shareable out. For a partner that has lost data since it was last heard from."`
	remote
}

func (c *carryExportCmd) Run(ctx context.Context) error {
	return saveArchive(&c.remote, c.File, func(api *client.Client, w io.Writer) error { return api.CarryOut(ctx, w, c.Partner, c.All) })
}

type carryImportCmd struct{ loadFlags }

func (c *carryImportCmd) Run(ctx context.Context) error { return c.load(ctx, (*client.Client).CarryIn) }
