package store

import (
	"context"
	"slices"

	"example.org/entente/internal/cluster/writer"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/schedlag"
)

func newWriter(s *Store) *writer.Writer {
	return writer.New(writer.Config{Ledger: s.ledger, Peers: s.peers, Quorum: newQuorum(s), Budget: s.Budget, State: s.Board.State, Replica: writing{s}})
}

// CheckWith gives a store's writer its Checker, before the store runs. That is given the way to its shards, which takes no barrier.
func CheckWith(s *Store, checker func(shard func(record.Partition) Shard) writer.Checker) {
	s.writer.Checker = checker(s.shard)
}

// writing is a store as a writer.Replica.
type writing struct{ *Store }

func (s writing) Ready(l layout, p record.Partition) bool     { return s.standing.Ready(l, p) }
func (s writing) Losses() [record.Partitions]int              { return s.standing.LossCounts() }
func (s writing) CatchUpMap(ctx context.Context, from string) { s.catchUpMap(ctx, from) }
func (s writing) Failing() bool                               { return s.failing() }
func (s writing) CheckEnds(ctx context.Context, from string) error {
	return s.Process.CheckEnds(ctx, from)
}
func (s writing) Address() string { return s.Process.Address() }
func (s writing) Mark() mark      { return s.standing.Mark() }

func (s writing) Accept(under placement.ID, spans []frontier.Span, keep func() error) (receipt, error) {
	return s.accept(under, spans, keep)
}

func (s writing) Appending(records []record.Record) {
	s.leaving.NoteAppend()
	s.activity.count(records)
	if schedlag.High() {
		s.activity.writes.prolong()
	}
}

// A homeOnlyScreen is a query's request that reads only the home-only lane, and may be shown what is not
// saved. It takes a barrier only if the replicas' sums differ.
type homeOnlyScreen interface{ ScreensHomeOnly() bool }

// Stamps returns the stamp of a held copy of each of some home records that has one, by id.
// It spares the logs: a record that is numbered above its session's claims on its fact is new.
func (s Shard) Stamps(records []record.Record) (map[record.ID]record.Stamp, error) {
	type stream struct {
		fact    answer.Key
		session uint32
	}
	type highest struct {
		seq      uint64
		reported bool
	}
	known := map[stream]highest{}
	return s.ledger.Stamps(slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool {
		of := stream{answer.Key{Thing: r.Thing, Attribute: r.Attribute}, r.Teller.Session}
		h, asked := known[of]
		if !asked {
			h.seq, h.reported = s.Picture.HighestSeq(of.fact, r.Teller)
			known[of] = h
		}
		return !h.reported || r.Seq > h.seq
	}))
}
