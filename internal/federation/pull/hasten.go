package pull

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// callHasten has a replica, or a relay, put a partition's history first. It answers once no summary stands there.
const callHasten rpc.Method[record.Partition, bool] = "store/hasten"

const (
	// longestHaste is about what a partition's history takes on a link of 1 Mbit/s, and is within a client's patience.
	longestHaste = 20 * time.Second
	// hasteLasts leaves the fetch going for whoever asks again.
	hasteLasts = time.Minute
)

// AwaitRecords fetches the records that a summary stands in for, of a thing's partition, ahead of
// all other history. It returns when they have come, or when they cannot be had in good time.
func (pl *Puller) AwaitRecords(ctx context.Context, thing string) {
	pl.awaitRecords(ctx, record.PartitionOf(thing))
}

func (pl *Puller) awaitRecords(ctx context.Context, p record.Partition) {
	var replicas errgroup.Group
	for _, name := range pl.Peers.Layout().Now.Replicas(p) {
		replicas.Go(func() error {
			_, err := peers.Ask(ctx, pl.Peers.Get(name), (*peers.Peer).Stalled, callHasten, pl.serveHasten, p)
			return err
		})
	}
	_ = replicas.Wait() // the answer says what it rests on
}

func (pl *Puller) servePartnerHasten(ctx context.Context, p record.Partition) (bool, error) {
	if err := pl.Verifier.LinkOpen(rpc.Caller(ctx).Network); err != nil {
		return false, err
	}
	pl.awaitRecords(ctx, p)
	return true, nil
}

func (pl *Puller) serveHasten(ctx context.Context, p record.Partition) (done bool, _ error) {
	const poll = 100 * time.Millisecond
	for start := time.Now(); ; {
		done = true
		for origin := range pl.Summaries.Origins {
			if key := (summarysync.Key{Origin: origin, Partition: p}); pl.Summaries.Chain(key) != nil && pl.hasten(key) {
				done = false
			}
		}
		if done || time.Since(start) > longestHaste || !host.Pause(ctx, poll, nil) {
			return done, nil
		}
	}
}

// hasten puts a partition first on each link that can bring an origin's records, and reports whether any can.
func (pl *Puller) hasten(key summarysync.Key) (can bool) {
	relayed := slices.Contains(pl.Catalog.Unlinked(), key.Origin)
	pl.importers.Range(func(partner, v any) bool {
		if im := v.(*importer); (relayed || partner == key.Origin) && len(pl.Routes.Gateways(im.partner)) > 0 {
			// The relay may lack them too. It is asked once, so that relays do not ask each other for ever.
			if can = true; im.hasten(key.Partition) && relayed {
				go pl.hastenRelay(summarysync.Key{Origin: im.partner, Partition: key.Partition})
			}
		}
		return true
	})
	return can
}

func (pl *Puller) hastenRelay(at summarysync.Key) {
	ctx, cancel := context.WithTimeout(pl.ctx, 2*longestHaste)
	defer cancel()
	if next, ok := pl.Fetcher.WayTo(at, nil, pl.Peers.Layout().Index(pl.name)); ok {
		_, _ = callHasten.Call(ctx, pl.Fetcher.Endpoint(next), at.Partition) // each replica asks
	}
}

// hasten reports whether the partition was not hastened already.
func (im *importer) hasten(p record.Partition) (anew bool) {
	im.mu.Lock()
	defer im.mu.Unlock()
	now := time.Now()
	if anew = now.After(im.shares[p].hastened); anew {
		im.shares[p].hastened = now.Add(hasteLasts)
		im.summarise()
		im.wake.Raise()
	}
	return anew
}
