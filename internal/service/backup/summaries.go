package backup

import (
	"context"
	"errors"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/platform/rpc"
)

// Reads show a summary's closures before their records have come. So a backup has the summaries that stand. A carried file has none.

// summarisedFor is called before the inventory is taken.
func (s *Service) summarisedFor(ctx context.Context, partner string) ([]summarysync.Key, error) {
	if partner != "" {
		return nil, nil
	}
	return s.Store.Summarised(ctx)
}

// summaries writes those that stood before an inventory was taken. If any has ended since, it writes the records that took its place.
func (a *archiver) summaries(ctx context.Context, keys []summarysync.Key, own *inventory.Inventory) error {
	ended := false
	for _, key := range keys {
		pieces, err := a.service.Store.Summary(ctx, key)
		if ended = ended || pieces == nil; pieces != nil {
			err = errors.Join(a.documents(), a.Write(archive.Entry{Summary: pieces}))
		}
		if err != nil {
			return err
		}
	}
	if !ended {
		return nil
	}
	_, listings, err := a.service.Catalog.Taker.Take(ctx, inventory.Whole)
	written := inventory.Held{}
	written.Add(own.Spans...)
	for _, l := range listings {
		for _, spans := range inventory.ByPartition(written.Lacks(l.Spans)) {
			if err := a.blocks(ctx, l.Store, spans); err != nil {
				return err
			}
		}
	}
	return err
}

func (u *unloader) summary(ctx context.Context, pieces []byte) error {
	if err := u.flush(ctx); err != nil {
		return err
	}
	err := u.service.Store.AdmitSummary(ctx, pieces)
	if errors.Is(err, rpc.ErrRefused) {
		u.refuse(err)
		return nil
	}
	return err
}
