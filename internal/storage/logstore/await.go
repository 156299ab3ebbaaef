package logstore

import (
	"context"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/host"
)

// Await waits a while for spans that are on their way, and returns what is then still lacking.
func (l *Ledger) Await(ctx context.Context, spans []frontier.Span, patience time.Duration) []frontier.Span {
	for until := time.Now().Add(patience); len(spans) > 0; {
		changed := l.Changed()
		if spans = l.Lacks(spans...); len(spans) == 0 || !time.Now().Before(until) || !host.Pause(ctx, time.Until(until), changed) {
			break
		}
	}
	return spans
}
