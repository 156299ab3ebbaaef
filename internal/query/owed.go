package query

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"entente/internal/frontier"
	"entente/internal/host"
	"entente/internal/model/homeonly"
	"entente/internal/record"
	"entente/internal/store"
)

const debtsEvery = 30 * time.Second

// SendDebts takes the second look of writes whose stores died before it, until ctx ends. Their senders may never try again.
func (r *Reader) SendDebts(ctx context.Context) {
	var books [record.Partitions]debtBook
	for host.Sleep(ctx, debtsEvery) {
		for shard := range r.store.Held() {
			// What fails is found again next time.
			things, _ := books[shard.Partition].owing(shard, r.store.Identity.Network)
			if r.sendOwed(ctx, nil, things); ctx.Err() != nil {
				return
			}
		}
	}
}

// A debtBook has a partition's things with home-only withdrawals, and how each stood when it last owed nothing.
type debtBook struct {
	read   frontier.Frontier
	things map[string]debtMark
}

type debtMark struct {
	label  uint64
	notes  int
	policy string
}

// owing returns the things on which home's own all-clears seem to be owed a withdrawal.
// A partner's do not count, or it could ask for one by telling a bulletin.
func (b *debtBook) owing(shard store.Shard, home string) (owing map[string][]int, err error) {
	if b.things == nil {
		b.things = map[string]debtMark{}
	}
	if b.read, err = shard.HomeOnlyBeyond(b.read, func(run []record.Record) {
		if slices.ContainsFunc(run, func(r record.Record) bool { return homeonly.Withdraws(&r) }) {
			b.things[strings.Clone(run[0].Thing)] = debtMark{}
		}
	}); err != nil {
		return nil, err
	}
	noted := make(map[string]string, len(b.things))
	for thing := range b.things {
		noted[keepingsOf(thing)] = thing
	}
	notes, err := shard.Histories(slices.Sorted(maps.Keys(noted)))
	if err != nil {
		return nil, err
	}
	owing = map[string][]int{}
	for name, notes := range notes {
		thing := noted[name]
		now := debtMark{shard.Picture.Label(thing), len(notes), shard.Picture.Policy().Version}
		if now == b.things[thing] {
			continue
		}
		history, err := shard.History(thing)
		if err != nil {
			return owing, err
		}
		history = slices.DeleteFunc(history, func(r record.Record) bool { return r.Teller.Network != home })
		if owedIn(shard, history, notes) != nil {
			owing[thing] = nil
		} else {
			b.things[thing] = now
		}
	}
	return owing, nil
}
