package loss

import (
	"slices"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// CheckUnvouched takes a block of home's own that a partner has offered under a stolen key's seal, and that was refused. It may be
// a forgery, or a saved closure that a loss or a rollback took, and only the operator can say which. Until then a loss is suspected.
// That happens once for each theft or declared loss, so a thief cannot keep it up.
func (t *Tracker) CheckUnvouched(b *block.Block) {
	t.declaring <- struct{}{}
	defer func() { <-t.declaring }()
	state := t.Board.State()
	next := metadata.Loss{Partitions: record.AllPartitions(), Suspicion: new(metadata.Suspicion)}
	for _, key := range state.Keys() {
		if key.Stolen {
			next.Suspicion.Stolen++
		}
	}
	for _, loss := range state.Losses() {
		if !loss.HeldOutside() && loss.Date().After(next.At) {
			next.At = loss.Date()
		}
	}
	if next.Suspicion.Stolen == 0 || len(state.OpenLosses()) > 0 || slices.ContainsFunc(slices.Concat(state.Losses(), state.Suspicions()), func(l metadata.Loss) bool {
		return l.Suspicion != nil && l.Suspicion.Stolen >= next.Suspicion.Stolen && !l.Date().Before(next.At)
	}) {
		return
	}
	if q, _ := t.searchAmong([]frontier.Span{b.Span}); q != nil && !t.madeSinceAStart(b, q) {
		next.Disks = t.nameSuspicion()
		t.declare(next)
	}
}
