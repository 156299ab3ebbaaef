package store

import (
	"context"
	"io"
	"slices"
	"time"

	"example.org/entente/internal/cluster/replica"
	"example.org/entente/internal/federation/attest"
	"example.org/entente/internal/federation/export"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/freshness"
	"example.org/entente/internal/federation/pull"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/storage/picture"
)

// The wire messages, for tests that play a partner. Those run whole nodes, and so are outside the package.
type (
	Bulletin     = watch.Bulletin
	Point        = point
	WatchRequest = watch.Request
	FetchRequest = fetch.Request
	FetchHeader  = fetch.Header
)

const (
	CallWatch        = fetch.CallWatch
	CallFetch        = fetch.Call
	CallFetchSummary = fetch.CallSummary
	CallPut          = callPut
	MostWants        = pull.MostWants
	MostStreams      = export.MostStreams
)

// Attest begins a store's answer to a watch.
func (s *Store) Attest(ctx context.Context, req WatchRequest, w io.Writer) (io.Writer, error) {
	return attest.Answer(w, s.Identity, req.Challenge, req.Attested(rpc.Caller(ctx).Network))
}

func NewPut(under placement.ID, b block.Block) putRequest { //nolint:revive // only tests see it
	req := putRequest{Map: under}
	req.add(b)
	return req
}

func (s *Store) ReplaceStolenSeal(b *block.Block, seal *block.Seal) error {
	return s.verifier.ReplaceStolenSeal(b, seal)
}

// Advance moves an import point, as earning it would.
func (s *Store) Advance(origin string, p record.Partition, to Point, fresh bool) {
	s.standing.Advance(origin, p, s.standing.LossCounts()[p], to, fresh)
}

// RefillAndPack ends a partition's refill, and has packing save the notes before their own loop does.
func (s *Store) RefillAndPack(p record.Partition) error {
	s.standing.Lose(p, io.ErrUnexpectedEOF)
	s.standing.Save()
	s.standing.Hear(s.layout(), p, s.standing.LossCounts()[p], "", replica.Source{})
	return s.ledger.Flush()
}

// BeginDrop leaves the store as it is when a map brings back a stray that it is dropping.
func (s *Store) BeginDrop(p record.Partition) (end func()) {
	s.standing.BeginDrop(s.layout(), []record.Partition{p})
	return func() { s.standing.Release([]record.Partition{p}) }
}

// Label returns some points of an origin as an answer would show them.
func (s *Store) Label(origin string, imported, all, urgent Point) Import {
	return s.Freshness.Label(freshness.Reach{Imports: map[string]point{origin: imported}, Pictures: map[string]watermark.Picture{origin: {All: all, Urgent: urgent, Summary: true}}})[origin]
}

// Tiers returns those that stand of an origin's summary of a thing's partition.
func (s *Store) Tiers(origin, thing string) summarysync.Tiers {
	if c := s.summaries.Chain(summarysync.Key{Origin: origin, Partition: record.PartitionOf(thing)}); c != nil {
		return c.Tiers
	}
	return 0
}

// Judged returns how many facts the store has judged for itself.
func (s *Store) Judged() int64 { return s.picture.Work() }

// Strays returns how many partitions the store has yet to drop.
func (s *Store) Strays() int { return len(s.handover.Strays(s.layout())) }

// Rush keeps the store merging for a few seconds more, so that it compares no summary.
func (s *Store) Rush() { s.activity.blocks.prolongBy(true) }

// DropAndCompare ends a rush, and drops the strays just after their summaries have been found due. It returns how many were.
func (s *Store) DropAndCompare() int {
	due := s.auditor.Due()
	s.handover.Drop(s.layout(), s.handover.Strays(s.layout()))
	s.activity.blocks.mu.Lock()
	s.activity.blocks.last = time.Time{}
	s.activity.blocks.mu.Unlock()
	for _, c := range due {
		s.auditor.Compare(c)
	}
	return len(due)
}

// Falsify has the store's summaries made from altered records.
func (s *Store) Falsify(alter func(*record.Record)) {
	s.exporter.Author.Picture = picture.Open(picture.Config{Logs: falseLogs{s.ledger, alter}}, s.Policy())
}

type falseLogs struct {
	*logstore.Ledger
	alter func(*record.Record)
}

func (l falseLogs) Replay(span frontier.Span, yield func(frontier.Span, logstore.Things) error) error {
	return l.Ledger.Replay(span, func(span frontier.Span, things logstore.Things) error {
		return yield(span, func(each func([]record.Record) bool) error {
			return things(func(run []record.Record) bool {
				run = slices.Clone(run)
				for i := range run {
					l.alter(&run[i])
				}
				return each(run)
			})
		})
	})
}

// HomeBlocks returns how many records each block of a partition's shared home logs would bring a replica.
func (s *Store) HomeBlocks(p record.Partition) (sizes []int, _ error) {
	for _, e := range s.ledger.Frontier(p) {
		for _, span := range e.Held.Spans(e.Log) {
			if !s.isHome(e.Log) || !isShared(e.Log) {
				continue
			}
			blocks, err := s.ledger.Serve(span, false)
			if err != nil {
				return nil, err
			}
			for _, b := range blocks {
				sizes = append(sizes, b.Span.Len())
			}
		}
	}
	return sizes, nil
}

// HasImported reports whether the store holds any other network's record in a thing's partition.
func (s *Store) HasImported(thing string) bool {
	return len(s.frontier(record.PartitionOf(thing), s.isImported)) > 0
}

// MeetMajority is the barrier of one partition.
func (s *Store) MeetMajority(ctx context.Context, p record.Partition) error {
	_, err := s.barrier.CatchUp(ctx, s.layout(), []record.Partition{p})
	return err
}

// Imported returns how many records of other networks the store holds in a thing's partition.
func (s *Store) Imported(thing string) int {
	return frontier.Count(s.frontier(record.PartitionOf(thing), s.isImported).Minus(nil))
}
