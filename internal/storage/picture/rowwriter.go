package picture

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A rowWriter makes a run of a body's rows, and of those in some earlier runs that it does not replace.
type rowWriter struct {
	*run.Writer
	held, covered run.Cursors
	claims        []run.Claim
	entries       []verdict.Entry
	buf           []byte
	outdated      bool // the body is
}

func (w *rowWriter) take(reader *summary.Reader) error {
	w.covered.Seek(run.Key{})
	for t := reader.Next(); t != nil; t = reader.Next() {
		if key := (run.Key{Thing: t.Name}); t.Placed {
			w.copyUpTo(&key)
			w.place(key, t.Sightings)
		}
		for _, row := range t.Rows {
			key := run.Key{Thing: t.Name, Attribute: row.Attribute, Fact: true}
			w.copyUpTo(&key)
			if w.entries = w.entries[:0]; row.Patch != nil {
				w.held.Seek(key)
				w.read(w.held.Last(key))
			}
			entries, err := row.Apply(w.entries)
			if err != nil {
				return errors.Join(w.held.Err(), fmt.Errorf("%.80q of %.80q: %w", key.Attribute, key.Thing, err))
			}
			if w.outdated {
				entries = verdict.Outdated.On(entries)
			}
			w.Entries(entries)
			w.End(key, summary.Label(entries))
			w.covered.Pass(key)
		}
	}
	w.copyUpTo(nil)
	return errors.Join(reader.Err(), w.held.Err())
}

// markOverdue writes each row that is held of some records' facts, with the notice that says so.
func (w *rowWriter) markOverdue(beside *run.Cursor) error {
	for beside.Seek(run.Key{}); beside.Valid; beside.Next() {
		if key := beside.Key; key.Fact {
			w.held.Seek(key)
			if w.read(w.held.Last(key)); len(w.entries) > 0 {
				entries := verdict.Overdue.On(w.entries)
				w.Entries(entries)
				w.End(key, summary.Label(entries))
			}
		}
	}
	return w.held.Err()
}

func (w *rowWriter) read(c *run.Cursor) {
	if w.entries = w.entries[:0]; c == nil {
		return
	}
	w.claims = new(c.Body()).Entries(w.claims[:0])
	for i := range w.claims {
		w.entries = append(w.entries, w.claims[i].Entry())
	}
}

// copyUpTo copies the covered rows before a key, or for nil all that are left.
func (w *rowWriter) copyUpTo(end *run.Key) {
	for c := w.covered.Least(); c != nil && (end == nil || c.Key.Compare(*end) < 0); c = w.covered.Least() {
		key := c.Key
		if key.Fact {
			w.read(c)
			w.Entries(w.entries)
		} else {
			w.Sightings(new(c.Body()).Sightings(nil))
		}
		w.End(key, c.Label)
		w.covered.Pass(key)
	}
}

func (w *rowWriter) place(key run.Key, sightings []summary.Sighting) {
	var all []run.Sighting
	w.buf = w.buf[:0]
	for i, s := range sightings {
		// Each has a boot of its own, or one of a source would take the place of another.
		t := s.Teller
		if i > 0 {
			t = record.Intern(t.Network, t.Source, record.JoinBoot(strconv.Itoa(i), t.WitnessName), t.Authority, t.Level)
		}
		all = append(all, run.Sighting{Post: run.Post{Attribute: s.Attribute, Teller: t, Lineage: s.Lineage, Aside: s.Also}, Place: s.Place, At: s.At, Bulletin: s.Bulletin})
		w.buf = fmt.Appendln(w.buf, t.Hash, s.Lineage, s.Also, s.At, s.Place.Point, len(s.Attribute), len(s.Bulletin), s.Attribute, s.Bulletin, s.Place.Shape)
	}
	w.Sightings(all)
	w.End(key, xxh3.Hash(w.buf))
	w.covered.Pass(key)
}
