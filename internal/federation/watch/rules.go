package watch

import (
	"fmt"
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/rpc"
)

// listing returns the logs that the watcher may have, and the mixed ones of home's for whose copies it must wait.
func (e *export) listing(p record.Partition, all frontier.Frontier) frontier.Frontier {
	listed, whole := e.rules.Listing(e.Logs.Home, all, func() frontier.Frontier { return e.Replica.Copied(p, all) }, e.watcher)
	if e.uncopied[p] = !whole; len(e.Skipped) == 0 {
		return listed
	}
	return listed.Only(func(log frontier.Log) bool { return !e.rules.IsAmong(e.Skipped, log) })
}

func (e *export) gives(span frontier.Span) bool {
	return e.rules.Access(span.Log, e.watcher) == sharing.Given
}

// heedRules is the last look at a bulletin, once the store is sure of its lease.
func (e *export) heedRules(b *Bulletin) error {
	omitted := e.rules.Omissions(e.Logs.Home, e.watcher)
	changed := !slices.Equal(e.Replica.Sharing().Omissions(e.Logs.Home, e.watcher), omitted)
	if changed && b.seals() > 0 {
		return fmt.Errorf("%w: the sharing rules of %s have changed", rpc.ErrUnavailable, e.Logs.Home)
	}
	// The watcher must know of all that the point leaves out. One that does not still gets its records.
	if changed || !sharing.Covers(e.Without, omitted) {
		b.Except = e.Holding.Partitions
	}
	return nil
}
