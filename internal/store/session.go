package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"entente/internal/frontier"
	"entente/internal/host"
	"entente/internal/ledger"
	"entente/internal/record"
	"entente/internal/rpc"
)

// A plan is what one session is to follow.
type plan struct {
	parts  []record.Partition
	losses []int // the standing's count for each
	relay  []string
}

func (p plan) equal(q plan) bool {
	return slices.Equal(p.parts, q.parts) && slices.Equal(p.losses, q.losses) && slices.Equal(p.relay, q.relay)
}

// A session is the receiving end of a watch on one of the partner's stores.
type session struct {
	importer *importer
	from     string
	plan     plan
	ctx      context.Context
	stop     context.CancelFunc

	mu    sync.Mutex
	debts []debt // of the partner's own logs, as plan.parts; for relayed ones see relay.go
}

// A debt is what stands between a partition and its next import points.
type debt struct {
	lacking []frontier.Span
	// The oldest goal is kept until it is met, so that a flood of newer ones cannot starve it.
	oldest, newest goal
}

type goal struct {
	at    point
	needs []frontier.Span
}

var errNoPoint = errors.New("it cannot reach a majority of its replicas")

// run keeps the watch open, and gives up on the partner's store if that, and
// not the link, seems to be at fault.
func (se *session) run() {
	im, s := se.importer, se.importer.store
	turn := s.index(s.layout())
	for failures := 0; se.ctx.Err() == nil; turn++ {
		gateways := s.Routes.Gateways(im.partner)
		if len(gateways) == 0 {
			pause(se.ctx, time.Second, s.Routes.Changed())
			continue
		}
		start := time.Now()
		err := se.watch(s.Routes.Endpoint(gateways[turn%len(gateways)], im.partner, se.from))
		if se.ctx.Err() != nil {
			return
		}
		s.Log.Debug("watch", "partner", im.partner, "store", se.from, "error", err)
		if failures++; errors.Is(err, errStalled) || errors.Is(err, errNoPoint) {
			failures = 3
		} else if time.Since(start) > 2*heartbeat {
			failures = 1
		}
		host.Sleep(se.ctx, min(time.Duration(failures*failures)*50*time.Millisecond, 2*time.Second))
		if failures >= 3 && se.ctx.Err() == nil {
			im.mu.Lock()
			im.shunned[se.from] = time.Now()
			im.mu.Unlock()
		}
	}
}

func (se *session) watch(from rpc.Endpoint) error {
	const stall = 6 * heartbeat
	s := se.importer.store
	ctx, watchdog := newWatchdog(se.ctx, stall)
	defer watchdog.stop()
	stream, err := callWatch.Open(ctx, from, watchRequest{s.holding(se.plan.parts, isShared), se.plan.relay})
	if err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	defer stream.Close()
	in, err := zstd.NewReader(watchdog.watch(stream), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(watchWindow), zstd.WithDecoderLowmem(true))
	if err != nil {
		return err
	}
	inbox, failure := readBulletins(ctx, in)
	pointAt := time.Now()
	for first := true; ; first = false {
		b, ok := <-inbox
		if !ok {
			return errors.Join(*failure, context.Cause(ctx))
		}
		// Storing has a fixed cost, so a busy store that took them one by one would fall ever further behind.
		for range len(inbox) {
			b.absorb(<-inbox)
		}
		if first {
			se.begin()
		}
		if err := se.receive(from, b, !first); err != nil {
			s.notePartnerFault(se.importer.partner, err)
			return err
		}
		if b.At != (point{}) {
			pointAt = time.Now()
		} else if time.Since(pointAt) > 2*heartbeat {
			return errNoPoint
		}
	}
}

// readBulletins reads a little ahead. The error is set before the channel closes.
func readBulletins(ctx context.Context, in *zstd.Decoder) (<-chan bulletin, *error) {
	const ahead = 8
	inbox, failure := make(chan bulletin, ahead), new(error)
	go func() {
		defer close(inbox)
		defer in.Close()
		for {
			var b bulletin
			if *failure = rpc.Receive(in, &b); *failure != nil {
				return
			}
			tied, err := b.Bundle.Untie()
			if *failure = err; err != nil {
				return
			}
			b.Blocks, b.Bundle = append(b.Blocks, tied...), nil
			select {
			case inbox <- b:
			case <-ctx.Done():
				return
			}
		}
	}()
	return inbox, failure
}

// absorb adds the bulletin that came next.
func (b *bulletin) absorb(next bulletin) {
	b.Blocks, b.Offers = append(b.Blocks, next.Blocks...), append(b.Offers, next.Offers...)
	if next.At != (point{}) {
		b.At = next.At
	}
}

// begin forgets the offers of an earlier watch, which the new one repeats.
func (se *session) begin() {
	se.importer.backlog.drop(func(w want) bool { return w.from == se.from })
	se.mu.Lock()
	defer se.mu.Unlock()
	se.debts = make([]debt, len(se.plan.parts))
}

func (se *session) receive(from rpc.Endpoint, b bulletin, news bool) error {
	const (
		mostWants = 1 << 20
		// A network's own records and those that it gets directly are taken from
		// a third party only if they stay lacking.
		detour = 15 * time.Second
	)
	im, s := se.importer, se.importer.store
	spans := b.Offers
	for _, block := range b.Blocks {
		spans = append(spans, block.Span)
	}
	watched := setOf(se.plan.parts)
	if wants, _ := im.backlog.size(); wants+len(spans) > mostWants {
		return fmt.Errorf("%s offers more than %d spans at once", se.from, mostWants)
	}
	for _, span := range spans {
		if !span.Valid() || !isShared(span.Log) || !watched[span.Log.Partition] {
			return fmt.Errorf("%s offers %.120q, which is not what was asked for", se.from, span)
		}
	}
	if len(b.Blocks) > 0 {
		// Whatever fails here stays lacking, and joins the backlog below.
		_ = s.admit(im.partner, from, b.Blocks, func() {})
	}
	lacking := s.ledger.Lacks(spans...)
	se.mu.Lock()
	for _, span := range lacking {
		switch origin := span.Log.Origin; {
		case origin == im.partner:
			i, _ := slices.BinarySearch(se.plan.parts, span.Log.Partition)
			se.debts[i].lacking = append(se.debts[i].lacking, span)
			fallthrough
		case slices.Contains(se.plan.relay, origin):
			im.backlog.put(want{span: span, from: se.from, after: time.Now(), news: news || span.Len() < ledger.SmallBlock})
		case s.member(origin):
			im.backlog.add(se.from, []frontier.Span{span}, detour)
		}
	}
	for i := range se.debts {
		if d := &se.debts[i]; b.At != (point{}) {
			d.newest = goal{b.At, d.lacking}
		}
	}
	se.mu.Unlock()
	se.advance(se.plan.parts)
	if len(lacking) > 0 {
		im.wake.Raise()
	}
	return nil
}

// member reports whether a network is this one, or bound with it by the treaty.
func (s *Store) member(network string) bool {
	return network == s.home || slices.Contains(s.Board.State().Partners(), network)
}

// advance moves the import point of each partition whose goal is met.
func (se *session) advance(parts []record.Partition) {
	s := se.importer.store
	se.mu.Lock()
	defer se.mu.Unlock()
	for _, p := range parts {
		if i, ok := slices.BinarySearch(se.plan.parts, p); ok && se.debts != nil {
			s.settle(&se.debts[i], se.importer.partner, p, se.plan.losses[i], true)
		}
	}
}

// settle strikes what is now held from a debt. Its last arguments are those of Store.advance.
func (s *Store) settle(d *debt, origin string, p record.Partition, losses int, fresh bool) {
	d.lacking = s.ledger.Lacks(d.lacking...)
	for _, g := range []*goal{&d.oldest, &d.newest} {
		if g.needs = s.ledger.Lacks(g.needs...); len(g.needs) == 0 {
			s.advance(origin, p, losses, g.at, fresh)
			*g = goal{}
		}
	}
	if d.oldest.at == (point{}) {
		d.oldest, d.newest = d.newest, goal{}
	}
}

func (se *session) owed() (spans []frontier.Span) {
	se.mu.Lock()
	defer se.mu.Unlock()
	for _, d := range se.debts {
		spans = append(spans, d.lacking...)
	}
	return spans
}
