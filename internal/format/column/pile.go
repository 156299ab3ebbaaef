package column

import (
	"slices"

	"example.org/entente/internal/model/record"
)

// A Pile is any number of sorted sets of records, on their way to a Merge. The zero value is empty.
type Pile struct {
	feeds []*Feed
	loose []*record.Record // there can be thousands of tiny sets, so they make one feed
	count int
}

// Add keeps a set.
func (p *Pile) Add(sorted []record.Record) {
	const worthAFeed = 32
	if p.count += len(sorted); len(sorted) >= worthAFeed {
		p.feeds = append(p.feeds, FeedOf(sorted))
		return
	}
	for i := range sorted {
		p.loose = append(p.loose, &sorted[i])
	}
}

// Len returns the number of records.
func (p *Pile) Len() int { return p.count }

// Feeds empties the pile.
func (p *Pile) Feeds() []*Feed {
	feeds, loose := p.feeds, p.loose
	if *p = (Pile{}); len(loose) == 0 {
		return feeds
	}
	slices.SortFunc(loose, record.Compare)
	sorted := make([]record.Record, len(loose))
	for i, r := range loose {
		sorted[i] = *r
	}
	return append(feeds, FeedOf(sorted))
}
