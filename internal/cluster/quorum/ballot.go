package quorum

import (
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// A vote is the outcome of sending a replica its share.
type vote struct {
	from  string
	share []int
	Receipt
	err  error
	void bool
}

// A ballot counts the receipts for some spans.
type ballot struct {
	spans []frontier.Span
	needs [record.Partitions]int
	votes []vote
}

// newBallot also returns the spans' replicas, and each one's share of them.
func newBallot(m *placement.Map, spans []frontier.Span) (b *ballot, names []string, shares map[string][]int) {
	b, shares = &ballot{spans: spans}, map[string][]int{}
	for i, span := range spans {
		replicas := m.Replicas(span.Log.Partition)
		b.needs[span.Log.Partition] = placement.Majority(len(replicas))
		for _, name := range replicas {
			if shares[name] == nil {
				names = append(names, name)
			}
			shares[name] = append(shares[name], i)
		}
	}
	return b, names, shares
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
	var seen [record.Partitions]bool
	for _, p := range v.Uncounted {
		seen[p] = true
	}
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
