// Package quorum decides when a majority of a partition's replicas holds something.
//
// [Quorum.Gather] sends each replica its share, and counts the receipts as they come. These hold whatever fails:
//
//   - A receipt counts only for the partitions for which its replica is believed.
//   - It stops counting once another shows that its disk has been lost since.
//   - No majority waits for a replica that it does not need, and that one still gets its share.
package quorum

import (
	"errors"
	"slices"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// A Quorum is one store's way to its majorities.
type Quorum struct {
	Self string
	// Heard takes a peer's receipt, before that is counted.
	Heard func(peer string, m Mark)
	// Outdated is told of a peer that has another map.
	Outdated func(peer string)
}

// Last is a share that its own store keeps only once that is all which a majority lacks.
type Last struct {
	Promise Receipt // what Keep is expected to return
	Keep    func() (Receipt, error)
}

// Gather calls send for each replica with its share, as indexes into spans. It
// returns when every partition has a majority, or else the partitions that have
// none. With last, this store is sent nothing.
func (q *Quorum) Gather(m *placement.Map, spans []frontier.Span, last *Last,
	send func(to string, share []int) (Receipt, error),
) (short []record.Partition, why error) {
	b, names, shares := newBallot(m, spans)
	if last != nil {
		names = slices.DeleteFunc(names, func(name string) bool { return name == q.Self })
	}
	outcomes := make(chan vote, len(names))
	for _, name := range names {
		host.Go(func() {
			r, err := send(name, shares[name])
			if err == nil && name != q.Self {
				q.Heard(name, r.Mark)
			}
			outcomes <- vote{from: name, share: shares[name], Receipt: r, err: err}
			if errors.Is(err, rpc.ErrOutdated) && name != q.Self {
				q.Outdated(name)
			}
		})
	}
	own := vote{from: q.Self, share: shares[q.Self]}
	if last != nil {
		own.Receipt = last.Promise
		b.add(own) // until the receipt replaces it
	}
	why = peers.ErrNoMajority
	for pending := len(names); ; pending-- {
		if last != nil && b.won() {
			var err error
			if own.Receipt, err = last.Keep(); err != nil {
				return Partitions(spans), err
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

// Count is Gather for receipts that are at hand. It makes no call.
func Count(m *placement.Map, spans []frontier.Span, receiptOf func(replica string, share []int) (Receipt, error)) (short []record.Partition) {
	b, names, shares := newBallot(m, spans)
	for _, name := range names {
		if r, err := receiptOf(name, shares[name]); err == nil {
			b.add(vote{from: name, share: shares[name], Receipt: r})
		}
	}
	return b.short()
}

// Partitions returns those of some spans, in order and once each.
func Partitions(spans []frontier.Span) []record.Partition {
	var present [record.Partitions]bool
	for _, s := range spans {
		present[s.Log.Partition] = true
	}
	return record.PartitionsWhere(func(p record.Partition) bool { return present[p] })
}

// EmptySpans stand for some partitions in a quorum.
func EmptySpans(parts []record.Partition) []frontier.Span {
	spans := make([]frontier.Span, len(parts))
	for i, p := range parts {
		spans[i].Log.Partition = p
	}
	return spans
}

// Share returns the items at some indexes.
func Share[T any](all []T, indexes []int) []T {
	some := make([]T, len(indexes))
	for n, i := range indexes {
		some[n] = all[i]
	}
	return some
}
