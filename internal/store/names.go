package store

import (
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/storage/logstore"
)

// sweepEvery is how often silent boots' names are freed, while names take much of the memory.
const sweepEvery = 5 * time.Minute

// A nameNeed says how many bytes of a network's names have to be in memory together.
type nameNeed struct {
	atOnce int64 // if every core worked on one of its fullest partitions
	spare  int64 // the rest of those in its logs, which can be freed and read again
}

// NameBytes returns the memory that a network's names need: what they take, less those that are spare, but at least what is needed at once.
// A summary's are all spare, since each of its pieces is bounded.
func (s *Store) NameBytes(network string) int64 {
	need := (*s.governing.neededNames.Load())[network]
	return max(record.BootedFootprint(network)-need.spare, need.atOnce)
}

// crowds has the networks whose names have taken enough memory to be worth counting.
type crowds map[string]*logstore.Crowd

// count brings each network's nameNeed up to date, and returns what all their names take.
func (all crowds) count(s *Store) (taken int64) {
	most, _ := s.Budget.ForNames()
	needs, before := map[string]nameNeed{}, *s.governing.neededNames.Load()
	for _, network := range append([]string{s.home}, s.Board.State().Others()...) {
		bytes := record.Footprint(network, "")
		if taken += bytes; all[network] == nil && bytes > most/8 {
			all[network] = s.ledger.NewCrowd(network)
		}
		if needs[network] = before[network]; all[network] == nil {
			continue
		}
		atOnce, held, err := all[network].Count()
		if err != nil {
			continue // the ledger has reported the damage, and is being refilled
		}
		spare := (held - atOnce) * 5 / 4 // an estimate that falls short must refuse nobody
		if network == s.home {           // this store takes the names of other stores' partitions too
			parts := 0
			for range s.Held() {
				parts++
			}
			spare = spare * record.Partitions / int64(max(parts, 1))
		}
		needs[network] = nameNeed{record.FootprintOf(network, atOnce), record.FootprintOf(network, spare)}
	}
	s.governing.neededNames.Store(&needs)
	return taken
}

// runSweeping counts names, and frees silent ones from before the point where any source or partner would be refused one.
func (s *Store) runSweeping() {
	most, _ := s.Budget.ForNames()
	all, sweeps := crowds{}, time.NewTicker(sweepEvery)
	defer sweeps.Stop()
	for {
		arrived := s.ledger.Changed()
		all.count(s)
		if !host.Sleep(s.ctx, time.Second) {
			return
		}
		select {
		case <-sweeps.C:
			if all.count(s) >= most/2 {
				record.Sweep()
			}
		case <-arrived:
		case <-s.ctx.Done():
		}
	}
}
