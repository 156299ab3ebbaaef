package logstore

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// Newest is the end of a fact's history. Each observation is there once, under its narrowest stamp.
type Newest struct {
	Records []record.Record // the newest first
	Total   int64
	Notes   map[record.ID]string // of those that were asked for
}

// Newest returns so many of a fact's observations. The first call reads its whole history, a block
// at a time. Long ones are remembered for a while, in up to keep bytes, and later calls read only what has come since.
func (l *Ledger) Newest(ctx context.Context, thing, attribute string, limit int, notesOf []record.ID, keep int64) (n Newest, _ error) {
	key := factKey{thing, attribute}
	c := l.chronicles.find(key)
	select {
	case c.turn <- struct{}{}:
		defer func() { l.chronicles.keep(key, c, keep); <-c.turn }()
	case <-ctx.Done():
		return n, ctx.Err()
	}
	if marks := l.partitions[record.PartitionOf(thing)].marks.Load(); marks != c.marks || len(l.Lacks(c.spans()...)) > 0 {
		c.begin(c.room) // the partition has lost some of them, or may have recalled one
		c.marks = marks
	}
	// Retries can take the places of the newest, and then fall back to where their first copies are.
	for room := 2*limit + 256; ; room = 4 * c.room {
		if c.room < room {
			c.begin(room)
		}
		if err := l.eachOf(ctx, key, c.read, c.add); err != nil {
			return n, err
		}
		if n.Records = c.newest(limit); len(n.Records) == min(limit, c.copies.count) {
			break
		}
	}
	n.Total, n.Notes = int64(c.copies.count), map[record.ID]string{}
	for _, id := range notesOf {
		n.Notes[id] = c.notes[id]
	}
	var err error
	if c.noteBytes > mostNoteBytes && slices.ContainsFunc(notesOf, func(id record.ID) bool { return n.Notes[id] == "" }) {
		err = l.eachOf(ctx, key, reading{}, func(r *record.Record) {
			if r.Extra == nil || r.Extra.Note == "" {
				return
			} else if _, wanted := n.Notes[r.ID()]; wanted {
				n.Notes[r.ID()] = r.Extra.Note
			}
		})
	}
	maps.DeleteFunc(n.Notes, func(_ record.ID, note string) bool { return note == "" })
	return n, err
}

type factKey struct{ thing, attribute string }

// A reading is the positions that have been read.
type reading map[frontier.Log]frontier.Ranges

// eachOf yields a fact's records in the blocks that a reading lacks any of, and adds those to it. It reuses the record.
func (l *Ledger) eachOf(ctx context.Context, key factKey, read reading, yield func(*record.Record)) error {
	defer l.readers.enter()()
	pieces, tail, err := l.Marks(record.PartitionOf(key.thing)).readable(lanesOf(key.thing), []string{key.thing})
	if err != nil {
		return err
	}
	take := func(run []record.Record) bool {
		for i := range run {
			if r := &run[i]; r.Attribute == key.attribute && r.Thing == key.thing {
				yield(r)
			}
		}
		return true
	}
	unread := func(s frontier.Span) bool { return len(read[s.Log].Lacks(s.Range)) > 0 }
	for _, p := range pieces {
		if !unread(p.span) {
			continue
		}
		b, err := l.read(p)
		if err == nil {
			err = b.SelectInParts(key.thing, take)
		}
		if err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		read[p.span.Log] = read[p.span.Log].Plus(p.span.Range)
	}
	for _, s := range tail {
		if unread(s.Span) {
			take(about(s, key.thing))
			read[s.Span.Log] = read[s.Span.Log].Plus(s.Span.Range)
		}
	}
	return nil
}

// chronicles are those of the long histories that were asked for last.
type chronicles struct {
	mu   sync.Mutex
	kept map[factKey]*chronicle
}

const (
	longHistory    = 4 * SmallBlock // observations
	chronicleLasts = 5 * time.Minute
)

// find returns a fact's chronicle, which may be empty. Callers who come while it is being made wait for that.
func (all *chronicles) find(key factKey) *chronicle {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.kept == nil {
		all.kept = map[factKey]*chronicle{}
	}
	if all.kept[key] == nil {
		all.kept[key] = &chronicle{turn: make(chan struct{}, 1)}
	}
	return all.kept[key]
}

// keep notes the use of a chronicle, whose turn the caller has. It forgets a short one, and the least recent beyond some bytes.
// One that was forgotten while its caller waited stays so, and nothing holds it once its last caller has gone.
func (all *chronicles) keep(key factKey, c *chronicle, most int64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.kept[key] != c {
		return
	}
	if c.size, c.used = c.bytes(), time.Now(); c.copies.count < longHistory {
		all.forget(key)
		return
	}
	if c.expiry == nil {
		c.expiry = time.AfterFunc(chronicleLasts, func() { all.forgetUsedBy(time.Now().Add(-chronicleLasts)) })
	}
	c.expiry.Reset(chronicleLasts)
	var size int64
	for _, key := range slices.SortedFunc(maps.Keys(all.kept), func(a, b factKey) int { return all.kept[b].used.Compare(all.kept[a].used) }) {
		if other := all.kept[key]; other.expiry != nil {
			if size += other.size; size > most {
				all.forget(key)
			}
		}
	}
}

// forget takes the caller to hold the lock.
func (all *chronicles) forget(key factKey) {
	if expiry := all.kept[key].expiry; expiry != nil {
		expiry.Stop()
	}
	delete(all.kept, key)
}

// forgetUsedBy leaves those that have been used since a time, and those that are still being made.
func (all *chronicles) forgetUsedBy(last time.Time) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for key, c := range all.kept {
		if c.expiry != nil && !c.used.After(last) {
			all.forget(key)
		}
	}
}

// ForgetHistories frees what Newest has remembered.
func ForgetHistories(l *Ledger) { l.chronicles.forgetUsedBy(time.Now()) }
