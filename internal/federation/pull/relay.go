package pull

import (
	"sync"
	"time"

	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

// A relaying earns import points for a network whose records come through others.
// The relays' word counts for nothing: a point is the time of an inventory that
// the origin signed, once all that it lists of the partition is held.
type relaying struct {
	seen   *inventory.Inventory
	losses [record.Partitions]int
	debts  [record.Partitions]debt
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
		for _, origin := range pl.Catalog.Unlinked() {
			if origins[origin] == nil {
				origins[origin] = new(relaying)
				b := &borrower{puller: pl, origin: origin}
				pl.borrowers.Store(origin, b)
				borrowers.Go(b.run)
			}
			pl.earn(origin, origins[origin])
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

func (pl *Puller) earn(origin string, r *relaying) {
	losses := pl.Losses()
	of := pl.owedBy(origin)
	pl.Catalog.Refresh(of)
	if v := pl.Catalog.Known(of); v != r.seen {
		if r.seen != nil && r.seen.Head.Signature != nil { // the first may be one that the relay has long held
			pl.Catalog.NoteRelayed(origin)
		}
		r.seen = v
		listed, silent := v.Partitions(pl.Board.State().Sharing(), pl.home)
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
	for _, p := range record.PartitionsWhere(pl.Leads) {
		pl.settle(&r.debts[p], origin, p, r.losses[p], false)
	}
}

// keepInventories asks for an inventory that shows the backlog behind each standing summary. Without one, the networks beyond would not know to ask for it.
func (pl *Puller) keepInventories() {
	for _, tip := range pl.Summaries.Tips() {
		of := inventory.Subject{Network: tip.Key.Origin, Scope: inventory.Own}
		if !pl.Later(of.Network, pl.Catalog.Known(of).Head.Point(), pl.ImportPoint(tip.Key).Imported) {
			pl.Catalog.Refresh(of)
		}
	}
}
