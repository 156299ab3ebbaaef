package run

import (
	"hash/maphash"
	"iter"
	"slices"
	"strings"
	"sync"

	"example.org/entente/internal/model/record"
)

// A Table is entries in memory, which take records in any order. It is not safe for
// concurrent use, but an entry that was copied out of it stays as it was.
type Table struct {
	rows  map[Key]*Row
	size  int
	label uint64

	all, odd []*Row   // in order of arrival; see Key.IsOdd
	things   []uint32 // a hash of the thing of each of all
}

// A Row is an entry of a Table, with the serial numbers of its first and last change. Its sightings only grow.
type Row struct {
	Entry
	Born, Serial uint64
	pruned       int // how many claims it had when it was last pruned
}

var reducers = sync.Pool{New: func() any { return new(Reducer) }}

// Size returns about how many bytes the table takes.
func (t *Table) Size() int { return t.size }

// Label returns the sum of the labels of the table's entries.
func (t *Table) Label() uint64 { return t.label }

// Add takes records of one thing and one network, and keeps nothing that they refer to.
func (t *Table) Add(records []record.Record, serial uint64) {
	const rowBytes, claimBytes, extraBytes = 200, 128, 96
	own := func(text *string) { *text, t.size = strings.Clone(*text), t.size+len(*text) }
	d := reducers.Get().(*Reducer)
	defer reducers.Put(d)
	d.Reduce(records, func(e *Entry) {
		row := t.rows[e.Key]
		if row == nil {
			if t.rows == nil {
				t.rows = map[Key]*Row{}
			}
			row = &Row{Entry: Entry{Key: e.Key}, Born: serial}
			own(&row.Key.Thing)
			own(&row.Key.Attribute)
			t.rows[row.Key], t.size = row, t.size+rowBytes
			if t.all, t.things = append(t.all, row), append(t.things, hashThing(row.Key.Thing)); row.Key.IsOdd() {
				t.odd = append(t.odd, row)
			}
		}
		row.Label, row.Serial, t.size = row.Label+e.Label, serial, t.size+claimBytes*(len(e.Claims)+len(e.Sightings))
		t.label += e.Label
		for i := range e.Claims {
			c := &e.Claims[i]
			if own(&c.Value.Text); c.Extra != nil {
				for _, text := range c.Extra.texts() {
					own(text)
				}
				c.Ref, t.size = c.Extra.ref(c.Lineage), t.size+extraBytes
			}
		}
		for i := range e.Sightings {
			s := &e.Sightings[i]
			own(&s.Attribute)
			own(&s.Bulletin)
			t.size += len(s.Shape)
		}
		row.Claims, row.Sightings = append(row.Claims, e.Claims...), append(row.Sightings, e.Sightings...)
		if n := len(row.Claims); n > 2*row.pruned+fewClaims {
			row.Claims = PruneClaims(slices.Clone(row.Claims))
			row.pruned, t.size = len(row.Claims), t.size-claimBytes*(n-len(row.Claims))
		}
	})
}

// Get returns the row with a key, or nil.
func (t *Table) Get(key Key) *Row { return t.rows[key] }

// Rows yields the rows, in no order.
func (t *Table) Rows() iter.Seq[*Row] { return slices.Values(t.all) }

// OddRows yields the rows whose keys are odd.
func (t *Table) OddRows() iter.Seq[*Row] { return slices.Values(t.odd) }

// RowsOf yields the rows of one thing.
func (t *Table) RowsOf(thing string) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		hash := hashThing(thing)
		for i, h := range t.things {
			if h == hash && t.all[i].Key.Thing == thing && !yield(t.all[i]) {
				return
			}
		}
	}
}

func hashThing(name string) uint32 { return uint32(maphash.String(digestSeed, name)) }

// PutTable adds all that a table holds.
func (b *Builder) PutTable(t *Table) {
	var e Entry
	for _, row := range slices.SortedFunc(t.Rows(), func(a, b *Row) int { return a.Key.Compare(b.Key) }) {
		e.Reset(row.Key)
		e.Label, e.Claims, e.Sightings = row.Label, append(e.Claims, row.Claims...), append(e.Sightings, row.Sightings...)
		e.Prune()
		b.Put(&e)
	}
}
