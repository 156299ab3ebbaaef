package store

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/time/rate"

	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/attest"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// callWatch is how another network follows some partitions: one zstd stream of
// bulletins. The first offers what the watcher may lack, and each later one
// brings what is new. Large spans are only offered, and come through callFetch,
// so that new reports never queue behind a backlog.
const callWatch rpc.Stream[watchRequest] = route.LiveCall

type watchRequest struct {
	Holding   holding
	Relay     []string // third networks to which the watcher has no link of its own
	Room      int64    // bytes a second of blocks to enclose, up to mostRoom; the rest are only offered
	Challenge []byte   // see package attest
	// Digests is always set. Release 46fe55e, which is refused, is known by leaving it out, and 1d8e3fed sends no digest without it.
	Digests bool `cbor:",omitempty"`
	// Shortfalls asks for a shortfall ahead of each bulletin for which it has changed. Release 1d8e3fed
	// does not, and learns only that those partitions have no point.
	Shortfalls bool `cbor:",omitempty"`
	// Site is the latest of the sender's network that the watcher knows of. An earlier one gives it nothing.
	Site uint64 `cbor:",omitempty"`
}

// A shortfall names the partitions of a watch that its store cannot serve now, because it
// is copying or refilling them or does not hold them. It stands until the next.
type shortfall struct{ Unserved []record.Partition }

// attested returns what the answer to a watcher's request is bound to.
func (req watchRequest) attested(watcher string) []byte {
	req.Digests, req.Shortfalls, req.Site = false, false, 0 // 1d8e3fed attests none of them, and a watcher is safe without
	return wire.MustMarshal([]any{watcher, req})
}

type bulletin struct {
	_      struct{} `cbor:",toarray"`
	Blocks []block.Block
	Bundle *block.Bundle // more blocks
	Offers []frontier.Span
	Sizes  []uint32 // about what each offer takes on a link, in sizeUnit
	// Opening means that the offers are of what was held when the watch began.
	Opening bool
	// Coming is what the next bulletin will bring or offer. It saves the first point a round trip.
	Coming []frontier.Span
	GapMS  uint32 // since the last bulletin was sent
	// At, unless zero, is a time before which all that the sender's network saved
	// in these partitions has been sent or offered, or is coming.
	At     point
	Except []record.Partition // of which At says nothing, since they have no majority or are not served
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
	sizeUnit    = 256
	// Whatever a bulletin holds is ahead of the next urgent report, so it is kept small.
	mostEnclosed = 64 << 10
	mostRoom     = 4 * mostEnclosed
	mostOffers   = threshold.MostOffers
)

// An export is the sending end of a watch.
type export struct {
	store *Store
	watchRequest
	// What the watcher has been told of, for each partition. Its own logs and
	// those that it gets directly are only mentioned now and then, in case it has lost any.
	prompt, rest []frontier.Frontier
	looked       []frontier.Frontier // what was offerable when prompt was last drawn from it
	room         *rate.Limiter
	state        *metadata.State // then
	restAt       time.Time
	served       partitionSet    // those whose first offers have been drawn up
	shortfall    shortfall       // as last told
	governance   uint64          // as last told
	opening      []frontier.Span // the first offers, while they take more than one bulletin
	recent       []frontier.Span // left out of those, to be enclosed next
}

func (e *export) isPrompt(log frontier.Log) bool {
	return isShared(log) && (e.store.isHome(log) || slices.Contains(e.Relay, log.Origin))
}

func (s *Store) serveWatch(ctx context.Context, req watchRequest, w io.Writer) error {
	if !req.Digests {
		return rpc.ErrTooOld
	}
	if err := req.Holding.check(); err != nil {
		return err
	}
	if state := s.Board.State(); state.Superseded() || req.Site > state.Site(s.home) {
		return fmt.Errorf("%w: %w", rpc.ErrUnavailable, metadata.ErrSuperseded)
	}
	w, err := attest.Answer(w, s.Identity, req.Challenge, req.attested(rpc.Caller(ctx).Network))
	if err != nil {
		return fmt.Errorf("%w: %w", rpc.ErrRefused, err)
	}
	out, err := zstd.NewWriter(w, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(watchWindow), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	room := min(max(req.Room, 0), mostRoom)
	e := &export{store: s, watchRequest: req, room: rate.NewLimiter(rate.Limit(room), int(min(room, mostEnclosed)))}
	for n, sent := 0, time.Now(); ; n++ {
		b, err := e.next(ctx)
		made := time.Now()
		if err = cmp.Or(err, s.unlessPaused(rpc.Caller(ctx).Network)); err != nil {
			return err
		}
		// A point vouches for the revocations that were made before it, too.
		if !s.lease.CurrentSince(made.Add(-s.Board.Lease())) {
			b.At, b.Except = point{}, nil
		}
		if err := e.tellGovernance(ctx, out); err != nil {
			return err
		}
		if err := e.tellShortfall(out); err != nil {
			return err
		}
		b.GapMS, sent = uint32(time.Since(sent).Milliseconds()), time.Now()
		if err := rpc.Send(out, b); err != nil {
			return err
		}
		if err := out.Flush(); err != nil {
			return err
		}
		if len(e.opening) > 0 {
			continue
		}
		// Each block costs a span on the link and a place on disk, so a busy stream waits to make them larger.
		gap := min(50*time.Millisecond+time.Duration(b.seals())*5*time.Millisecond, longestGap)
		limit := heartbeat
		if n == 0 || b.At == (point{}) {
			limit = 200 * time.Millisecond
		} else if stores := len(s.layout().Now.Stores); stores > peers.FewStores {
			// A large network has so many watches that each report would get a
			// bulletin, and so a barrier and three syncs, of its own.
			gap = max(gap, min(time.Duration(stores)*60*time.Millisecond, 2*longestGap))
		}
		if !e.waitForNews(ctx, gap, limit) {
			return ctx.Err()
		}
	}
}

// tellGovernance sends the digest of this store's documents, at first and whenever it has changed, so that the watcher takes them before the next bulletin.
func (e *export) tellGovernance(ctx context.Context, out io.Writer) error {
	was := e.governance
	if e.governance = e.store.Board.GovernanceFor(rpc.Caller(ctx).Network); e.governance == was {
		return nil
	}
	return rpc.Send(out, e.governance)
}

func (e *export) tellShortfall(out io.Writer) error {
	unserved := e.asked(func(p record.Partition) bool { return !e.served[p] })
	if !e.Shortfalls || slices.Equal(unserved, e.shortfall.Unserved) {
		return nil
	}
	e.shortfall = shortfall{unserved}
	return rpc.Send(out, e.shortfall)
}

// asked returns those of the watch's partitions that pass a test.
func (e *export) asked(test func(record.Partition) bool) []record.Partition {
	return slices.DeleteFunc(slices.Clone(e.Holding.Partitions), func(p record.Partition) bool { return !test(p) })
}

func (e *export) waitForNews(ctx context.Context, gap, limit time.Duration) bool {
	for start := time.Now(); host.Sleep(ctx, gap); gap = 50 * time.Millisecond {
		changed := e.store.ledger.Changed()
		if time.Since(start) >= limit {
			return true
		}
		for i, p := range e.Holding.Partitions {
			if e.served[p] && !e.store.frontier(p, isShared).Is(e.looked[i]) && len(e.store.frontier(p, e.isPrompt).Minus(e.prompt[i])) > 0 {
				return true
			}
		}
		pause(ctx, limit-time.Since(start), changed)
	}
	return false
}

// next returns the next bulletin. A partition is served from the moment that this store is ready for it, and until then
// holds up no other. If one ceases to be ready the watch ends, since what was offered of it may no longer be there.
func (e *export) next(ctx context.Context) (b bulletin, err error) {
	s := e.store
	l, losses := s.layout(), s.standing.lossCounts()
	ready := e.asked(func(p record.Partition) bool { return s.ready(l, p) })
	isReady := setOf(ready)
	unready := e.asked(func(p record.Partition) bool { return !isReady[p] })
	if len(ready) == 0 && len(unready) > 0 || slices.ContainsFunc(unready, func(p record.Partition) bool { return e.served[p] }) {
		return b, fmt.Errorf("%w: %s: %w", rpc.ErrUnavailable, s.name, errUnserved)
	}
	if len(e.opening) > 0 {
		return e.openingPage(b), nil
	}
	first := e.prompt == nil
	if first {
		e.prompt, e.rest = make([]frontier.Frontier, len(e.Holding.Partitions)), make([]frontier.Frontier, len(e.Holding.Partitions))
		e.looked = make([]frontier.Frontier, len(e.Holding.Partitions))
		s.freshenFloor(ctx)
	} else {
		// The first offers of those that join now follow this bulletin.
		unready = e.asked(func(p record.Partition) bool { return !e.served[p] })
	}
	// The order is the proof: read the clock, then meet a majority, then look.
	if now, ok := s.Keeper.Floor(); ok {
		if except, ok := s.confirm(ctx, l, ready); ok {
			b.At, b.Except = point{Era: now.Era, MS: now.Earliest}, append(except, unready...)
		}
	}
	offerable, unsaved := s.offerable(ctx, l, ready)
	if b.At != (point{}) {
		b.Except = append(b.Except, unsaved...)
	}
	opening, fresh, rest := e.look(offerable, rpc.Caller(ctx).Network)
	b.Offers = rest
	if err := e.enclose(&b, append(e.recent, fresh...)); err != nil {
		return b, err
	}
	if s.standing.lossCounts() != losses {
		return b, errNotReady(s.name)
	}
	if e.recent = nil; first {
		opening, e.recent = s.splitRecent(opening)
	}
	e.opening = s.ledger.Split(opening)
	slices.SortStableFunc(e.opening, byLane)
	if first {
		return e.openingPage(b), nil
	}
	return e.offer(b, s.ledger.Split(b.Offers)), nil
}

// look returns what the watcher has yet to be told of some partitions: the first offers of those that
// have not been served before, and of the others what is new in the prompt logs and, now and then, in the rest.
func (e *export) look(offerable map[record.Partition]frontier.Frontier, watcher string) (opening, fresh, rest []frontier.Span) {
	const restEvery = 10 * time.Second
	state, tellRest := e.store.Board.State(), time.Since(e.restAt) > restEvery
	if state != e.state { // it may withhold less
		e.state = state
		clear(e.looked)
	}
	if tellRest {
		e.restAt = time.Now()
	}
	for i, p := range e.Holding.Partitions {
		all, ready := offerable[p]
		if !ready || e.served[p] && !tellRest && all.Is(e.looked[i]) {
			continue
		}
		e.looked[i] = all
		all = all.Only(func(log frontier.Log) bool { return !state.Withholds(log.Origin, watcher) })
		prompt := all.Only(e.isPrompt)
		if e.served[p] {
			fresh = append(fresh, prompt.Minus(e.prompt[i])...)
		} else {
			opening = append(opening, all.Beyond(e.Holding.Summaries[i])...)
		}
		if tellRest || !e.served[p] {
			others := all.Only(func(log frontier.Log) bool { return !e.isPrompt(log) })
			if e.served[p] {
				rest = append(rest, others.Minus(e.rest[i])...)
			}
			e.rest[i] = others
		}
		e.prompt[i], e.served[p] = prompt, true
	}
	return opening, fresh, rest
}

// freshenFloor has the time confirmed, which an idle store last did seconds ago. A summary
// is asked for with a watch's first point, and has no other until all of it has crossed.
func (s *Store) freshenFloor(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	_, _ = s.Keeper.Now(ctx) // the old floor is still true
}

func byLane(x, y frontier.Span) int { return cmp.Compare(x.Log.Lane, y.Log.Lane) }

// confirm is barrier for as many of the partitions as have a majority. It returns the others.
func (s *Store) confirm(ctx context.Context, l layout, parts []record.Partition) (except []record.Partition, ok bool) {
	if s.barrier(ctx, l, parts) == nil {
		return nil, true
	}
	rest := s.withMajority(l, parts)
	except = slices.DeleteFunc(slices.Clone(parts), func(p record.Partition) bool { return slices.Contains(rest, p) })
	return except, len(rest) > 0 && len(except) > 0 && s.barrier(ctx, l, rest) == nil
}

// withMajority returns those of some partitions of which most replicas are believed to be at work.
func (s *Store) withMajority(l layout, parts []record.Partition) []record.Partition {
	return slices.DeleteFunc(slices.Clone(parts), func(p record.Partition) bool {
		return !s.hasMajority(l, p, func(peer *peers.Peer) bool { return !s.keeps(l, peer.Name, p) })
	})
}

// openingPage gives a bulletin the next of the first offers. It has a point only if nothing is left to tell.
func (e *export) openingPage(b bulletin) bulletin {
	n := min(len(e.opening), mostOffers)
	b, e.opening = e.offer(b, e.opening[:n]), e.opening[n:]
	if b.Opening = true; len(e.opening) > 0 {
		b.At, b.Except = point{}, nil
	} else if b.At != (point{}) {
		b.Coming = e.recent
	}
	return b
}

func (e *export) offer(b bulletin, spans []frontier.Span) bulletin {
	b.Offers = spans
	for _, span := range spans {
		b.Sizes = append(b.Sizes, uint32(min(e.store.ledger.Weigh(span)/sizeUnit+1, math.MaxUint32)))
	}
	return b
}

// enclose puts small home spans into a bulletin, urgent first, and offers the rest.
func (e *export) enclose(b *bulletin, fresh []frontier.Span) (err error) {
	now := time.Now()
	slices.SortStableFunc(fresh, byLane)
	for _, span := range fresh {
		size := e.store.ledger.Weigh(span)
		if !e.store.isHome(span.Log) || span.Len() >= logstore.SmallBlock || size > heavyBody || !e.room.AllowN(now, int(size)) {
			b.Offers = append(b.Offers, span)
			continue
		}
		blocks, err := e.store.ledger.ServeToTie(span)
		if err != nil {
			return err
		}
		for _, block := range blocks {
			b.Blocks = append(b.Blocks, forLink(block))
		}
	}
	b.Bundle, b.Blocks, err = block.Tie(b.Blocks, e.store.Identity)
	return err
}
