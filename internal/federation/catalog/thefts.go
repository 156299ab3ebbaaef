package catalog

import (
	"context"
	"errors"

	"example.org/entente/internal/format/inventory"
)

var errTheftsUnsaid = errors.New("no inventory of as late a time names its network's stolen keys")

// ruleOutThefts fails if a relay may have withheld the retirement of a key that was stolen before an inventory's time.
//
// An origin leaves its stolen keys out of its own inventories while any member may run release 0.4.0, and a relay can make it think so.
// Its inventory of the shared scope names them in every release, so a later one of those must then vouch for the time. A former member signs no more.
func (c *Catalog) ruleOutThefts(ctx context.Context, v *inventory.Inventory, q inquiry, path []string) error {
	origin := v.Subject.Network
	if v.NamesThefts() || q.network == origin || q.network == c.Identity.Network || c.Board.State().HasLeft(origin) {
		return nil
	}
	vouched := func() bool {
		shared := c.Known(SharedOf(origin))
		return shared.Head.Era == v.Head.Era && shared.Head.MS >= v.Head.MS && !shared.LacksRevocations(c.Board.State())
	}
	if vouched() {
		return nil
	}
	if err := c.pursue(ctx, inquiry{subject: SharedOf(origin), network: q.network}, path); !vouched() {
		return errors.Join(errTheftsUnsaid, err)
	}
	return nil
}
