package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"entente/internal/federation/summary"
	"entente/internal/format/arrival"
	"entente/internal/frontier"
	"entente/internal/inventory"
	"entente/internal/record"
)

// A borrower fetches the summary of a network that is reached only through relays, for the partitions that this store leads.
// The relays' word counts for nothing. The origin signs each piece, and a cut has a point only if it has all of an inventory.
type borrower struct {
	store  *Store
	origin string
	turn   int // of the ways

	seen    *inventory.Inventory
	listed  [record.Partitions][]frontier.Span
	began   time.Time // when a backlog was first seen
	before  int64     // what was held then
	patched time.Time

	mu       sync.Mutex // guards the rest, during a round
	bytes    int64      // of the last round of patches
	refusals [record.Partitions]refusal
}

type refusal struct {
	times  int // in a row
	until  time.Time
	astray bool // no way led to the origin, so a newer inventory ends the wait
}

// A loan is a piece to be fetched.
type loan struct {
	summary.Piece // lacks only the origin's answer
	basis         summary.Basis
	most          int64
	fresh         bool // its scope has yet to get its asks, or to give way to a relay's
}

func (b *borrower) run() {
	for s := b.store; pause(s.ctx, 500*time.Millisecond, nil); {
		// The asks would tell the origin what has been said here.
		for slices.Contains(s.relayed(), b.origin) && !s.Board.State().Withholds(s.home, b.origin) && b.round() {
			continue
		}
	}
}

// round fetches the most pressing tier that is lacking, or else any patches that are due. It reports whether it got some.
func (b *borrower) round() (got bool) {
	s := b.store
	if v := s.knownInventory(inventory.Subject{Network: b.origin, Scope: inventory.Own}); v != b.seen {
		b.seen, b.listed = v, inventory.ByPartition(v.Spans)
		for p, r := range b.refusals {
			if r.astray {
				b.refusals[p] = refusal{times: r.times}
			}
		}
	}
	led := partitionsWhere(s.leads)
	f := b.forecast(led)
	patch := time.Since(b.patched) >= s.Summaries.PatchEvery(b.bytes, f.Rate)
	var loans []*loan
	for _, p := range led {
		if e := b.loan(p, f, patch); e != nil && time.Now().After(b.refusals[p].until) {
			loans = append(loans, e)
		}
	}
	if len(loans) == 0 {
		return false
	}
	tiers := slices.MinFunc(loans, func(x, y *loan) int { return cmp.Compare(x.Tiers, y.Tiers) }).Tiers
	if tiers == summary.All {
		b.patched, b.bytes = time.Now(), 0
	}
	ways := map[way][]*loan{}
	for _, e := range loans {
		if next, ok := s.wayTo(e.Scope.Key, nil, b.turn); ok && e.Tiers == tiers {
			ways[next] = append(ways[next], e)
		}
	}
	var wg sync.WaitGroup
	failed := false
	for next, some := range ways {
		wg.Go(func() {
			n, err := b.fetch(next, some)
			if err != nil {
				s.Log.Debug("fetch a relayed summary", "origin", b.origin, "relay", next.network, "error", err)
			}
			b.mu.Lock()
			defer b.mu.Unlock()
			got, failed = got || n > 0, failed || err != nil
		})
	}
	if wg.Wait(); failed {
		b.turn++
	}
	return got
}

// forecast goes by how fast the origin's records come, whichever link holds them up.
func (b *borrower) forecast(led []record.Partition) (f summary.Forecast) {
	var held int64
	for _, p := range led {
		key := summary.Key{Origin: b.origin, Partition: p}
		lacking := bytesOf(b.store.ledger.Lacks(b.listed[p]...))
		if f.Bytes, held = f.Bytes+lacking, held+bytesOf(b.store.frontier(p, key.Owns).Spans()); lacking > 0 {
			f.Partitions++
		}
		f.Begun = f.Begun || b.store.summaries.Chain(key) != nil
	}
	// A little is lacking whenever reports are on their way.
	if b.began.IsZero() || !f.Begun && b.store.Summaries.Most(f.Bytes/int64(max(f.Partitions, 1))) == 0 {
		b.began, b.before = time.Now(), held
	}
	f.Measured = time.Since(b.began)
	f.Rate = float64(held-b.before) / max(f.Measured.Seconds(), 1)
	return f
}

func bytesOf(spans []frontier.Span) (bytes int64) {
	for _, span := range spans {
		bytes += usualBytes(span)
	}
	return bytes
}

// loan returns a partition's next piece, or nil.
func (b *borrower) loan(p record.Partition, f summary.Forecast, patch bool) *loan {
	s, key, at := b.store, summary.Key{Origin: b.origin, Partition: p}, timeOf(b.seen.Head)
	chain, held, lacking := s.summaries.Chain(key), s.frontier(p, key.Owns), s.ledger.Lacks(b.listed[p]...)
	basis, hopeful := s.summaries.Basis(b.origin), b.refusals[p].times < hopeless
	e := &loan{Piece: summary.Piece{Tiers: summary.All, At: at}, most: s.Summaries.Most(bytesOf(lacking)), fresh: true}
	switch {
	case !s.later(b.origin, at, s.importPoint(key).Imported):
		return nil
	case chain == nil && s.Summaries.Worth(f) && len(lacking) > 0:
		e.Scope, e.Tiers = summary.Opening(key, held, lacking), summary.Urgent
	case chain == nil:
		return nil
	case chain.Tiers != summary.All && hopeful:
		missing := summary.All &^ chain.Tiers
		if e.Scope, e.Tiers, e.At, e.fresh = chain.Opening, missing&-missing, chain.At, false; s.Summaries.Needless(f) {
			return nil
		}
		e.most = s.Summaries.Most(bytesOf(chain.Opening.New))
	case !patch && chain.At != point{}:
		return nil
	case chain.Basis == basis && hopeful:
		e.Piece, e.basis, e.most = chain.Patch(held, lacking, at), basis, summary.MostBody
	case len(lacking) == 0:
		return nil
	default:
		e.Scope, e.basis = summary.Opening(key, held, lacking), basis
	}
	if e.most == 0 {
		return nil
	}
	return e
}

// fetch runs some loans of one tier, and returns how many pieces it has kept.
func (b *borrower) fetch(next way, loans []*loan) (kept int, err error) {
	s, from := b.store, b.store.endpointOf(next)
	if loans, err = b.prepare(next, loans); err != nil || len(loans) == 0 {
		return 0, err
	}
	var requests []summary.Request
	for _, e := range loans {
		requests = append(requests, summary.Request{Scope: e.Scope, Tiers: e.Tiers, Basis: e.basis, Most: e.most})
	}
	var astray error
	err = s.askPieces(s.ctx, from, requests, nil, func(i int, signed summary.Signed, why error) error {
		p := laidOut{Piece: &loans[i].Piece}
		if p.Signed, p.By = signed, s.name; why == nil {
			why = s.vetPiece(from, &p)
		}
		if b.note(p.Piece, why); errors.Is(why, errNoWay) {
			astray = why
		}
		if why != nil {
			return nil //nolint:nilerr // the others may be good
		}
		var one piecesRequest
		one.add(p)
		if err := s.linkOpen(next.network); err != nil {
			return err
		}
		if err := s.putPieces(one); err != nil {
			return err
		}
		kept++
		s.arrived(wayOf(next.network, from), arrival.Goods{Summaries: p.Scope.New})
		return nil
	})
	return kept, cmp.Or(err, astray)
}

// prepare gives each fresh loan its scope, and returns those that need a call now.
func (b *borrower) prepare(next way, loans []*loan) (ready []*loan, err error) {
	s, req := b.store, lendableRequest{Origin: b.origin}
	for _, e := range loans {
		if e.fresh && e.Tiers == summary.Urgent {
			req.Partitions = append(req.Partitions, e.Scope.Key.Partition)
		}
	}
	var theirs lendable
	if len(req.Partitions) > 0 {
		ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
		defer cancel()
		if theirs, err = callLendable.Call(ctx, s.endpointOf(next), req); err != nil {
			return nil, err
		}
	}
	for _, e := range loans {
		key := e.Scope.Key
		i := slices.IndexFunc(theirs.Scopes, func(scope summary.Scope) bool { return scope.Key == key })
		switch {
		case !e.fresh:
		case i >= 0 && b.suits(&theirs.Scopes[i]):
			if e.Scope = theirs.Scopes[i]; len(e.Scope.Cut().Lacks(b.listed[key.Partition]...)) > 0 {
				e.At = point{}
			}
		case i < 0 && theirs.Soon:
			continue
		default:
			if e.Scope.Asks, err = s.picture.Partition(key.Partition).Wanting(b.origin); err != nil {
				return nil, err
			}
		}
		if len(e.Scope.New)+len(e.Scope.Asks) == 0 {
			s.summaries.Renew(key, e.Follows, e.At)
		} else if err := e.Scope.Check(); err != nil {
			b.note(&e.Piece, err)
		} else {
			ready = append(ready, e)
		}
	}
	return ready, nil
}

// suits reports whether a relay's scope would give the picture without any history, and has not been refused before.
func (b *borrower) suits(scope *summary.Scope) bool {
	held := b.store.ledger
	return scope.Check() == nil && !scope.IsPatch() && b.refusals[scope.Key.Partition].times == 0 &&
		len(held.Lacks(scope.Base...)) == 0 && len(held.Lacks(scope.New...)) > 0
}

// note takes what came of asking for a piece.
func (b *borrower) note(p *summary.Piece, why error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch r := &b.refusals[p.Scope.Key.Partition]; {
	case why == nil:
		if *r = (refusal{}); p.Tiers == summary.All {
			b.bytes += int64(len(p.Signed.Body))
		}
	case errors.Is(why, errNotYet):
	case errors.Is(why, errNoWay):
		r.until, r.astray = time.Now().Add(time.Minute), true
	default:
		b.store.Log.Debug("relayed summary", "origin", b.origin, "partition", p.Scope.Key.Partition, "error", why)
		r.times, r.until = r.times+1, time.Now().Add(afterDecline(r.times, why))
	}
}
