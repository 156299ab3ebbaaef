package backup

import (
	"context"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/inventory"
)

// endRestore ends any open loss, and notes that those since the backup took nothing older than it.
func (u *unloader) endRestore(ctx context.Context, of inventory.Head) error {
	s := u.service
	if err := s.Store.EndRestore(ctx); err != nil || u.label.Unconfirmed {
		return err
	}
	restored := metadata.Restoration{At: of.Era.Label(time.Duration(of.MS) * time.Millisecond), Version: u.label.Version, Under: u.label.Under}
	if note := metadata.NoteRestoration(s.Board.State(), s.Identity, restored, u.lostBefore); note != nil {
		return s.Board.Publish(ctx, note...)
	}
	return nil
}
