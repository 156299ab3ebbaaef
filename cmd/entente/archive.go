package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"

	"example.org/entente/client"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("restore", groupOperate, "Add a backup to a running network.", &restoreCmd{})
	register("carry", groupOperate, "Take data to a partner on a drive, when there is no link.", &carryCmd{})
}

func announceFile(path string) error {
	info, err := os.Stat(path)
	if err == nil {
		fmt.Printf("wrote %s, %d bytes\n", terminal.Text(path), info.Size())
	}
	return err
}

// keysFlag is the flag of every command that may have to decrypt an archive.
type keysFlag struct {
	Keys string `type:"path" placeholder:"FOLDER" help:"The network's folder, whose keys can decrypt any archive that was made for it."`
}

// keyring returns the folder's private keys, and the public ones of the network as it is now.
func (k *keysFlag) keyring() (trust.Keyring, []trust.PublicKey, error) {
	if k.Keys == "" {
		return nil, nil, nil
	}
	n, err := admin.Load(k.Keys)
	if err != nil {
		return nil, nil, err
	}
	ring, err := n.Keyring(k.Keys)
	return ring, n.State.Recipients(n.Name()), err
}

type loadFlags struct {
	File string `arg:"" type:"path" help:"The file to read."`
	JSON bool   `help:"Print the result as JSON." name:"json"`
	keysFlag
	remote
}

// A loader is one of the client's ways to load an archive.
type loader func(*client.Client, context.Context, io.Reader) (client.Loaded, error)

type restoreCmd struct{ loadFlags }

func (*restoreCmd) Help() string {
	return `It only adds: nothing written since the backup is lost, and running it again is harmless.
A backup that adds to earlier ones brings those too, from its folder.
After losing every disk, start the stores on empty directories first.
If every store has had a new key since the backup, give the network's folder with --keys.

Examples:

  entente restore monday.entente
  entente restore last-year.entente --keys norvale`
}

func (c *restoreCmd) Run(ctx context.Context) error {
	var all client.Loaded
	var failed error
	chain, gap := chainOf(c.File)
	if len(chain) > 1 {
		// The last file's documents say which stores the network had by then. What is wrong with it is said when it is read whole.
		loaded, _ := c.loadFile(ctx, c.File, onlyOpening((*client.Client).RestoreBase))
		all.Documents = loaded.Documents
	}
	for i, file := range chain {
		restore := (*client.Client).RestoreBase
		if i == len(chain)-1 {
			restore = (*client.Client).Restore
		}
		loaded, err := c.loadFile(ctx, file, restore)
		all.Add(loaded)
		// No fault of one file keeps back the rest.
		if failed = errors.Join(failed, err); i < len(chain)-1 && (ctx.Err() != nil || isOutOfReach(err)) {
			failed = errors.Join(failed, fmt.Errorf("these were not read: %s", strings.Join(chain[i+1:], ", ")))
			break
		}
	}
	if err := c.report(all, errors.Join(gap, failed)); err != nil {
		return err
	}
	api, err := c.connect()
	if err == nil {
		listReadmitted(ctx, api, os.Stderr)
	}
	return err
}

// onlyOpening returns a loader that sends only a file's archive.Opening.
func onlyOpening(load loader) loader {
	return func(api *client.Client, ctx context.Context, r io.Reader) (client.Loaded, error) {
		opening, err := archive.Opening(r)
		if err != nil {
			return client.Loaded{}, err
		}
		return load(api, ctx, bytes.NewReader(opening))
	}
}

// isOutOfReach reports whether no store would take a call, whatever it carried.
func isOutOfReach(err error) bool {
	_, answered := errors.AsType[*client.Error](err)
	_, unanswered := errors.AsType[*net.OpError](err)
	return answered && !client.Refused(err) || unanswered
}

func (c *loadFlags) load(ctx context.Context, load loader) error {
	return c.report(c.loadFile(ctx, c.File, load))
}

// report prints what was loaded, unless it failed before it had anything to tell.
func (c *loadFlags) report(loaded client.Loaded, err error) error {
	if err != nil && loaded.Added == 0 && loaded.Shortfall() == nil {
		return err
	}
	return errors.Join(err, c.print(loaded))
}

func (c *loadFlags) loadFile(ctx context.Context, path string, load loader) (loaded client.Loaded, _ error) {
	f, err := os.Open(path)
	if err != nil {
		return loaded, err
	}
	defer f.Close()
	api, err := c.connect()
	if err != nil {
		return loaded, err
	}
	var file io.Reader = f
	if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
		file = io.NewSectionReader(host.PastBadSectors(f, func(error) {}), 0, info.Size()) // the zeros are reported as damage
	}
	ring, stores, err := c.keyring()
	if ring != nil {
		file, err = archive.Readdress(file, ring, stores)
	}
	if err != nil {
		return loaded, fmt.Errorf("load %s: %w", path, err)
	}
	loaded, err = load(api, ctx, file)
	switch {
	case err != nil && loaded.Added == 0:
		return loaded, fmt.Errorf("load %s: %w", path, err)
	case err != nil:
		err = fmt.Errorf("load %s: %w; what was added stays, and loading again is harmless", path, err)
	case loaded.Shortfall() != nil:
		err = fmt.Errorf("load %s: %w", path, loaded.Shortfall())
	}
	return loaded, err
}

func (c *loadFlags) print(loaded client.Loaded) error {
	if c.JSON {
		return terminal.JSON(os.Stdout, loaded)
	}
	t := terminal.NewTable(os.Stdout)
	t.Row("records added", loaded.Added)
	t.Row("records held already", loaded.Held)
	t.Row("documents added", loaded.Documents)
	if loaded.Unvouched > 0 {
		t.Row("LEFT OUT", fmt.Sprintf("%d records in this network's name, which a stolen key sealed; if it has lost data, see --trust-stolen-seals", loaded.Unvouched))
	}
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
	return `Only the partner can decrypt a file. Each also says what its maker holds, so the one that is carried back is smaller.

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
	api, err := c.connect()
	if err != nil {
		return err
	}
	if err := writeWhole(c.File, func(w io.Writer) error { return api.CarryOut(ctx, w, c.Partner, c.All) }); err != nil {
		return err
	}
	return announceFile(c.File)
}

type carryImportCmd struct {
	loadFlags
	TrustStolenSeals bool `help:"After a loss, take back this network's own records though a stolen key sealed them. The thief's forgeries come too."`
}

func (c *carryImportCmd) Run(ctx context.Context) error {
	if c.TrustStolenSeals {
		return c.load(ctx, (*client.Client).CarryInStolen)
	}
	return c.load(ctx, (*client.Client).CarryIn)
}
