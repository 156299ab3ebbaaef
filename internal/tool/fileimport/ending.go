package fileimport

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/tool/fileimport/mapping"
	"example.org/entente/internal/tool/fileimport/table"
)

// ErrCutCell means that a file seems to end inside its last cell. Options.Whole answers it.
var ErrCutCell = errors.New("it may have been cut inside its last cell")

// noteEnd keeps what a cell that runs to the very end of a file says, unless the loader vouches for it.
func (f *File) noteEnd(row *table.Row, r *mapping.Reading) {
	if f.options.Whole || f.options.Replace {
		return
	}
	f.Unended = fmt.Sprintf("row %d, %s: %.40q", row.Number, row.Unended.Name, row.Unended.Text)
	for _, s := range r.Observations {
		if f.mapping.ColumnOf(s.Attribute) == row.Unended.Name {
			f.ending = append(f.ending, s)
		}
	}
}

// checkEnd refuses a file whose last cell is only the start of what the feed last said there.
// Many programs end a whole file with no line end, so that alone is no ground.
func (c *comparison) checkEnd(ctx context.Context) error {
	for _, s := range c.ending {
		p := int(record.PartitionOf(s.Thing))
		known, err := c.recall(ctx, share{first: p, last: p})
		if err != nil {
			return err
		}
		h := known.facts[answer.Key{Thing: s.Thing, Attribute: s.Attribute}]
		if h == nil {
			continue
		}
		for _, l := range h.Standing {
			if was, is := l.Value.String(), s.Value.String(); l.Value.Kind < record.Withdrawn && (s.Withdrawn || len(is) < len(was) && strings.HasPrefix(was, is)) {
				return fmt.Errorf("%w: no line end follows %s, where the feed has %.40q", ErrCutCell, c.Unended, was)
			}
		}
	}
	return nil
}
