package store_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
)

// A mock is a member of the treaty with real keys, gateway, documents and clock,
// whose store tells its partners whatever the test has it say.
type mock struct {
	*network
	calls *http.ServeMux // in place of the store's own

	mu      sync.Mutex
	news    []store.Bulletin
	shelf   []block.Block
	fetches map[frontier.Log]int
	tooOld  bool                                                             // it sends no digest of its documents, as 46fe55e does not
	raw     func(w io.Writer)                                                // takes over a watch, if set
	serve   func(ctx context.Context, span frontier.Span, w io.Writer) error // takes over a fetch of what is not on the shelf, if set
}

func (w *world) mock(name string) *mock {
	m := &mock{network: w.found(name, 1), calls: http.NewServeMux(), fetches: map[frontier.Log]int{}}
	store.CallWatch.Handle(m.calls, m.watch)
	handleFetches(m.calls, m.fetch)
	m.intercept(m.calls)
	return m
}

func handleFetches(calls *http.ServeMux, serve func(context.Context, store.FetchRequest, io.Writer) error) {
	store.CallFetch.Handle(calls, serve)
	rpc.Stream[store.FetchRequest](route.UrgentCall).Handle(calls, serve)
}

// intercept has calls answer what it can of all that partners ask the network.
func (n *network) intercept(calls *http.ServeMux) {
	n.wrap = func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if h, pattern := calls.Handler(r); pattern != "" && r.Header.Get(route.CallerHeader) != "" {
				h.ServeHTTP(w, r.WithContext(rpc.WithCaller(r.Context(), rpc.Peer{Network: r.Header.Get(route.CallerHeader)})))
			} else {
				honest.ServeHTTP(w, r)
			}
		})
	}
}

// withMock boots a network of three stores that is linked to a mock.
func (w *world) withMock() (*network, *mock) {
	victim, m := w.found("norvale", 3), w.mock("tessaly")
	w.link(victim, m.network)
	w.boot()
	w.await(time.Minute, victim.imported(m.network, time.Time{}))
	return victim, m
}

func (m *mock) change(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f()
}

// push sends blocks in one bulletin.
func (m *mock) push(blocks ...block.Block) {
	m.change(func() { m.news = append(m.news, store.Bulletin{Blocks: blocks}) })
}

// offer announces spans, and serves any of the blocks that is asked for.
func (m *mock) offer(spans []frontier.Span, blocks ...block.Block) {
	for _, b := range blocks {
		spans = append(spans, b.Span)
	}
	m.change(func() { m.news, m.shelf = append(m.news, store.Bulletin{Offers: spans}), append(m.shelf, blocks...) })
}

func (m *mock) fetched(log frontier.Log) (n int) {
	m.change(func() { n = m.fetches[log] })
	return n
}

func (m *mock) watch(ctx context.Context, req store.WatchRequest, w io.Writer) error {
	w, err := m.stores[0].Store.Attest(ctx, req, w)
	if err != nil {
		return err
	}
	out, err := zstd.NewWriter(w, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	unwatched := func(s frontier.Span) bool { return !slices.Contains(req.Holding.Partitions, s.Log.Partition) }
	for told := 0; err == nil; {
		var news []store.Bulletin
		var raw func(io.Writer)
		var tooOld bool
		m.change(func() { news, told, raw, tooOld = slices.Clone(m.news[told:]), len(m.news), m.raw, m.tooOld })
		if !tooOld {
			_ = rpc.Send(out, m.stores[0].Board.GovernanceFor(rpc.Caller(ctx).Network)) // Flush reports it
		}
		if raw != nil {
			raw(out)
			return out.Close()
		}
		now, _ := m.stores[0].Keeper.Floor()
		for _, b := range append(news, store.Bulletin{At: store.Point{Era: now.Era, MS: now.Earliest}}) {
			b.Offers = slices.DeleteFunc(slices.Clone(b.Offers), unwatched)
			b.Blocks = slices.DeleteFunc(slices.Clone(b.Blocks), func(b block.Block) bool { return unwatched(b.Span) })
			_ = rpc.Send(out, b) // Flush reports it
		}
		if err = out.Flush(); !host.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
	return err
}

func (m *mock) fetch(ctx context.Context, req store.FetchRequest, w io.Writer) error {
	for _, span := range req.Spans {
		m.mu.Lock()
		m.fetches[span.Log]++
		shelf, serve := m.shelf, m.serve
		m.mu.Unlock()
		i := slices.IndexFunc(shelf, func(b block.Block) bool { return b.Span.Log == span.Log && b.Span.Range.Contains(span.Range) })
		var err error
		if i >= 0 {
			err = sendBlock(w, shelf[i])
		} else if serve != nil {
			err = serve(ctx, span, w)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func sendBlock(w io.Writer, b block.Block) error {
	h := store.FetchHeader{Block: b, Size: len(b.Body)}
	h.Block.Body = nil
	if err := rpc.Send(w, h); err != nil {
		return err
	}
	_, err := w.Write(b.Body)
	return err
}

// seal returns records of one partition as the block at a position of a log, under the network's key.
func (n *network) seal(life frontier.Life, from uint64, records ...record.Record) block.Block {
	log := frontier.Log{Origin: records[0].Teller.Network, Life: life, Partition: record.PartitionOf(records[0].Thing), Lane: frontier.Bulk}
	set := block.Sort(frontier.Span{Log: log, Range: frontier.Range{From: from, To: from + uint64(len(records))}}, slices.Clone(records))
	b := set.Pack()
	b.Seal, b.Positions = set.Sign(n.identity()), nil
	return b
}

// stillWorks checks that the victim takes a write, and imports an honest block
// about the thing, after which it counts exactly others more from the mock.
func (m *mock) stillWorks(victim *network, thing string, others int64) {
	m.Helper()
	own := victim.status().Observations[victim.name]
	victim.save(victim.report("crew", 2, "road/own", "open"))
	m.offer(nil, m.seal(frontier.Life(1000+m.seq), 0, m.report(fmt.Sprint("honest-", m.seq), 2, thing, "open")))
	m.await(time.Minute, victim.holds(counts{victim.name: own + 1, m.name: others + 1}))
}
