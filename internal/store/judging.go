package store

import (
	"example.org/entente/internal/cluster/judging"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/verify"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/storage/picture"
)

func newScheduler(s *Store) *judging.Scheduler {
	return judging.New(judging.Config{
		Picture: s.picture, Board: s.Board, Keeper: s.Keeper, Log: s.Log,
		Merging: s.activity.merging, HoldMerge: s.activity.hold,
		Appended: s.activity.appended.Load, Imported: s.activity.imported.Load,
		Holds:   func(p record.Partition) bool { return s.layout().Holds(s.name, p) },
		Prepare: s.lookAt,
		Lenders: func(p record.Partition) (lenders []*peers.Peer) {
			for _, name := range judging.Lenders(s.name, p, s.layout().Now.Replicas(p)) {
				lenders = append(lenders, s.peers.Get(name))
			}
			return lenders
		},
		ToJudge: func() func() {
			release, giveBack := s.activity.hold(), s.cores.takeFor(verdictWork)
			return func() { giveBack(); release() }
		},
		ToAudit: s.busy,
		ToTend: func() func() {
			release := s.reserve(joinBytes) // a merge of runs is made in memory too
			packed := s.activity.packing()
			return func() { packed(); release() }
		},
		Tenders: s.packCores(),
	})
}

// Flooded is judging.Scheduler.Flooded.
func Flooded(s *Store) bool { return s.judging.Flooded() }

func newComparer(s *Store) *judging.Comparer {
	return &judging.Comparer{
		Picture: s.picture, Merging: s.activity.merging, ToRebuild: s.busy,
		Records: func(p record.Partition) uint64 { return s.checker.Records(p) },
	}
}

// announce defers a partition's verdicts after a consignment that is unfinished, and no longer after one that is not.
func announce(c verify.Consignment, to *judging.Scheduler) {
	for _, b := range c.Blocks {
		if c.Reduction != nil || b.Span.Len() >= logstore.SmallBlock {
			to.Expect(b.Span.Log.Partition, c.Unfinished)
		}
	}
}

// pin begins a read of some shards, after its barrier. It is picture.Picture.Pin for them.
func (s *Store) pin(version string, shards []Shard) *verdict.Policy {
	s.Policy()
	reads := make([]*picture.Partition, len(shards))
	for i := range shards {
		reads[i], shards[i].counted = shards[i].Picture, shards[i].census.begun.Load()
	}
	return s.picture.Pin(version, reads...)
}

// Policy returns the policy under which a read that begins now is answered.
func (s *Store) Policy() *verdict.Policy { return s.judging.Policy() }
