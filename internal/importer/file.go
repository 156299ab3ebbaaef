// Package importer reports what a file says and its network has yet to hear.
//
// It keeps no state. The network remembers each source's last report on each
// fact, and an import sends only what differs from that, so a file may be loaded
// again, from anywhere, after any crash. journal/import-identity.md gives the reasons.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"entente/internal/importer/mapping"
	"entente/internal/importer/table"
)

// Now is the AsOf of a file that is true at the moment when it is imported.
const Now = "now"

// Options say how to read a file.
type Options struct {
	Mapping *mapping.Mapping // nil if the file can only be one of Entente's own exports
	AsOf    string           // when the file was true: a time, Now, or "" if it says so itself
	Whole   bool             // the caller knows that no row is missing from it
}

// A File has been read and checked, and nothing of it has been sent. Close it.
type File struct {
	Name     string   // without its folder
	Rows     int      // that are not empty
	Unlisted int      // rows whose ids the crosswalk lacks
	Own      bool     // it is one of Entente's own exports, so its rows are repeats
	Problems Problems // the rows that cannot be reported
	Unplaced Problems // the rows that are reported without their wrong locations

	mapping *mapping.Mapping
	spool   *spool
	asOf    time.Time // zero if it is unknown, or now
	whole   bool      // it is known to end where its list does
	said    bool      // some row has a value
	untimed int       // the first row with no time of its own
}

// Open reads a file. Rows that are wrong are no error, but are among its Problems.
func Open(ctx context.Context, path string, o Options) (*File, error) {
	s, err := newSpool()
	if err != nil {
		return nil, err
	}
	f := &File{Name: strings.ToValidUTF8(filepath.Base(path), "?"), mapping: o.Mapping, spool: s}
	if err = f.read(ctx, path, o); err == nil {
		err = f.check(ctx)
	}
	if err != nil {
		f.Close()
		return nil, fmt.Errorf("%s: %w", f.Name, err)
	}
	return f, nil
}

// Close removes the working file.
func (f *File) Close() { f.spool.close() }

var errNoMapping = errors.New("it is not one of Entente's own exports, so it needs a mapping: give --mapping FILE")

func (f *File) read(ctx context.Context, path string, o Options) error {
	// Exports are looked for first, so that no mapping can pass one off as new evidence.
	shapes, where := []table.Shape{mapping.Own.Shape}, table.Options{}
	if o.Mapping != nil {
		shapes, where = append(shapes, o.Mapping.Shape), o.Mapping.File
	}
	var reading mapping.Reading
	now := time.Now()
	about, err := table.Read(path, where, shapes, func(row *table.Row) error {
		f.Rows, f.Own = f.Rows+1, row.Shape == 0
		err := row.Err
		if err == nil && f.Own {
			err = mapping.ReadOwn(&reading, row)
		} else if err == nil {
			err = o.Mapping.Read(&reading, row.Cells, now)
		}
		if err != nil {
			f.Problems.add(row.Number, err)
			return ctx.Err()
		}
		return cmp.Or(f.keep(row.Number, &reading), ctx.Err())
	})
	switch {
	case errors.Is(err, table.ErrColumns) && o.Mapping == nil:
		return errNoMapping
	case err != nil:
		return err
	case f.Rows == 0:
		return errors.New("it has no rows")
	case !f.said && f.Problems.Count() == 0:
		return fmt.Errorf("none of its %d rows has a value to report", f.Rows)
	case f.Own:
		f.mapping = mapping.Own
		return nil
	}
	f.whole = o.Whole || about.Whole
	return f.date(o.AsOf, about.Field, now)
}

func (f *File) keep(row int, r *mapping.Reading) error {
	if r.Unlisted {
		f.Unlisted++
	}
	if r.Unplaced != nil {
		f.Unplaced.add(row, r.Unplaced)
	}
	cites := f.cite("row="+strconv.Itoa(row), r.Original)
	for i := range r.Observations {
		s := &r.Observations[i]
		s.Seq, s.Cites, f.said = uint64(row), cites, f.said || !s.Withdrawn
		if f.untimed == 0 && s.ObservedAt.IsZero() {
			f.untimed = row
		}
		if err := f.spool.add(s); err != nil {
			return err
		}
	}
	return nil
}

// cite names a place in the file, after the manner of RFC 7111, and the id that a crosswalk replaced.
func (f *File) cite(place, original string) []byte {
	b, _ := jsontext.AppendQuote(append(make([]byte, 0, 64), '['), f.Name+"#"+place) // both are valid UTF-8
	if original != "" {
		b, _ = jsontext.AppendQuote(append(b, ','), "id="+original)
	}
	return append(b, ']')
}

// date settles when the file was true. That is never assumed to be now: yesterday's
// file would then set aside what crews have seen since.
func (f *File) date(asOf string, field table.Cell, now time.Time) (err error) {
	const advice = "say when the file was true, with --as-of '2027-01-31 14:30' or --as-of now"
	m, from := f.mapping, f.mapping.File.Field
	if asOf != "" {
		field, from = table.Cell{Text: asOf}, "--as-of"
	}
	switch {
	case asOf == Now:
	case field.Text != "":
		if f.asOf, err = m.When(field, now); err != nil {
			return fmt.Errorf("%s: %w", from, err)
		}
	case from != "":
		return fmt.Errorf("it has no time in %q: %s", from, advice)
	case !m.TimesRows():
		return errors.New("the mapping finds no time in it: " + advice)
	case m.Snapshot:
		return errors.New("nothing dates the things that have gone from it: " + advice)
	case f.untimed > 0:
		return fmt.Errorf("row %d has no time: fill it in, or %s", f.untimed, advice)
	}
	return nil
}
