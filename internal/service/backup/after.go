package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/rpc"
)

// An omission is what an archive leaves out, since its reader has that already.
type omission struct {
	spans []frontier.Span
	after string // the ID of the backup that has them, if one does
}

// BackupAfter is Backup, without the records that an earlier backup lists. It reads that one's ending: see archive.Ending.
func (s *Service) BackupAfter(ctx context.Context, w io.Writer, ending io.Reader) error {
	earlier, err := s.readEnding(ctx, ending)
	if err != nil {
		return fmt.Errorf("add to an earlier backup: %w", err)
	}
	return s.backup(ctx, w, earlier)
}

func (s *Service) readEnding(ctx context.Context, r io.Reader) (omission, error) {
	refuse := func(why error) (omission, error) {
		return omission{}, fmt.Errorf("%w: %w; take a full backup", rpc.ErrRefused, why)
	}
	in, err := archive.NewReader(r)
	if err != nil {
		return refuse(err)
	} else if l := in.Label; l.Network != s.Identity.Network || l.For != "" || l.ID() == "" {
		return refuse(fmt.Errorf("it is %s, and not an encrypted backup of %q", l, s.Identity.Network))
	}
	if err := s.Store.GatherDocuments(ctx); err != nil {
		return omission{}, err
	} else if in.Label.Losses != s.Board.State().LossMark() {
		return refuse(errors.New("the network has had a loss since"))
	}
	if in.Unlock(func(key []byte) ([]byte, error) { return s.decrypt(ctx, key) }) != nil {
		return refuse(errors.New("no store in reach has a key to it"))
	}
	e, err := in.Next()
	if err != nil {
		return refuse(err)
	} else if v := e.Inventory; v == nil || v.Subject.Network != s.Identity.Network || v.Subject.Scope != inventory.Whole {
		return refuse(errors.New("it does not end with the network's inventory"))
	} else if err := v.Verify(s.Board.State()); err != nil {
		return refuse(err)
	}
	return omission{e.Inventory.Spans, in.Label.ID()}, nil
}

// unlessRolledBack fails if an earlier backup lists reports of home's own that the network's present inventory lacks.
func (s *Service) unlessRolledBack(now *inventory.Inventory, earlier []frontier.Span) error {
	held := inventory.Held{}
	held.Add(now.Spans...)
	lacking := slices.DeleteFunc(held.Lacks(earlier), func(span frontier.Span) bool { return span.Log.Origin != s.Identity.Network })
	if len(lacking) == 0 {
		return nil
	}
	s.Store.CheckListed(lacking)
	return fmt.Errorf("%w: the earlier backup has %d records that the network lacks, so the network may have been rolled back; restore that file, and then take a full backup",
		rpc.ErrRefused, frontier.Count(lacking))
}
