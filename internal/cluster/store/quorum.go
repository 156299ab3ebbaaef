package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// A receipt is a replica's word that it has synced what it was sent.
//
// It counts only while that disk lives. A store that has lost its disk refills from
// another member of each majority. That member either has the spans by then and passes
// them on, or names the new incarnation in its own receipt, which voids the old one's.
type receipt struct {
	Mark        mark
	Uncounted   []record.Partition // for which it is old, and so is part of no majority
	Incarnation incarnation        // before the sync
	Seen        incarnations       `cbor:",omitempty"` // after it
}

// accept stores spans with keep, and gives a receipt under a map.
func (s *Store) accept(under placement.ID, spans []frontier.Span, keep func() error) (receipt, error) {
	if err := s.Moved(); err != nil {
		return receipt{}, err
	}
	parts, first := partitionsOf(spans), s.layout().ID()
	own, _ := s.standing.incarnations()
	before := s.standing.uncounted(parts)
	if err := keep(); err != nil {
		s.noteRefusal(err)
		return receipt{}, fmt.Errorf("%w: %s: %w", rpc.ErrUnavailable, s.name, err)
	}
	// The map is checked last. Whoever copies this store under a newer one has
	// then either seen these spans, or they are refused here.
	if now := s.layout().ID(); now != under {
		return receipt{}, errOtherMap(s.name, now, under)
	}
	if first != under { // under which they may have been dropped as strays
		return receipt{}, errOtherMap(s.name, first, under)
	}
	_, seen := s.standing.incarnations()
	return receipt{s.mark(), append(before, s.standing.uncounted(parts)...), own, seen}, nil
}

func partitionsOf(spans []frontier.Span) []record.Partition {
	var present partitionSet
	for _, s := range spans {
		present[s.Log.Partition] = true
	}
	return record.PartitionsWhere(func(p record.Partition) bool { return present[p] })
}

// A vote is the outcome of sending a replica its share.
type vote struct {
	from  string
	share []int
	receipt
	err  error
	void bool
}

// A ballot counts the receipts for some spans.
type ballot struct {
	spans []frontier.Span
	needs [record.Partitions]int
	votes []vote
}

func (b *ballot) add(v vote) {
	b.votes = append(b.votes, v)
	newest := &b.votes[len(b.votes)-1]
	b.count(newest, 1)
	for i := range b.votes {
		b.check(&b.votes[i], newest)
		b.check(newest, &b.votes[i])
	}
}

// check voids a vote if another shows that its disk has been lost since.
func (b *ballot) check(v, by *vote) {
	if v.Incarnation.endedBy(by.Seen[v.from]) {
		b.void(v)
	}
}

func (b *ballot) void(v *vote) {
	if !v.void {
		v.void = true
		b.count(v, -1)
	}
}

func (b *ballot) count(v *vote, by int) {
	seen := setOf(v.Uncounted)
	for _, i := range v.share {
		if p := b.spans[i].Log.Partition; !seen[p] {
			seen[p] = true
			b.needs[p] -= by
		}
	}
}

// short returns the partitions that have no majority.
func (b *ballot) short() []record.Partition {
	return record.PartitionsWhere(func(p record.Partition) bool { return b.needs[p] > 0 })
}

func (b *ballot) won() bool { return slices.Max(b.needs[:]) <= 0 }

// quorum calls send for each replica with its share, as indexes into spans. It
// returns when every partition has a majority, or else the partitions that have
// none. With last, this store is sent nothing: last keeps its share, once that
// is all that a majority lacks.
func (s *Store) quorum(l layout, spans []frontier.Span, last func() error,
	send func(ctx context.Context, to *peer, share []int) (receipt, error),
) (short []record.Partition, why error) {
	b := ballot{spans: spans}
	shares := map[string][]int{}
	var names []string
	for i, span := range spans {
		replicas := l.Now.Replicas(span.Log.Partition)
		b.needs[span.Log.Partition] = placement.Majority(len(replicas))
		for _, name := range replicas {
			if shares[name] == nil && (last == nil || name != s.name) {
				names = append(names, name)
			}
			shares[name] = append(shares[name], i)
		}
	}
	outcomes := make(chan vote, len(names))
	for _, name := range names {
		go func() {
			host.GrowStack()
			r, err := send(s.ctx, s.peer(name), shares[name])
			if err == nil && name != s.name {
				s.standing.remember(name, r.Mark)
			}
			outcomes <- vote{from: name, share: shares[name], receipt: r, err: err}
			if errors.Is(err, rpc.ErrOutdated) && name != s.name {
				s.catchUpMap(s.ctx, name)
			}
		}()
	}
	own := vote{from: s.name, share: shares[s.name]}
	if last != nil {
		own.Incarnation, _ = s.standing.incarnations()
		own.Uncounted = s.standing.uncounted(partitionsOf(spans))
		b.add(own) // a promise, until the receipt replaces it
	}
	why = peers.ErrNoMajority
	for pending := len(names); ; pending-- {
		if last != nil && b.won() {
			var err error
			if own.receipt, err = s.accept(l.ID(), spans, last); err != nil {
				return partitionsOf(spans), err
			}
			b.void(&b.votes[0])
			b.add(own)
			last = nil
		}
		if b.won() {
			return nil, nil
		} else if pending == 0 {
			return b.short(), why
		}
		if v := <-outcomes; v.err != nil {
			why = v.err
		} else {
			b.add(v)
		}
	}
}
