// Package registers keeps a small table of a network's own settings in its private lane,
// so that it is replicated, backed up, and never sent to a partner.
//
// A writer reads the table, and saves one record for each key that it changes. The record with the highest
// version stands, and of equal versions the greater value, so the order of arrival makes no difference. Package ordering gives the versions.
package registers

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/ordering"
	"example.org/entente/internal/store"
)

// attribute carries the version of the records' format.
const attribute = "register 1"

// everything is the key whose removal ends all entries of lower versions.
const everything = "\x00everything"

// recent is how far below the highest version a removal is still listed, which is ten minutes.
const recent ordering.Version = 600_000

// An Entry is one version of a key's value. One with no value is a removal.
type Entry struct {
	_       struct{} `cbor:",toarray"`
	Key     string
	Version ordering.Version
	Value   []byte
}

// Contents are a table as one read found it. They are shared, and must not be changed.
type Contents struct {
	Entries map[string]Entry            // without removals
	Removed map[string]ordering.Version // the recent removals
	Earlier ordering.Version            // the highest of the other removals
	Highest ordering.Version            // of all versions
	Digest  uint64                      // of all that stands
}

// ShowsHomeOnly implements store.Discreet.
func (Contents) ShowsHomeOnly() bool { return false }

// Last returns a version that no change of a key is above.
func (c *Contents) Last(key string) ordering.Version {
	if e, held := c.Entries[key]; held {
		return e.Version
	}
	return max(c.Removed[key], c.Removed[everything], c.Earlier)
}

// Set returns the entries by which a change gives some keys their values. A nil value removes
// its key, even one that has no value, since a restore may yet bring it one.
func (c *Contents) Set(ctx context.Context, change *ordering.Change, values map[string][]byte) (entries []Entry, _ error) {
	var last ordering.Version
	for key, value := range values {
		if key != everything {
			entries, last = append(entries, Entry{Key: key, Version: change.Above(c.Last(key)), Value: value}), max(last, c.Last(key))
		}
	}
	return entries, change.MayReplace(ctx, last)
}

// Replace is Set, but also removes every other key.
func (c *Contents) Replace(ctx context.Context, change *ordering.Change, values map[string][]byte) (entries []Entry, _ error) {
	version := change.Above(c.Highest)
	for key, value := range values {
		entries = append(entries, Entry{Key: key, Version: version, Value: value})
	}
	for key := range c.Entries {
		if values[key] == nil { // for a store that has yet to be upgraded
			entries = append(entries, Entry{Key: key, Version: version})
		}
	}
	return append(entries, Entry{Key: everything, Version: version}), change.MayReplace(ctx, c.Highest)
}

// Expire returns the entry that ends a key's present value, and no later one.
func (c *Contents) Expire(key string) Entry {
	return Entry{Key: key, Version: c.Entries[key].Version + 1}
}

// A fold is the entries that stand among some records.
type fold struct {
	entries map[string]Entry
	highest ordering.Version
	digest  uint64
}

func (f *fold) add(e Entry) {
	hash := func(e Entry) uint64 { return xxh3.HashSeed(e.Value, xxh3.HashStringSeed(e.Key, uint64(e.Version))) }
	if old, held := f.entries[e.Key]; held {
		if cmp.Or(cmp.Compare(e.Version, old.Version), bytes.Compare(e.Value, old.Value)) <= 0 {
			return
		}
		f.digest -= hash(old)
	} else if f.entries == nil {
		f.entries = map[string]Entry{}
	}
	f.entries[e.Key], f.highest, f.digest = e, max(f.highest, e.Version), f.digest+hash(e)
}

func (f *fold) contents() Contents {
	c := Contents{Entries: map[string]Entry{}, Removed: map[string]ordering.Version{}, Highest: f.highest, Digest: f.digest}
	for key, e := range f.entries {
		switch {
		case e.Version < f.entries[everything].Version:
		case len(e.Value) > 0:
			c.Entries[key] = e
		case e.Version+recent > f.highest:
			c.Removed[key] = e.Version
		default:
			c.Earlier = max(c.Earlier, e.Version)
		}
	}
	return c
}

// A Table is one store's way to a table. It is safe for concurrent use.
type Table struct {
	store *store.Store
	name  string
	ever  bool                     // see Ever
	last  atomic.Pointer[Contents] // so that a table that has not changed is not sent again

	mu   sync.Mutex // of what this store knows as a replica
	read frontier.Frontier
	fold fold
}

// New returns the table of a name. Every store must Register it.
func New(s *store.Store, name string) *Table {
	t := &Table{store: s, name: name}
	t.last.Store(new(Contents))
	return t
}

// Ever returns a table for reading only, in which each key keeps its last value though it is removed. Every store must Register that too.
func (t *Table) Ever() *Table {
	ever := New(t.store, t.name)
	ever.ever = true
	return ever
}

// Register lets other stores read the table from this one.
func (t *Table) Register(home *http.ServeMux) { t.query().Register(t.store, home) }

func (t *Table) thing() string { return store.PrivatePrefix + t.name }

// Read returns all that was saved before the call. With stale it needs no majority.
func (t *Table) Read(ctx context.Context, stale bool) (*Contents, error) {
	last := t.last.Load()
	parts, _, err := t.query().Ask(ctx, t.store, []record.Partition{record.PartitionOf(t.thing())}, stale, last.Digest)
	if err != nil {
		return nil, err
	}
	if parts[0].Digest == last.Digest {
		return last, nil
	}
	t.last.Store(&parts[0])
	return &parts[0], nil
}

// query leaves the entries out for an asker who has their digest.
func (t *Table) query() store.Query[uint64, Contents] {
	name := "registers/" + t.name
	if t.ever {
		name += "/ever"
	}
	return store.Query[uint64, Contents]{Name: name, Run: func(_ context.Context, shards []store.Shard, held uint64) (Contents, error) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if err := t.catchUp(shards[0]); err != nil || t.fold.digest == held {
			return Contents{Digest: held}, err
		}
		return t.fold.contents(), nil
	}}
}

// catchUp reads only the records that have come since it last did, unless the replica has lost some.
func (t *Table) catchUp(shard store.Shard) (unreadable error) {
	if len(t.read.Minus(shard.Private())) > 0 {
		t.read, t.fold = nil, fold{}
	}
	read, err := shard.PrivateBeyond(t.read, t.thing(), func(run []record.Record) {
		for i := range run {
			var e Entry
			if r := &run[i]; r.Thing != t.thing() {
				continue
			} else if r.Attribute != attribute || wire.Unmarshal([]byte(r.Value.Text), &e) != nil {
				unreadable = fmt.Errorf("the %s are stored as %.20q, and this program reads %q", t.name, r.Attribute, attribute)
				continue
			}
			if !t.ever || len(e.Value) > 0 {
				t.fold.add(e)
			}
		}
	})
	if err = cmp.Or(err, unreadable); err == nil {
		t.read = read
	}
	return err
}

// Write returns once some entries are saved.
func (t *Table) Write(ctx context.Context, entries []Entry) error {
	records := make([]record.Record, len(entries))
	for i, e := range entries {
		records[i] = Private(t.store, t.thing(), attribute, uint64(e.Version), wire.MustMarshal(e))
	}
	return cmp.Or(t.store.Save(ctx, records)...)
}

// Private returns a record of a thing that begins with store.PrivatePrefix.
func Private(s *store.Store, thing, attribute string, seq uint64, value []byte) record.Record {
	return record.Record{
		Thing: thing, Attribute: attribute, Seq: seq, Value: record.TextValue(string(value)),
		Teller: record.Intern(s.Identity.Network, "settings", "1", "", ""), ObservedAt: record.NoReading, HomeOnly: true,
	}
}
