package writes

import (
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math"
	"sync"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
)

// Recent is what a writer has lately appended, so that it can tell a retry without reading its logs. It is safe for concurrent use.
//
// It forgets the oldest records first, and then keeps only the highest number of each session among them. So it always
// knows one of three things of a record: here is a copy, there is none, or the logs must be read. See journal/retries.md.
type Recent struct {
	mu             sync.Mutex
	capacity, most int // in records

	// Entries are numbered as they come, modulo 2^32. Each is in two chains, newest first, which end at any that is forgotten.
	slabs       [][]entry
	first       uint32 // the number of the oldest
	count       int
	heads       [][chains]uint32 // their number is a power of two
	origins     []origin
	forgotten   [][record.Partitions]uint32 // for each origin, the end of the positions that it has forgotten
	originIndex map[origin]uint32
	highest     map[uint64]uint32 // by record.Teller.SessionKey, for up to most sessions
	crowded     []uint32          // for the rest, by a hash of that: one more than the highest of all that share it
}

// The chains of an entry.
const (
	byID = iota
	byName
	chains
)

type entry struct {
	id               record.ID
	session          uint64
	seq              uint32 // see shorten
	name             uint32 // see nameOf
	teller           uint32 // from its hash, since an id leaves out authority and level
	earliest, latest int32
	position         uint32
	origin           uint32 // its index among origins, times record.Partitions, plus the partition
	older            [chains]uint32
	nameCheck        uint32
}

// An origin is what many entries share.
type origin struct {
	life frontier.Life
	era  record.Era
	lane frontier.Lane
}

// RecordBytes is the memory that a Recent takes for each record.
const RecordBytes = 72

const slabEntries = 1024

// NewRecent returns one that holds at least some records. It grows to hold most, if retries come after they are forgotten.
func NewRecent(least, most int) *Recent {
	return &Recent{capacity: least, most: max(least, most), first: 1, originIndex: map[origin]uint32{}, highest: map[uint64]uint32{}}
}

// A Copy is a record that has been given a position. It need not have been saved.
type Copy struct {
	Stamp    record.Stamp
	Life     frontier.Life
	Lane     frontier.Lane
	Position uint64
}

// shorten makes all numbers past 32 bits look alike, as the surveys of blocks do.
func shorten(n uint64) uint32 { return uint32(min(n, math.MaxUint32)) }

var nameSeed = maphash.MakeSeed()

// nameOf is a hash of the name by which a repeat cites a report, and of its thing. No source can choose names that collide.
func nameOf(thing, source, boot string, seq uint64) uint64 {
	type name struct {
		thing, source, boot string
		seq                 uint64
	}
	return maphash.Comparable(nameSeed, name{thing, source, boot, seq})
}

func keyOf(id record.ID) uint32 { return binary.LittleEndian.Uint32(id[:]) }

// Add remembers records, given in the order of their spans.
func (r *Recent) Add(spans []frontier.Span, records []record.Record, ids []record.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var last origin
	var lastIndex uint32
	i := 0
	for _, span := range spans {
		for at := span.Range.From; at < span.Range.To; at, i = at+1, i+1 {
			rec, by := &records[i], records[i].Teller
			if o := (origin{span.Log.Life, rec.Stamp.Era, span.Log.Lane}); i == 0 || o != last {
				last, lastIndex = o, r.indexOf(o)
			}
			name := nameOf(rec.Thing, by.Source, by.Boot, rec.Seq)
			r.add(entry{
				id: ids[i], session: by.SessionKey, seq: shorten(rec.Seq), name: uint32(name), nameCheck: uint32(name >> 32), teller: uint32(by.Hash),
				earliest: rec.Stamp.Earliest, latest: rec.Stamp.Latest, position: shorten(at), origin: lastIndex*record.Partitions + uint32(span.Log.Partition),
			})
		}
	}
}

func (r *Recent) indexOf(o origin) uint32 {
	i, known := r.originIndex[o]
	if !known {
		i, r.origins = uint32(len(r.origins)), append(r.origins, o)
		r.originIndex[o], r.forgotten = i, append(r.forgotten, [record.Partitions]uint32{})
	}
	return i
}

func (r *Recent) at(i int) *entry { return &r.slabs[i/slabEntries][i%slabEntries] }

func (r *Recent) add(e entry) {
	if r.count%slabEntries == 0 {
		r.makeRoom()
	}
	*r.at(r.count) = e
	r.link(r.count)
	r.count++
}

func (r *Recent) link(i int) {
	e := r.at(i)
	for chain, key := range [chains]uint32{keyOf(e.id), e.name} {
		head := &r.heads[int(key)&(len(r.heads)-1)][chain]
		e.older[chain], *head = *head, r.first+uint32(i)
	}
}

// makeRoom adds a slab, which at full capacity is the oldest.
func (r *Recent) makeRoom() {
	if r.count-slabEntries >= r.capacity {
		oldest := r.slabs[0]
		for i := range oldest {
			e := &oldest[i]
			r.raise(e.session, e.seq)
			end := &r.forgotten[e.origin/record.Partitions][e.origin%record.Partitions]
			*end = max(*end, shorten(uint64(e.position)+1))
		}
		r.slabs, r.first, r.count = append(r.slabs[1:], oldest), r.first+slabEntries, r.count-slabEntries
		return
	}
	r.slabs = append(r.slabs, make([]entry, slabEntries))
	if r.count >= len(r.heads) {
		r.heads = make([][chains]uint32, max(2*len(r.heads), slabEntries))
		for i := range r.count {
			r.link(i)
		}
	}
}

// chain yields the entries that may have a key, newest first.
func (r *Recent) chain(chain int, key uint32) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		if r.count == 0 {
			return
		}
		for newer, i := uint32(r.count), r.heads[int(key)&(len(r.heads)-1)][chain]-r.first; i < newer && yield(r.at(int(i))); {
			newer, i = i, r.at(int(i)).older[chain]-r.first
		}
	}
}

func (r *Recent) copyOf(e *entry) Copy {
	o := r.origins[e.origin/record.Partitions]
	return Copy{record.Stamp{Era: o.era, Earliest: e.earliest, Latest: e.latest}, o.life, o.lane, uint64(e.position)}
}

// Redundant returns a copy beside which a record, with its id, could change no verdict.
func (r *Recent) Redundant(rec *record.Record, id record.ID) (_ Copy, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for e := range r.chain(byID, keyOf(id)) {
		if e.id == id && e.teller == uint32(rec.Teller.Hash) && e.position < math.MaxUint32 && rec.Stamp.AddsNothingTo(r.copyOf(e).Stamp) {
			return r.copyOf(e), true
		}
	}
	return Copy{}, false
}

// Stamps returns that of the oldest copy that it has of each of some records, by id. Of the rest, only the unknown may have a copy in the logs.
func (r *Recent) Stamps(records []record.Record) (stamps map[record.ID]record.Stamp, unknown []record.Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range records {
		rec, id := &records[i], records[i].ID()
		var oldest *entry
		for e := range r.chain(byID, keyOf(id)) {
			if e.id == id {
				oldest = e
			}
		}
		if oldest != nil {
			if stamps == nil {
				stamps = map[record.ID]record.Stamp{}
			}
			stamps[id] = r.copyOf(oldest).Stamp
		} else if r.mayHaveForgotten(rec.Teller.SessionKey, shorten(rec.Seq)) {
			unknown = append(unknown, *rec)
		}
	}
	return stamps, unknown
}

// HasShareable reports whether it has a shareable record that a citation names, by its id or else by its number on a thing.
func (r *Recent) HasShareable(thing string, c homeonly.Citation) bool {
	name := nameOf(thing, c.Source, c.Boot, c.Seq)
	chain, key := byName, uint32(name)
	if c.ID != (record.ID{}) {
		chain, key = byID, keyOf(c.ID)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for e := range r.chain(chain, key) {
		if (e.id == c.ID || chain == byName && e.name == key && e.nameCheck == uint32(name>>32)) && r.origins[e.origin/record.Partitions].lane.Shared() {
			return true
		}
	}
	return false
}

// Raise notes that the logs have records of a session, up to some number, which this writer does not remember.
func (r *Recent) Raise(session uint64, seq uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.raise(session, seq)
}

func (r *Recent) raise(session uint64, seq uint32) {
	if highest, has := r.highest[session]; has || len(r.highest) < r.most {
		r.highest[session] = max(highest, seq)
		return
	}
	if r.crowded == nil {
		r.crowded = make([]uint32, r.most*RecordBytes/8+1) // half the memory of the entries
	}
	shared := r.sharedBy(session)
	*shared = max(*shared, shorten(uint64(seq)+1))
}

func (r *Recent) sharedBy(session uint64) *uint32 {
	return &r.crowded[maphash.Comparable(nameSeed, session)%uint64(len(r.crowded))]
}

func (r *Recent) mayHaveForgotten(session uint64, seq uint32) bool {
	if highest, has := r.highest[session]; has || r.crowded == nil {
		return has && seq <= highest
	}
	return shorten(uint64(seq)+1) <= *r.sharedBy(session)
}

// Forgotten returns spans of a partition's home logs that cover all which it has forgotten of them.
func (r *Recent) Forgotten(home string, p record.Partition) (spans []frontier.Span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, o := range r.origins {
		end := uint64(r.forgotten[i][p])
		if end == math.MaxUint32 {
			end = math.MaxInt64
		}
		if end > 0 {
			spans = append(spans, frontier.Span{Log: frontier.Log{Origin: home, Life: o.life, Partition: p, Lane: o.lane}, Range: frontier.Range{To: end}})
		}
	}
	return spans
}

// Missed notes retries whose first copies had to be read from the logs. Each costs as much as remembering hundreds of records.
func (r *Recent) Missed(retries int) {
	const growth = 64
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.count >= r.capacity {
		r.capacity = min(r.capacity+growth*retries, r.most)
	}
}
