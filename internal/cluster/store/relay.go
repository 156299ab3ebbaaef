package store

import (
	"sync"
	"time"

	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

// A relaying earns import points for a network whose records come through others.
// The relays' word counts for nothing: a point is the time of an inventory that
// the origin signed, once all that it lists of the partition is held.
type relaying struct {
	seen   *inventory.Inventory
	losses [record.Partitions]int
	debts  [record.Partitions]debt
}

func (s *Store) runRelayed() {
	const lookEvery = 500 * time.Millisecond
	origins := map[string]*relaying{}
	var borrowers sync.WaitGroup
	defer borrowers.Wait()
	for {
		changed, wait := s.Board.Changed(), lookEvery
		if len(s.Board.State().Others()) < 2 {
			wait = time.Hour
		} else {
			s.keepInventories()
		}
		for _, origin := range s.catalog.Unlinked() {
			if origins[origin] == nil {
				origins[origin] = new(relaying)
				b := &borrower{store: s, origin: origin}
				s.borrowers.Store(origin, b)
				borrowers.Go(b.run)
			}
			s.earn(origin, origins[origin])
		}
		if !host.Pause(s.ctx, wait, changed) {
			return
		}
	}
}

func (s *Store) earn(origin string, r *relaying) {
	losses := s.standing.lossCounts()
	of := inventory.Subject{Network: origin, Scope: inventory.Own}
	s.catalog.Refresh(of)
	if v := s.catalog.Known(of); v != r.seen {
		if r.seen != nil && r.seen.Head.Signature != nil { // the first may be one that the relay has long held
			s.catalog.NoteRelayed(origin)
		}
		r.seen = v
		listed, silent := v.Partitions()
		for p, spans := range listed {
			if r.losses[p] != losses[p] {
				r.losses[p], r.debts[p] = losses[p], debt{}
			}
			if !silent[p] {
				r.debts[p].newest = goal{v.Head.Point(), spans}
			}
		}
	}
	// Only the importer knows that what it holds is on a majority. The others learn from it.
	for _, p := range record.PartitionsWhere(s.leads) {
		s.settle(&r.debts[p], origin, p, r.losses[p], false)
	}
}
