package pull

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/federation/tables"
	"example.org/entente/internal/federation/verify"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/recode"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

const (
	// A table is worth its round trips for a backlog that has leastTabled bytes, and needs longTabled on the wire.
	leastTabled, longTabled = 64 << 10, 15 * time.Second
	// recodeRate is the bytes a second on a link that one core can recode, both ways, with time left to import them.
	recodeRate = 768 << 10
)

// tabling is an importer's business with tables of sources.
type tabling struct {
	tableName  tables.Name // of the table in use, if any
	blamed     tables.Name
	backlogAt  time.Time // when there last was one
	awaitTable bool

	// Only the store that orders the network's tables uses these.
	order   *order
	orders  int // in a row; each doubles the rest before the next
	ordered host.Signal
}

// seekTables gets a table whenever one is needed.
func (im *importer) seekTables(ctx context.Context) {
	for wait := time.Second; host.Sleep(ctx, wait); {
		var progress tableProgress
		wait = time.Second / 2
		if need, ok := im.tableNeed(); ok {
			if progress = im.seekTable(ctx, need); progress.Crossing {
				wait = time.Second / 10
			}
		}
		im.mu.Lock()
		if progress.Name != (tables.Name{}) {
			im.tableName = progress.Name
		}
		changed := im.awaitTable != progress.Crossing
		im.awaitTable = progress.Crossing
		if im.mu.Unlock(); changed {
			im.wake.Raise()
		}
	}
}

// tableNeed returns what to ask for, if a table is needed. It lets go of one whose backlog has crossed.
func (im *importer) tableNeed() (tableNeed, bool) {
	// A backlog is forgotten for a moment whenever it is taken from another store.
	const outlasts = 30 * time.Second
	pl := im.puller
	im.mu.Lock()
	defer im.mu.Unlock()
	var backlog int64
	need := tableNeed{Partner: im.partner, Unlike: im.blamed}
	for p, b := range im.scheduler.Backlogs() {
		if backlog += b.All; b.All > 0 && im.shares[p].from != "" {
			need.From = im.shares[p].from
		}
	}
	if backlog > 0 {
		im.backlogAt = time.Now()
	}
	if time.Since(im.backlogAt) > outlasts || pl.Tables.Get(im.tableKey(im.tableName)) == nil {
		im.tableName = tables.Name{}
	}
	rate, measured := im.scheduler.Rate()
	long := backlog >= leastTabled && measured >= 2*time.Second && float64(backlog) > rate*longTabled.Seconds()
	return need, im.tableName == tables.Name{} && need.From != "" && (long && im.waitsForWire() || im.awaitTable)
}

// waitsForWire reports whether the links are what the import waits for. A store that
// is short of processor time measures a low rate too, but its blocks pile up. The caller holds im.mu.
func (im *importer) waitsForWire() bool {
	// Among many stores some always measure a low rate, and one small store would have to read its whole
	// network's records for the table. So it takes links that have been found to need a summary.
	const manyStores = 32
	if len(im.puller.Peers.Layout().Now.Stores) >= manyStores && im.began.IsZero() || im.crowded() > 0 {
		return false
	}
	half := im.puller.importRoom() / 2
	if rate, _ := im.scheduler.Rate(); rate > float64(recodeRate*im.puller.Cores) || !im.room.TryAcquire(half) {
		return false
	}
	im.room.Release(half)
	return true
}

// seekTable asks the first store that is fit. Nothing rests on its being the only one asked.
func (im *importer) seekTable(ctx context.Context, need tableNeed) tableProgress {
	pl := im.puller
	first := pl.Peers.FirstStore()
	if first == "" {
		return tableProgress{}
	}
	ctx, cancel := context.WithTimeout(ctx, peers.CallTimeout)
	defer cancel()
	progress, err := peers.Ask(ctx, pl.Peers.Get(first), (*peers.Peer).Dead, callNeedTable, pl.serveNeedTable, need)
	if err == nil && progress.Name != (tables.Name{}) {
		_, err = pl.Tables.Obtain(im.tableKey(progress.Name), first)
	}
	if err != nil {
		pl.Log.Debug("seek a table of sources", "partner", im.partner, "error", err)
		return tableProgress{}
	}
	return progress
}

// allowForTables changes what the scheduler may do while a table crosses, or is in use. The caller holds im.mu.
func (im *importer) allowForTables(limits *schedule.Limits) {
	// Waiting idles the links for some seconds. Above this rate, what begins meanwhile as stored soon ends, and wastes less.
	const waitsBelow = 1 << 20
	rate, _ := im.scheduler.Rate()
	limits.AwaitTable = im.awaitTable && rate < waitsBelow
	switch {
	case limits.AwaitTable && im.order != nil && im.order.begun && im.order.packed != nil:
		limits.Streams = streamsPerLink * len(limits.Links) // those of the peers, who wait
	case im.tableName != tables.Name{}:
		limits.Streams += limits.Streams / 3 // as each is idle while its blocks are recoded
	}
}

// table returns the table to fetch with, or nil if there is none or no time to spare for it.
func (im *importer) table() *tables.Table {
	pl := im.puller
	im.mu.Lock()
	defer im.mu.Unlock()
	if !im.waitsForWire() {
		return nil
	}
	return pl.Tables.Get(im.tableKey(im.tableName))
}

// restore returns the blocks of a fetch that named a table, or none, as far as they can be restored.
func (im *importer) restore(t *tables.Table, blocks []block.Block) (_ []block.Block, unrestored error) {
	pl := im.puller
	for i := range blocks {
		if b := &blocks[i]; t != nil && recode.IsRecoded(b.Body) {
			free := pl.Verifier.CoreFor(b.Span)
			unrestored = t.Restore(b)
			if free(); unrestored != nil {
				blocks, unrestored = blocks[:i], fmt.Errorf("%w: %w", verify.ErrBadBlock, unrestored)
				break
			}
			pl.Recoded.Add(int64(b.Span.Len()))
		}
	}
	return blocks, unrestored
}

// blame gives up a table after a fetch that named it was refused or brought a bad
// block, so that what is lacking is next fetched as it is stored. The caller holds im.mu.
func (im *importer) blame(t *tables.Table, err error) {
	if t != nil && t.Name == im.tableName && (errors.Is(err, rpc.ErrRefused) || errors.Is(err, verify.ErrBadBlock)) {
		im.tableName, im.blamed = tables.Name{}, t.Name
	}
}
