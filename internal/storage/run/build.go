package run

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"entente/internal/model/geometry"
	"entente/internal/record"
	"entente/internal/verdict"
)

// An Entry is what some records say of one fact, or of one thing's place.
type Entry struct {
	Key Key
	// Label is the sum of the records' hashes, spent ones included. So the labels of
	// a key's entries add up to the same, however its records are divided among them.
	Label     uint64
	Claims    []Claim
	Sightings []Sighting
}

// IsOdd reports whether a key's thing or attribute differs from its folded form.
func (k Key) IsOdd() bool {
	return k.Thing != record.FoldThing(k.Thing) || k.Attribute != record.Fold(k.Attribute)
}

// A Reducer turns records into entries, in buffers that it reuses.
type Reducer struct {
	entry     Entry
	stretches [][]record.Record // of one attribute each
	location  string            // the last that was parsed, since a source tends to repeat its own
	place     geometry.Place
}

// Reduce takes records of one thing and one network, and yields entries in order of key.
func (d *Reducer) Reduce(records []record.Record, yield func(*Entry)) {
	e, placed, from := &d.entry, false, 0
	d.location, d.stretches = "", d.stretches[:0]
	e.Key, e.Label, e.Claims, e.Sightings = Key{Thing: records[0].Thing}, 0, e.Claims[:0], e.Sightings[:0]
	for i := range records {
		r := &records[i]
		if speaksOfPlace(r) {
			e.Label, e.Sightings, placed = e.Label+labelOf(r), d.appendSighting(e.Sightings, r), true
		}
		if i+1 == len(records) || records[i+1].Attribute != r.Attribute {
			d.stretches, from = append(d.stretches, records[from:i+1]), i+1
		}
	}
	if e.Sightings = PruneSightings(e.Sightings); placed {
		yield(e)
	}
	// Records that come from several blocks are many sorted stretches, which are far fewer to sort.
	slices.SortStableFunc(d.stretches, func(a, b []record.Record) int { return strings.Compare(a[0].Attribute, b[0].Attribute) })
	e.Key.Fact, e.Sightings = true, e.Sightings[:0]
	for rest := d.stretches; len(rest) > 0; yield(e) {
		e.Key.Attribute, e.Label, e.Claims = rest[0][0].Attribute, 0, e.Claims[:0]
		n := 0
		for ; n < len(rest) && rest[n][0].Attribute == e.Key.Attribute; n++ {
			e.add(rest[n])
		}
		if rest = rest[n:]; n > 1 {
			e.Claims = PruneClaims(e.Claims)
		} else {
			e.Claims = pruneSessions(e.Claims)
		}
	}
	clear(d.stretches)
}

func (e *Entry) add(records []record.Record) {
	for at := range records {
		r := &records[at]
		if e.Label += labelOf(r); at+1 == len(records) || !plainlySupersedes(&records[at+1], r) {
			e.Claims = append(e.Claims, Claim{})
			e.Claims[len(e.Claims)-1].set(r)
		}
	}
}

// labelOf hashes all of a record but its key. For most it is much quicker than record.Sum.
func labelOf(r *record.Record) uint64 {
	if r.Extra != nil {
		return r.Sum().Lo
	}
	h := r.Teller.Hash + uint64(r.Value.Mant)
	if r.Value.Text != "" {
		h ^= xxh3.HashString(r.Value.Text)
	}
	h = mix(mix(mix(mix(h, 0), r.Seq), uint64(r.ObservedAt)), uint64(r.Stamp.Era))
	h = mix(h, uint64(uint32(r.Stamp.Earliest))<<32|uint64(uint32(r.Stamp.Latest)))
	return mix(h, uint64(uint16(r.Value.Exp))<<24|uint64(r.Value.Kind)<<16|uint64(r.Confidence)<<8|uint64(bit(r.HomeOnly, 1)))
}

func mix(h, n uint64) uint64 {
	h = (h ^ n) * 0x9e3779b97f4a7c15
	return h ^ h>>32
}

// plainlySupersedes spares two records in three from being made into claims.
func plainlySupersedes(y, x *record.Record) bool {
	if y.Teller != x.Teller || y.Seq <= x.Seq || y.HomeOnly != x.HomeOnly || y.Attribute != x.Attribute {
		return false
	}
	var later, earlier verdict.Claim
	later.Lineage, _ = verdict.LineageOf(y)
	if earlier.Lineage, _ = verdict.LineageOf(x); later.Lineage != verdict.FirstHand {
		return false
	}
	// Between first-hand claims only these fields count.
	later.Teller, later.Seq, later.Stamp, later.Reading, later.Confidence = y.Teller, y.Seq, y.Stamp, y.ObservedAt, y.Confidence
	earlier.Teller, earlier.Seq, earlier.Stamp, earlier.Reading, earlier.Confidence = x.Teller, x.Seq, x.Stamp, x.ObservedAt, x.Confidence
	return verdict.Supersedes(&later, &earlier)
}

// A Builder makes a run of claims. The zero value is ready, and so is one that has been closed.
type Builder struct {
	writer  Writer
	reducer Reducer
}

// Add takes the next thing's records, all of one network. Canonical order is fastest.
func (b *Builder) Add(records []record.Record) { b.reducer.Reduce(records, b.Put) }

// Put takes the next entry as it is.
func (b *Builder) Put(e *Entry) {
	w := &b.writer
	w.traits |= bit(e.Key.Fact && e.Key.IsOdd(), hasOddNames)
	w.Claims(e.Claims)
	w.Sightings(e.Sightings)
	w.End(e.Key, e.Label)
}

// Close returns the run.
func (b *Builder) Close() []byte {
	b.reducer = Reducer{} // its strings are parts of the records
	return b.writer.Close()
}

// Finish is Close, for a run that is used here.
func (b *Builder) Finish(d *Dir) *Run {
	b.reducer = Reducer{}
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
			all += maphash.Comparable(digestSeed, e.Claims[i].identity())
		}
		for _, s := range e.Sightings {
			all += maphash.Comparable(digestSeed, s)
		}
		sum += maphash.Comparable(digestSeed, [2]uint64{all, maphash.Comparable(digestSeed, e.Key)})
	})
	return sum, err
}
