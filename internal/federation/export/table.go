package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/tables"
	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// A making is the last table that a partner asked this store for.
type making struct {
	request uint64 // its hash
	began   time.Time
	done    chan struct{}
	news    fetch.TableNews
}

// answers reports whether the making is of a request, and so recent that its answer may have been lost on the way.
func (m *making) answers(request uint64) bool {
	return m.request == request && time.Since(m.began) < 2*fetch.LongestMaking
}

func (x *Server) exportKey(ctx context.Context, name tables.Name) tables.Key {
	partner := rpc.Caller(ctx).Network
	return tables.Key{Origin: x.home, Importer: partner, Name: name, Withheld: strings.Join(x.Board.State().Sharing().Withheld(x.home, partner), "/")}
}

// mayExportTable holds a table to the same terms as the records that it describes.
func (x *Server) mayExportTable(ctx context.Context) error {
	partner := rpc.Caller(ctx).Network
	if x.Board.State().Withholds(x.home, partner) {
		return tables.ErrNotHeld
	}
	return x.Replica.MayServe(partner)
}

func (x *Server) serveMakeTable(ctx context.Context, req fetch.TableRequest, w io.Writer) error {
	if len(req.Spans) > fetch.MostTableSpans || slices.ContainsFunc(req.Spans, func(span frontier.Span) bool {
		return !span.Valid() || !span.Log.Lane.Shared() || span.Log.Origin != x.home
	}) {
		return fmt.Errorf("%w: at most %d spans, all of this network's shared lanes", rpc.ErrRefused, fetch.MostTableSpans)
	}
	if err := x.mayExportTable(ctx); err != nil {
		return err
	}
	key := x.exportKey(ctx, tables.Name{}) // first, so that a rule which comes meanwhile voids the table
	req.Spans = slices.DeleteFunc(req.Spans, func(span frontier.Span) bool { return !x.gives(ctx, span) })
	m, err := x.startTable(key, req)
	if err != nil {
		return err
	}
	for {
		if !host.Pause(ctx, watch.Heartbeat, m.done) {
			return ctx.Err()
		}
		select {
		case <-m.done:
			return rpc.Send(w, m.news)
		default:
			if err := rpc.Send(w, fetch.TableNews{}); err != nil {
				return err
			}
		}
	}
}

// startTable begins to make a table, unless it is the one last asked for. A store makes one at a time.
func (x *Server) startTable(key tables.Key, req fetch.TableRequest) (*making, error) {
	m := &making{request: xxh3.Hash(wire.MustMarshal(req)), began: time.Now(), done: make(chan struct{})}
	if last, ok := x.makings.Load(key.Importer); ok && last.(*making).answers(m.request) {
		return last.(*making), nil
	}
	if !x.making.TryLock() {
		return nil, fmt.Errorf("%w: %s is making another table", rpc.ErrOverloaded, x.name)
	}
	x.makings.Store(key.Importer, m)
	go func() {
		defer close(m.done)
		defer x.making.Unlock()
		t, paysFrom, err := x.makeTable(req)
		if err == nil {
			key.Name, m.news = t.Name, fetch.TableNews{Name: t.Name, PaysFrom: paysFrom}
			err = x.Tables.Put(key, t)
		}
		if err != nil {
			m.news = fetch.TableNews{Declined: err.Error()}
			return
		}
		x.Tables.Announce(key)
	}()
	return m, nil
}

// makeTable reads the spans, here or at their replicas. What cannot be read in time is left out.
func (x *Server) makeTable(req fetch.TableRequest) (_ *tables.Table, paysFrom int, _ error) {
	if err := x.Budget.Room(); err != nil {
		return nil, 0, err
	}
	ctx, cancel := context.WithTimeout(x.ctx, fetch.LongestMaking)
	defer cancel()
	maker := tables.NewMaker(x.home, min(req.Memory, x.Tables.Limit))
	l, logs := x.Peers.Layout(), frontier.Of(req.Spans)
	var readers errgroup.Group
	var taken atomic.Int64
	for reader := range x.Cores {
		// Half take turns with a summary's pieces, since behind its judging the table would be late. The rest use what is left.
		work := [...]frontier.Lane{frontier.Urgent, frontier.Bulk}[reader%2]
		readers.Go(func() (err error) {
			for n := taken.Add(1); n <= int64(len(logs)); n = taken.Add(1) {
				err = cmp.Or(x.teach(ctx, l, maker, logs[n-1].Held.Spans(logs[n-1].Log), work), err)
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		x.Log.Debug("make a table of sources", "error", err)
	}
	return maker.Finish(x.name, fetch.TinyBlock)
}

// teach gives a maker the records of some spans of one partition, from this store if it is a replica.
func (x *Server) teach(ctx context.Context, l peers.Layout, maker *tables.Maker, spans []frontier.Span, work frontier.Lane) (err error) {
	p := spans[0].Log.Partition
	if !x.Replica.Round().Ready(p) {
		for _, name := range l.Now.Replicas(p) {
			if name == x.name || x.Peers.Get(name).Dead() {
				continue
			}
			if err = x.Fetcher.BlocksBy(ctx, fetch.CallVisible, x.Peers.Get(name).Endpoint(), spans, nil, nil, func(blocks []block.Block) (err error) {
				defer x.Core(work)()
				for _, b := range blocks {
					err = errors.Join(err, maker.Add(b))
				}
				return err
			}); err == nil {
				break
			}
		}
		return err
	}
	for _, span := range x.Ledger.Split(spans) {
		if err := ctx.Err(); err != nil {
			return err
		}
		done := x.Core(work)
		err = x.Ledger.Replay(span, func(part frontier.Span, things logstore.Things) error {
			return maker.AddRecords(part, things, func() (block.Block, error) { return x.firstBlockOf(part) })
		})
		if done(); err != nil {
			return err
		}
	}
	return nil
}

func (x *Server) firstBlockOf(span frontier.Span) (block.Block, error) {
	blocks, err := x.Ledger.Serve(span, false)
	if len(blocks) == 0 {
		return block.Block{}, errors.Join(err, fmt.Errorf("%s is no longer held", span))
	}
	return blocks[0], nil
}

// serveTableParts answers a fetch with some parts of a table, one after another.
func (x *Server) serveTableParts(ctx context.Context, req fetch.Request, w io.Writer) error {
	if err := x.mayExportTable(ctx); err != nil {
		return err
	}
	t, err := x.Tables.Obtain(x.exportKey(ctx, *req.Table), req.Table.Maker)
	if err != nil {
		return err
	}
	if len(req.TableParts) > t.Parts() || slices.Min(req.TableParts) < 0 || slices.Max(req.TableParts) >= t.Parts() {
		return fmt.Errorf("%w: the table has %d parts", rpc.ErrRefused, t.Parts())
	}
	for _, i := range req.TableParts {
		if _, err := w.Write(tables.Part(t.Packed, i)); err != nil {
			return err
		}
	}
	return nil
}

// recoder returns what recodes the blocks of a partner's fetch, against the table that it names, if any.
func (x *Server) recoder(ctx context.Context, req fetch.Request) (func(*block.Block) error, error) {
	if req.Table == nil {
		return func(*block.Block) error { return nil }, nil
	}
	t, err := x.Tables.Obtain(x.exportKey(ctx, *req.Table), req.Table.Maker)
	if err != nil {
		return nil, err
	}
	return func(b *block.Block) error {
		// A body of which much has crossed as it is stored goes on so.
		if b.Span.Len() < fetch.TinyBlock || req.Resume[xxh3.Hash(b.Body)] > len(b.Body)/4 {
			return nil
		}
		// The link waits for this, so it goes ahead of work that does not hold the link up.
		defer x.Core(frontier.Urgent)()
		return t.Recode(b)
	}, nil
}
