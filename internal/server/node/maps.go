package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
)

// MapsFile is the file in a store's folder, or its state directory, that holds the latest maps and revocations of which it has heard. The folder's own documents
// are as old as its last copying. Emptied stores that started from those would find each other under a map that is long past.
const MapsFile = "maps"

// noteAgainAfter is how long a store waits when its folder has refused that file.
const noteAgainAfter = 5 * time.Second

// notedMaps returns the documents of a folder's MapsFile.
func notedMaps(folder host.Disk) ([]metadata.Document, error) {
	if folder == nil {
		return nil, nil
	}
	text, err := host.ReadFile(folder, MapsFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read the file %s of the node's folder, which may have revocations that its disk lacks: %w", MapsFile, err)
	}
	return trust.Split(text), nil
}

// noteMaps keeps a folder's MapsFile up to date, given all the documents that the folder had.
func (n *Node) noteMaps(c Config, had []metadata.Document) {
	if c.Folder == nil {
		return
	}
	// A folder that knows as much already may well be read-only.
	known, _ := metadata.Build(c.Identity.Anchor(), had...)
	noted := trust.Join(known.StartingDocuments())
	// note returns when to try again, or nil if there is no need.
	note := func() <-chan time.Time {
		text := trust.Join(n.Board.State().StartingDocuments())
		if bytes.Equal(text, noted) {
			return nil
		}
		if err := host.WriteFile(c.Folder, MapsFile, text); err != nil {
			n.Alarms.Raise(alarmFolderRefuses, "folder", "The store cannot note maps and revocations in its folder (%v). Let it write there, or set state in its node.toml: on an empty disk it would start without them.", err)
			return time.After(noteAgainAfter)
		}
		n.Alarms.Clear(alarmFolderRefuses, "folder")
		noted = text
		return nil
	}
	changed := n.Board.Changed()
	again := note()
	n.run(func(ctx context.Context) {
		for ; ; again = note() {
			select {
			case <-changed:
				changed = n.Board.Changed()
			case <-again:
			case <-ctx.Done():
				return
			}
		}
	})
}
