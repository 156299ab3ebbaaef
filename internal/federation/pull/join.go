package pull

import (
	"math"
	"slices"
	"time"

	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/storage/logstore"
)

// runJoins joins the small blocks of other networks' logs.
func (pl *Puller) runJoins() {
	for wait := 5 * time.Second; host.Pause(pl.ctx, wait, nil); {
		if pl.Merging() {
			continue
		}
		byOrigin := map[string][]frontier.Span{}
		for _, span := range pl.Ledger.Joins(logstore.Thrift{Pieces: math.MaxInt32}, logstore.Thrift{Growth: 2, Pieces: threshold.ImportedPieces}) {
			if !pl.Verifier.Forked(span.Log) && !pl.summarised(span.Log) {
				byOrigin[span.Log.Origin] = append(byOrigin[span.Log.Origin], span)
			}
		}
		stuck := false
		for _, spans := range byOrigin {
			for some := range slices.Chunk(spans, fetch.MostSeals) {
				if pl.ctx.Err() == nil && !pl.Verifier.Join(some) {
					stuck = true
				}
			}
		}
		// Asking in vain must not cost an idle link much.
		if stuck {
			wait = min(2*wait, 10*time.Minute)
		} else {
			wait = 5 * time.Second
		}
	}
}
