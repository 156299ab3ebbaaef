package pull

import (
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
)

// A debt is what stands between a partition and its next import points.
type debt struct {
	lacking []frontier.Span
	// The oldest goal is kept until it is met, so that a flood of newer ones cannot starve it.
	oldest, newest goal
}

type goal struct {
	at    watermark.Point
	needs []frontier.Span
}

// settle strikes what is now held from a debt. Losses and fresh are as for Config.Advance, and held is Config.HoldsPoint.
func (pl *Puller) settle(d *debt, origin string, p record.Partition, losses int, fresh, held bool) {
	if len(d.lacking) == 0 && d.oldest.at == (watermark.Point{}) && d.newest.at == (watermark.Point{}) {
		return
	}
	d.lacking = pl.Ledger.Lacks(d.lacking...)
	for _, g := range []*goal{&d.oldest, &d.newest} {
		if g.needs = pl.Ledger.Lacks(g.needs...); len(g.needs) == 0 {
			if !held {
				pl.Advance(origin, p, losses, g.at, fresh)
			}
			if g.at != (watermark.Point{}) { // an older goal may list what will only ever come as copies
				d.oldest = goal{}
			}
			*g = goal{}
		}
	}
	if d.oldest.at == (watermark.Point{}) {
		d.oldest, d.newest = d.newest, goal{}
	}
}

// advance moves the import point of each partition whose goal is met. The caller holds im.mu.
func (im *importer) advance(parts []record.Partition) {
	held := im.puller.HoldsPoint(im.partner)
	for _, p := range parts {
		sh := &im.shares[p]
		im.forgetUnowed(sh)
		im.puller.settle(&sh.debt, im.partner, p, sh.losses, true, held)
	}
}

// owed returns the partner's own spans that have been offered and are not yet held.
func (im *importer) owed() (spans []frontier.Span) {
	im.mu.Lock()
	for p := range im.shares {
		spans = append(spans, im.shares[p].debt.lacking...)
	}
	im.mu.Unlock()
	return im.puller.Ledger.Lacks(spans...) // some may have come another way
}

// ToCome returns how many of a partition's records that an origin has offered to this store are not yet held.
func (pl *Puller) ToCome(origin string, p record.Partition) int {
	v, ok := pl.importers.Load(origin)
	if !ok {
		return 0
	}
	im := v.(*importer)
	im.mu.Lock()
	lacking := slices.Clone(im.shares[p].debt.lacking)
	im.mu.Unlock()
	return frontier.Count(frontier.Union(pl.Ledger.Lacks(lacking...)))
}
