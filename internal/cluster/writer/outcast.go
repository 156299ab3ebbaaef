package writer

import (
	"fmt"
	"slices"
	"strings"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

// unlessOutcast refuses the reports of one partition at a site that may not be the network. It takes the private records that a restore needs.
func (w *Writer) unlessOutcast(rows []*writes.Row) error {
	err := w.outcast(rows[0].Partition)
	if err != nil && slices.ContainsFunc(rows, func(row *writes.Row) bool { return !strings.HasPrefix(row.Thing, block.PrivatePrefix) }) {
		return err
	}
	return nil
}

// unlessOutcastIn is unlessOutcast for another store's appends. That one may not have heard of the loss that this one has just declared.
func (w *Writer) unlessOutcastIn(spans []frontier.Span) error {
	if len(w.State().OpenLosses()) == 0 {
		return nil
	}
	for _, span := range spans {
		if err := w.outcast(span.Log.Partition); err != nil && span.Log.Lane != frontier.Private {
			return err
		}
	}
	return nil
}

func (w *Writer) outcast(p record.Partition) error {
	switch state := w.State(); {
	case state.AwaitsTakeover():
		return fmt.Errorf("%w: %w", rpc.ErrUnavailable, metadata.ErrRebuilt)
	case metadata.AwaitsClaim(state, p):
		return fmt.Errorf("%w: %w", rpc.ErrUnavailable, metadata.ErrUnclaimed)
	}
	return nil
}
