package leaving

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/host"
)

// Retiring a stolen key voids the list that it signed, since the thief may have. So a store keeps its own copy, and signs that again.

// fileOf names the file that holds a timedList, as CBOR.
func fileOf(treaty string) string { return fmt.Sprintf("last1-%.16s", treaty) }

// A timedList is what a store has said that it held when home left.
type timedList struct {
	_     struct{} `cbor:",toarray"`
	Spans []frontier.Span
	At    watermark.Point
	Under placement.ID
}

// timed returns the list that this store has just taken, or else the one on its disk. With neither, it is empty.
func (l *Lister) timed(ctx context.Context, treaty string) (list timedList, _ error) {
	if kept, taken := l.lists.Load(treaty); taken {
		list = timedList{Spans: kept.(lastList).spans, At: l.timeOfList(ctx, kept.(lastList)), Under: kept.(lastList).under}
		_ = host.WriteFile(l.Disk, fileOf(treaty), wire.MustMarshal(list)) // a full disk must not hold up the list itself
		return list, nil
	}
	b, err := host.ReadFile(l.Disk, fileOf(treaty))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return list, err
	}
	if wire.Unmarshal(b, &list) != nil {
		list = timedList{}
	}
	return list, nil
}
