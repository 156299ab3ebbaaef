package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

// KnownFile holds each partner's last known inventory: one byte of format, then
// a CBOR list. They are signed, so it needs no checksum. Losing it only makes the
// next carried archive larger.
const KnownFile = "partners"

const knownFormat = 1

// ReadKnown returns the inventories of a store's KnownFile that verify, and why the rest do not.
func ReadKnown(disk host.Disk, keys *metadata.State) (good []*inventory.Inventory, err error) {
	b, err := host.ReadFile(disk, KnownFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var all []inventory.Inventory
	if len(b) == 0 || b[0] != knownFormat || wire.Unmarshal(b[1:], &all) != nil {
		return nil, fmt.Errorf("%s is damaged, or not in format %d", KnownFile, knownFormat)
	}
	for i := range all {
		if why := all[i].Verify(keys); why != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", KnownFile, why))
		} else {
			good = append(good, &all[i])
		}
	}
	return good, err
}

func (s *Store) loadInventories() {
	in := &s.inventories
	in.newest, in.asking, in.asked = map[inventory.Subject]*inventory.Inventory{}, map[inquiry]bool{}, map[inquiry]time.Time{}
	in.relayed, in.saving = map[string]time.Time{}, make(chan struct{}, 1)
	known, err := ReadKnown(s.Disk, s.Board.State())
	if err != nil {
		s.Log.Warn("forgot what a partner holds", "error", err)
	}
	for _, v := range known {
		in.newest[v.Subject] = v
	}
}

func sharedOf(network string) inventory.Subject {
	return inventory.Subject{Network: network, Scope: inventory.Shared}
}

// partnerInventories returns the last known inventory of each partner that has one.
func (s *Store) partnerInventories() (all []*inventory.Inventory) {
	for _, partner := range s.Board.State().Partners() {
		if v := s.knownInventory(sharedOf(partner)); v.Head.Signature != nil {
			all = append(all, v)
		}
	}
	return all
}

func (s *Store) saveInventories() {
	in := &s.inventories
	in.saving <- struct{}{}
	defer func() { <-in.saving }()
	mark := func(unsaved bool) (was bool) {
		in.mu.Lock()
		defer in.mu.Unlock()
		was, in.unsaved = in.unsaved, unsaved
		return was
	}
	if !mark(false) {
		return
	}
	if err := host.WriteFile(s.Disk, KnownFile, append([]byte{knownFormat}, wire.MustMarshal(s.partnerInventories())...)); err != nil {
		mark(true)
		s.Log.Warn("save what the partners hold", "error", err)
	}
}

// runKnown keeps up with what each partner holds, against the day that its link
// does not come back. Once that is all this store could give it, nothing is asked.
func (s *Store) runKnown() {
	// All ask the same store, so in a large network each asks less often.
	every := func() time.Duration { return 30 * time.Second * time.Duration(1+len(s.layout().Now.Stores)/16) }
	for host.Pause(s.ctx, every(), nil) {
		for _, partner := range s.Board.State().Partners() {
			reachable := len(s.Routes.Gateways(partner)) > 0 || slices.Contains(s.relayed(), partner)
			if reachable && !s.activity.merging() && s.holdsMoreThan(s.knownInventory(sharedOf(partner))) {
				s.freshInventory(s.ctx, sharedOf(partner), nil)
			}
		}
		s.saveInventories()
	}
}

func (s *Store) holdsMoreThan(v *inventory.Inventory) bool {
	theirs := inventory.Held{}
	theirs.Add(v.Spans...)
	return slices.ContainsFunc(record.AllPartitions(), func(p record.Partition) bool {
		return len(theirs.Lacks(s.frontier(p, isShared).Minus(nil))) > 0
	})
}
