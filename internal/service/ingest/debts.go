package ingest

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/store"
)

const debtsEvery = 30 * time.Second

// SendDebts takes the second look of writes whose stores died before it, until ctx ends. Their senders may never try again.
// It also releases the held repeats whose originals have come, and keeps up the alarm for the others.
// After a loss, the store's import points wait for it.
func (s *Service) SendDebts(ctx context.Context) {
	store.ReckonWith(s.store, &reckoner{home: s.home})
	store.RecallerOf(s.store).BeforeReinstating(s.noteReinstated)
	var books [record.Partitions]debtBook
	paid := map[string]debtMark{} // under other ids
	for host.Sleep(ctx, debtsEvery) {
		waiting := false
		var linked []string
		for shard := range s.store.Held() {
			// What fails is found again next time.
			things, _ := books[shard.Partition].owing(shard, s.home)
			if _, _ = s.sendOwed(ctx, things); ctx.Err() != nil {
				return
			}
			var unchecked []string
			for _, d := range books[shard.Partition].things {
				if d.unchecked {
					unchecked = append(unchecked, d.thing)
				}
				if waiting = waiting || d.waiting > 0; d.linked {
					linked = append(linked, d.thing)
				}
			}
			slices.Sort(unchecked)
			round, cancel := context.WithTimeout(ctx, debtsEvery)
			waiting = s.releaseUnchecked(round, shard.Partition, unchecked) || waiting
			cancel()
		}
		s.tellOfHeldRepeats(waiting)
		round, cancel := context.WithTimeout(ctx, debtsEvery)
		_ = s.sendOwedAcrossLinks(round, linked, paid)
		cancel()
	}
}

// A debtBook has those of a partition's things that have a note of keeping, and how each stood when it last owed nothing.
type debtBook struct {
	private, home frontier.Frontier // what has been read of each lane
	things        map[string]*debt  // by stemOfKeepings
	grown         map[*debt]bool    // those that have had a note or a home-only record since their reader took them out
}

type debt struct {
	thing     string // empty until a home-only record of it is found, since a note has only its digest
	paid      debtMark
	waiting   int // as in its account
	linked    bool
	unchecked bool
}

type debtMark struct {
	label  uint64
	policy string
}

// owing returns the things on which home's own all-clears seem to be owed a withdrawal.
// A partner's do not count, or it could ask for one by telling a bulletin.
func (b *debtBook) owing(shard store.Shard, home string) ([]string, error) {
	if err := b.catchUp(shard); err != nil {
		return nil, err
	}
	var owing []string
	for _, d := range b.things {
		if d.thing == "" {
			continue
		}
		now := debtMark{shard.Picture.Label(d.thing), shard.Picture.Policy().Version}
		if now == d.paid {
			continue
		}
		a, err := owedOn(shard, d.thing, home)
		if err != nil {
			return owing, err
		}
		if d.waiting, d.linked, d.unchecked = a.waiting, a.linked, a.unchecked; a.owed != nil {
			owing = append(owing, d.thing)
		} else {
			d.paid = now
		}
	}
	return owing, nil
}

// catchUp takes in the new notes, and finds their things.
func (b *debtBook) catchUp(shard store.Shard) (err error) {
	if b.things == nil {
		b.things, b.grown = map[string]*debt{}, map[*debt]bool{}
	}
	var noted []*debt
	b.private, err = shard.PrivateBeyond(b.private, keepingsPrefix, func(run []record.Record) {
		if name := run[0].Thing; strings.HasPrefix(name, keepingsPrefix) {
			stem := strings.Clone(name[:strings.LastIndexByte(name, '/')+1])
			d := cmp.Or(b.things[stem], new(debt))
			b.things[stem], b.grown[d], d.paid, noted = d, true, debtMark{}, append(noted, d)
		}
	})
	if err != nil || len(b.things) == 0 {
		return err
	}
	name := func(run []record.Record) {
		if d := b.things[stemOfKeepings(run[0].Thing)]; d != nil {
			d.thing, b.grown[d] = strings.Clone(run[0].Thing), true
		}
	}
	b.home, err = shard.HomeOnlyBeyond(b.home, name)
	if err == nil && slices.ContainsFunc(noted, func(d *debt) bool { return d.thing == "" }) {
		// A record can come before its note, and may have been passed.
		b.home, err = shard.HomeOnlyBeyond(nil, name)
	}
	if err != nil {
		b.home = nil
	}
	return err
}
