package fileimport

import (
	"context"
	"fmt"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// editionTime returns the time that names a list's bulletins. That of a date alone is the day's first moment,
// so that it outranks no other list of that day.
func (c *comparison) editionTime(l answer.List) time.Time {
	from, _ := c.span(l)
	return from
}

// span is interval, but gives a date alone its whole day.
func (c *comparison) span(l answer.List) (from, to time.Time) {
	if l.Day {
		return c.mapping.Day(l.At)
	}
	return interval(l)
}

// announce tells the network of a list that a partner might load another edition of, unseen.
// The list is still sent if the network has no room to note that, and the import then fails.
func (c *comparison) announce(ctx context.Context, s *survey) error {
	if c.series == "" || c.list.At.IsZero() {
		return nil
	}
	load := client.Load{Feed: c.mapping.Feed, Issuer: c.mapping.Issuer, After: s.after, Whole: c.mapping.Snapshot, HomeOnly: c.mapping.HomeOnly}
	load.Newest = !c.line.inDoubt() && !c.line.late
	load.From, load.To = c.span(c.list)
	noted, err := c.source.Loading(ctx, load)
	if err != nil {
		return fmt.Errorf("tell the network of the list: %w", err)
	}
	if noted.Apart {
		c.apartSince = s.after
	}
	if c.correctsApart = c.correctsApart || noted.Apart && s.corrects; noted.Refused != "" {
		c.unnoted = fmt.Errorf("%w: %s", ErrUnnoted, noted.Refused)
	}
	return nil
}

// mayGoUnseen reports whether an overlap sets a claim aside, or will if the partner loads a list in this cut.
// That befalls a correction from an earlier cut, which is named just after its list.
func (c *comparison) mayGoUnseen(l *answer.Listing) bool {
	edition, dated := record.EditionOf(l.Bulletin)
	return l.Unseen || dated && edition.Stated == c.apartSince.UnixMicro()+1
}
