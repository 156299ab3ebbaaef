package past

import (
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/checkpoint"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/store"
)

// A baseline is what a store found on its disk, before it took anything from others. A partner's backlog can come
// before the first checkpoint can be saved, and only this then tells it from what the network had held.
type baseline struct {
	era        record.Era // in which the disk was last written
	documents  *metadata.State
	partitions [record.Partitions]checkpoint.Checkpoint
}

func baselineOf(s *store.Store) *baseline {
	b := &baseline{era: s.Keeper.LastEra(), documents: s.Board.State()}
	for p := range b.partitions {
		b.partitions[p] = store.CheckpointOf(s, record.Partition(p))
	}
	return b
}

// at returns what a partition held when the network resumed. It is nil if that adds nothing to its last checkpoint, or if this store has run since.
func (b *baseline) at(resumed Time, p record.Partition, last found) *checkpoint.Checkpoint {
	c := b.partitions[p]
	if b.era >= resumed.Era || last.at.compare(resumed) >= 0 || len(restsOn(c).Minus(restsOn(last.Checkpoint))) == 0 {
		return nil
	}
	c.Held, c.Imports = last.Held.Plus(c.Held.Spans()...), last.Imports
	c.Summarised = frontier.Of(c.Summarised, last.Summarised).Minus(c.Held)
	return &c
}

// eras returns this network's own, among them one that is given.
func (s *Service) eras(now timeline.EraKey) map[timeline.EraKey]bool {
	eras := map[timeline.EraKey]bool{now: true}
	for _, crossing := range s.store.Keeper.Evidence().Crossings {
		for _, e := range []timeline.EraKey{crossing.A, crossing.B} {
			if e.Network == now.Network {
				eras[e] = true
			}
		}
	}
	return eras
}

// resumed returns the time since which the network has run with no stop, given the present.
func (s *Service) resumed(now Time) Time {
	present, first := s.Instant(now).EraKey, now.Era
	for e := range s.eras(present) {
		if _, measured := s.store.Keeper.Order().Floor(e, 0, present); measured {
			first = min(first, e.Era)
		}
	}
	for _, gap := range s.store.Keeper.Order().Gaps(present.Network) { // the eras on either side of one may be related, if it was measured
		if gap.To.Era <= now.Era {
			first = max(first, gap.To.Era)
		}
	}
	if first == now.Era && now.MS <= 0 { // an era begins below zero if the wall clocks were set back
		return Time{Era: first, MS: now.MS - callTimeout.Milliseconds()}
	}
	return Time{Era: first}
}
