package pull

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/federation/verify"
	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/schedlag"
)

// A borrower fetches the summary of a network that is reached only through relays, for the partitions that this store leads.
// The relays' word counts for nothing. The origin signs each piece, and a cut has a point only if it has all of an inventory.
type borrower struct {
	puller *Puller
	origin string
	turn   int // of the ways

	places atomic.Pointer[schedule.Places] // of the origin's history
	tiers  int                             // that its chains had, when last counted
	grew   time.Time                       // when that last rose
	moved  atomic.Pointer[time.Time]       // when the backlog was first seen, or a piece last came to any replica

	seen       *inventory.Inventory
	seenAt     time.Time
	listed     [record.Partitions][]frontier.Span
	silent     [record.Partitions]bool              // of which it says nothing
	began      time.Time                            // when a backlog was first seen
	before     int64                                // what was held then
	content    bool                                 // nothing that it lists was lacking, and no summary stood
	backlog    atomic.Pointer[summarysync.Forecast] // its offered bytes and their rate, or nil
	lends      bool                                 // see relayLends
	asked      time.Time
	patched    time.Time
	patchBytes int64   // of the last round
	rate       float64 // the best of any round, in bytes a second

	// An inventory gives no sizes, so they are taken from the relays' offers, or else from what is held.
	offered [record.Partitions]int64
	scale   float64 // of schedule.UsualBytes

	mu       sync.Mutex // guards the rest, during a round
	bytes    int64      // of this round
	refusals [record.Partitions]refusal
}

type refusal struct {
	times  int // in a row
	until  time.Time
	bulky  bool // first pieces were, so the wait does not hold back the patches of those that stand
	astray bool // no way led to the origin, so a newer inventory ends the wait
	joined bool // the later tiers are to be asked for as one piece, which a relay may have though it cannot reach the origin
}

// A relayedRequest is a piece to be fetched.
type relayedRequest struct {
	summarysync.Piece // lacks only the origin's answer
	basis             summarysync.Basis
	most              int64
	fresh             bool // its scope has yet to get its asks, or to give way to a relay's
}

// stage says in which round a relayed request is fetched. Patches go with whole summaries, after all first pieces.
func (l *relayedRequest) stage() summarysync.Tiers {
	if l.Scope.IsPatch() {
		return summarysync.All
	}
	return l.Tiers
}

// relayedPlaces says how soon the history of each network with a borrower is needed.
func (pl *Puller) relayedPlaces() map[string]*schedule.Places {
	all := map[string]*schedule.Places{}
	pl.borrowers.Range(func(origin, b any) bool {
		if places := b.(*borrower).places.Load(); places != nil && !b.(*borrower).stalled() {
			all[origin.(string)] = places
		}
		return true
	})
	return all
}

const piecePatience = time.Minute

// stalled reports whether no piece has come for so long that the history should not wait, and another relay be tried.
func (b *borrower) stalled() bool {
	moved := b.moved.Load()
	return moved != nil && time.Since(*moved) > piecePatience
}

func (b *borrower) run() {
	const lookEvery, afterFailure = 500 * time.Millisecond, 5 * time.Second
	const whileCrowded = 4 * time.Second // with no summary under way, and none likely
	for pl, wait := b.puller, lookEvery; host.Pause(pl.ctx, wait, nil); {
		var got, failed bool
		// The asks would tell the origin what has been said here.
		if slices.Contains(pl.Catalog.Unlinked(), b.origin) && !pl.Board.State().Withholds(pl.home, b.origin) && !pl.isFull(b.origin) {
			got, failed = b.round()
		} else {
			b.places.Store(nil)
			b.backlog.Store(nil)
		}
		if wait = lookEvery; failed {
			b.turn++
		}
		if got {
			wait = 0
		} else if failed {
			b.places.Store(nil)
			wait = afterFailure
		} else if b.places.Load() != nil && *b.places.Load() == (schedule.Places{}) && pl.relaysCrowded() > 0 {
			wait = whileCrowded
		}
	}
}

// place puts last the history that a summary stands in for, and withholds it while first pieces are crossing.
func (b *borrower) place(led []record.Partition, relayed []*relayedRequest, opening bool) {
	places, last := new(schedule.Places), schedule.Deferred
	if opening {
		last = schedule.Withheld
	}
	for _, l := range relayed {
		if !l.Scope.IsPatch() {
			places[l.Scope.Key.Partition] = last
		}
	}
	for _, p := range led {
		if chain := b.puller.Summaries.Chain(summarysync.Key{Origin: b.origin, Partition: p}); chain != nil && chain.Tiers == summarysync.All {
			places[p] = last
		}
	}
	b.places.Store(places)
}

// peersOpening reports whether some chain that a peer fetches lacks a tier, while first pieces are still coming. One that saves too little never comes.
func (b *borrower) peersOpening(led []record.Partition) (lacking bool) {
	tiers, own := 0, record.SetOf(led)
	for _, p := range record.AllPartitions() {
		if chain := b.puller.Summaries.Chain(summarysync.Key{Origin: b.origin, Partition: p}); chain != nil {
			tiers, lacking = tiers+bits.OnesCount8(uint8(chain.Tiers)), lacking || !own[p] && chain.Tiers != summarysync.All
		}
	}
	if tiers > b.tiers {
		b.grew = time.Now()
		b.moved.Store(new(b.grew))
	}
	b.tiers = tiers
	return lacking && time.Since(b.grew) < piecePatience
}

// round fetches the most pressing tier that is lacking, or else any patches that are due.
func (b *borrower) round() (got, failed bool) {
	pl := b.puller
	if v := pl.Catalog.Known(pl.owedBy(b.origin)); v == b.seen && b.content {
		return false, false
	} else if v != b.seen {
		b.seen, b.seenAt = v, time.Now()
		b.listed, b.silent = pl.listedFor(v)
		for p, r := range b.refusals {
			if r.astray {
				b.refusals[p] = refusal{times: r.times}
			}
		}
	}
	led := pl.led()
	f := b.forecast(led)
	if !f.Begun && !pl.Limits.Worth(f) {
		b.place(led, nil, b.peersOpening(led))
		return false, false
	}
	patch := time.Since(b.patched) >= pl.Limits.PatchEvery(b.patchBytes, max(f.Rate, b.rate))
	var relayed []*relayedRequest
	for _, p := range led {
		if l := b.relayedRequest(p, f, patch); l != nil && (time.Now().After(b.refusals[p].until) || b.refusals[p].bulky && l.Scope.IsPatch()) {
			relayed = append(relayed, l)
		}
	}
	tiers := summarysync.All
	for _, l := range relayed {
		tiers = min(tiers, l.stage())
	}
	if b.place(led, relayed, b.peersOpening(led) || tiers != summarysync.All); len(relayed) == 0 {
		return false, false
	}
	start := time.Now()
	ways := map[fetch.Way][]*relayedRequest{}
	for _, l := range relayed {
		if next, ok := pl.Fetcher.WayTo(l.Scope.Key, nil, b.turn); ok && l.stage() == tiers {
			ways[next] = append(ways[next], l)
		}
	}
	var wg sync.WaitGroup
	for next, some := range ways {
		wg.Go(func() {
			n, err := b.fetch(next, some)
			if err != nil {
				pl.Log.Debug("fetch a relayed summary", "origin", b.origin, "relay", next.Network, "error", err)
			}
			b.mu.Lock()
			defer b.mu.Unlock()
			got, failed = got || n > 0, failed || err != nil
		})
	}
	if wg.Wait(); tiers == summarysync.All {
		b.patched, b.patchBytes = start, b.bytes
	}
	b.rate, b.bytes = max(b.rate, float64(b.bytes)/max(time.Since(start).Seconds(), 1)), 0
	return got, failed || tiers != summarysync.All && b.stalled()
}

// forecast goes by how fast the origin's records come, whichever link holds them up.
func (b *borrower) forecast(led []record.Partition) (f summarysync.Forecast) {
	pl := b.puller
	var lacking [record.Partitions][]frontier.Span
	var behind, stranded []record.Partition
	for _, p := range led {
		if lacking[p] = pl.Ledger.Lacks(b.listed[p]...); len(lacking[p]) > 0 {
			f.Partitions, behind = f.Partitions+1, []record.Partition{p}
		}
		f.Begun = f.Begun || pl.Summaries.Chain(summarysync.Key{Origin: b.origin, Partition: p}) != nil
	}
	b.content = f.Partitions == 0 && !f.Begun && len(led) > 0 && !b.peersOpening(led)
	b.backlog.Store(nil)
	var held, weight int64
	if f.Partitions > 0 {
		for _, p := range led {
			for _, span := range pl.Ledger.View(p, summarysync.Key{Origin: b.origin, Partition: p}.Owns).Spans() {
				held, weight = held+schedule.UsualBytes(span), weight+pl.Ledger.Weigh(span)
			}
		}
		b.offered, b.scale = pl.offeredBy(b.origin), max(1, float64(weight)/float64(max(held, 1)))
	}
	for _, p := range led {
		if len(lacking[p]) > 0 {
			if f.Bytes += b.weigh(p, lacking[p]); b.stranded(p) {
				stranded = append(stranded, p)
			}
		}
	}
	f.Begun = f.Begun || len(stranded) > 0 && b.relayLends(stranded, piecePatience/4)
	// A little is lacking whenever reports are on their way.
	if f.Partitions == 0 || !f.Begun && pl.Limits.Most(f.Bytes/int64(f.Partitions)) == 0 {
		b.began, b.lends = time.Time{}, false
		return summarysync.Forecast{Begun: f.Begun}
	}
	if b.began.IsZero() {
		b.began, b.before = time.Now(), weight
		b.moved.Store(new(b.began))
	}
	f.Begun, f.Measured = f.Begun || b.relayLends(behind, 2*time.Second), time.Since(b.began)
	f.Rate = float64(weight-b.before) / max(f.Measured.Seconds(), 1)
	f.Crowded = pl.relaysCrowded()
	b.weighBeside(&f)
	return f
}

// weighBeside adds the other relayed origins to a forecast. They share the links, so each waits for about as long as all of them take.
// Only what a relay has offered waits for a link, and a rate says nothing of one while the store is short of processors.
func (b *borrower) weighBeside(f *summarysync.Forecast) {
	own := summarysync.Forecast{Rate: f.Rate}
	for _, bytes := range b.offered {
		own.Bytes += bytes
	}
	if b.backlog.Store(&own); !f.Begun && schedlag.High() {
		return
	}
	all := *f
	b.puller.borrowers.Range(func(_, other any) bool {
		if theirs := other.(*borrower).backlog.Load(); other != b && theirs != nil {
			all.Beside, all.Rate = all.Beside+theirs.Bytes, all.Rate+theirs.Rate
		}
		return true
	})
	if all.Beside > 0 && (f.Begun || all.IsLong()) {
		*f = all
	}
}

// relayLends reports whether a relay has found the backlog worth a summary.
func (b *borrower) relayLends(parts []record.Partition, askEvery time.Duration) bool {
	if next, ok := b.puller.Fetcher.WayTo(summarysync.Key{Origin: b.origin, Partition: parts[0]}, nil, b.turn); ok && !b.lends && time.Since(b.asked) > askEvery {
		theirs, _ := b.lendable(next, parts) // it is asked again
		b.asked, b.lends = time.Now(), len(theirs.Scopes) > 0 || theirs.Soon
	}
	return b.lends
}

func (b *borrower) lendable(next fetch.Way, parts []record.Partition) (fetch.Lendable, error) {
	ctx, cancel := context.WithTimeout(b.puller.ctx, fetch.Stall)
	defer cancel()
	return fetch.CallLendable.Call(ctx, b.puller.Fetcher.Endpoint(next), fetch.LendableRequest{Origin: b.origin, Partitions: parts})
}

// weigh returns about how many bytes some of a partition's records that are lacking take.
func (b *borrower) weigh(p record.Partition, spans []frontier.Span) int64 {
	return max(int64(b.scale*float64(bytesOf(spans))), b.offered[p])
}

// stranded reports whether the origin has long been out of reach, and no relay offers what is lacking of a partition.
// A relay's summary is then worth having, however short the history.
func (b *borrower) stranded(p record.Partition) bool {
	const after = 4 * watch.Heartbeat
	return b.offered[p] == 0 && time.Since(b.seenAt) > after
}

// most returns the bytes past which a piece saves too little of some records that are lacking, or 0 if any would.
func (b *borrower) most(p record.Partition, spans []frontier.Span) int64 {
	if b.lends && b.stranded(p) {
		return summarysync.MostBody
	}
	return b.puller.Limits.Most(b.weigh(p, spans))
}

// offeredBy returns, by partition, the most bytes of an origin's history that any partner has offered, and that have yet to come.
func (pl *Puller) offeredBy(origin string) (most [record.Partitions]int64) {
	pl.importers.Range(func(_, v any) bool {
		im := v.(*importer)
		im.mu.Lock()
		defer im.mu.Unlock()
		for p, bytes := range im.scheduler.Offered(origin) {
			most[p] = max(most[p], bytes)
		}
		return true
	})
	return most
}

func bytesOf(spans []frontier.Span) (bytes int64) {
	for _, span := range spans {
		bytes += schedule.UsualBytes(span)
	}
	return bytes
}

// relayedRequest returns a partition's next piece, or nil.
func (b *borrower) relayedRequest(p record.Partition, f summarysync.Forecast, patch bool) *relayedRequest {
	pl, key, at := b.puller, summarysync.Key{Origin: b.origin, Partition: p}, b.seen.Head.Point()
	// In this order, a record that comes meanwhile is in both lists. In the other it would be in neither, though the point claims it.
	lacking := pl.Ledger.Lacks(b.listed[p]...)
	chain, held := pl.Summaries.Chain(key), pl.Ledger.View(p, key.Owns)
	basis, hopeful := pl.Summaries.Basis(b.origin), b.refusals[p].times < hopeless
	l := &relayedRequest{Piece: summarysync.Piece{Tiers: summarysync.All, At: at}, most: b.most(p, lacking), fresh: true}
	switch {
	case !pl.Later(b.origin, at, pl.ImportPoint(key).Imported) || pl.HoldsPoint(b.origin) || b.silent[p]:
		return nil
	case chain == nil && pl.Limits.Worth(f) && len(lacking) > 0:
		l.Scope, l.Tiers = pl.opening(key, held, lacking), summarysync.Urgent
	case chain == nil:
		return nil
	case chain.Tiers != summarysync.All && !chain.Patched() && hopeful && (!chain.Patchable() || !b.refusals[p].bulky && !pl.Limits.Needless(f)):
		missing := summarysync.All &^ chain.Tiers
		l.Scope, l.Tiers, l.At, l.fresh, l.most = chain.Opening, missing&-missing, chain.At, false, summarysync.MostBody
		if chain.Patchable() {
			l.most = b.most(p, chain.Opening.New)
		}
		if missing == summarysync.Later && b.refusals[p].joined {
			l.Tiers = missing
		}
	case !patch && chain.At != watermark.Point{}:
		return nil
	case chain.Basis == basis && hopeful && chain.Patchable():
		l.Piece, l.basis, l.most, l.fresh = chain.Patch(held, lacking, at), basis, summarysync.MostBody, !chain.Halved()
	case len(lacking) == 0:
		return nil
	default:
		l.Scope, l.basis = pl.opening(key, held, lacking), basis
	}
	if l.most == 0 {
		return nil
	}
	return l
}

// fetch runs some relayed requests of one tier, and returns how many pieces it has kept.
func (b *borrower) fetch(next fetch.Way, relayed []*relayedRequest) (kept int, err error) {
	pl, from := b.puller, b.puller.Fetcher.Endpoint(next)
	if relayed, err = b.prepare(next, relayed); err != nil || len(relayed) == 0 {
		return 0, err
	}
	var requests []summarysync.Request
	for _, l := range relayed {
		requests = append(requests, summarysync.Request{Scope: l.Scope, Tiers: l.Tiers, Basis: l.basis, Most: l.most})
	}
	var astray error
	// A relay gets them one by one, so the call is long and mostly idle. Were other fetches to yield to it, the link would look choked.
	err = pl.Fetcher.Pieces(route.Lightly(pl.ctx), from, requests, nil, func(i int, signed summarysync.Signed, why error) error {
		p := verify.Piece{Piece: &relayed[i].Piece}
		if p.Signed, p.By = signed, pl.name; why == nil {
			why = pl.Verifier.VetPiece(from, &p)
		}
		if b.note(p.Piece, why); why != nil && !errors.Is(why, fetch.ErrNotYet) && !errors.Is(why, summarysync.ErrBulky) {
			astray = why // another way may do better
		}
		if why != nil {
			return nil //nolint:nilerr // the others may be good
		}
		if err := pl.Verifier.KeepPieces(next.Network, p); err != nil {
			return err
		}
		kept++
		b.moved.Store(new(time.Now()))
		return nil
	})
	return kept, cmp.Or(err, astray)
}

// prepare gives each fresh relayed request its scope, and returns those that need a call now.
func (b *borrower) prepare(next fetch.Way, relayed []*relayedRequest) (ready []*relayedRequest, err error) {
	pl := b.puller
	var parts []record.Partition
	for _, l := range relayed {
		if l.fresh && l.stage() == summarysync.Urgent {
			parts = append(parts, l.Scope.Key.Partition)
		}
	}
	var theirs fetch.Lendable
	if len(parts) > 0 {
		if theirs, err = b.lendable(next, parts); err != nil {
			return nil, err
		}
	}
	for _, l := range relayed {
		key := l.Scope.Key
		i := slices.IndexFunc(theirs.Scopes, func(scope summarysync.Scope) bool { return scope.Key == key })
		switch {
		case !l.fresh:
		case i >= 0 && b.suits(&theirs.Scopes[i]):
			if l.Scope = theirs.Scopes[i]; len(l.Scope.Cut().Lacks(b.listed[key.Partition]...)) > 0 {
				l.At = watermark.Point{}
			}
		case i < 0 && theirs.Soon:
			continue
		default:
			// Any member may be on the way.
			if err = pl.setAsks(&l.Scope, l.most, pl.Board.State().Partners()...); err != nil {
				return nil, err
			}
		}
		if len(l.Scope.New)+len(l.Scope.Asks) == 0 {
			pl.Summaries.Renew(key, l.Follows, l.At)
		} else if err := l.Scope.Check(); err != nil {
			b.note(&l.Piece, err)
		} else if !l.Scope.MayShow(pl.Board.State().Sharing(), next.Network) {
			b.note(&l.Piece, summarysync.ErrWithheld)
		} else {
			ready = append(ready, l)
		}
	}
	return ready, nil
}

// suits reports whether a relay's scope would give the picture without any history, and has not been refused before.
// The records of a kind that home has declined would never follow.
func (b *borrower) suits(scope *summarysync.Scope) bool {
	held := b.puller.Ledger
	return scope.Check() == nil && !scope.IsPatch() && b.refusals[scope.Key.Partition].times == 0 &&
		len(held.Lacks(scope.Base...)) == 0 && len(held.Lacks(scope.New...)) > 0 && !slices.ContainsFunc(held.Lacks(scope.New...), b.puller.declines)
}

// note takes what came of asking for a piece.
func (b *borrower) note(p *summarysync.Piece, why error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch r := &b.refusals[p.Scope.Key.Partition]; {
	case why == nil:
		*r, b.bytes = refusal{}, b.bytes+int64(len(p.Signed.Body))
	case errors.Is(why, fetch.ErrNotYet):
	case errors.Is(why, fetch.ErrNoWay):
		if r.joined, r.astray = p.Tiers == summarysync.Hazards && !r.joined, true; !r.joined {
			r.until = time.Now().Add(time.Minute)
		}
	default:
		b.puller.Log.Debug("relayed summary", "origin", b.origin, "partition", p.Scope.Key.Partition, "error", why)
		r.times, r.until, r.bulky = r.times+1, time.Now().Add(afterDecline(r.times, why)), !p.Scope.IsPatch() && errors.Is(why, summarysync.ErrBulky)
	}
}
