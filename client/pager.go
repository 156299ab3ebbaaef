package client

import (
	"slices"
	"time"
)

// A Pager is an Outbox that can be read from any place, so that entries which must
// wait are not read again for each batch. Settle then applies to the last page.
type Pager interface {
	Outbox
	// Page returns up to limit of the entries that come after a place, and leaves them there.
	Page(after uint64, limit int) (Stretch, error)
}

// A Stretch is a run of an outbox's entries, as one page holds them.
type Stretch struct {
	Entries []Entry
	// Places has one number for each entry. They start from 1, and rise through the outbox.
	Places []uint64
	// More says that other entries may follow.
	More bool
	// Now, if set, is the device's clock as the page was read, and is what a batch of it gives as its time of sending.
	Now time.Time
}

// A frontPager is a Pager over an outbox that can be read only from its front, and that nothing else settles meanwhile.
type frontPager struct {
	Outbox
	places  []uint64 // of the entries at the front that it has seen
	last    uint64
	skipped int // entries before the last page
}

func (f *frontPager) Page(after uint64, limit int) (Stretch, error) {
	f.skipped, _ = slices.BinarySearch(f.places, after+1)
	entries, err := f.Oldest(f.skipped + limit)
	if err != nil || len(entries) <= f.skipped {
		return Stretch{}, err
	}
	for len(f.places) < len(entries) {
		f.last++
		f.places = append(f.places, f.last)
	}
	// An outbox may return fewer than it has, so More can only guess. A page that ends early ends one sweep.
	return Stretch{Entries: entries[f.skipped:], Places: f.places[f.skipped:len(entries)], More: len(entries) == f.skipped+limit}, nil
}

func (f *frontPager) Settle(results []Result) error {
	kept := f.places[:f.skipped]
	for i, r := range results {
		if r.Retry {
			kept = append(kept, f.places[f.skipped+i])
		}
	}
	f.places = append(kept, f.places[f.skipped+len(results):]...)
	if f.skipped > 0 {
		results = append(keeping(f.skipped), results...)
	}
	return f.Outbox.Settle(results)
}
