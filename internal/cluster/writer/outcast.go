package writer

import (
	"fmt"
	"slices"
	"strings"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/platform/rpc"
)

// unlessOutcast refuses reports at a site that may not be the network. It takes the private records that a restore needs.
func (w *Writer) unlessOutcast(rows []*writes.Row) error {
	if w.State().AwaitsTakeover() && slices.ContainsFunc(rows, func(row *writes.Row) bool { return !strings.HasPrefix(row.Thing, block.PrivatePrefix) }) {
		return fmt.Errorf("%w: %w", rpc.ErrUnavailable, metadata.ErrRebuilt)
	}
	return nil
}
