package gossip

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

const (
	// envoys is how many stores start an exchange when a link comes up. The first
	// does so at once. The rest only check its work, envoyGap apart, or all of them
	// would fetch the same documents.
	envoys   = 3
	envoyGap = 3 * time.Second
	// checkEvery is how often one of a network's stores compares sums with an idle partner.
	checkEvery = 20 * time.Second
	// maxNews bounds the documents queued for a partner. An exchange finds the rest.
	maxNews = 256
)

// post queues documents for partners, or for home under the name "".
func (b *Board) post(added []metadata.Held, to ...string) {
	shared := documentsOf(slices.DeleteFunc(slices.Clone(added), func(h metadata.Held) bool { return !h.Shared }))
	if len(shared) == 0 {
		return
	}
	b.mu.Lock()
	for _, name := range to {
		if name == "" || len(b.news[name]) < maxNews {
			b.news[name] = append(b.news[name], shared...)
		}
	}
	b.mu.Unlock()
	b.posted.Raise()
}

func (b *Board) takeNews(name string) []metadata.Document {
	b.mu.Lock()
	defer b.mu.Unlock()
	docs := b.news[name]
	delete(b.news, name)
	return docs
}

// meetPartners keeps one goroutine for each network that is or becomes a partner.
func (b *Board) meetPartners(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	met := map[string]bool{}
	for {
		changed := b.Changed()
		for _, partner := range b.State().Partners() {
			if !met[partner] {
				met[partner] = true
				wg.Go(func() { b.meet(ctx, partner) })
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// meet exchanges with a partner when a link comes up, when this store has news,
// and now and then in case both of those were missed.
func (b *Board) meet(ctx context.Context, partner string) {
	var (
		linked         []string
		due, different bool // an exchange is owed; and it will probably find a difference
		batch          int  // see manner
		wait           = firstRetry
	)
	check := time.NewTimer(b.untilCheck())
	defer check.Stop()
	for {
		rerouted, posted := b.c.Routes.Changed(), b.posted.Wait()
		gateways := b.c.Routes.Gateways(partner)
		if len(linked) == 0 && len(gateways) > 0 {
			if rank := b.rank(); rank == 0 {
				due, different = true, true
			} else if rank > 0 && rank < envoys {
				check.Reset(time.Duration(rank) * envoyGap)
			}
		}
		if linked = gateways; len(gateways) == 0 {
			wait = firstRetry
		} else if news := b.takeNews(partner); due || len(news) > 0 {
			to := b.c.Routes.Endpoint(gateways[rand.N(len(gateways))], partner, "")
			first := b.rank() == 0
			how := manner{news: news, detail: different && len(news) == 0, batch: batch, givesOnce: true, leads: first, yields: !first}
			if err := b.exchange(ctx, to, peer{partner: partner}, how); err != nil {
				b.c.Log.Debug("exchange of documents failed", "partner", partner, "error", err)
				due, batch = true, waryBatch
				if !b.pause(ctx, wait, rerouted) {
					return
				}
				wait = min(2*wait, checkEvery)
				continue
			}
			due, different, batch, wait = false, false, 0, firstRetry
		}
		select {
		case <-rerouted:
		case <-posted:
		case <-check.C:
			if !due && len(linked) > 0 {
				due, batch = true, fewDocuments // another store may be fetching the same
			}
			check.Reset(b.untilCheck())
		case <-ctx.Done():
			return
		}
	}
}

// Tell returns once a store of a partner has been given some shared documents.
func (b *Board) Tell(ctx context.Context, partner string, docs []metadata.Document) error {
	gateways := b.c.Routes.Gateways(partner)
	if len(gateways) == 0 {
		return fmt.Errorf("%w: no link", rpc.ErrUnavailable)
	}
	_, err := exchangeCall.Call(ctx, b.c.Routes.Endpoint(gateways[rand.N(len(gateways))], partner, ""), message{Documents: docs})
	return err
}

// pause is host.Sleep, cut short when the routes change.
func (b *Board) pause(ctx context.Context, d time.Duration, rerouted <-chan struct{}) bool {
	select {
	case <-rerouted:
		return host.Sleep(ctx, time.Millisecond)
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

func (b *Board) homeStores() []placement.Node {
	if m := b.State().Map(b.c.Identity.Network); m != nil {
		return m.Stores
	}
	return nil
}

// untilCheck grows with the number of stores, so the link's cost does not.
func (b *Board) untilCheck() time.Duration {
	return jitter(checkEvery * time.Duration(max(len(b.homeStores()), 1)))
}

// rank returns this store's place in the map, or -1.
func (b *Board) rank() int {
	return slices.IndexFunc(b.homeStores(), func(n placement.Node) bool { return n.Name == b.c.Identity.Node })
}
