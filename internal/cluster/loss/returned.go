package loss

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/host"
)

// Only saved reports leave the network, for a partner or into a backup. So one that comes back, and that no store has, was lost.

// CheckReturned looks into a verified block from a partner, by link or on a drive, if it is home's own.
func (t *Tracker) CheckReturned(partner string, b *block.Block) error {
	if partner == t.Identity.Network || b.Span.Log.Origin != t.Identity.Network {
		return nil
	}
	q := t.searchFor(b)
	switch {
	case q == nil:
		return nil
	case t.madeElsewhere(b, q):
		if q.complete() {
			key, _ := t.Board.State().Key(t.Identity.Network, b.Seal.Key)
			t.Alarms.Note(route.AlarmCopied, t.Identity.Network,
				"%s holds reports under the key of %s that it never made, so a copy of %s is running and linked. Switch the copy off, and revoke the sources that it used.",
				partner, key.Node, t.Identity.Network)
		}
		return nil
	case q.complete() && t.mayHaveCrossedUnsaved(b):
		return t.suspect(q)
	}
	return t.conclude(q)
}

// CheckRestored does the same for the first of a backup's blocks of one partition that this store lacks.
// It waits for no store that is away: the operator is already restoring, and that ends the loss.
func (t *Tracker) CheckRestored(blocks []block.Block) {
	i := slices.IndexFunc(blocks, func(b block.Block) bool {
		return b.Span.Log.Origin == t.Identity.Network && b.Seal != nil && len(t.Ledger.Lacks(b.Span)) > 0
	})
	if i < 0 || len(t.Board.State().OpenLosses()) > 0 {
		return
	}
	b := blocks[i]
	b.Seal = new(*b.Seal) // Verify writes to it
	c := b.Check()
	if t.Vet(c) != nil {
		return // the load names a bad one
	}
	if q := t.searchFor(c.Block); q != nil && q.lackedByMost() && !t.madeElsewhere(c.Block, q) {
		t.declareRollback(q)
	}
}

// CheckListed suspects a rollback if most replicas lack some of home's reports that a backup's inventory lists.
// Only their seals could show that no copy of the network made them, so it declares none.
func (t *Tracker) CheckListed(spans []frontier.Span) {
	if q, _ := t.searchAmong(spans); q != nil {
		_ = t.suspect(q) // there is nothing to store
	}
}

// searchFor asks every store that may have a block. It returns nil if one has, or if a declared loss explains that none does.
func (t *Tracker) searchFor(b *block.Block) *search {
	state, l, log := t.Board.State(), t.Peers.Layout(), b.Span.Log
	if len(state.OpenLosses()) > 0 || slices.ContainsFunc(state.Losses(), func(loss metadata.Loss) bool { return mayHaveTaken(loss, log) }) {
		return nil
	}
	key, _ := state.Key(t.Identity.Network, b.Seal.Key)
	q := &search{clue: clue{Span: &b.Span}, layout: l, signer: key.Node}
	for _, m := range l.Maps() {
		q.replicas = append(q.replicas, m.Replicas(log.Partition))
	}
	if t.askWithFormer(q, l.Holders(log.Partition)) {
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

// madeElsewhere reports whether a block is a copy's or a former site's, so that no store has lost it.
func (t *Tracker) madeElsewhere(b *block.Block, q *search) bool {
	return t.madeSinceAStart(b, q) || t.Standing.OfFormerMachine(b.Span.Log.Life, t.Board.State().EverHeld(b.Span.Log.Partition)...)
}

// mayHaveCrossedUnsaved reports whether a block is of an earlier release, and from a time that this disk recalls.
// The first releases sent a report before a majority had it, so one failed disk may have taken the only copy.
func (t *Tracker) mayHaveCrossedUnsaved(b *block.Block) bool {
	state, life := t.Board.State(), b.Span.Log.Life
	if life > t.Life || slices.ContainsFunc(state.EverHeld(b.Span.Log.Partition), func(name string) bool {
		return slices.ContainsFunc(append(state.FormerAddresses(name), state.AddressOf(name)), life.IsAt)
	}) {
		return false
	}
	set, _ := b.Open() // it has been verified
	return !slices.ContainsFunc(set.Records, func(r record.Record) bool {
		return t.Keeper.Recalls(timekeeper.Moment{Era: r.Stamp.Era, MS: int64(r.Stamp.Latest) * record.Tick.Milliseconds()}) != timekeeper.Recalled
	})
}

// madeSinceAStart reports whether a block has a record that is provably later than the start of
// a store that is still running. No rollback can then have taken it away.
func (t *Tracker) madeSinceAStart(b *block.Block, q *search) bool {
	const slackMS = 2000 // by which a stamp's latest bound can be past the truth
	set, _ := b.Open()   // it has been verified
	line := t.Standing.Line(t.Identity.Network)
	return slices.ContainsFunc(set.Records, func(r record.Record) bool {
		made := watermark.Point{Era: r.Stamp.Era, MS: int64(r.Stamp.Latest)*record.Tick.Milliseconds() - slackMS}
		return r.Stamp.Latest != record.NoLatest && q.startedBy(func(start watermark.Point) bool { return line.Covers(made, start) })
	})
}

// noteStart takes the first reading of the network's time in this life.
func (t *Tracker) noteStart() {
	for host.Pause(t.Peers.Context, 100*time.Millisecond, nil) {
		if now, err := t.Keeper.Now(t.Peers.Context); err == nil {
			t.started.Store(&watermark.Point{Era: now.Era, MS: now.Latest})
			return
		}
	}
}
