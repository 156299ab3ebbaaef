package loss

import (
	"slices"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// CheckUnvouched takes a span of home's own that a partner has offered under a stolen key's seal, and that was refused. After a loss
// it may be a saved closure or a forgery, and only the operator can say which. Until then a loss is suspected.
// That happens once for each declared loss, so a thief cannot keep it up.
func (t *Tracker) CheckUnvouched(span frontier.Span) {
	t.declaring <- struct{}{}
	defer func() { <-t.declaring }()
	state := t.Board.State()
	all := slices.Concat(state.Losses(), state.Suspicions())
	i := slices.IndexFunc(all, func(loss metadata.Loss) bool {
		return loss.Ended != "" && !loss.HeldOutside() && mayHaveTaken(loss, span.Log) && !slices.ContainsFunc(all, func(l metadata.Loss) bool {
			return l.Suspicion != nil && l.Suspicion.Unvouched && !l.Date().Before(loss.Date())
		})
	})
	if i < 0 || len(state.OpenLosses()) > 0 {
		return
	}
	if q, _ := t.searchAmong([]frontier.Span{span}); q != nil {
		t.declare(metadata.Loss{Disks: t.nameSuspicion(), Partitions: record.AllPartitions(), At: all[i].Date(), Suspicion: &metadata.Suspicion{Unvouched: true}})
	}
}
