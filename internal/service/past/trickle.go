package past

import (
	"context"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// A relay that is itself cut off from an origin still passes on what it has, and no import point moves.
// So a store that gets some of a partner's records while their point stands tells the journalist, whose merge then lasts until no more come.

// lookForTrickles takes the partitions that this store leads. It follows lookForCuts.
func (r *recorder) lookForTrickles(ctx context.Context, led []store.Shard) error {
	held := map[string]int{}
	for _, shard := range led {
		for _, e := range shard.Frontier() {
			for _, span := range e.Held {
				held[e.Log.Origin] += span.Len()
			}
		}
	}
	for network, c := range r.cuts {
		if held[network] != c.held && c.inflow.stopped() {
			if _, _, err := r.trickleQuery().AskAt(ctx, r.store, r.FirstReplica, []record.Partition{journalPartition}, false, network); err != nil {
				return err
			}
		}
		c.held = held[network]
		r.cuts[network] = c
	}
	return nil
}

func (s *Service) trickleQuery() store.Query[string, struct{}] {
	return store.Query[string, struct{}]{
		Name: "past/trickle",
		Run: func(_ context.Context, _ []store.Shard, network string) (struct{}, error) {
			s.trickled.Store(network, true)
			return struct{}{}, nil
		},
	}
}

// followTrickle links an open merge once it has brought anything, though the point stands. It reports whether it has the merge in hand.
func (j *journalist) followTrickle(ctx context.Context, p *partner, was, is inflow) (inHand bool, err error) {
	network := p.open.Network
	if !p.merging() || p.open.linked() && p.trickled == (Time{}) {
		return false, nil
	} else if j.comeAgain(&p.open, was, is) {
		if p.trickled != (Time{}) {
			p.trickled, p.from = Time{}, was.point
		}
		return false, nil
	}
	_, told := j.trickled.LoadAndDelete(network)
	switch {
	case p.open.linked() && told:
		p.trickled = j.lately()
	case p.open.linked() && j.longSince(p.trickled):
		var at Time
		if at, _, err = j.record(ctx, nil); err == nil {
			err = j.endAt(ctx, p, at, Merge{Network: network, Began: at})
		}
	case told:
		if err = j.linkIfBrought(ctx, p); err != nil {
			j.trickled.Store(network, true)
		}
	}
	return true, err
}

// linkIfBrought checks what a store has told, since that may only have caught up with its peers.
func (j *journalist) linkIfBrought(ctx context.Context, p *partner) error {
	at, _, err := j.record(ctx, nil)
	if err != nil {
		return err
	}
	records, err := j.recordsOf(ctx, &p.open, at, false)
	if err != nil || records == 0 && j.documents.rejudging[p.open.Network].compare(p.open.Began) <= 0 {
		return err
	}
	if err = j.link(ctx, p); err == nil {
		p.trickled = at
	}
	return err
}
