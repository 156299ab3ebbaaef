package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/time/rate"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/attest"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/schedlag"
	"example.org/entente/internal/storage/logstore"
)

// ErrUnserved means that another replica should be asked.
var ErrUnserved = errors.New("it is copying or refilling some partition that was asked for, or does not hold it")

func isShared(log frontier.Log) bool { return log.Lane.Shared() }

// An export is the sending end of a watch.
type export struct {
	Exporter
	watcher string
	Request
	// What the watcher has been told of, for each partition. Its own logs and
	// those that it gets directly are only mentioned now and then, in case it has lost any.
	prompt, rest []frontier.Frontier
	looked       []frontier.Frontier // what was offerable when prompt was last drawn from it
	rules        *sharing.Rules      // under which that was done
	room         *rate.Limiter
	restAt       time.Time
	served       [record.Partitions]bool // those whose first offers have been drawn up
	uncopied     [record.Partitions]bool // those with mixed logs that cannot even be named
	unconfirmed  record.PartitionSet     // in the last edition
	shortfall    shortfall               // as last told
	governance   uint64                  // as last told
	opening      []frontier.Span         // the first offers, while they take more than one bulletin
	recent       []frontier.Span         // left out of those, to be enclosed next
	waiting      *subscriber             // from one bulletin until it has the edition for the next
	retracted    bool                    // something that it has offered has been recalled
}

func (e *export) isPrompt(log frontier.Log) bool {
	return isShared(log) && (log.Origin == e.Logs.Home || slices.Contains(e.Relay, log.Origin))
}

// Serve answers a watcher's request, whose Holding has been checked, until ctx ends or it fails.
func (x Exporter) Serve(ctx context.Context, watcher string, req Request, w io.Writer) error {
	w, err := attest.Answer(w, x.Identity, req.Challenge, req.Attested(watcher))
	if err != nil {
		return fmt.Errorf("%w: %w", rpc.ErrRefused, err)
	}
	out, err := zstd.NewWriter(w, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(window), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
	if err != nil {
		return err
	}
	room := min(max(req.Room, 0), MostRoom)
	e := &export{Exporter: x, watcher: watcher, Request: req, room: rate.NewLimiter(rate.Limit(room), int(min(room, mostEnclosed)))}
	defer func() { x.Press.unsubscribe(e.waiting) }()
	for n, began, sent := 0, time.Now(), time.Now(); ; n++ {
		b, err := e.next(ctx)
		// This comes second, since a point also vouches for the revocations that were made before it.
		if err = cmp.Or(err, x.Replica.MayServe(watcher), e.unlessRetracted(began)); err != nil {
			return err
		}
		if err := e.heedRules(&b); err != nil {
			return err
		}
		if err := e.tellGovernance(out); err != nil {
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
		gap := min(shortestGap+time.Duration(b.seals())*5*time.Millisecond, longestGap)
		limit := Heartbeat
		if n == 0 || b.At == (watermark.Point{}) {
			limit = 200 * time.Millisecond
		} else if stores := x.Replica.Stores(); stores > peers.FewStores {
			// A large network has so many watches that each report would get a
			// bulletin, and so a barrier and three syncs, of its own.
			gap = max(gap, min(time.Duration(stores)*60*time.Millisecond, 2*longestGap))
		}
		// Each report costs a bulletin for every partner. Together those get about the time that one partner's would, and less of it when the store is short.
		gap = max(gap, schedlag.Stretch(min(time.Duration(x.Replica.Partners())*shortestGap, longestGap), limit))
		if e.waitForNews(ctx, gap, limit); ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// tellGovernance sends the digest of this store's documents, at first and whenever it has changed, so that the watcher takes them before the next bulletin.
func (e *export) tellGovernance(out io.Writer) error {
	was := e.governance
	if e.governance = e.Replica.Governance(e.watcher); e.governance == was {
		return nil
	}
	return rpc.Send(out, e.governance)
}

func (e *export) tellShortfall(out io.Writer) error {
	unserved := e.asked(func(p record.Partition) bool { return !e.served[p] || e.unconfirmed[p] })
	crowded := schedlag.Crowded()
	if slices.Equal(unserved, e.shortfall.Unserved) && crowded == e.shortfall.Crowded {
		return nil
	}
	e.shortfall = shortfall{unserved, crowded}
	return rpc.Send(out, e.shortfall)
}

// asked returns those of the watch's partitions that pass a test.
func (e *export) asked(test func(record.Partition) bool) []record.Partition {
	return slices.DeleteFunc(slices.Clone(e.Holding.Partitions), func(p record.Partition) bool { return !test(p) })
}

// waitForNews also returns if, after half of the gap, another watch begins an edition that this one can share. So they fall into step.
func (e *export) waitForNews(ctx context.Context, gap, limit time.Duration) {
	ctx, wake := context.WithCancel(ctx)
	defer wake()
	e.waiting = &subscriber{parts: e.Holding.Partitions, from: time.Now().Add(gap / 2), wake: wake}
	e.Press.subscribe(e.waiting)
	for start := time.Now(); host.Sleep(ctx, gap); gap = shortestGap {
		changed := e.Logs.Changed()
		if time.Since(start) >= limit {
			return
		}
		for i, p := range e.Holding.Partitions {
			if e.served[p] && !e.Logs.View(p, isShared).Is(e.looked[i]) && len(e.Logs.Visible(p, e.isPrompt).Minus(e.prompt[i])) > 0 {
				return
			}
		}
		select {
		case <-changed:
		case <-time.After(limit - time.Since(start)):
		case <-ctx.Done():
		}
	}
}

// next returns the next bulletin. A partition is served from the moment that this store is ready for it, and until then
// holds up no other. If one ceases to be ready the watch ends, since what was offered of it may no longer be there.
func (e *export) next(ctx context.Context) (b Bulletin, err error) {
	round := e.Replica.Round()
	ready := e.asked(round.Ready)
	unready := e.asked(func(p record.Partition) bool { return !slices.Contains(ready, p) })
	if len(ready) == 0 && len(unready) > 0 || slices.ContainsFunc(unready, func(p record.Partition) bool { return e.served[p] }) {
		return b, fmt.Errorf("%w: %s: %w", rpc.ErrUnavailable, e.Name, ErrUnserved)
	}
	if len(e.opening) > 0 {
		return e.openingPage(b), nil
	}
	first := e.prompt == nil
	if first {
		e.prompt, e.rest = make([]frontier.Frontier, len(e.Holding.Partitions)), make([]frontier.Frontier, len(e.Holding.Partitions))
		e.looked = make([]frontier.Frontier, len(e.Holding.Partitions))
		e.Replica.ConfirmTime(ctx)
	} else {
		// The first offers of those that join now follow this bulletin.
		unready = e.asked(func(p record.Partition) bool { return !e.served[p] })
	}
	ed, err := e.edition(ctx, round, ready)
	if err != nil {
		return b, err
	}
	e.unconfirmed = ed.unconfirmed
	opening, fresh, rest := e.look(ed, record.SetOf(ready))
	if b.At, b.Except = ed.pointFor(ready); b.At != (watermark.Point{}) {
		owed := record.SetOf(ed.creditors[e.watcher])
		b.Except = slices.Concat(b.Except, unready, e.asked(func(p record.Partition) bool { return e.uncopied[p] || e.unconfirmed[p] || owed[p] }))
	}
	b.Offers = rest
	if err := e.enclose(&b, ed, append(e.recent, fresh...)); err != nil {
		return b, err
	}
	if err := cmp.Or(ed.round.Intact(), round.Intact()); err != nil {
		return b, err
	}
	if e.recent = nil; first {
		opening, e.recent = e.Replica.SplitRecent(opening)
	}
	e.opening = e.Logs.Split(opening)
	slices.SortStableFunc(e.opening, byLane)
	if first {
		return e.openingPage(b), nil
	}
	return e.offer(b, e.Logs.Split(b.Offers)), nil
}

// look returns what the watcher has yet to be told of some partitions: the first offers of those that
// have not been served before, and of the others what is new in the prompt logs and, now and then, in the rest.
func (e *export) look(ed *edition, ready record.PartitionSet) (opening, fresh, rest []frontier.Span) {
	const restEvery = 10 * time.Second
	tellRest := time.Since(e.restAt) > restEvery
	withholds := e.Replica.Withholds(e.watcher)
	if rules := e.Replica.Sharing(); rules != e.rules {
		e.rules = rules
		clear(e.looked)
	}
	if tellRest {
		e.restAt = time.Now()
	}
	for i, p := range e.Holding.Partitions {
		all := ed.offerable[p]
		if !ready[p] || e.served[p] && !tellRest && all.Is(e.looked[i]) {
			continue
		}
		all = all.Only(func(log frontier.Log) bool { return !withholds(log.Origin) })
		e.looked[i] = all // a copy if anything is withheld, so that is looked at again
		all = e.listing(p, all)
		e.noteRecalled(p, e.prompt[i])
		prompt := all.Only(e.isPrompt)
		if e.served[p] {
			fresh = append(fresh, prompt.Minus(e.prompt[i])...)
		} else {
			opening = append(opening, all.Beyond(e.Holding.Summaries[i])...)
		}
		if tellRest || !e.served[p] || e.hasMuchOfOthers(all, i) {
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

// hasMuchOfOthers reports whether a partition has gained so much of third networks that the watcher should hear of it now, in case its own links to them are slow.
func (e *export) hasMuchOfOthers(all frontier.Frontier, i int) bool {
	const much = 64
	third := func(log frontier.Log) bool { return !e.isPrompt(log) && log.Origin != e.watcher }
	return frontier.Count(all.Only(third).Minus(e.rest[i])) >= much
}

func byLane(x, y frontier.Span) int { return cmp.Compare(x.Log.Lane.Plain(), y.Log.Lane.Plain()) }

// openingPage gives a bulletin the next of the first offers. It has a point only if nothing is left to tell.
func (e *export) openingPage(b Bulletin) Bulletin {
	n := min(len(e.opening), mostOffers)
	b, e.opening = e.offer(b, e.opening[:n]), e.opening[n:]
	if b.Opening = true; len(e.opening) > 0 {
		b.At, b.Except = watermark.Point{}, nil
	} else if b.At != (watermark.Point{}) {
		b.Coming = e.recent
	}
	return b
}

func (e *export) offer(b Bulletin, spans []frontier.Span) Bulletin {
	b.Offers = spans
	for _, span := range spans {
		size := uint32(1)
		if e.gives(span) {
			size = uint32(min(e.Logs.Weigh(span)/sizeUnit+1, math.MaxUint32))
		}
		b.Sizes = append(b.Sizes, size)
	}
	return b
}

// enclose puts small home spans into a bulletin, urgent first, and offers the rest.
func (e *export) enclose(b *Bulletin, ed *edition, fresh []frontier.Span) error {
	var small []frontier.Span
	now := time.Now()
	slices.SortStableFunc(fresh, byLane)
	for _, span := range fresh {
		size := e.Logs.Weigh(span)
		if span.Log.Origin != e.Logs.Home || !e.gives(span) || span.Len() >= logstore.SmallBlock || size > largestEnclosed || !e.room.AllowN(now, int(size)) {
			b.Offers = append(b.Offers, span)
			continue
		}
		small = append(small, span)
	}
	tied, err := e.tie(ed, small)
	b.Bundle, b.Blocks = tied.bundle, tied.loose
	return err
}
