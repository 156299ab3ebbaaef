package pull

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// A network fetches no lane of a kind that it has declined, unless a neighbour has no other way to get it.

// callNeeds asks a neighbour what it can get only from the caller, or from others that have declined it too.
const callNeeds rpc.Method[struct{}, []sharing.Stream] = "store/needs"

// needs are the neighbours' last answers.
type needs struct {
	mu sync.Mutex
	of map[string][]sharing.Stream
}

// skipped returns the streams that this store does not fetch.
func (pl *Puller) skipped() (streams []sharing.Stream) {
	state := pl.Board.State()
	pl.needs.mu.Lock()
	defer pl.needs.mu.Unlock()
	for _, kind := range state.Sharing().Declined(pl.home) {
		for _, origin := range state.Others() {
			stream, needed := sharing.Stream{Origin: origin, Kind: kind}, false
			for _, theirs := range pl.needs.of {
				needed = needed || slices.Contains(theirs, stream)
			}
			if !needed {
				streams = append(streams, stream)
			}
		}
	}
	return streams
}

// GoesWithout reports whether home leaves out a log that a network brings by a carried file, as it would on a link.
// What a former member brings of its own is taken whole, since it could never be had again.
func (pl *Puller) GoesWithout(giver string, log frontier.Log) bool {
	state := pl.Board.State()
	if log.Origin != giver && state.Paused(log.Origin) {
		return true
	}
	if !state.Sharing().Declines(pl.home, log) || state.HasLeft(giver) || !state.Sharing().IsAmong(pl.skipped(), log) {
		return false
	}
	// Until some neighbour has said what it needs, as after a restart in a cut, any other member may have no other way to get it.
	pl.needs.mu.Lock()
	defer pl.needs.mu.Unlock()
	return len(pl.needs.of) > 0 || !slices.ContainsFunc(state.Partners(), func(member string) bool {
		return member != giver && member != log.Origin && !state.Paused(member) && !state.Sharing().Declines(member, log)
	})
}

// listedFor is inventory.Inventory.Partitions for home, less what it has declined. Its import points say nothing of that.
func (pl *Puller) listedFor(v *inventory.Inventory) (listed [record.Partitions][]frontier.Span, silent [record.Partitions]bool) {
	rules := pl.Board.State().Sharing()
	listed, silent = v.Partitions(rules, pl.home)
	for p := 0; p < len(listed) && len(rules.Declined(pl.home)) > 0; p++ {
		listed[p] = slices.DeleteFunc(listed[p], pl.declines)
	}
	return listed, silent
}

func (pl *Puller) declines(span frontier.Span) bool {
	return pl.Board.State().Sharing().Declines(pl.home, span.Log)
}

// isOutdated reports whether a plan leaves out a kind that home has since taken up, so that its points would claim too much.
func (p plan) isOutdated(declined []string) bool {
	return slices.ContainsFunc(p.skipped, func(s sharing.Stream) bool { return !slices.Contains(declined, s.Kind) })
}

// serveNeeds also passes on what home needs only for another neighbour.
func (pl *Puller) serveNeeds(ctx context.Context, _ struct{}) (streams []sharing.Stream, _ error) {
	state, caller, unlinked := pl.Board.State(), rpc.Caller(ctx).Network, pl.Catalog.Unlinked()
	rules, skipped := state.Sharing(), pl.skipped()
	pl.needs.mu.Lock()
	defer pl.needs.mu.Unlock()
	for _, kind := range rules.Declined(caller) {
		for _, origin := range unlinked {
			stream := sharing.Stream{Origin: origin, Kind: kind}
			holds := func(other string) bool {
				return !slices.Contains(unlinked, other) && !rules.HasDeclined(other, kind) && !slices.Contains(pl.needs.of[other], stream)
			}
			// A neighbour that holds the kind may itself have no way to that origin, so that none is offered.
			if !slices.Contains(skipped, stream) && (!slices.ContainsFunc(state.Partners(), holds) || pl.starves(origin)) {
				streams = append(streams, stream)
			}
		}
	}
	return streams, nil
}

// starving notices that a relayed origin's inventories list optional kinds, and that no neighbour offers them.
type starving struct {
	since time.Time
	until atomic.Int64 // the Unix time until which any neighbour that has declined them should carry them
}

// noteStarving looks at all that home fetches, for itself or for a neighbour.
func (pl *Puller) noteStarving(s *starving, v *inventory.Inventory) {
	const after, lasts = 30 * time.Second, 24 * time.Hour
	rules := pl.Board.State().Sharing()
	if len(rules.Optional()) == 0 {
		return
	}
	listed, _ := v.Partitions(rules, pl.home)
	offered, skipped := pl.offeredBy(v.Subject.Network), pl.skipped()
	unoffered := func(p record.Partition) bool {
		return offered[p] == 0 && slices.ContainsFunc(listed[p], func(span frontier.Span) bool {
			return rules.IsOptional(span.Log) && !rules.IsAmong(skipped, span.Log) && len(pl.Ledger.Lacks(span)) > 0 && pl.Leads(p)
		})
	}
	if !slices.ContainsFunc(record.AllPartitions(), unoffered) {
		s.since = time.Time{}
	} else if s.since = cmp.Or(s.since, time.Now()); time.Since(s.since) > after {
		s.until.Store(time.Now().Add(lasts).Unix())
	}
}

func (pl *Puller) starves(origin string) bool {
	r, relayed := pl.relayings.Load(origin)
	return relayed && time.Now().Unix() < r.(*relaying).starving.until.Load()
}

// runNeeds keeps asking each neighbour, while home has declined something. One that is cut off keeps its last answer.
func (pl *Puller) runNeeds() {
	const askEvery = 15 * time.Second
	asked := map[string]time.Time{}
	for turn := 0; ; turn++ {
		changed, wait := pl.Board.Changed(), time.Hour
		if state := pl.Board.State(); len(state.Sharing().Declined(pl.home)) > 0 {
			var calls sync.WaitGroup
			for _, partner := range state.Partners() {
				if gateways := pl.Routes.Gateways(partner); len(gateways) > 0 && time.Since(asked[partner]) > askEvery {
					asked[partner] = time.Now()
					calls.Go(func() { pl.askNeeds(partner, gateways[turn%len(gateways)]) })
				}
			}
			calls.Wait()
			wait = time.Second
		}
		if !host.Pause(pl.ctx, wait, changed) {
			return
		}
	}
}

func (pl *Puller) askNeeds(partner, gateway string) {
	ctx, cancel := context.WithTimeout(pl.ctx, fetch.Stall)
	defer cancel()
	streams, err := callNeeds.Call(ctx, pl.Routes.Endpoint(gateway, partner, ""), struct{}{})
	if state := pl.Board.State(); err == nil && len(streams) <= len(state.Others())*len(state.Sharing().Optional()) {
		pl.needs.mu.Lock()
		defer pl.needs.mu.Unlock()
		pl.needs.of[partner] = streams
	}
}
