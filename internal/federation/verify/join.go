package verify

import (
	"context"
	"errors"
	"time"

	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/storage/logstore"
)

// Join makes one block of each of some spans of another network, under a new seal from their origin. It reports whether it joined all.
func (v *Verifier) Join(spans []frontier.Span) (all bool) {
	ctx, cancel := context.WithTimeout(v.ctx, time.Minute)
	defer cancel()
	all = true
	for i, seal := range v.Fetcher.Seals(ctx, fetch.SealRequest{Spans: spans, Hops: fetch.MostHops}, "") {
		if seal == nil {
			all = false
			continue
		}
		done := v.Core(frontier.Bulk)
		err := v.Ledger.Join(spans[i], seal)
		done()
		if errors.Is(err, logstore.ErrForked) {
			v.reportFork(block.Head{Span: spans[i], Seal: seal})
		}
		all = all && err == nil
	}
	return all
}
