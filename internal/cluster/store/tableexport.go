package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/federation/tables"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// callMakeTable asks one of a partner's stores for a table of the sources in some of
// its spans. The answer is a tableNews every heartbeat, zero until the table is made.
// A caller whose link broke asks again, and finds the work under way or done.
const callMakeTable rpc.Stream[tableRequest] = "store/make-table"

type tableRequest struct {
	Spans  []frontier.Span
	Memory int // the most that the caller can give the table
}

type tableNews struct {
	Name     tables.Name
	PaysFrom int    // the fewest records that have to cross with it
	Declined string `cbor:",omitempty"`
}

const (
	mostTableSpans = 1 << 14
	longestMaking  = 2 * time.Minute
)

// A making is the last table that a partner asked this store for.
type making struct {
	request uint64 // its hash
	began   time.Time
	done    chan struct{}
	news    tableNews
}

// answers reports whether the making is of a request, and so recent that its answer may have been lost on the way.
func (m *making) answers(request uint64) bool {
	return m.request == request && time.Since(m.began) < 2*longestMaking
}

func (s *Store) exportKey(ctx context.Context, name tables.Name) tables.Key {
	return tables.Key{Origin: s.home, Importer: rpc.Caller(ctx).Network, Name: name}
}

// mayExportTable holds a table to the same terms as the records that it describes.
func (s *Store) mayExportTable(ctx context.Context) error {
	partner := rpc.Caller(ctx).Network
	if s.Board.State().Withholds(s.home, partner) {
		return errNoTable
	}
	return s.unlessPaused(partner)
}

func (s *Store) serveMakeTable(ctx context.Context, req tableRequest, w io.Writer) error {
	if len(req.Spans) > mostTableSpans || slices.ContainsFunc(req.Spans, func(span frontier.Span) bool {
		return !span.Valid() || !isShared(span.Log) || !s.isHome(span.Log)
	}) {
		return fmt.Errorf("%w: at most %d spans, all of this network's shared lanes", rpc.ErrRefused, mostTableSpans)
	}
	if err := s.mayExportTable(ctx); err != nil {
		return err
	}
	m, err := s.startTable(s.exportKey(ctx, tables.Name{}), req)
	if err != nil {
		return err
	}
	for {
		if !host.Pause(ctx, heartbeat, m.done) {
			return ctx.Err()
		}
		select {
		case <-m.done:
			return rpc.Send(w, m.news)
		default:
			if err := rpc.Send(w, tableNews{}); err != nil {
				return err
			}
		}
	}
}

// startTable begins to make a table, unless it is the one last asked for. A store makes one at a time.
func (s *Store) startTable(key tables.Key, req tableRequest) (*making, error) {
	m := &making{request: xxh3.Hash(wire.MustMarshal(req)), began: time.Now(), done: make(chan struct{})}
	if last, ok := s.recoding.makings.Load(key.Importer); ok && last.(*making).answers(m.request) {
		return last.(*making), nil
	}
	if !s.recoding.making.TryLock() {
		return nil, fmt.Errorf("%w: %s is making another table", rpc.ErrOverloaded, s.name)
	}
	s.recoding.makings.Store(key.Importer, m)
	go func() {
		defer close(m.done)
		defer s.recoding.making.Unlock()
		t, paysFrom, err := s.makeTable(req)
		if err == nil {
			key.Name, m.news = t.Name, tableNews{Name: t.Name, PaysFrom: paysFrom}
			err = s.recoding.cache.Put(key, t)
		}
		if err != nil {
			m.news = tableNews{Declined: err.Error()}
			return
		}
		s.announceTable(key)
	}()
	return m, nil
}

// makeTable reads the spans, here or at their replicas. What cannot be read in time is left out.
func (s *Store) makeTable(req tableRequest) (_ *tables.Table, paysFrom int, _ error) {
	if err := s.Budget.Room(); err != nil {
		return nil, 0, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, longestMaking)
	defer cancel()
	maker := tables.NewMaker(s.home, min(req.Memory, s.recoding.cache.Limit))
	l, logs := s.layout(), frontier.Of(req.Spans)
	var readers errgroup.Group
	var taken atomic.Int64
	for reader := range s.bulkCores() {
		// Half take turns with a summary's pieces, since behind its judging the table would be late. The rest use what is left.
		work := [...]precedence{urgentWork, bulkWork}[reader%2]
		readers.Go(func() (err error) {
			for n := taken.Add(1); n <= int64(len(logs)); n = taken.Add(1) {
				err = cmp.Or(s.teach(ctx, l, maker, logs[n-1].Held.Spans(logs[n-1].Log), work), err)
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		s.Log.Debug("make a table of sources", "error", err)
	}
	return maker.Finish(s.name, tinyBlock)
}

// teach gives a maker the records of some spans of one partition, from this store if it is a replica.
func (s *Store) teach(ctx context.Context, l layout, maker *tables.Maker, spans []frontier.Span, work precedence) (err error) {
	p := spans[0].Log.Partition
	if !s.ready(l, p) {
		for _, name := range l.Now.Replicas(p) {
			if name == s.name || s.peer(name).Dead() {
				continue
			}
			if err = s.fetch(ctx, s.peer(name).Endpoint(), spans, func(blocks []block.Block) (err error) {
				defer s.cores.takeFor(work)()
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
	for _, span := range s.ledger.Split(spans) {
		if err := ctx.Err(); err != nil {
			return err
		}
		done := s.cores.takeFor(work)
		err = s.ledger.Replay(span, func(part frontier.Span, things logstore.Things) error {
			return maker.AddRecords(part, things, func() (block.Block, error) { return s.firstBlockOf(part) })
		})
		if done(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) firstBlockOf(span frontier.Span) (block.Block, error) {
	blocks, err := s.ledger.Serve(span, false)
	if len(blocks) == 0 {
		return block.Block{}, errors.Join(err, fmt.Errorf("%s is no longer held", span))
	}
	return blocks[0], nil
}

// serveTableParts answers a fetch with some parts of a table, one after another.
func (s *Store) serveTableParts(ctx context.Context, req fetchRequest, w io.Writer) error {
	if err := s.mayExportTable(ctx); err != nil {
		return err
	}
	t, err := s.table(s.exportKey(ctx, *req.Table), req.Table.Maker)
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
func (s *Store) recoder(ctx context.Context, req fetchRequest) (func(*block.Block) error, error) {
	if req.Table == nil {
		return func(*block.Block) error { return nil }, nil
	}
	t, err := s.table(s.exportKey(ctx, *req.Table), req.Table.Maker)
	if err != nil {
		return nil, err
	}
	return func(b *block.Block) error {
		// A body of which much has crossed as it is stored goes on so.
		if b.Span.Len() < tinyBlock || req.Resume[xxh3.Hash(b.Body)] > len(b.Body)/4 {
			return nil
		}
		// The link waits for this, so it goes ahead of work that does not hold the link up.
		defer s.cores.take(frontier.Urgent)()
		return t.Recode(b)
	}, nil
}
