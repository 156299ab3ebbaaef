package pull

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// A relaying earns import points for a network whose records come through others.
// The relays' word counts for nothing: a point is the time of an inventory that
// the origin signed, once all that it lists of the partition is held.
type relaying struct {
	seen   *inventory.Inventory
	losses [record.Partitions]int
	debts  [record.Partitions]debt

	silentSince [record.Partitions]time.Time // zero unless every inventory since has said nothing of the partition
	stalled     atomic.Int64                 // the partitions of which that has lasted for stallAfter
	starving    starving
	arrears     arrears
}

// noteSilences counts the partitions of which an origin that is in reach has long given no point.
func (r *relaying) noteSilences(silent *[record.Partitions]bool) {
	var stalled int64
	for p := range silent {
		if !silent[p] {
			r.silentSince[p] = time.Time{}
		} else if r.silentSince[p].IsZero() {
			r.silentSince[p] = time.Now()
		} else if time.Since(r.silentSince[p]) >= stallAfter {
			stalled++
		}
	}
	r.stalled.Store(stalled)
}

// relayedStall says why a relayed origin's import point stands still, or is empty.
func (pl *Puller) relayedStall(origin string) string {
	r, known := pl.relayings.Load(origin)
	if !known || !pl.Catalog.IsRelayed(origin) {
		return ""
	}
	if stalled := r.(*relaying).stalled.Load(); stalled > 0 {
		return fmt.Sprintf("%s is heard through a relay, but gives no import point for %d partitions. Have its operator run `entente health`.", origin, stalled)
	}
	if stalled := r.(*relaying).arrears.stalled.Load(); stalled > 0 {
		return fmt.Sprintf("%s is heard through a relay, but no relay passes on its reports of %d partitions. Have the relays' operators run `entente health`.", origin, stalled)
	}
	return ""
}

// CallRelayed asks a store which members' reports come through a relay, from any node of its own network.
const CallRelayed rpc.Method[struct{}, []string] = "store/relayed"

// serveRelayed leaves out a member that is paused at either end, or whose import point has fallen behind its inventories.
// It names a leaver whose last reports a partner has taken.
func (pl *Puller) serveRelayed(context.Context, struct{}) ([]string, error) {
	state, led := pl.Board.State(), pl.led()
	return slices.DeleteFunc(pl.Catalog.Unlinked(), func(origin string) bool {
		if _, parting := state.PartingWith(origin); parting {
			return state.AwaitsLastReports(origin)
		}
		heard := pl.Catalog.Known(pl.owedBy(origin)).Head.Point()
		behind := func(p record.Partition) bool {
			at := pl.ImportPoint(summarysync.Key{Origin: origin, Partition: p}).Imported
			return at.Era != heard.Era || heard.MS-at.MS > stallAfter.Milliseconds()
		}
		return !pl.Catalog.IsRelayed(origin) || state.Paused(origin) || state.Withholds(origin, pl.home) || len(led) == 0 || slices.ContainsFunc(led, behind)
	}), nil
}

func (pl *Puller) runRelayed() {
	const lookEvery = 500 * time.Millisecond
	origins := map[string]*relaying{}
	var borrowers sync.WaitGroup
	defer borrowers.Wait()
	for {
		changed, wait := pl.Board.Changed(), lookEvery
		if len(pl.Board.State().Others()) < 2 {
			wait = time.Hour
		} else {
			pl.keepInventories()
		}
		led, losses := pl.led(), pl.Losses()
		for _, origin := range pl.Catalog.Unlinked() {
			if origins[origin] == nil {
				origins[origin] = new(relaying)
				pl.relayings.Store(origin, origins[origin])
				b := &borrower{puller: pl, origin: origin}
				pl.borrowers.Store(origin, b)
				borrowers.Go(b.run)
			}
			pl.earn(origin, origins[origin], led, &losses)
		}
		if wait == lookEvery {
			changed = nil // a merge of many brings hundreds of documents
		}
		if !host.Pause(pl.ctx, wait, changed) {
			return
		}
	}
}

// owedBy returns the subject of the inventories that list all that home may have of an origin's own logs.
func (pl *Puller) owedBy(origin string) inventory.Subject {
	if pl.Board.State().Sharing().Entrusts(origin, pl.home) {
		return inventory.Subject{Network: origin, Scope: inventory.Entrusted}
	}
	return inventory.Subject{Network: origin, Scope: inventory.Own}
}

func (pl *Puller) earn(origin string, r *relaying, led []record.Partition, losses *[record.Partitions]int) {
	of := pl.owedBy(origin)
	pl.Catalog.Refresh(of)
	if !pl.Catalog.IsRelayed(origin) {
		r.noteSilences(new([record.Partitions]bool))
	}
	if v := pl.Catalog.Known(of); v != r.seen {
		if r.seen != nil && r.seen.Head.Signature != nil { // the first may be one that the relay has long held
			pl.Catalog.NoteRelayed(origin)
		}
		r.seen = v
		listed, silent := pl.listedFor(v)
		r.noteSilences(&silent)
		pl.noteStarving(&r.starving, v)
		for p, spans := range listed {
			if r.losses[p] != losses[p] {
				r.losses[p], r.debts[p] = losses[p], debt{}
			}
			if !silent[p] {
				r.debts[p].newest = goal{v.Head.Point(), spans}
			}
		}
	}
	// Only the importer knows that what it holds is on a majority. The others learn from it.
	held := pl.HoldsPoint(origin)
	for _, p := range led {
		pl.settle(&r.debts[p], origin, p, r.losses[p], false, held)
	}
	pl.noteArrears(r, origin, led)
}

// keepInventories asks for an inventory that shows the backlog behind each standing summary. Without one, the networks beyond would not know to ask for it.
func (pl *Puller) keepInventories() {
	listed := map[string]*[record.Partitions][]frontier.Span{}
	for _, tip := range pl.Summaries.Tips() {
		of := inventory.Subject{Network: tip.Key.Origin, Scope: inventory.Own}
		v := pl.Catalog.Known(of)
		if listed[of.Network] == nil {
			records, _ := v.Records()
			listed[of.Network] = new(inventory.ByPartition(records))
		}
		// One from just before a cut may be later than the import point, and list none of the backlog.
		if !pl.Later(of.Network, v.Head.Point(), pl.ImportPoint(tip.Key).Imported) || len(pl.Ledger.Lacks(listed[of.Network][tip.Key.Partition]...)) == 0 {
			pl.Catalog.Refresh(of)
		}
	}
}
