package backup

import (
	"context"
	"slices"

	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
)

// countUnreturned adds to what is lacking those of home's own records that a partner's inventory lists.
// The partner leaves out of its file what home was last known to hold, and home may have lost that since.
func (u *unloader) countUnreturned(ctx context.Context, v *inventory.Inventory) error {
	home, own := u.service.Identity.Network, *v
	own.Subject.Network = home
	own.Spans = slices.DeleteFunc(slices.Clone(v.For(u.service.Board.State().Sharing(), home)), func(s frontier.Span) bool { return s.Log.Origin != home })
	if len(own.Spans) == 0 {
		return nil
	}
	lacking, err := u.tally(ctx, 0, &own, true, true)
	u.result.Lacking += lacking
	return err
}
