package ingest

import (
	"context"
	"strings"
	"sync"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// claimRoom is the budget that a store needs for each claim of a fact, which it may be judging for several callers at once.
const claimRoom = 4 << 10

// A Pile is the claims that sources of home have standing on a fact, beyond one for each session.
// Each bulletin, repeat and reused number leaves one, until it lapses.
type Pile struct {
	Own  map[string]int64 // by source; nil while each has less than is left
	Left int64            // of twice what a replica's budget allows one source; only with Own
}

// Full reports whether a source has its share. As with a load, it may have as many as its network has left.
func (p *Pile) Full(source string) bool {
	const few = 16 // so few that thousands of sources may have them
	return p.Own[source] >= max(few, p.Left)
}

// Pile asks a replica for a fact's.
func (s *Service) Pile(ctx context.Context, key answer.Key) (Pile, error) {
	replies, err := s.pileQuery().AskEach(ctx, s.store, []record.Partition{record.PartitionOf(key.Thing)}, pileAsk{s.store.Identity.Network, key})
	if len(replies) == 0 {
		return Pile{}, err
	}
	return replies[0], err
}

type pileAsk struct {
	Network string
	Key     answer.Key
}

func (s *Service) pileQuery() store.Query[pileAsk, Pile] {
	return store.Query[pileAsk, Pile]{
		Name: "pile",
		Run: func(ctx context.Context, shards []store.Shard, ask pileAsk) (Pile, error) {
			shard := shards[0]
			held := shard.Frontier().Only(func(log frontier.Log) bool { return log.Origin == ask.Network }) // an import adds to no pile
			if s.headrooms.suffice(ask, held) {
				return Pile{}, nil
			}
			release, err := shard.Picture.RoomFor(ctx, []string{ask.Key.Thing})
			if err != nil {
				return Pile{}, err
			}
			defer release()
			if s.headrooms.suffice(ask, held) { // another caller has just looked
				return Pile{}, nil
			}
			return s.headrooms.note(ask, held, shard.Picture.Surplus(ask.Key, ask.Network), 2*(shard.Memory()/claimRoom)), nil
		},
	}
}

// headrooms remembers the facts on which every source was lately far from its share. To count a pile is to read its
// whole fact, and every store asks about a busy one again and again, so the work would grow with the square of its reports.
type headrooms struct{ byFact sync.Map }

// A headroom says that no source has its share until the partition has gained so many records.
type headroom struct {
	since   frontier.Frontier
	records int64
}

func (h *headrooms) suffice(ask pileAsk, held frontier.Frontier) bool {
	known, _ := h.byFact.Load(ask)
	room, ok := known.(*headroom)
	return ok && int64(frontier.Count(held.Minus(room.since))) < room.records
}

// note returns the pile that some sources' surplus makes, out of what is allowed to them all.
func (h *headrooms) note(ask pileAsk, held frontier.Frontier, surplus map[string]int64, allowed int64) Pile {
	// A record can add a claim to the largest share and take one from what is left. That is doubled, for any that the picture had yet to take in.
	const eachRecord, kept = 4, time.Minute
	p, most := Pile{surplus, allowed}, int64(0)
	for _, own := range p.Own {
		p.Left, most = p.Left-own, max(most, own)
	}
	if most >= p.Left {
		return p
	}
	ask.Key = answer.Key{Thing: strings.Clone(ask.Key.Thing), Attribute: strings.Clone(ask.Key.Attribute)}
	room := &headroom{held, (p.Left - most) / eachRecord}
	h.byFact.Store(ask, room)
	time.AfterFunc(kept, func() { h.byFact.CompareAndDelete(ask, room) })
	return Pile{}
}
