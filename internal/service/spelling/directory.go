package spelling

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"entente/internal/host"
	"entente/internal/record"
	"entente/internal/storage/picture"
	"entente/internal/store"
)

// mostSpellings bounds the spellings kept of one name, and so the work that it can cause.
const mostSpellings = 8

// A directory lists the network's odd names, those that differ from their folded form,
// by that form. Twins hash to different partitions, so no one partition could find them.
type directory struct {
	used  atomic.Bool // most networks have no odd name, and their writes take no lock
	mu    sync.RWMutex
	names map[uint64][]string
}

var seed = maphash.MakeSeed()

func (d *directory) find(folded string) []string {
	if !d.used.Load() {
		return nil
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.names[maphash.String(seed, folded)]
}

func (d *directory) has(folded string) bool { return d.find(folded) != nil }

func (d *directory) choice(folded, sent, own string) *choice {
	spellings := append([]string{folded, sent, own}, d.find(folded)...)
	slices.Sort(spellings)
	return &choice{sent, own, slices.Compact(spellings)}
}

func (d *directory) add(folded, name string) {
	if name == folded {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.used.Swap(true) {
		d.names = map[uint64][]string{}
	}
	key := maphash.String(seed, folded)
	if known := d.names[key]; len(known) < mostSpellings && !slices.Contains(known, name) {
		d.names[key] = append(slices.Clip(known), strings.Clone(name))
	}
}

// turnOfEachStore paces Run, so that a store makes as many calls a second in a network of any size.
const turnOfEachStore = 300 * time.Millisecond

// Run follows the odd names of every partition, until ctx ends.
func (s *Speller) Run(ctx context.Context) {
	read := bookmarks{}
	for stores := 1; host.Sleep(ctx, time.Duration(stores)*turnOfEachStore); {
		state := s.store.Board.State()
		m := state.Map(state.Home())
		if m == nil {
			continue
		}
		stores = max(len(m.Stores), 1)
		// What a failure leaves out, the next round brings.
		pages, _ := oddQuery.Glance(ctx, s.store, maps.Clone(read))
		for _, page := range pages {
			for _, name := range page.Things {
				s.things.add(record.FoldThing(name), name)
			}
			for _, name := range page.Attributes {
				s.attributes.add(record.Fold(name), name)
			}
			maps.Copy(read, page.Read)
		}
	}
}

type bookmarks map[record.Partition]picture.Bookmark

// Share keeps a request to one store's partitions.
func (b bookmarks) Share(parts []record.Partition) bookmarks { return store.ShareOf(b, parts) }

type oddPage struct {
	Things, Attributes []string
	Read               bookmarks // those that moved
}

var oddQuery = store.Query[bookmarks, oddPage]{
	Name: "odd-names",
	Run: func(_ context.Context, shards []store.Shard, from bookmarks) (oddPage, error) {
		const fullPage = 50_000
		page := oddPage{Read: bookmarks{}}
		for _, shard := range shards {
			things, attributes, next := shard.Picture.OddNames(from[shard.Partition])
			page.Things, page.Attributes = append(page.Things, things...), append(page.Attributes, attributes...)
			if next != from[shard.Partition] {
				page.Read[shard.Partition] = next
			}
			if len(page.Things)+len(page.Attributes) > fullPage {
				break
			}
		}
		return page, nil
	},
}
