package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/archive"
)

func init() {
	register("backup", groupOperate, "Copy all of a running network's data to a file.", &backupCmd{})
}

type backupCmd struct {
	File  string `arg:"" type:"path" help:"The file to write. It is replaced only by a whole backup that lacks nothing which it has. One that cannot be read, or is from before a loss, is renamed."`
	After string `type:"path" placeholder:"FILE" help:"Leave out what this earlier backup has. Both must stay in one folder."`
	remote
}

func (*backupCmd) Help() string {
	return `The file has everything saved before the command began: home-only reports, enrolments and documents too.
It is encrypted to the network's root, recovery key and stores, so keep that key or a copy of the network's folder as well.

Examples:

  entente backup monday.entente && entente verify monday.entente
  entente backup tuesday.entente --after monday.entente`
}

func (c *backupCmd) Run(ctx context.Context) error {
	api, err := c.connect()
	if err != nil {
		return err
	}
	var refused error
	path := c.File
	err = writeWholeAs(path, func(w io.Writer) error { return c.write(ctx, api, w) }, func(draft, target string) string {
		if refused = makeWay(draft, target); refused != nil {
			path = datedName(target)
			return path
		}
		return target
	})
	if err != nil {
		return err
	}
	if errors.Is(refused, errBeyond) {
		showToNetwork(ctx, api, c.File)
	}
	if refused != nil {
		refused = fmt.Errorf("%s was not replaced, because %w. If the network has lost data, restore that file. "+
			"If not, or if backups still fail after that, move it away", c.File, refused)
	}
	if label, err := readLabel(path); err == nil && label.Unconfirmed {
		fmt.Fprintf(os.Stderr, "Warning: this backup is unconfirmed: %s. Take another once the store that is away has come back or been replaced.\n", answer.UnconfirmedNote)
	}
	return errors.Join(refused, announceFile(path))
}

func (c *backupCmd) write(ctx context.Context, api *client.Client, w io.Writer) error {
	if c.After == "" {
		return api.Backup(ctx, w)
	}
	earlier, err := os.Open(c.After)
	if err != nil {
		return err
	}
	defer earlier.Close()
	if err := checkBase(c.After, c.File); err != nil {
		return err
	}
	return api.BackupAfter(ctx, w, earlier)
}

// showToNetwork has a store look into a backup that has more than the network, and so may show a rollback. A store does that before it adds to one.
func showToNetwork(ctx context.Context, api *client.Client, path string) {
	if f, err := os.Open(path); err == nil {
		defer f.Close()
		_ = api.BackupAfter(ctx, io.Discard, f) // the command fails either way
	}
}

var errBeyond = errors.New("that the new backup lacks")

// makeWay fails if a new backup must not take the name of an earlier file. It renames one that it cannot show to be needless.
func makeWay(newer, older string) error {
	if info, err := os.Stat(older); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil
	}
	now, err := readLabel(newer)
	if err != nil {
		return fmt.Errorf("the new backup cannot be read: %w", err)
	}
	was, err := readLabel(older)
	if errors.Is(err, errCarried) {
		return err
	} else if err != nil {
		return setAside(older, fmt.Sprintf("it cannot be read as a backup (%v)", err))
	}
	if records, documents := was.Extent.Beyond(now.Extent); records > 0 || documents > 0 {
		return fmt.Errorf("it has at least %d records and %d documents %w", records, documents, errBeyond)
	}
	// Counts prove nothing across a loss, since what was saved afterwards may make them up.
	if was.Losses != now.Losses {
		return setAside(older, "it is from before a loss, and may have the only copy of some reports")
	} else if now.Unconfirmed && !was.Unconfirmed {
		return setAside(older, "the new backup is unconfirmed, and may lack some of its reports")
	}
	return nil
}

func setAside(path, why string) error {
	aside := datedName(path)
	if err := os.Rename(path, aside); err != nil {
		return fmt.Errorf("%s, and it cannot be renamed: %w", why, err)
	}
	fmt.Printf("The earlier %s is kept as %s, because %s.\n", filepath.Base(path), aside, why)
	return nil
}

// datedName adds the time to a path, or the first second after it that gives a name which is free.
func datedName(path string) string {
	for at := time.Now().UTC(); ; at = at.Add(time.Second) {
		name := path + at.Format(".20060102T150405Z")
		if _, err := os.Lstat(name); err != nil {
			return name
		}
	}
}

var errCarried = errors.New("it is no backup")

// readLabel returns a backup's label, with its whole extent.
func readLabel(path string) (archive.Label, error) {
	f, err := os.Open(path)
	if err != nil {
		return archive.Label{}, err
	}
	defer f.Close()
	a, err := archive.NewReader(f)
	if err != nil {
		return archive.Label{}, err
	} else if a.Label.For != "" {
		return archive.Label{}, fmt.Errorf("%w, but %s", errCarried, a.Label)
	}
	label := a.Label
	label.Extent, err = a.Extent()
	return label, err
}
