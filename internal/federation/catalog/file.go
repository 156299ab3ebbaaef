package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

// File holds each partner's last known inventory: one byte of format, then
// a CBOR list. They are signed, so it needs no checksum. Losing it only makes the
// next carried archive larger.
const File = "partners"

const fileFormat = 1

// ReadFile returns the inventories of a store's File that verify, and why the rest do not.
func ReadFile(disk host.Disk, keys *metadata.State) (good []*inventory.Inventory, err error) {
	b, err := host.ReadFile(disk, File)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var all []inventory.Inventory
	if len(b) == 0 || b[0] != fileFormat || wire.Unmarshal(b[1:], &all) != nil {
		return nil, fmt.Errorf("%s is damaged, or not in format %d", File, fileFormat)
	}
	for i := range all {
		if why := all[i].Verify(keys); why != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", File, why))
		} else {
			good = append(good, &all[i])
		}
	}
	return good, err
}

// SharedOf is the subject of all that a network holds and may share.
func SharedOf(network string) inventory.Subject {
	return inventory.Subject{Network: network, Scope: inventory.Shared}
}

// Partners returns the last known inventory of each partner that has one.
func (c *Catalog) Partners() (all []*inventory.Inventory) {
	for _, partner := range c.Board.State().Partners() {
		if v := c.Known(SharedOf(partner)); v.Head.Signature != nil {
			all = append(all, v)
		}
	}
	return all
}

// Save writes File, if a partner has been heard to hold more.
func (c *Catalog) Save() {
	c.saving <- struct{}{}
	defer func() { <-c.saving }()
	mark := func(unsaved bool) (was bool) {
		c.mu.Lock()
		defer c.mu.Unlock()
		was, c.unsaved = c.unsaved, unsaved
		return was
	}
	if !mark(false) {
		return
	}
	if err := host.WriteFile(c.Disk, File, append([]byte{fileFormat}, wire.MustMarshal(c.Partners())...)); err != nil {
		mark(true)
		c.Log.Warn("save what the partners hold", "error", err)
	}
}

// Run keeps up with what each partner holds, against the day that its link
// does not come back. Once that is all this store could give it, nothing is asked.
func (c *Catalog) Run() {
	// All ask the same store, so in a large network each asks less often.
	every := func() time.Duration { return 30 * time.Second * time.Duration(1+len(c.Peers.Layout().Now.Stores)/16) }
	for host.Pause(c.ctx, every(), nil) {
		for _, partner := range c.Board.State().Partners() {
			reachable := len(c.Routes.Gateways(partner)) > 0 || slices.Contains(c.Unlinked(), partner)
			if reachable && !c.Merging() && c.holdsMoreThan(c.Known(SharedOf(partner))) {
				c.Fresh(c.ctx, SharedOf(partner), nil)
			}
		}
		c.Save()
	}
}

// holdsMoreThan leaves out the lanes of restricted kinds, which an inventory for all members does not list.
func (c *Catalog) holdsMoreThan(v *inventory.Inventory) bool {
	theirs := inventory.Held{}
	theirs.Add(v.Spans...)
	return slices.ContainsFunc(record.AllPartitions(), func(p record.Partition) bool {
		return len(theirs.Lacks(c.Frontier(p, func(log frontier.Log) bool { return log.Lane <= frontier.Bulk }).Minus(nil))) > 0
	})
}
