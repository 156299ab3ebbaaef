package logstore

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync"
	"time"
	"unsafe"

	"example.org/entente/internal/model/record"
)

// A stampIndex has the stamps of one piece's records, in order of hash. A retried upload has a record in each of many
// partitions, and other uploads' first copies lie in the same pieces, so it spares unpacking a page for each.
type stampIndex []indexedStamp

type indexedStamp struct {
	hash  uint64 // see hashOfID
	stamp record.Stamp
}

// hashOfID is seeded at each start, so that nobody can choose records that collide.
func hashOfID(id record.ID) uint64 { return maphash.Comparable(textSeed, id) }

func (x stampIndex) find(id record.ID) (record.Stamp, bool) {
	i, found := slices.BinarySearchFunc(x, hashOfID(id), func(e indexedStamp, hash uint64) int { return cmp.Compare(e.hash, hash) })
	if !found {
		return record.Stamp{}, false
	}
	return x[i].stamp, true
}

func indexBytes(p *piece) int64 { return int64(p.span.Len()) * int64(unsafe.Sizeof(indexedStamp{})) }

// stampIndexes are the pieces that have an index, the oldest first.
type stampIndexes struct {
	mu     sync.Mutex
	pieces []*piece
	bytes  int64
	expiry *time.Timer
}

// indexLasts is how long the indexes are kept after the last was made.
const indexLasts = 5 * time.Minute

// worthIndexing notes a search of a piece for some things. It reports true, to one caller, once such searches have cost as much as an index.
func (l *Ledger) worthIndexing(p *piece, things int) bool {
	const pageRecords, unpackingsPerIndex = 16 << 10, 3
	cost, spent := int64(unpackingsPerIndex*p.span.Len()), int64(min(things*pageRecords, p.span.Len()))
	sum := p.searched.Add(spent)
	return sum >= cost && sum-spent < cost && indexBytes(p) <= l.IndexBytes/4
}

func (l *Ledger) index(p *piece) (stampIndex, error) {
	x := make(stampIndex, 0, p.span.Len())
	b, err := l.read(p)
	if err == nil {
		err = b.Each(func(run []record.Record) bool {
			for i := range run {
				x = append(x, indexedStamp{hashOfID(run[i].ID()), run[i].Stamp})
			}
			return true
		})
	}
	if err != nil {
		p.searched.Store(0)
		return nil, err
	}
	// Of several copies it keeps the one that ends first.
	slices.SortFunc(x, func(a, b indexedStamp) int {
		if a.hash != b.hash {
			return cmp.Compare(a.hash, b.hash)
		}
		return cmp.Or(cmp.Compare(a.stamp.Era, b.stamp.Era), cmp.Compare(a.stamp.Latest, b.stamp.Latest), cmp.Compare(a.stamp.Earliest, b.stamp.Earliest))
	})
	l.indexes.keep(p, x, l.IndexBytes)
	return x, nil
}

func (all *stampIndexes) keep(p *piece, x stampIndex, most int64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	p.index.Store(&x)
	all.pieces, all.bytes = append(all.pieces, p), all.bytes+indexBytes(p)
	if all.shrink(most); all.expiry != nil {
		all.expiry.Stop()
	}
	all.expiry = time.AfterFunc(indexLasts, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.shrink(0)
	})
}

// shrink drops the oldest. The caller holds the lock.
func (all *stampIndexes) shrink(most int64) {
	for ; all.bytes > most; all.pieces = all.pieces[1:] {
		p := all.pieces[0]
		p.index.Store(nil)
		p.searched.Store(0)
		all.pieces[0], all.bytes = nil, all.bytes-indexBytes(p)
	}
}
