package store

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"entente/internal/block"
	"entente/internal/frontier"
	"entente/internal/host"
	"entente/internal/ledger"
	"entente/internal/record"
	"entente/internal/route"
	"entente/internal/rpc"
)

// callWatch is how another network follows some partitions: one zstd stream of
// bulletins. The first offers what the watcher may lack, and each later one
// brings what is new. Large spans are only offered, and come through callFetch,
// so that new reports never queue behind a backlog.
const callWatch rpc.Stream[watchRequest] = route.LiveCall

type watchRequest struct {
	Holding holding
	Relay   []string // third networks to which the watcher has no link of its own
}

type bulletin struct {
	_      struct{} `cbor:",toarray"`
	Blocks []block.Block
	Bundle *block.Bundle // more blocks
	Offers []frontier.Span
	// At, unless zero, is a time before which all that the sender's network saved
	// in these partitions has been sent or offered.
	At point
}

func (b *bulletin) seals() int {
	if b.Bundle == nil {
		return len(b.Blocks)
	}
	return len(b.Blocks) + len(b.Bundle.Blocks)
}

const (
	heartbeat   = 2500 * time.Millisecond
	longestGap  = 500 * time.Millisecond
	watchWindow = 1 << 20
)

// An export is the sending end of a watch.
type export struct {
	store *Store
	watchRequest
	// What the watcher has been told of, for each partition. Its own logs and
	// those that it gets directly are only mentioned now and then, in case it has lost any.
	prompt, rest []frontier.Frontier
	restAt       time.Time
	recent       []frontier.Span // left out of the first bulletin, to be enclosed in the second
}

func (e *export) isPrompt(log frontier.Log) bool {
	return isShared(log) && (e.store.isHome(log) || slices.Contains(e.Relay, log.Origin))
}

func (s *Store) serveWatch(ctx context.Context, req watchRequest, w io.Writer) error {
	if err := req.Holding.check(); err != nil {
		return err
	}
	out, err := zstd.NewWriter(w, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(watchWindow), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	e := &export{store: s, watchRequest: req}
	for n := 0; ; n++ {
		b, err := e.next(ctx)
		if err = cmp.Or(err, s.unlessPaused(rpc.Caller(ctx).Network)); err != nil {
			return err
		}
		if err := rpc.Send(out, b); err != nil {
			return err
		}
		if err := out.Flush(); err != nil {
			return err
		}
		// Each block costs a signature, so a busy stream waits to make them larger.
		gap := min(50*time.Millisecond+time.Duration(b.seals())*5*time.Millisecond, longestGap)
		limit := heartbeat
		if n == 0 || b.At == (point{}) {
			limit = 200 * time.Millisecond
		} else if stores := len(s.layout().now.Stores); stores > fewStores {
			// A large network has so many watches that each report would get a
			// bulletin, and so a barrier and three syncs, of its own.
			gap = max(gap, min(time.Duration(stores)*60*time.Millisecond, 2*longestGap))
		}
		if !e.waitForNews(ctx, gap, limit) {
			return ctx.Err()
		}
	}
}

func (e *export) waitForNews(ctx context.Context, gap, limit time.Duration) bool {
	for start := time.Now(); host.Sleep(ctx, gap); gap = 50 * time.Millisecond {
		changed := e.store.ledger.Changed()
		if time.Since(start) >= limit {
			return true
		}
		for i, p := range e.Holding.Partitions {
			if len(e.store.frontier(p, e.isPrompt).Minus(e.prompt[i])) > 0 {
				return true
			}
		}
		pause(ctx, limit-time.Since(start), changed)
	}
	return false
}

func (e *export) next(ctx context.Context) (b bulletin, err error) {
	const restEvery = 10 * time.Second
	s, parts := e.store, e.Holding.Partitions
	l, losses := s.layout(), s.standing.lossCounts()
	if slices.ContainsFunc(parts, func(p record.Partition) bool { return !s.ready(l, p) }) {
		return b, errNotReady(s.name)
	}
	// The order is the proof: read the clock, then meet a majority, then look.
	if now, ok := s.Keeper.Floor(); ok && s.barrier(ctx, l, parts) == nil {
		b.At = point{Era: now.Era, MS: now.Earliest}
	}
	first, tellRest := e.prompt == nil, time.Since(e.restAt) > restEvery
	if first {
		e.prompt, e.rest = make([]frontier.Frontier, len(parts)), make([]frontier.Frontier, len(parts))
	}
	fresh := e.recent
	e.recent = nil
	for i, p := range parts {
		shared := s.frontier(p, isShared)
		prompt := shared.Only(e.isPrompt)
		if first {
			b.Offers = append(b.Offers, shared.Beyond(e.Holding.Summaries[i])...)
		} else {
			fresh = append(fresh, prompt.Minus(e.prompt[i])...)
		}
		if e.prompt[i] = prompt; tellRest {
			rest := shared.Only(func(log frontier.Log) bool { return !e.isPrompt(log) })
			if !first {
				b.Offers = append(b.Offers, rest.Minus(e.rest[i])...)
			}
			e.rest[i], e.restAt = rest, time.Now()
		}
	}
	if first {
		if b.Offers, e.recent = s.splitRecent(b.Offers); len(e.recent) > 0 {
			b.At = point{}
		}
	}
	if err := e.enclose(&b, fresh); err != nil {
		return b, err
	}
	if s.standing.lossCounts() != losses {
		return b, errNotReady(s.name)
	}
	b.Offers = s.ledger.Split(b.Offers)
	return b, nil
}

// enclose puts small home spans into a bulletin, urgent first, and offers the rest.
func (e *export) enclose(b *bulletin, fresh []frontier.Span) (err error) {
	room := 2 << 20
	slices.SortStableFunc(fresh, func(x, y frontier.Span) int { return int(x.Log.Lane) - int(y.Log.Lane) })
	for _, span := range fresh {
		if !e.store.isHome(span.Log) || span.Len() >= ledger.SmallBlock || room <= 0 {
			b.Offers = append(b.Offers, span)
			continue
		}
		blocks, err := e.store.ledger.Serve(span, true)
		if err != nil {
			return err
		}
		for _, block := range blocks {
			b.Blocks, room = append(b.Blocks, forLink(block)), room-len(block.Body)
		}
	}
	b.Bundle, b.Blocks, err = block.Tie(b.Blocks)
	return err
}
