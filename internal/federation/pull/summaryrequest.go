package pull

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"time"

	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/schedlag"
	"example.org/entente/internal/storage/logstore"
)

// A summaryRequest is the pieces of one scope that are to be fetched. It outlasts a link, so that they resume at the byte.
type summaryRequest struct {
	piece   summarysync.Piece // lacks only the asks, the origin's answer and, if it is an opening, the tiers
	basis   summarysync.Basis // see summary.Request
	most    int64
	missing summarysync.Tiers // im.mu guards it
	opening bool              // it fetches a tier at a time
	brief   bool              // but the later two together
	kind    schedule.Kind     // of its one want, if it is no opening

	// Finding the asks takes too long for im.mu, so the first flight does it, in this turn.
	asking chan struct{}
	asked  bool
}

// summaryRequests is an importer's business with one partition's summary.
type summaryRequests struct {
	summaryRequest *summaryRequest
	declines       int       // in a row
	retryAt        time.Time // after one
	bulkyUntil     time.Time // no first pieces are asked for before this, since some would save too little
	patched        time.Time // when its chain was last to be brought to a later point
	since          time.Time // when its history began to wait for a summary
	hastened       time.Time // until when somebody waits for its history
}

// summarising is an importer's business with the partner's summary as a whole.
type summarising struct {
	far         bool // the last watch took as long to answer as by satellite
	awaitsPoint bool // some partition's summary can be asked for as soon as it has one
	gauging     bool // the links' rate is about to decide whether there is a summary
	abandoned   bool // some queued wants are of summary requests that have been given up
	patching    patching
	wire        summarysync.Wire

	awaited  summarysync.Tiers // of first pieces, as last logged
	began    time.Time
	took     time.Duration // until it had them all
	declined int
}

// lastVerdicts is about how long the last of the first pieces take to be judged. A round of patches would slow that.
const lastVerdicts = 2 * time.Second

// patching paces an importer's rounds of patches.
type patching struct {
	began time.Time
	bytes int64 // both ways, since then
}

// summarise decides which pieces of summaries to fetch, and which history can therefore wait. The caller holds im.mu.
func (im *importer) summarise() {
	pl, now := im.puller, time.Now()
	im.scheduler.Age(now)
	backlogs := im.scheduler.Backlogs()
	forecast := summarysync.Forecast{Stores: max(1, len(pl.Peers.Layout().Now.Stores))}
	var awaited summarysync.Tiers
	for p := range im.shares {
		forecast.Bytes, forecast.Urgent = forecast.Bytes+backlogs[p].All, forecast.Urgent+backlogs[p].Urgent
		if backlogs[p].All > 0 {
			forecast.Partitions++
		}
		if pl.Summaries.Chain(summarysync.Key{Origin: im.partner, Partition: record.Partition(p)}) != nil {
			forecast.Begun = true
		}
		if c := im.shares[p].summaryRequest; c != nil && c.opening {
			awaited |= c.missing
		}
	}
	im.gauge(&forecast, now)
	r := planning{now: now, worth: pl.Limits.Worth(forecast), needless: pl.Limits.Needless(forecast), slight: pl.Limits.Slight(forecast), brief: pl.Limits.Brief(forecast)}
	im.gauging = !forecast.Begun && awaited == 0 && forecast.Gauging()
	im.tell(awaited, forecast)
	if awaited == 0 && now.Sub(im.began) > im.took+lastVerdicts && now.Sub(im.patching.began) >= pl.Limits.PatchEvery(im.patching.bytes, forecast.Rate) {
		r.patch, im.patching = true, patching{began: now}
	}
	r.full = pl.isFull(im.partner)
	var places schedule.Places
	im.awaitsPoint = false
	borrowed := slices.Contains(pl.Catalog.Unlinked(), im.partner)
	for p := range im.shares {
		if im.shares[p].from != "" && !borrowed {
			places[p] = im.plan(record.Partition(p), backlogs[p], r)
		}
	}
	if im.abandoned {
		im.abandoned = false
		im.scheduler.Queue.Drop(func(w schedule.Want) bool { return w.Kind != schedule.Records && !im.wants(w) })
	}
	im.recall(im.scheduler.Place(im.partner, &places, pl.relayedPlaces()))
}

// gauge fills in what is known of the links.
func (im *importer) gauge(f *summarysync.Forecast, now time.Time) {
	links := len(im.puller.Routes.Gateways(im.partner))
	if f.Rate, f.Measured = im.scheduler.Rate(); im.far {
		f.FarLinks = float64(links) / float64(f.Stores)
	}
	roomy := im.room.TryAcquire(1)
	if roomy {
		im.room.Release(1)
	}
	f.Swamped = !roomy || schedlag.High()
	f.Cores = im.puller.Cores
	im.wire.Recall(f, links, now)
	f.Crowded, f.SolePartner = im.crowded(), im.puller.hasSolePartner()
}

// tell logs a summary's beginning, and the end of each tier.
func (im *importer) tell(awaited summarysync.Tiers, f summarysync.Forecast) {
	if awaited == im.awaited {
		return
	}
	if im.awaited == 0 {
		im.began, im.declined = time.Now(), 0
	}
	if im.awaited = awaited; awaited == 0 {
		im.took = time.Since(im.began)
	}
	im.puller.Log.Info("summary", "partner", im.partner, "tiers_to_come", bits.OnesCount8(uint8(awaited)), "after", time.Since(im.began).Round(time.Millisecond),
		"partitions_without", im.declined, "history_bytes", f.Bytes, "bytes_a_second", int64(f.Rate), "far", im.far, "crowded_for", f.Crowded.Round(time.Second))
}

// awaitSummary reports whether history should wait, because this store or a peer is fetching first pieces. The
// picture is as late as the last of them, so it gets the streams of the idle peers that have finished. The caller holds im.mu.
func (im *importer) awaitSummary() (await bool, idle int) {
	// A peer that is far slower than this store was is held up by something else.
	const leastPatience = 30 * time.Second
	if im.began.IsZero() || im.awaited == 0 && time.Since(im.began) > im.took+max(im.took, leastPatience) {
		return false, 0
	}
	for _, report := range im.heard() {
		if !report.Summarising {
			idle++
		} else if report.Fitness == fit && report.Stall == "" {
			await = true
		}
	}
	if im.awaited == 0 {
		return await, 0
	}
	return im.stall == "", idle
}

// A planning is what one call of summarise has found of all partitions.
type planning struct {
	now                            time.Time
	worth, needless, slight, brief bool
	patch                          bool // a round of patches is due
	full                           bool // the partner's account is, so no piece can be kept
}

func (im *importer) plan(p record.Partition, backlog schedule.Backlog, r planning) schedule.Place {
	// A watch's first point comes just after its first offers, unless the partner has no majority.
	const pointPatience = 3 * time.Second
	pl, sh, key := im.puller, &im.shares[p], summarysync.Key{Origin: im.partner, Partition: p}
	chain := pl.Summaries.Chain(key)
	if sh.summaryRequest != nil && (r.full || sh.summaryRequest.opening && r.needless && (chain == nil || chain.Patchable())) {
		sh.summaryRequest, im.abandoned = nil, true
	}
	free := sh.summaryRequest == nil && !r.full && r.now.After(sh.retryAt)
	wanted := free && chain == nil && r.now.After(sh.bulkyUntil) && r.worth && pl.Limits.Most(backlog.All) > 0 && len(sh.debt.lacking) > 0
	if wanted || free && chain != nil {
		im.assign(key, chain, backlog, r)
	}
	// History need not hurry while a whole summary stands, unless that is of another policy and cannot be had again.
	whole := chain != nil && chain.Tiers == summarysync.All && (sh.declines == 0 || chain.Basis == pl.Summaries.Basis(im.partner))
	deferred := whole || sh.summaryRequest != nil && !sh.summaryRequest.piece.Scope.IsPatch()
	if !deferred && !wanted {
		sh.since = time.Time{}
	} else if sh.since.IsZero() {
		sh.since = r.now
	}
	switch waited := r.now.Sub(sh.since); {
	case r.now.Before(sh.hastened):
		return schedule.Hastened
	case deferred && r.slight:
		return schedule.Halved
	case deferred && waited >= pl.Limits.Linger:
		return schedule.Deferred
	case deferred, wanted && waited < pointPatience:
		im.awaitsPoint = im.awaitsPoint || !deferred
		return schedule.Withheld
	}
	return schedule.Usual
}

// After so many declines, it is not that the partner's store is behind. It has lost some of the cut.
const hopeless = 3

// assign gives a partition its next summary request, if one is due.
func (im *importer) assign(key summarysync.Key, chain *summarysync.Chain, backlog schedule.Backlog, r planning) {
	pl, sh := im.puller, &im.shares[key.Partition]
	most := pl.Limits.Most(backlog.All)
	if chain != nil && chain.Tiers != summarysync.All && !chain.Patched() && (r.now.After(sh.bulkyUntil) || !chain.Patchable()) && sh.declines < hopeless {
		if !chain.Patchable() {
			most = summarysync.MostBody // it has one of the later two, and cannot be kept up to date without the other
		} else if backlog.All == 0 {
			return // it is another store's work so far, and nothing has been offered here to weigh the rest against
		}
		if !r.needless || !chain.Patchable() {
			c := &summaryRequest{piece: summarysync.Piece{Scope: chain.Opening, At: chain.At}, most: most, missing: summarysync.All &^ chain.Tiers, opening: true, asked: true}
			im.send(c, backlog)
			return
		}
	}
	basis := pl.Summaries.Basis(key.Origin)
	patchable := chain != nil && chain.Patchable() && chain.Basis == basis && sh.declines < hopeless
	if patchable && chain.Halved() {
		im.send(&summaryRequest{piece: chain.Patch(nil, nil, watermark.Point{}), basis: basis, most: summarysync.MostBody, missing: summarysync.Later, kind: schedule.HazardRows, asked: true}, backlog)
		return
	}
	// The goal's proof carries over: all that was saved before its point is held or offered, unless something has been lost since.
	at, held := cmp.Or(sh.debt.newest.at, sh.debt.oldest.at), pl.Ledger.View(key.Partition, key.Owns)
	if at == (watermark.Point{}) || pl.Losses()[key.Partition] != sh.losses || pl.HoldsPoint(key.Origin) {
		return
	}
	if pl.HeardFresh(key.Origin, at); !pl.Later(key.Origin, at, pl.ImportPoint(key).Imported) {
		return
	}
	c := &summaryRequest{piece: summarysync.Piece{At: at, Tiers: summarysync.All}, most: most, missing: summarysync.All, kind: schedule.OtherRows}
	switch {
	case chain == nil:
		c.piece.Scope, c.opening, c.brief = pl.opening(key, held, sh.debt.lacking), true, r.brief
	case patchable:
		c.piece, c.basis, c.most, c.kind = chain.Patch(held, sh.debt.lacking, at), basis, summarysync.MostBody, schedule.Patch
		news := c.piece.Scope.New
		// After a cut, a patch may be as large as a first summary, so urgent things go first in it too.
		if frontier.Count(news) >= logstore.SmallBlock || len(news) > 0 && sh.patched.Before(im.flipped) {
			if c.kind = schedule.HazardRows; chain.Tiers&summarysync.Urgent != 0 && slices.ContainsFunc(news, func(span frontier.Span) bool { return span.Log.Lane.Plain() == frontier.Urgent }) {
				c.piece.Tiers, c.kind = summarysync.Urgent, schedule.UrgentRows
			}
		} else if !r.patch {
			return
		}
		c.missing, backlog = c.piece.Tiers, schedule.Backlog{All: bytesOf(news)}
	case r.patch:
		// It comes in one piece, so that the old one stands until then. The urgent tier is in it, so it goes ahead of all history.
		c.piece.Scope, c.basis, c.kind = pl.opening(key, held, sh.debt.lacking), basis, schedule.Patch
	default:
		return
	}
	if c.most > 0 && (len(c.piece.Scope.New) > 0 || c.piece.Scope.IsPatch()) {
		if chain == nil || pl.Later(key.Origin, at, chain.At) {
			sh.patched = r.now
		}
		im.send(c, backlog)
	}
}

// tiersOf returns the tiers that a kind of want is for, or none if the summary request has no such want.
func (c *summaryRequest) tiersOf(kind schedule.Kind) summarysync.Tiers {
	type byKind [schedule.Patch + 1]summarysync.Tiers
	switch {
	case !c.opening && kind == c.kind:
		return c.piece.Tiers
	case !c.opening:
		return 0
	case c.brief:
		return byKind{schedule.UrgentRows: summarysync.Urgent, schedule.HazardRows: summarysync.Later}[kind]
	}
	return byKind{schedule.UrgentRows: summarysync.Urgent, schedule.HazardRows: summarysync.Hazards, schedule.OtherRows: summarysync.Rest}[kind]
}

// send queues a summary request's wants, sized by the history that they stand in for.
func (im *importer) send(c *summaryRequest, history schedule.Backlog) {
	const overhead = 512
	key, other := c.piece.Scope.Key, history.All-history.Urgent
	sh := &im.shares[key.Partition]
	sh.summaryRequest, c.asking = c, make(chan struct{}, 1)
	standsFor := [...]int64{summarysync.Urgent: history.Urgent, summarysync.Hazards: other * 3 / 4, summarysync.Rest: other / 4, summarysync.Later: other, summarysync.All: history.All}
	for kind := schedule.UrgentRows; kind <= schedule.Patch; kind++ {
		if tiers := c.tiersOf(kind); c.missing&tiers != 0 {
			im.scheduler.Put(schedule.Want{Span: fetch.PieceName(key, tiers), From: sh.from, Bytes: overhead + standsFor[tiers]/summarysync.Shrinkage, After: time.Now(), Kind: kind, Tag: c})
		}
	}
}

// decline gives up a partition's summary request for a while, and so lets its history cross. The caller holds im.mu.
func (im *importer) decline(c *summaryRequest, why error) {
	if sh := &im.shares[c.piece.Scope.Key.Partition]; sh.summaryRequest == c {
		im.puller.Log.Debug("summary", "partner", im.partner, "partition", c.piece.Scope.Key.Partition, "error", why)
		im.declined++
		sh.summaryRequest, im.abandoned = nil, true
		if until := time.Now().Add(afterDecline(sh.declines, why)); c.opening && c.most < summarysync.MostBody && errors.Is(why, summarysync.ErrBulky) {
			sh.bulkyUntil = until // any tier that has come is still patched
		} else {
			sh.retryAt, sh.declines = until, sh.declines+1
		}
	}
}

// afterDecline returns how long to wait, after some others in a row.
func afterDecline(others int, why error) time.Duration {
	const mostDoublings = 7
	if errors.Is(why, summarysync.ErrBulky) {
		others = mostDoublings
	}
	return 5 * time.Second << min(others, mostDoublings)
}

// finish notes that some tiers of a summary request are kept. The caller holds im.mu.
func (im *importer) finish(c *summaryRequest, tiers summarysync.Tiers) {
	c.missing &^= tiers
	if sh := &im.shares[c.piece.Scope.Key.Partition]; sh.summaryRequest == c && c.missing == 0 {
		sh.summaryRequest, sh.declines = nil, 0
	}
}

// divide splits offered spans where the pieces of its summary end, so that each can be compared with exactly its records. The caller holds im.mu.
func (im *importer) divide(spans []frontier.Span) (parts []frontier.Span) {
	for _, span := range spans {
		edges := im.puller.Summaries.Chain(summarysync.Key{Origin: span.Log.Origin, Partition: span.Log.Partition}).Owed()
		if c := im.shares[span.Log.Partition].summaryRequest; c != nil {
			edges = append(edges, c.piece.Scope.New...)
		}
		parts = append(parts, span.Divide(edges)...)
	}
	return parts
}

// afterSummary reports whether a span that is lacking was saved after the cut at which its partition's summary began. The caller holds im.mu.
func (im *importer) afterSummary(span frontier.Span) bool {
	var first []frontier.Span
	if chain := im.puller.Summaries.Chain(summarysync.Key{Origin: span.Log.Origin, Partition: span.Log.Partition}); chain != nil {
		first = chain.Opening.New
	} else if c := im.shares[span.Log.Partition].summaryRequest; c != nil && span.Log.Origin == im.partner {
		first = c.piece.Scope.New
	}
	return len(first) > 0 && !slices.ContainsFunc(first, func(other frontier.Span) bool { return other.Overlaps(span) })
}

// summarised reports whether a log's blocks are to be compared with a summary, and so must stay as they came.
func (pl *Puller) summarised(log frontier.Log) bool {
	if v, ok := pl.importers.Load(log.Origin); ok {
		im := v.(*importer)
		im.mu.Lock()
		defer im.mu.Unlock()
		if im.shares[log.Partition].summaryRequest != nil {
			return true
		}
	}
	return pl.Summaries.InUse(summarysync.Key{Origin: log.Origin, Partition: log.Partition})
}

// AwaitsTiers reports whether this store or a peer is fetching first pieces from a partner.
func (pl *Puller) AwaitsTiers(partner string) bool {
	v, ok := pl.importers.Load(partner)
	if !ok || len(pl.Routes.Gateways(partner)) == 0 {
		return false
	}
	im := v.(*importer)
	im.mu.Lock()
	defer im.mu.Unlock()
	for _, report := range im.heard() {
		if report.Summarising {
			return true
		}
	}
	return im.awaited != 0
}
