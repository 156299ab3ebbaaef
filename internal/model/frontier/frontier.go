package frontier

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"
)

// An Entry is what is held of one log.
type Entry struct {
	Log  Log
	Held Ranges
	hash uint64
}

// NewEntry returns the entry for a log.
func NewEntry(log Log, held Ranges) Entry {
	var buf [128]byte
	b := append(binary.BigEndian.AppendUint64(buf[:0], uint64(log.Life)), byte(log.Lane))
	for _, r := range held {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, r.From), r.To)
	}
	return Entry{log, held, xxh3.Hash(append(b, log.Origin...))}
}

// Hash covers the log, and what is held of it.
func (e *Entry) Hash() uint64 { return e.hash }

// is reports whether one entry is a copy of another, as those of ended lives mostly are. It follows no pointer.
func (e *Entry) is(o *Entry) bool {
	return len(e.Held) == len(o.Held) && len(e.Held) > 0 && &e.Held[0] == &o.Held[0] && e.Log == o.Log
}

// A Frontier is what is held of one partition, in the order of CompareLogs. It
// is never changed once built.
type Frontier []Entry

// Only returns the entries whose logs keep accepts.
func (f Frontier) Only(keep func(Log) bool) Frontier {
	first := slices.IndexFunc(f, func(e Entry) bool { return !keep(e.Log) })
	if first < 0 {
		return f
	}
	out := append(Frontier{}, f[:first]...) // with no room for the rest, since few may be kept for long
	for _, e := range f[first+1:] {
		if keep(e.Log) {
			out = append(out, e)
		}
	}
	return out
}

// Is reports whether two frontiers are the very same. Equal ones need not be.
func (f Frontier) Is(g Frontier) bool { return len(f) == len(g) && (len(f) == 0 || &f[0] == &g[0]) }

// Held returns what is held of a log.
func (f Frontier) Held(log Log) Ranges {
	if i, ok := f.search(log); ok {
		return f[i].Held
	}
	return nil
}

func (f Frontier) search(log Log) (int, bool) {
	return sort.Find(len(f), func(i int) int { return CompareLogs(log, f[i].Log) })
}

// Minus returns the spans that f has and g lacks.
func (f Frontier) Minus(g Frontier) (out []Span) {
	if f.Is(g) {
		return nil
	}
	for i := range f {
		e := &f[i]
		if len(g) > 0 && e.is(&g[0]) {
			g = g[1:]
			continue
		}
		for len(g) > 0 && g[0].Log != e.Log && CompareLogs(g[0].Log, e.Log) < 0 {
			g = g[1:]
		}
		var theirs Ranges
		if len(g) > 0 && (g[0].Log == e.Log || CompareLogs(g[0].Log, e.Log) == 0) {
			theirs, g = g[0].Held, g[1:]
		}
		if slices.Equal(e.Held, theirs) {
			continue
		}
		for _, r := range e.Held {
			out = append(out, theirs.Lacks(r).Spans(e.Log)...)
		}
	}
	return out
}

// Count returns how many records are held.
func (f Frontier) Count() (n int) {
	for i := range f {
		for _, r := range f[i].Held {
			n += r.Len()
		}
	}
	return n
}

// A Summary describes a frontier in a size that grows with the logarithm of
// the number of lives. Lives are cut, newest first, into buckets of 1, 2, 4 and
// so on. Each bucket is its oldest life and the sum of its entries' hashes, in
// eight bytes each. Old logs no longer change, so they stay in buckets that agree.
type Summary []byte

const bucketSize = 16

// oldest returns the oldest life of the first bucket.
func (s Summary) oldest() Life { return Life(binary.BigEndian.Uint64(s)) }

// adding returns a copy in which the sum of one life's bucket has changed.
func (s Summary) adding(life Life, change uint64) Summary {
	s = slices.Clone(s)
	for bucket := range slices.Chunk(s, bucketSize) {
		if bucket.oldest() <= life {
			binary.BigEndian.PutUint64(bucket[8:], binary.BigEndian.Uint64(bucket[8:])+change)
			break
		}
	}
	return s
}

// Summary returns the frontier's summary.
func (f Frontier) Summary() (s Summary) {
	for lives := 1; len(f) > 0; lives *= 2 {
		var oldest Life
		var sum uint64
		for n := 0; n < lives && len(f) > 0; n++ {
			oldest = f[0].Log.Life
			for ; len(f) > 0 && f[0].Log.Life == oldest; f = f[1:] {
				sum += f[0].hash
			}
		}
		s = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(s, uint64(oldest)), sum)
	}
	return s
}

// Beyond returns spans that include everything which f has and the frontier
// behind theirs lacks: all of f that lies outside the buckets that agree.
func (f Frontier) Beyond(theirs Summary) (out []Span) {
	offer := func(entries Frontier) {
		for _, e := range entries {
			out = append(out, e.Held.Spans(e.Log)...)
		}
	}
	for ; len(theirs) >= bucketSize; theirs = theirs[bucketSize:] {
		oldest := theirs.oldest()
		n, sum := 0, uint64(0)
		for ; n < len(f) && f[n].Log.Life >= oldest; n++ {
			sum += f[n].hash
		}
		if sum != binary.BigEndian.Uint64(theirs[8:]) {
			offer(f[:n])
		}
		f = f[n:]
	}
	offer(f)
	return out
}
