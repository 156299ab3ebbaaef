package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"time"

	"entente/client"
	"entente/internal/archive"
	"entente/internal/charter"
)

func init() {
	register("backup", groupOperate, "Copy all of a running network's data to a file.", &backupCmd{})
}

type backupCmd struct {
	File string `arg:"" type:"path" help:"The file to write. It is replaced only by a whole backup that lacks nothing which it has."`
	remote
}

func (*backupCmd) Help() string {
	return `The file has everything saved before the command began: home-only reports, enrolments and documents too.
It is encrypted to the network's root and stores, so keep a copy of the network's folder as well.

Examples:

  entente backup monday.entente && entente verify monday.entente`
}

func (c *backupCmd) Run(ctx context.Context) error {
	api, err := c.connect()
	if err != nil {
		return err
	}
	var kept error
	path := c.File
	err = writeWholeAs(path, func(w io.Writer) error { return api.Backup(ctx, w) }, func(draft, target string) string {
		why := supersedes(draft, target)
		if why == nil {
			why = stillHolds(ctx, api, target)
		}
		if why == nil {
			return target
		}
		path = target + time.Now().UTC().Format(".20060102T150405Z")
		kept = fmt.Errorf("%s was not replaced, because %w. If the network has lost data, restore that file. "+
			"If not, or if backups still fail after that, move it away", c.File, why)
		return path
	})
	if err != nil {
		return err
	}
	return errors.Join(kept, announceFile(path))
}

// supersedes says why a new backup may not replace a file.
func supersedes(newer, older string) error {
	was, err := readExtent(older)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, archive.ErrNotArchive) {
		return nil
	} else if err != nil {
		return fmt.Errorf("it cannot be compared with the new backup: %w", err)
	}
	now, err := readExtent(newer)
	if err != nil {
		return fmt.Errorf("the new backup cannot be read: %w", err)
	}
	if records, documents := was.Beyond(now); records > 0 || documents > 0 {
		return fmt.Errorf("it has at least %d records and %d documents that the new backup lacks", records, documents)
	}
	return nil
}

// stillHolds says why not, if the network has lost records that a backup has. Extents cannot show that of a store
// that ran on through a loss, since what it saved afterwards makes up its count.
func stillHolds(ctx context.Context, api *client.Client, backup string) error {
	f, err := os.Open(backup)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	status, err := api.Status(ctx, client.Stale())
	if err == nil && status.Loss == nil {
		return nil // which spares reading the file
	}
	restored := err == nil && status.Loss.Ended == charter.Restored
	records, err := api.Lacks(ctx, f)
	switch refusal, refused := errors.AsType[*client.Error](err); {
	case restored && refused && refusal.Status == http.StatusBadRequest: // no store has its key, so the counts decide
	case err != nil && !errors.Is(err, archive.ErrNotArchive):
		return fmt.Errorf("it cannot be compared with the network: %w", err)
	case records > 0:
		return fmt.Errorf("it has %d records that the network lacks", records)
	}
	return nil
}

func readExtent(path string) (*archive.Extent, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	a, err := archive.NewReader(f)
	if err != nil {
		return nil, err
	} else if a.Label.For != "" {
		return nil, fmt.Errorf("it is no backup, but %s", a.Label)
	}
	return a.Extent()
}
