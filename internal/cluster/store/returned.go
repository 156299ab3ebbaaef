package store

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// Only saved reports leave the network, for a partner or into a backup. So one that comes back, and that no store has, was lost.

// checkReturned looks into a verified block from a partner, by link or on a drive, if it is home's own.
func (s *Store) checkReturned(partner string, b *block.Block) error {
	if partner == s.home || !s.isHome(b.Span.Log) {
		return nil
	}
	q := s.searchFor(b)
	switch {
	case q == nil:
		return nil
	case s.madeSinceAStart(b, q):
		if q.complete() {
			key, _ := s.Board.State().Key(s.home, b.Seal.Key)
			s.Alarms.Note(route.AlarmCopied, s.home,
				"%s holds reports under the key of %s that it never made, so a copy of %s is running and linked. Switch the copy off, and revoke the sources that it used.",
				partner, key.Node, s.home)
		}
		return nil
	}
	return s.conclude(q)
}

// checkRestored does the same for the first of a backup's blocks of one partition that this store lacks.
// It waits for no store that is away: the operator is already restoring, and that ends the loss.
func (s *Store) checkRestored(blocks []block.Block) {
	i := slices.IndexFunc(blocks, func(b block.Block) bool {
		return s.isHome(b.Span.Log) && b.Seal != nil && len(s.ledger.Lacks(b.Span)) > 0
	})
	if i < 0 || len(s.Board.State().OpenLosses()) > 0 {
		return
	}
	b := blocks[i]
	b.Seal = new(*b.Seal) // Verify writes to it
	c := b.Check()
	if s.verifier.Vet(rpc.Endpoint{Node: s.home}, c, nil) != nil {
		return // the load names a bad one
	}
	if q := s.searchFor(c.Block); q != nil && q.lackedByMost() && !s.madeSinceAStart(c.Block, q) {
		s.declareRollback(q)
	}
}

// searchFor asks every store that may have a block. It returns nil if one has, or if a declared loss explains that none does.
func (s *Store) searchFor(b *block.Block) *search {
	state, l, log := s.Board.State(), s.layout(), b.Span.Log
	if len(state.OpenLosses()) > 0 || slices.ContainsFunc(state.Losses(), func(loss metadata.Loss) bool { return mayHaveTaken(loss, log) }) {
		return nil
	}
	key, _ := state.Key(s.home, b.Seal.Key)
	q := &search{clue: clue{Span: &b.Span}, layout: l, signer: key.Node}
	for _, m := range l.Maps() {
		q.replicas = append(q.replicas, m.Replicas(log.Partition))
	}
	// Former replicas come first, since copies move from them to the present ones.
	var former []string
	for _, name := range state.EverHeld(log.Partition) {
		switch {
		case l.Holds(name, log.Partition):
		case l.Address(name) != "":
			former = append(former, name)
		case !state.HasHandedOver(name) && slices.ContainsFunc(state.Keys(), func(k metadata.Key) bool { return k.Node == name && !k.Retired }):
			q.away = append(q.away, name)
		}
	}
	if s.carryOut(q, slices.Concat(former, l.Holders(log.Partition))) {
		return nil
	}
	return q
}

// mayHaveTaken reports whether a loss can be why some of a log is gone. A store that hears of a loss writes on in a life that is dated after it.
// So did one of an earlier release only if it had begun its life on a disk that the loss names.
func mayHaveTaken(loss metadata.Loss, log frontier.Log) bool {
	return !log.Life.Began().After(loss.Date()) && slices.Contains(loss.Partitions, log.Partition) &&
		!slices.ContainsFunc(loss.Disks, func(disk string) bool { return strings.HasSuffix(disk, fmt.Sprintf("/%016x/0", uint64(log.Life))) })
}

// madeSinceAStart reports whether a block has a record that is provably later than the start of
// a store that is still running. No rollback can then have taken it away.
func (s *Store) madeSinceAStart(b *block.Block, q *search) bool {
	const slackMS = 2000 // by which a stamp's latest bound can be past the truth
	set, _ := b.Open()   // it has been verified
	line := s.line(s.home)
	return slices.ContainsFunc(set.Records, func(r record.Record) bool {
		made := point{Era: r.Stamp.Era, MS: int64(r.Stamp.Latest)*record.Tick.Milliseconds() - slackMS}
		return r.Stamp.Latest != record.NoLatest && q.startedBy(func(start point) bool { return line.Covers(made, start) })
	})
}

// noteStart takes the first reading of the network's time in this life.
func (s *Store) noteStart() {
	for host.Pause(s.ctx, 100*time.Millisecond, nil) {
		if now, err := s.Keeper.Now(s.ctx); err == nil {
			s.started.Store(&point{Era: now.Era, MS: now.Latest})
			return
		}
	}
}
