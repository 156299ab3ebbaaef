package spelling

import (
	"context"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// An index is one replica's cache of a partition's pointers, and of the odd attributes of its things.
type index struct {
	updating chan struct{} // held across calls to the disk; guards the next two
	read     frontier.Frontier
	bookmark picture.Bookmark

	mu      sync.RWMutex
	updated bool
	private int // the private records that had been read then
	// The names that lie in the table's text before saved have their pointers on a majority. Those before size have them within seen.
	seen        frontier.Frontier
	size, saved uint32
	names
}

type names struct {
	spellings  table
	attributes map[answer.Key][]string // the odd ones, by thing and folded attribute
	// twinned has each folded name with several spellings, and each thing with several of one attribute.
	twinned  map[string]bool
	digest   uint64 // of those, and of their spellings
	holdsOdd bool   // some thing of the partition has an odd name
}

func newNames() names {
	return names{spellings: newTable(), attributes: map[answer.Key][]string{}, twinned: map[string]bool{}}
}

var seed = maphash.MakeSeed()

func hash(name string) uint64 { return maphash.String(seed, name) }

// Folded returns what a key shares with its twins.
func Folded(key answer.Key) answer.Key {
	return answer.Key{Thing: record.FoldThing(key.Thing), Attribute: record.FoldName(key.Attribute)}
}

// indexOf returns a shard's index, once that reflects all that the shard holds.
func (s *Speller) indexOf(ctx context.Context, shard store.Shard) (*index, error) {
	shard.Picture.Pull()
	x := &s.indexes[shard.Partition]
	return x, x.update(ctx, shard)
}

// update reads the new pointers, and the new keys that the picture has pulled.
func (x *index) update(ctx context.Context, shard store.Shard) error {
	return x.advance(ctx, shard, true)
}

// takePointers reports whether the index could read a shard's new pointers in a moment.
// Most private records are no pointers, and each checkpoint adds one to every partition.
func (x *index) takePointers(shard store.Shard) bool {
	const patience = 100 * time.Millisecond
	x.mu.RLock()
	updated := x.updated
	x.mu.RUnlock()
	if !updated {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	_, err := host.UnlessStuck(ctx.Err, func() (none struct{}, _ error) { return none, x.advance(ctx, shard, false) })
	return err == nil
}

func (x *index) advance(ctx context.Context, shard store.Shard, withKeys bool) error {
	select {
	case x.updating <- struct{}{}:
		defer func() { <-x.updating }()
	case <-ctx.Done():
		return ctx.Err()
	}
	private := shard.PrivateRecords()
	if len(x.read.Minus(shard.Private())) > 0 { // the partition was dropped
		x.reset()
	}
	var err error
	var odd []string
	x.read, err = shard.PrivateBeyond(x.read, pointerThings()[shard.Partition], func(run []record.Record) {
		for i := 0; i < len(run) && run[i].Thing == pointerThings()[shard.Partition]; i++ {
			odd = append(odd, strings.Clone(run[i].Value.Text))
		}
	})
	// To look up one name costs as much as to pass dozens. So after many pointers it reads all the keys again.
	const many = 256
	again := !x.updated || len(odd) >= many+x.spellings.len()/8
	if withKeys = withKeys || again; again && odd != nil {
		x.bookmark = picture.Bookmark{}
		shard.Picture.Pull()
	}
	for _, name := range odd {
		x.addSpelling(shard, name, !again)
	}
	for more := withKeys && err == nil; more; more = x.bookmark.Thing != "" && shard.Picture.Err() == nil {
		var keys []answer.Key
		keys, x.bookmark = shard.Picture.OddNames(x.bookmark, x.watch())
		for _, key := range keys {
			x.addKey(shard, key)
		}
	}
	if err == nil {
		err = shard.Picture.Err()
	}
	if err != nil {
		x.reset()
		return err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.updated, x.private, x.seen, x.size = true, private, x.read, uint32(len(x.spellings.text))
	return nil
}

func (x *index) reset() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.read, x.bookmark, x.updated, x.names = nil, picture.Bookmark{}, false, newNames()
	x.seen, x.size, x.saved = nil, 0, 0
}

// watch returns a test for the keys that addKey needs, besides those with odd attributes, or nil if those are the odd things.
// Like the two methods below, it is for update, which is the only writer and so reads with no lock.
func (x *index) watch() func(answer.Key) bool {
	if x.spellings.len()+len(x.attributes) == 0 {
		return nil
	}
	return func(key answer.Key) bool {
		return x.spellings.of(key.Thing) != nil || x.attributes[key] != nil || !x.holdsOdd && record.IsOdd(key.Thing)
	}
}

// addSpelling leaves it to addKey to find the name's plain twin, unless it is to look that up.
func (x *index) addSpelling(shard store.Shard, odd string, lookUp bool) {
	folded := record.FoldThing(odd)
	if _, listed := x.spellings.find(odd, folded); listed || record.PartitionOf(folded) != shard.Partition { // an earlier release may have folded it otherwise
		return
	}
	twinned := x.twinned[folded] || x.spellings.of(folded) != nil || lookUp && shard.Picture.Holds(answer.Key{Thing: folded})
	x.mu.Lock()
	defer x.mu.Unlock()
	if twinned {
		x.twin(folded)
		x.digest += xxh3.HashString(odd)
	}
	x.spellings.add(odd, folded)
}

func (n *names) twin(name string) {
	if n.twinned[name] {
		return
	}
	n.twinned[name], n.digest = true, n.digest+xxh3.HashString(name)
	for _, odd := range n.spellings.of(name) {
		n.digest += xxh3.HashString(odd)
	}
}

func (x *index) addKey(shard store.Shard, key answer.Key) {
	plain := answer.Key{Thing: key.Thing, Attribute: record.FoldName(key.Attribute)}
	others := x.attributes[plain]
	fresh := !slices.Contains(others, key.Attribute)
	twinned := x.spellings.of(key.Thing) != nil || fresh && (others != nil || key != plain && shard.Picture.Holds(plain))
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.holdsOdd = x.holdsOdd || record.IsOdd(key.Thing); twinned {
		x.twin(key.Thing)
	}
	if fresh && key != plain && len(others) < mostSpellings {
		x.attributes[plain] = append(others, key.Attribute)
	}
}

// odd returns the odd spellings of a folded name, and of a folded attribute on that very thing.
func (x *index) odd(key answer.Key) (things, attributes []string) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.spellings.of(key.Thing), x.attributes[key]
}

func (x *index) hasOddAttributes(key answer.Key) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.attributes[key] != nil
}

// hasOnly reports whether an odd name is listed, and has no twin.
func (x *index) hasOnly(odd, folded string) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.spellings.hasOnly(odd, folded) && !x.twinned[folded]
}

func (x *index) lists(odd string) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	_, listed := x.spellings.find(odd, record.FoldThing(odd))
	return listed
}

// listsSaved is lists for a pointer that is known to be on a majority.
func (x *index) listsSaved(odd, folded string, isSaved func(frontier.Frontier) bool) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	at, listed := x.spellings.find(odd, folded)
	if listed && at >= x.saved && at < x.size && isSaved(x.seen) {
		x.saved = x.size
	}
	return listed && at < x.saved
}

func (x *index) empty() bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.spellings.len()+len(x.attributes) == 0
}

// hasRead reports whether the index has read its partition's private records, of which there are so many.
func (x *index) hasRead(private int) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.updated && x.private == private
}
