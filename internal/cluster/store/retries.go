package store

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/schedlag"
)

// retries is what this process has lately written. A record that is sent again takes no second place in a
// log if its first copy says all that it does, and a majority say that they hold that copy now.
// Forgetting costs only a second copy. See journal/retries.md.
type retries struct {
	mu       sync.Mutex
	buckets  []bucket        // by id; their number is a power of two
	lives    []frontier.Life // in which it has written
	added    int
	underWay map[*attempt]bool
}

// A bucket has the newest first.
type bucket [4]written

type written struct {
	id       record.ID
	stamp    record.Stamp
	position uint64
	teller   uint32 // from its hash, since an id leaves out authority and level
	life     uint16 // among lives
	lane     frontier.Lane
}

// mostBuckets take 48 MiB, and hold the last million records. A small memory budget allows fewer.
const mostBuckets = 1 << 18

// An attempt is a write that has its positions, and has yet to end.
type attempt struct {
	partitions partitionSet
	done       chan struct{}
}

func (r *retries) bucket(id record.ID) *bucket {
	return &r.buckets[binary.LittleEndian.Uint64(id[:])&uint64(len(r.buckets)-1)]
}

func (r *retries) add(w written) {
	b := r.bucket(w.id)
	copy(b[1:], b[:])
	b[0] = w
}

// begin remembers records, given in the order of their spans, and notes that they are under way until end.
func (r *retries) begin(spans []frontier.Span, records []record.Record, ids []record.ID, most int64) (end func()) {
	a := &attempt{setOf(partitionsOf(spans)), make(chan struct{})}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.makeRoom(len(records), int(most))
	i, life := 0, slices.Index(r.lives, spans[0].Log.Life)
	if life < 0 {
		life, r.lives = len(r.lives), append(r.lives, spans[0].Log.Life)
	}
	for _, span := range spans {
		for at := span.Range.From; at < span.Range.To; at, i = at+1, i+1 {
			r.add(written{ids[i], records[i].Stamp, at, uint32(records[i].Teller.Hash), uint16(life), span.Log.Lane})
		}
	}
	r.underWay[a] = true
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.underWay, a)
		close(a.done)
	}
}

// makeRoom keeps a bucket for each record, so that hardly any is forgotten, up to a number of buckets.
func (r *retries) makeRoom(records, most int) {
	if r.underWay == nil {
		r.underWay = map[*attempt]bool{}
	}
	size := max(len(r.buckets), 1)
	for r.added += records; size < r.added && 2*size <= most; {
		size *= 2
	}
	if size == len(r.buckets) {
		return
	}
	old := r.buckets
	r.buckets = make([]bucket, size)
	for i := range old {
		for _, w := range slices.Backward(old[i][:]) {
			if w.id != (record.ID{}) {
				r.add(w)
			}
		}
	}
}

// find yields the first copy of each record that has one, and returns the writes that may still be saving those.
func (r *retries) find(records []record.Record, parts []record.Partition, ids []record.ID, yield func(i int, first *written)) (pending []*attempt) {
	var found []record.Partition
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := 0; i < len(records) && r.buckets != nil; i++ {
		b := r.bucket(ids[i])
		for k := range b {
			if w := &b[k]; w.id == ids[i] && w.teller == uint32(records[i].Teller.Hash) && records[i].Stamp.AddsNothingTo(w.stamp) {
				found = append(found, parts[i])
				yield(i, w)
				break
			}
		}
	}
	for a := range r.underWay {
		if slices.ContainsFunc(found, func(p record.Partition) bool { return a.partitions[p] }) {
			pending = append(pending, a)
		}
	}
	return pending
}

// savedBefore returns which of some records need not be written again, or nil if all do.
func (s *Store) savedBefore(l layout, records []record.Record, parts []record.Partition, ids []record.ID) (saved []bool) {
	var copies []frontier.Span
	pending := s.retries.find(records, parts, ids, func(i int, first *written) {
		if saved == nil {
			saved = make([]bool, len(records))
		}
		log := frontier.Log{Origin: s.home, Life: s.retries.lives[first.life], Partition: parts[i], Lane: first.lane}
		saved[i], copies = true, append(copies, frontier.Span{Log: log, Range: frontier.Range{From: first.position, To: first.position + 1}})
	})
	if saved == nil {
		return nil
	}
	// An attempt that has lost one receipt waits for this store's own disk, which may have hung.
	patience, cancel := context.WithTimeout(s.ctx, 2*time.Second+30*schedlag.Late())
	defer cancel()
	for _, a := range pending {
		select {
		case <-a.done:
		case <-patience.Done():
		}
	}
	// An old receipt would not do: that disk may have been lost since, or the partition have moved.
	unconfirmed, _ := s.unconfirmed(s.ctx, l, frontier.Union(copies), (*peers.Peer).Suspect, false)
	short := setOf(unconfirmed)
	for i, p := range parts {
		saved[i] = saved[i] && !short[p]
	}
	return saved
}

// Stamps returns the stamp of a held copy of each of some home records that has one, by id.
func (s Shard) Stamps(records []record.Record) (map[record.ID]record.Stamp, error) {
	return s.ledger.Stamps(records)
}

// promptly makes a call for a receipt, which is worth nothing if it is read late.
func promptly[Reply any](ctx context.Context, call func(context.Context) (Reply, error)) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	start := time.Now()
	reply, err := call(ctx)
	if err == nil && time.Since(start) > callTimeout {
		// This store was paused, and the peer may have lost its disk since it answered.
		err = context.DeadlineExceeded
	}
	return reply, err
}
