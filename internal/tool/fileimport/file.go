// Package fileimport reports what a file says and its network has yet to hear.
//
// It keeps no state. The network remembers what each feed last said on each
// fact, and an import sends only what differs from that, so a file may be loaded
// again, from anywhere, after any crash. journal/import-identity.md gives the reasons.
package fileimport

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/tool/download"
	"example.org/entente/internal/tool/fileimport/mapping"
	"example.org/entente/internal/tool/fileimport/table"
)

// Now is the AsOf of a file that is true at the moment when it is imported.
const Now = "now"

// Options say how to read a file.
type Options struct {
	Mapping *mapping.Mapping // nil if the file can only be one of Entente's own exports
	AsOf    string           // when the file was true: a time, Now, or "" if it says so itself
	Whole   bool             // the caller knows that no row is missing from it
	Replace bool             // and that it is the feed's list, however little they share
	Clock   Clock

	// Poll is what the file's transfer showed, if nobody has looked at the file. Whole then only means that its end is true, and that it may be empty.
	Poll *download.List
}

// A File has been read and checked, and nothing of it has been sent. Close it.
type File struct {
	Name     string   // without its folder
	Digest   string   // names the file in reports, since its name may say what is not to be shared
	Rows     int      // that are data
	Asides   int      // rows that are not: totals and remarks
	Unlisted int      // rows whose ids the crosswalk lacks
	Lapsed   int      // rows that are outside their periods
	Own      bool     // it is one of Entente's own exports, so its rows are repeats
	Edited   int      // rows of an export that somebody has changed, which are first-hand
	AtHome   int      // those of them that are home-only
	Unproven int      // rows of an export that have no checksum to show that
	Unnamed  int      // rows of an export that name no observation to repeat
	Unended  string   // the last cell, if it is reported and the file may have been cut inside it
	Absent   []string // columns that the mapping names, and the file lacks
	Problems Problems // the rows that cannot be reported
	Unplaced Problems // the rows that are reported without their wrong locations
	Warned   Problems // the rows of which the network warned when it saved them; 0 stands for what has gone
	Strays   Problems // the rows that lie far from the others

	options Options
	mapping *mapping.Mapping
	about   table.About
	spool   *spool
	area    area
	totals  totals
	ending  []statement // those that Unended may have given

	misread   sync.Map       // the things of the wrong rows
	jumble    mapping.Jumble // of those whose cells cannot be told apart
	nameless  mapping.Skips  // what those say whose ids are wrong
	lostAnID  bool           // there is such a row, even if it says nothing yet
	jumbled   bool           // there is a row whose cells cannot be told apart
	skipped   []statement    // what the others say, as far as it can be read; one that is withdrawn cannot be
	numbering numbering
	made      making
	showed    map[int]*intake.Reference     // by row: see mapping.Reading
	terms     map[int]mapping.Term          // likewise
	unordered rowSet                        // likewise
	planned   map[answer.Key][]mapping.Plan // by the folded thing

	asOf time.Time // zero if it is unknown, or now
	// spread is how long before asOf the file may have been true, as when one of its sources has fallen behind.
	spread   time.Duration
	dateOnly bool // asOf was given with no time of day
	untimed  int  // the first row with no time of its own
	lastRow  int
	values   int // cells that are not blank
	things   int
	kinds    map[string]bool // of those, as sharing rules name them
}

// Open reads a file. Rows that are wrong are no error, but are among its Problems.
func Open(ctx context.Context, path string, o Options) (*File, error) {
	in, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	return Read(ctx, in, strings.ToValidUTF8(filepath.Base(path), "?"), o)
}

// Read is Open for a file that is at hand.
func Read(ctx context.Context, in io.ReadSeeker, name string, o Options) (*File, error) {
	f, err := read(ctx, in, name, o)
	// A file may name its coordinate system after its rows.
	if err == nil && !f.Own && f.mapping.Reproject(f.about.CRS) != f.mapping {
		f.Close()
		if _, err = in.Seek(0, io.SeekStart); err == nil {
			o.Mapping = f.mapping.Reproject(f.about.CRS)
			f, err = read(ctx, in, name, o)
		}
	}
	if err == nil {
		if err = f.check(ctx); err != nil {
			f.Close()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return f, nil
}

// AsOf returns when the file was true, or zero if that is now, or only its rows say.
func (f *File) AsOf() time.Time { return f.asOf }

// Close removes the working file.
func (f *File) Close() { f.spool.close() }

func read(ctx context.Context, in io.Reader, name string, o Options) (f *File, err error) {
	f = &File{Name: name, options: o, mapping: o.Mapping, showed: map[int]*intake.Reference{}, terms: map[int]mapping.Term{}, kinds: map[string]bool{}}
	f.planned = map[answer.Key][]mapping.Plan{}
	if f.spool, err = newSpool(); err != nil {
		return nil, err
	}
	now, sum := o.Clock.latest(), sha256.New()
	if err = f.readRows(ctx, io.TeeReader(in, sum), now); err == nil {
		err = f.date(now)
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	f.Digest = fmt.Sprintf("sha256:%.6x", sum.Sum(nil))
	f.area.settle()
	return f, nil
}

// ErrNoRows means that a file which is no snapshot has nothing to say.
var ErrNoRows = errors.New("it has no rows")

var errNoMapping = errors.New("it is not one of Entente's own exports, so it needs a mapping: give --mapping FILE")

func (f *File) readRows(ctx context.Context, in io.Reader, now time.Time) (err error) {
	// Exports are looked for first, so that no mapping can pass one off as new evidence.
	shapes, where, m := []table.Shape{mapping.Own.Shape}, table.Options{}, f.mapping
	if m != nil {
		shapes, where = append(shapes, m.Shape), m.File
	}
	var reading mapping.Reading
	var ended []table.Row // which wait for the file's time, as that may come after them
	take := func(row *table.Row) error {
		err := row.Err
		if err == nil && f.Own {
			err = f.readOwn(&reading, row)
		} else if err == nil {
			err = m.Read(&reading, row.Cells, now)
		}
		if err == nil && row.Unended != nil && !f.Own {
			f.noteEnd(row, &reading)
		}
		switch {
		case errors.Is(err, mapping.ErrPastItsEnd):
			ended = append(ended, *row)
			ended[len(ended)-1].Cells = slices.Clone(row.Cells)
		case errors.Is(err, mapping.ErrTotal):
			f.totals.passed()
		case err != nil:
			if f.Problems.add(row.Number, err); !f.Own {
				f.noteWrong(m, row, now)
				if row.Err == nil {
					f.notePlans(&reading)
				}
			}
		case f.Own || !f.totals.holds(row.Number, &reading):
			return cmp.Or(f.keep(row.Number, &reading), ctx.Err())
		}
		return ctx.Err()
	}
	f.about, err = table.ReadFrom(in, f.Name, where, shapes, func(row *table.Row) error {
		f.Rows, f.Own, f.lastRow = f.Rows+1, row.Shape == 0, row.Number
		return take(row)
	})
	if err == nil && ended != nil {
		err = f.date(now)
		m = m.AsOf(cmp.Or(f.asOf, now))
	}
	for i := 0; i < len(ended) && err == nil; i++ {
		err = take(&ended[i])
	}
	if errors.Is(err, table.ErrColumns) && m == nil {
		return errNoMapping
	} else if err != nil {
		return err
	}
	for row, reading := range f.totals.things() {
		if err := f.keep(row, reading); err != nil {
			return err
		}
	}
	for _, row := range f.totals.doubtful {
		f.Problems.add(row, errDoubtfulTotal)
	}
	f.Rows, f.Asides = f.Rows-f.totals.count, f.about.Remarks+f.totals.count
	switch {
	case f.Rows == 0 && f.lacksRows() != "":
		return errors.New("it has no rows, and " + f.lacksRows())
	case f.Rows == 0 && (m == nil || !m.Snapshot):
		return ErrNoRows
	case f.Rows == 0 && !f.options.Whole && !f.options.Replace && !f.isPolled(): // a poll is refused only if something would go
		return errors.New("it has no rows; if the list is truly empty, --whole takes everything to have gone")
	case f.Lapsed > 0 && f.values == 0 && len(f.planned) == 0 && f.Problems.Count() == 0 && !f.options.Whole && !f.options.Replace && !f.isPolled():
		return fmt.Errorf("none of its %d rows is in force with a value; if that is so, --whole takes those that have ended to have gone", f.Rows)
	case f.Rows > 0 && f.values+f.Unnamed+f.Lapsed == 0 && f.Problems.Count() == 0:
		return fmt.Errorf("none of its %d rows has a value to report", f.Rows)
	case f.Own:
		f.mapping = mapping.Own
	default:
		f.Absent = m.Missed(f.about.Absent)
	}
	return nil
}

// noteWrong keeps what shows which things a wrong row may be of.
func (f *File) noteWrong(m *mapping.Mapping, row *table.Row, now time.Time) {
	f.jumble.Add(m, row.Jumbled)
	f.jumbled = f.jumbled || row.Err != nil
	if thing := m.ThingOf(row.Cells); thing != "" {
		f.misread.Store(thing, true)
		for _, s := range m.WordsOf(row.Cells, now) {
			s.Seq = uint64(row.Number)
			f.skipped = append(f.skipped, s)
		}
	} else if row.Jumbled == "" {
		f.lostAnID = true
		f.nameless.Add(m.SkipsOf(row.Cells, now)...)
	}
}

func (f *File) readOwn(r *mapping.Reading, row *table.Row) error {
	if err := mapping.ReadOwn(r, row); err != nil {
		return err
	}
	f.made.note(r)
	switch {
	case r.Edited && f.options.AsOf == "":
		return errors.New("it has been edited since it was exported: to report that as your own word, say when it was true, with --as-of now or --as-of 2027-01-31T14:30Z")
	case r.Edited:
		if f.Edited++; r.Observations[0].HomeOnly {
			f.AtHome++
		}
	case r.Unnamed:
		f.Unnamed++
	case r.Unproven:
		f.Unproven++
	}
	return nil
}

func (f *File) keep(row int, r *mapping.Reading) error {
	f.numbering.add(r.ID)
	if r.Unlisted {
		f.Unlisted++
	}
	if r.Lapsed {
		f.Lapsed++
	}
	if r.Term != (mapping.Term{}) {
		f.terms[row] = r.Term
	}
	f.notePlans(r)
	if r.Showed != nil {
		f.showed[row] = r.Showed
	}
	if r.Unordered {
		f.unordered.add(row)
	}
	if r.Unplaced != nil {
		f.Unplaced.add(row, r.Unplaced)
	}
	if r.Pointed && !f.Own {
		f.area.add(r.Point)
	}
	var original []byte
	if r.Original != "" {
		original = idCite(r.Original)
	}
	for i := range r.Observations {
		s := &r.Observations[i]
		if s.Seq, s.Cites = uint64(row), original; !s.Withdrawn {
			f.values++
		}
		if i == 0 {
			f.kinds[sharing.KindOf(s.Thing)] = true
		}
		if f.untimed == 0 && s.ObservedAt.IsZero() {
			f.untimed = row
		}
		if err := f.spool.add(s); err != nil {
			return err
		}
	}
	return nil
}

// idCite returns how a report cites the id that a crosswalk replaced.
func idCite(id string) []byte {
	cite, _ := jsontext.AppendQuote(nil, answer.IDCite+id) // cells are valid UTF-8
	return cite
}

// date settles when the file was true. That is never assumed to be now: yesterday's
// file would then set aside what crews have seen since.
func (f *File) date(now time.Time) error {
	const advice = "say when the file was true, with --as-of '2027-01-31 14:30' or --as-of now"
	m, from, times := f.mapping, strings.Join(f.mapping.File.Fields, " or "), f.about.Fields
	if asOf := f.options.AsOf; asOf != "" {
		times, from = []table.Cell{{Text: asOf}}, "--as-of"
	}
	switch {
	case f.age() > 0: // the publisher's clock may have shown more than the copy's true age, so it may be as new as the poll
		f.asOf, f.spread = f.options.Clock.readAt(now).Add(-f.age()), f.age()
	case f.options.AsOf == Now || f.Own && f.options.AsOf == "":
	case len(times) > 0:
		first := now
		for _, c := range times {
			t, err := m.When(c, now)
			if err != nil {
				return fmt.Errorf("%s: %w", from, err)
			}
			if first = earliest(first, t); t.After(f.asOf) {
				f.asOf, f.dateOnly = t, m.IsDate(c)
			}
		}
		if len(times) > 1 {
			f.spread = f.asOf.Sub(first)
		}
	case from != "":
		return fmt.Errorf("it has no time in %q: %s", from, advice)
	case f.isPolled() && !f.options.Poll.Published.IsZero() && (!m.TimesRows() || m.Snapshot || f.untimed > 0):
		if f.asOf = f.options.Poll.Published; f.asOf.After(now.Add(m.Accuracy)) {
			return fmt.Errorf("its publisher dates it %s, which is in the future", f.asOf.UTC().Format(time.RFC3339))
		}
	case !m.TimesRows():
		return errors.New("the mapping finds no time in it: " + advice)
	case m.Snapshot:
		return errors.New("nothing dates the things that have gone from it: " + advice)
	case f.untimed > 0:
		return fmt.Errorf("row %d has no time: fill it in, or %s", f.untimed, advice)
	}
	return nil
}

// accuracy is how far from its stated time a report of the file may have been true.
func (f *File) accuracy() time.Duration {
	return min(f.mapping.Accuracy+min(f.spread, mapping.MaxAccuracy), mapping.MaxAccuracy)
}
