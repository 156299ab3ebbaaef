package ingest

import (
	"context"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// claimRoom is the budget that a store needs for each claim of a fact, which it may be judging for several callers at once.
const claimRoom = 4 << 10

// A Pile is the claims that sources of home have standing on a fact, beyond one for each session.
// Each bulletin, repeat and reused number leaves one for good.
type Pile struct {
	Own  map[string]int64 // by source; nil while each has less than is left
	Left int64            // of twice what a replica's budget allows one source
}

// Full reports whether a source has its share. As with a load, it may have as many as its network has left.
func (p *Pile) Full(source string) bool {
	const few = 16 // so few that thousands of sources may have them
	return p.Own[source] >= max(few, p.Left)
}

// Pile asks a replica for a fact's.
func (s *Service) Pile(ctx context.Context, key answer.Key) (Pile, error) {
	replies, err := pileQuery.AskEach(ctx, s.store, []record.Partition{record.PartitionOf(key.Thing)}, pileAsk{s.store.Identity.Network, key})
	if len(replies) == 0 {
		return Pile{}, err
	}
	return replies[0], err
}

type pileAsk struct {
	Network string
	Key     answer.Key
}

var pileQuery = store.Query[pileAsk, Pile]{
	Name: "pile",
	Run: func(ctx context.Context, shards []store.Shard, ask pileAsk) (Pile, error) {
		shard := shards[0]
		release, err := shard.Picture.RoomFor(ctx, []string{ask.Key.Thing})
		if err != nil {
			return Pile{}, err
		}
		defer release()
		p, most := Pile{shard.Picture.Surplus(ask.Key, ask.Network), 2 * (shard.Memory() / claimRoom)}, int64(0)
		for _, own := range p.Own {
			p.Left, most = p.Left-own, max(most, own)
		}
		if most < p.Left {
			p.Own = nil
		}
		return p, nil
	},
}
