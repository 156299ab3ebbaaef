package run

import (
	"hash/maphash"

	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
)

// An Entry is what some records say of one fact, or of one thing's place.
type Entry struct {
	Key Key
	// Label is the sum of the records' Sums, cut short, spent ones included. So the labels of
	// a key's entries add up to the same, however its records are divided among them.
	Label     uint64
	Claims    []Claim
	Sightings []Sighting
}

// IsOdd reports whether a key's thing or attribute differs from its folded form.
func (k Key) IsOdd() bool {
	return k.Thing != "" && record.IsOdd(k.Thing) || k.Attribute != "" && !record.IsLink(k.Attribute) && k.Attribute != record.FoldName(k.Attribute)
}

// A Builder makes a run of claims. The zero value is ready, and so is one that has been closed.
type Builder struct {
	writer  Writer
	reducer Reducer
}

// Add takes the next thing's records, all of one network. Canonical order is fastest.
func (b *Builder) Add(records []record.Record) { b.reducer.Reduce(records, b.Put) }

// AddPart takes some records of one fact, and the total of their Sums. Facts must not fall.
func (b *Builder) AddPart(records []record.Record, total record.Sum) {
	if len(b.reducer.facts) > 0 && b.reducer.thing != records[0].Thing {
		b.reducer.endThing(b.Put)
	}
	b.reducer.addPart(records, total)
}

// AddPile empties a pile of one network's records.
func (b *Builder) AddPile(pile *column.Pile) {
	_ = column.Merge(pile.Feeds(), func(p *column.Part) bool { // only unpacking can fail
		_, total := b.reducer.summer.Sums(p.Records)
		b.AddPart(p.Records, total)
		return true
	})
}

// Put takes the next entry as it is.
func (b *Builder) Put(e *Entry) {
	w := &b.writer
	w.traits |= hasSieve
	w.Claims(e.Claims)
	w.Sightings(e.Sightings)
	w.End(e.Key, e.Label)
}

// Tellers ends the run, and returns what Load may be given besides its bytes.
func (b *Builder) Tellers() []uint32 {
	b.reducer.close(b.Put)
	return indexesOf(b.writer.tellers)
}

// Close returns the run.
func (b *Builder) Close() []byte {
	b.reducer.close(b.Put)
	return b.writer.Close()
}

// Finish is Close, for a run that is used here.
func (b *Builder) Finish(d *Dir) *Run {
	b.reducer.close(b.Put)
	return b.writer.Finish(d)
}

// Gather adds to an entry what the cursors that are at its key hold, and returns how many are.
func (e *Entry) Gather(cursors Cursors) (n int) {
	for _, c := range cursors {
		if !c.At(e.Key) {
			continue
		}
		body := c.Body()
		if e.Label, n = e.Label+c.Label, n+1; e.Key.Fact {
			e.Claims = body.Claims(e.Claims)
		} else {
			e.Sightings = body.Sightings(e.Sightings)
		}
	}
	return n
}

// Reset empties an entry, and gives it a key.
func (e *Entry) Reset(key Key) {
	*e = Entry{Key: key, Claims: e.Claims[:0], Sightings: e.Sightings[:0]}
}

// Prune leaves only what can still matter.
func (e *Entry) Prune() { e.Claims, e.Sightings = PruneClaims(e.Claims), PruneSightings(e.Sightings) }

// each yields what some runs of claims hold together, and how many of them have each key.
func each(runs []*Run, yield func(e *Entry, parts int)) error {
	var cursors Cursors
	for _, r := range runs {
		cursors = append(cursors, r.Scan())
	}
	var e Entry
	for cursors.Seek(Key{}); cursors.Least() != nil; cursors.Pass(e.Key) {
		e.Reset(cursors.Least().Key)
		yield(&e, e.Gather(cursors))
	}
	return cursors.Err()
}

// Merge adds all that some runs of claims hold.
func (b *Builder) Merge(runs []*Run) error {
	return each(runs, func(e *Entry, parts int) {
		if parts > 1 {
			e.Prune()
		}
		b.Put(e)
	})
}

var digestSeed = maphash.MakeSeed()

// Digest sums up the claims and sightings of some runs, however they are divided. It
// leaves out their labels, and means something only within this process.
func Digest(runs []*Run) (sum uint64, err error) {
	err = each(runs, func(e *Entry, _ int) {
		e.Prune()
		var all uint64
		for i := range e.Claims {
			id := e.Claims[i].identity()
			all += digestOf(&id, &id.Teller)
		}
		for _, s := range e.Sightings {
			all += digestOf(&s, &s.Teller)
		}
		sum += maphash.Comparable(digestSeed, [2]uint64{all, maphash.Comparable(digestSeed, e.Key)})
	})
	return sum, err
}

// digestOf hashes something with its teller's names, and clears that field. A teller that is freed comes back at another address.
func digestOf[T comparable](said *T, teller **record.Teller) uint64 {
	names := (*teller).Hash
	*teller = nil
	return maphash.Comparable(digestSeed, [2]uint64{names, maphash.Comparable(digestSeed, *said)})
}
