package store

import (
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

// relayed returns the other members, present and former, to which no gateway has a link, if any has one to a third.
func (s *Store) relayed() []string {
	others := s.Board.State().Others()
	cut := slices.DeleteFunc(slices.Clone(others), func(p string) bool { return len(s.Routes.Gateways(p)) > 0 })
	if len(cut) == len(others) {
		return nil
	}
	return cut
}

// isRelayed reports whether a network's own word has lately come through another.
func (s *Store) isRelayed(origin string) bool {
	const lately = 8 * heartbeat
	s.inventories.mu.Lock()
	at, ever := s.inventories.relayed[origin]
	s.inventories.mu.Unlock()
	return ever && time.Since(at) < lately && slices.Contains(s.relayed(), origin)
}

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
		for _, origin := range s.relayed() {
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
	for _, q := range s.inquiries(of, nil) {
		s.inquire(q, nil)
	}
	if v := s.knownInventory(of); v != r.seen {
		if r.seen != nil && r.seen.Head.Signature != nil { // the first may be one that the relay has long held
			s.inventories.mu.Lock()
			s.inventories.relayed[origin] = time.Now()
			s.inventories.mu.Unlock()
		}
		r.seen = v
		listed, silent := v.Partitions()
		for p, spans := range listed {
			if r.losses[p] != losses[p] {
				r.losses[p], r.debts[p] = losses[p], debt{}
			}
			if !silent[p] {
				r.debts[p].newest = goal{timeOf(v.Head), spans}
			}
		}
	}
	// Only the importer knows that what it holds is on a majority. The others learn from it.
	for _, p := range record.PartitionsWhere(s.leads) {
		s.settle(&r.debts[p], origin, p, r.losses[p], false)
	}
}
