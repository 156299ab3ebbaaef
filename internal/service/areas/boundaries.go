package areas

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/encoding/wkb"
	"golang.org/x/sync/semaphore"

	"example.org/entente/internal/format/areafile"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/registers"
	"example.org/entente/internal/store"
)

// A boundary is a private thing, named by the digest of its WKB, whose records are numbered pieces of that.
const (
	thingPrefix    = store.PrivatePrefix + "boundary/"
	pieceAttribute = "wkb 1"
	pieceBytes     = 60 << 10

	// mostCached is a quarter more than the WKB of the most vertices that a network may have.
	mostCached = 20 * areafile.MaxVertices
)

func digestOf(packed []byte) string { return fmt.Sprintf("%.16x", sha256.Sum256(packed)) }

// boundaries fetches boundaries by digest, and keeps them indexed.
type boundaries struct {
	store    *store.Store
	fetching *semaphore.Weighted
	cache    atomic.Pointer[cache]
}

// A cache never changes.
type cache map[string]indexed

type indexed struct {
	geometry.Region
	bytes int
}

func newBoundaries(s *store.Store) *boundaries {
	b := &boundaries{store: s, fetching: semaphore.NewWeighted(1)}
	b.cache.Store(&cache{})
	return b
}

func (b *boundaries) pack(polygons orb.MultiPolygon) (digest string, pieces []record.Record) {
	packed := wkb.MustMarshal(polygons)
	digest = digestOf(packed)
	for piece := range slices.Chunk(packed, pieceBytes) {
		pieces = append(pieces, registers.Private(b.store, thingPrefix+digest, pieceAttribute, uint64(len(pieces)), piece))
	}
	return digest, pieces
}

func (c cache) regions(digests []string) (regions []geometry.Region, lacking []string) {
	for _, digest := range digests {
		if regions = append(regions, c[digest].Region); c[digest].Region == nil {
			lacking = append(lacking, digest)
		}
	}
	return regions, lacking
}

func (b *boundaries) regions(ctx context.Context, digests []string) ([]geometry.Region, error) {
	if regions, lacking := b.cache.Load().regions(digests); lacking == nil {
		return regions, nil
	}
	if err := b.fetching.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer b.fetching.Release(1)
	old := *b.cache.Load()
	_, lacking := old.regions(digests)
	next, err := b.fetch(ctx, lacking)
	if err != nil {
		return nil, err
	}
	next.keep(old, digests)
	b.cache.Store(&next)
	regions, lacking := next.regions(digests)
	if lacking != nil {
		return nil, fmt.Errorf("%w: no store in reach has the boundaries of %d areas; after a loss, remove the areas and load them again", rpc.ErrUnavailable, len(lacking))
	}
	return regions, nil
}

// keep adds what is wanted of an older cache, and as much of the rest as there is room for.
func (c cache) keep(old cache, wanted []string) {
	bytes := 0
	for _, digest := range wanted {
		if region, held := old[digest]; held {
			c[digest] = region
		}
		bytes += c[digest].bytes
	}
	for digest, region := range old {
		if _, kept := c[digest]; !kept && bytes+region.bytes <= mostCached {
			c[digest], bytes = region, bytes+region.bytes
		}
	}
}

// fetch needs no majority, since a digest proves its boundary whole.
func (b *boundaries) fetch(ctx context.Context, digests []string) (cache, error) {
	ask, fetched := thingsAsk{}, cache{}
	for _, digest := range slices.Compact(slices.Sorted(slices.Values(digests))) {
		p := record.PartitionOf(thingPrefix + digest)
		ask[p] = append(ask[p], thingPrefix+digest)
	}
	if len(ask) == 0 {
		return fetched, nil
	}
	parts, _, err := boundariesQuery.Ask(ctx, b.store, slices.Sorted(maps.Keys(ask)), true, ask)
	for _, packed := range slices.Concat(parts...) {
		g, _ := wkb.Unmarshal(packed) // one that is not whole stays lacking
		if polygons, ok := g.(orb.MultiPolygon); ok {
			fetched[digestOf(packed)] = indexed{geometry.NewRegion(polygons), len(packed)}
		}
	}
	return fetched, err
}

type thingsAsk map[record.Partition][]string

// Share keeps a request to one store's partitions.
func (ask thingsAsk) Share(parts []record.Partition) thingsAsk { return store.ShareOf(ask, parts) }

type packedBoundaries [][]byte

// ShowsHomeOnly implements store.Discreet.
func (packedBoundaries) ShowsHomeOnly() bool { return false }

var boundariesQuery = store.Query[thingsAsk, packedBoundaries]{
	Name: "areas/boundaries",
	Run: func(_ context.Context, shards []store.Shard, ask thingsAsk) (all packedBoundaries, _ error) {
		for _, shard := range shards {
			histories, err := shard.Histories(ask[shard.Partition])
			if err != nil {
				return nil, err
			}
			for thing, pieces := range histories {
				var packed []byte
				for _, piece := range slices.SortedFunc(slices.Values(pieces), func(a, b record.Record) int { return cmp.Compare(a.Seq, b.Seq) }) {
					packed = append(packed, piece.Value.Text...)
				}
				if thing == thingPrefix+digestOf(packed) {
					all = append(all, packed)
				}
			}
		}
		return all, nil
	},
}
