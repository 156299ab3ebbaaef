package picture

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"entente/internal/format/summary"
	"entente/internal/record"
	"entente/internal/storage/run"
	"entente/internal/verdict"
)

// A standIn is all that an origin's overlays are made from. They are made again if the partition is reset.
type standIn struct {
	bodies []*summary.Rows // the oldest first
	beside []byte          // a run, or nil
}

// StandIn takes the next body of an origin's summary, or nil, and some of its records that lie beyond
// that, in one step. With afresh it forgets the records that it was given before.
//
// A fact that has a row is judged from it, and from those records, in place of all that the logs hold of
// the origin. A later row replaces or patches an earlier. After an error, nothing has changed.
func (p *Partition) StandIn(origin string, rows *summary.Rows, beside []record.Record, afresh bool) error {
	return p.attempt(func() error {
		generation, err := p.catchUp()
		if err != nil {
			return err
		}
		defer p.standing.take()()
		if p.overlaid.Load() != generation {
			return errReset
		}
		s := p.standIns[origin]
		c, err := p.withRows(origin, rows)
		if err != nil {
			return err
		}
		if rows != nil {
			s.bodies = append(slices.Clip(s.bodies), rows)
		}
		if afresh || len(beside) > 0 {
			if afresh {
				s.beside = nil
			}
			s.beside, c.gone = p.joinBeside(s.beside, beside), p.overlaysOf(origin, standsNext)
			defer release(c.gone)
			c.fresh = append(c.fresh, p.besideOverlay(origin, s.beside)...)
		}
		if err = p.swap(generation, c); err == nil {
			p.standIns[origin] = s
		}
		return err
	})
}

// Retire ends an origin's summary, in one step. Its facts are judged from the logs again.
func (p *Partition) Retire(origin string) {
	defer p.standing.take()()
	delete(p.standIns, origin)
	generation := p.generation.Load()
	if gone := slices.Concat(p.overlaysOf(origin, standsIn), p.overlaysOf(origin, standsNext)); len(gone) > 0 {
		_ = p.swap(generation, change{gone: gone}) // a reset has taken them
		release(gone)
	}
}

// overlayAgain makes the overlays that a reset has taken.
func (p *partition) overlayAgain(generation uint64) error {
	if p.overlaid.Load() == generation {
		return nil
	}
	defer p.standing.take()()
	if p.generation.Load() != generation {
		return errReset
	}
	if p.overlaid.Load() == generation {
		return nil
	}
	for origin, s := range p.standIns {
		for _, rows := range s.bodies {
			c, err := p.withRows(origin, rows)
			if err == nil {
				err = p.swap(generation, c)
			}
			if err != nil {
				p.reset(generation) // or the next try would patch what this one has made
				return err
			}
		}
		if err := p.swap(generation, change{fresh: p.besideOverlay(origin, s.beside)}); err != nil {
			return err
		}
	}
	p.overlaid.Store(generation)
	return nil
}

func (p *partition) besideOverlay(origin string, beside []byte) []overlay {
	if beside == nil {
		return nil
	}
	return []overlay{{&layer{p.picture.load(beside), contents{Origin: origin}}, standsNext}}
}

// joinBeside adds records to a run that is in memory, and so cannot be damaged.
func (p *partition) joinBeside(held []byte, records []record.Record) []byte {
	if len(records) == 0 {
		return held
	}
	var t run.Table
	addThings(&t, records, 0)
	b := builders.Take()
	defer builders.GiveBack(b)
	if b.PutTable(&t); held != nil {
		runs := []*run.Run{p.picture.load(held), p.picture.load(b.Close())}
		defer release(runs)
		_ = b.Merge(runs)
	}
	return b.Close()
}

// withRows returns the change that adds a body to an origin's rows. The newest overlays are
// taken into it while they are small or no larger, so that patches leave few.
func (p *partition) withRows(origin string, rows *summary.Rows) (c change, _ error) {
	if rows == nil {
		return c, nil
	}
	held := p.overlaysOf(origin, standsIn)
	defer release(held)
	from, size := len(held), 0
	for from > 0 && held[from-1].Size() <= max(size, p.picture.SmallRun) {
		from, size = from-1, size+held[from-1].Size()
	}
	w := rowWriter{Writer: writers.Take()}
	defer writers.GiveBack(w.Writer)
	for _, l := range held {
		w.held = append(w.held, l.Scan())
	}
	w.covered = w.held[from:]
	err := w.take(rows)
	if b := w.Close(); err == nil {
		c = change{fresh: []overlay{{&layer{p.spill(p.picture.load(b)), contents{Origin: origin}}, standsIn}}, covered: held[from:]}
	}
	return c, err
}

// A rowWriter makes a run of a body's rows, and of those in some earlier runs that it does not replace.
type rowWriter struct {
	*run.Writer
	held, covered run.Cursors
	claims        []run.Claim
	entries       []verdict.Entry
	buf           []byte
}

func (w *rowWriter) take(rows *summary.Rows) error {
	w.covered.Seek(run.Key{})
	reader := rows.Read()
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
			w.Entries(entries)
			w.End(key, summary.Label(entries))
			w.covered.Pass(key)
		}
	}
	w.copyUpTo(nil)
	return errors.Join(reader.Err(), w.held.Err())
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
		all = append(all, run.Sighting{Post: run.Post{Attribute: s.Attribute, Teller: t, Lineage: s.Lineage}, Place: s.Place, At: s.At, Bulletin: s.Bulletin})
		w.buf = fmt.Appendln(w.buf, t.Hash, s.Lineage, s.At, s.Place.Point, len(s.Attribute), len(s.Bulletin), s.Attribute, s.Bulletin, s.Place.Shape)
	}
	w.Sightings(all)
	w.End(key, xxh3.Hash(w.buf))
	w.covered.Pass(key)
}

// Wanting returns what must be asked of an origin, in order of thing, because rulings and repeats that
// are held here may name its claims. Before it has any rows, that takes a pass through all the claims.
func (p *Partition) Wanting(origin string) (asks []summary.Ask, _ error) {
	b, policy := takeBench(), p.Policy()
	defer benches.GiveBack(b)
	ask := func() bool {
		if !slices.ContainsFunc(b.entry.Claims, func(c run.Claim) bool { return c.Lineage == verdict.Ruling || c.Lineage == verdict.Repeat }) {
			return true
		}
		b.keepShareable() // a question tells the origin what has been said here
		key := b.entry.Key
		q := b.judge.Ask(policy, key.Thing, key.Attribute, b.lay(), b.idOf, origin)
		if q.Empty() {
			return true
		}
		for i := range q.Originals {
			q.Originals[i] = strings.Clone(q.Originals[i])
		}
		if len(asks) == 0 || asks[len(asks)-1].Thing != key.Thing {
			asks = append(asks, summary.Ask{Thing: strings.Clone(key.Thing)})
		}
		last := &asks[len(asks)-1]
		last.Facts = append(last.Facts, summary.Question{Attribute: strings.Clone(key.Attribute), Question: q})
		return true
	}
	held := p.overlaysOf(origin, standsIn)
	if release(held); len(held) == 0 {
		p.note(p.facts(&b.entry, walk{leads: func(l *layer) (bool, error) { return l.Origin != origin, nil }}, func() bool {
			b.entry.Claims = slices.DeleteFunc(b.entry.Claims, func(c run.Claim) bool { return c.Teller.Network == origin }) // a row will take their place
			return ask()
		}))
		return asks, p.Err()
	}
	p.Read(func(v View) {
		for row := range v.Escalated(Filter{}) {
			if row.reasons&verdict.ReasonIncompleteSummary != 0 {
				found, err := p.entry(&b.entry, row.key)
				if p.note(err); found {
					ask()
				}
			}
		}
	})
	return asks, p.Err()
}
