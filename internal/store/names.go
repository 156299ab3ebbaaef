package store

import (
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

// sweepEvery is how often silent boots' names are freed, while names take much of the memory.
const sweepEvery = 5 * time.Minute

// NameBytes returns the memory that a network's names take, or that they would
// take again if every core worked on one of its fullest partitions, whichever is more.
func (s *Store) NameBytes(network string) int64 {
	return max(record.Footprint(network, ""), (*s.governing.neededNames.Load())[network])
}

// runSweeping frees names from before the point where any source or partner would be refused one.
func (s *Store) runSweeping() {
	for most, _ := s.Budget.ForNames(); host.Sleep(s.ctx, sweepEvery); {
		all := s.NameBytes(s.home)
		for _, origin := range s.Board.State().Others() {
			all += s.NameBytes(origin)
		}
		if all < most/2 {
			continue
		}
		needed, err := s.ledger.SessionsAtOnce()
		if err != nil {
			continue // the ledger has reported the damage, and is being refilled
		}
		for origin, sessions := range needed {
			needed[origin] = record.FootprintOf(origin, sessions)
		}
		s.governing.neededNames.Store(&needed)
		record.Sweep()
	}
}
