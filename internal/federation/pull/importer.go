package pull

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/schedlag"
)

// runImports keeps one importer going for each other member of the treaty.
func (pl *Puller) runImports() {
	pl.watchImports()
	var wg sync.WaitGroup
	defer wg.Wait()
	running := map[string]context.CancelFunc{}
	for {
		changed := pl.Board.Changed()
		partners := pl.Board.State().Partners()
		for _, partner := range partners {
			if running[partner] == nil {
				ctx, stop := context.WithCancel(pl.ctx)
				running[partner] = stop
				im := pl.newImporter(partner)
				pl.importers.Store(partner, im)
				wg.Go(func() { im.run(ctx) })
			}
		}
		for partner, stop := range running {
			if !slices.Contains(partners, partner) {
				stop()
				delete(running, partner)
				pl.importers.Delete(partner)
			}
		}
		if !host.Pause(pl.ctx, time.Hour, changed) {
			return
		}
	}
}

// importRoom bounds the bytes that are fetched but not yet stored. Each partner
// has its own, since a partner can keep its blocks waiting.
const importRoom = 32 << 20

// importRoom is what the budget leaves of that. Each of those bytes is held several times over, on every replica.
func (pl *Puller) importRoom() int64 { return pl.Budget.Trim(importRoom) }

// An importer pulls from one other network the partitions that this store leads
// (handover.go). Nothing rests on its being the only one to do so. Its sessions
// hear what there is (session.go), and its flights fetch that (flight.go).
type importer struct {
	puller  *Puller
	partner string
	wake    host.Signal
	tasks   sync.WaitGroup
	room    *semaphore.Weighted // see importRoom
	peers   sync.Map            // name -> hearsay

	// Only arrange uses these.
	everLinked bool
	unlinked   []string  // the third networks that had no link when it last looked
	relay      []string  // those that its watches ask for
	relinked   time.Time // when one of those last got a link

	overburdened atomic.Bool // the partner's own backlog will take long
	crowding     crowding    // of the partner's stores

	mu        sync.Mutex
	shares    [record.Partitions]share
	sessions  map[string]*session // by the partner's store
	scheduler schedule.Scheduler
	flights   map[*schedule.Flight]context.CancelFunc // until stored or put back
	passages  map[string]*passage                     // by origin
	outruns   map[string]time.Time                    // when this store last found that it could fetch far faster than each of some peers
	heardTime heardTime
	repairs   repairs
	health
	detours
	summarising
	tabling
}

func (pl *Puller) newImporter(partner string) *importer {
	return &importer{
		puller: pl, partner: partner, room: semaphore.NewWeighted(pl.importRoom()),
		sessions: map[string]*session{}, flights: map[*schedule.Flight]context.CancelFunc{}, passages: map[string]*passage{},
		outruns: map[string]time.Time{}, detours: detours{detoured: map[string]bool{}},
	}
}

// A share is an importer's business with one partition. It outlasts a watch and a
// link, so a link that returns for a moment is put to work at once.
type share struct {
	led    bool
	from   string // the partner's store that is watched, if any
	losses int    // the standing's count when the debt was begun
	debt   debt   // of the partner's own logs; for relayed ones see relay.go
	progress
	summaryRequests
}

func (im *importer) run(ctx context.Context) {
	defer im.tasks.Wait()
	pl := im.puller
	im.tasks.Go(func() { im.dispatch(ctx) })
	im.tasks.Go(func() { im.seekTables(ctx) })
	im.tasks.Go(func() { im.fillOrders(ctx) })
	for {
		routes, board, standing := pl.Routes.Changed(), pl.Board.Changed(), pl.StandingChanged()
		again := im.arrange(ctx)
		im.wake.Raise()
		t := time.NewTimer(again)
		select {
		case <-routes:
		case <-board:
		case <-standing:
		case <-t.C:
		case <-ctx.Done():
			return
		}
		t.Stop()
	}
}

// arrange starts and stops sessions, so that each partition that this store leads, and can store, has one.
// It returns how soon to call it again.
func (im *importer) arrange(ctx context.Context) (again time.Duration) {
	pl := im.puller
	// Most members of a large treaty never have a link.
	if im.everLinked = im.everLinked || len(pl.Routes.Gateways(im.partner)) > 0; !im.everLinked {
		return time.Hour
	}
	state, l, losses := pl.Board.State(), pl.Peers.Layout(), pl.Losses()
	theirs, paused := state.Map(im.partner), state.Paused(im.partner)
	relay := im.toRelay(slices.DeleteFunc(pl.Catalog.Unlinked(), func(network string) bool { return network == im.partner || state.Paused(network) }))
	shut := slices.DeleteFunc(slices.Clone(state.Others()), func(network string) bool { return !state.Paused(network) })
	without, skipped := state.Sharing().Omissions(im.partner, pl.home), pl.skipped()
	im.mu.Lock()
	defer im.mu.Unlock()
	im.examine()
	im.outrun()
	im.askAfterRepairs(ctx, theirs)
	distance, fitness := pl.distances(l, theirs), im.fitness()
	plans, moved := map[string]plan{}, false
	for _, p := range record.AllPartitions() {
		sh, from := &im.shares[p], ""
		led := theirs != nil && !paused && len(theirs.Replicas(p)) > 0 && pl.leaderOf(l, p, fitness) == pl.name
		if led && pl.Peers.HasMajority(l, p, (*peers.Peer).StoresNothing) {
			from = sh.choose(im.replicasAt(theirs, p), distance)
			plan := plans[from]
			plan.parts, plan.losses, plan.relay, plan.paused = append(plan.parts, p), append(plan.losses, losses[p]), relay, shut
			plan.without, plan.skipped = without, skipped
			plans[from] = plan
		}
		if led != sh.led {
			sh.led, sh.progress = led, progress{told: im.linkTime, shunned: sh.shunned}
		}
		if from != sh.from || losses[p] != sh.losses {
			sh.from, sh.losses, sh.debt, sh.summaryRequests, moved = from, losses[p], debt{}, summaryRequests{}, true
		}
	}
	if moved {
		im.recall(im.scheduler.Drop(func(w schedule.Want) bool { return !im.wants(w) }))
	}
	im.summarise()
	im.tendDetours()
	reoffer := im.mustReoffer()
	for from, old := range im.sessions {
		if reoffer || !old.plan.equal(plans[from]) {
			old.stop()
			delete(im.sessions, from)
		}
	}
	for from, plan := range plans {
		if im.sessions[from] == nil {
			session := &session{importer: im, from: from, plan: plan, turn: l.Index(pl.name) + im.letDowns, room: watch.MostRoom}
			session.ctx, session.stop = context.WithCancel(ctx)
			im.sessions[from] = session
			im.tasks.Go(session.run)
		}
	}
	if im.gauging {
		return 40 * time.Millisecond
	}
	return schedlag.Stretch(250*time.Millisecond, time.Second)
}

// toRelay returns the networks that the watches should ask the partner for. Each change opens them afresh, and a hub's
// links come back one after another. So one that gets a link stays on the list until no other has for a moment.
func (im *importer) toRelay(unlinked []string) []string {
	const settle = 2 * time.Second
	if !slices.Equal(unlinked, im.unlinked) {
		im.unlinked, im.relinked = unlinked, time.Now()
	}
	if time.Since(im.relinked) >= settle || slices.ContainsFunc(unlinked, func(network string) bool { return !slices.Contains(im.relay, network) }) {
		im.relay = unlinked
	}
	return im.relay
}

// wants reports whether a want is of the store that its partition is taken from, and of its summary request if of any. The caller holds im.mu.
func (im *importer) wants(w schedule.Want) bool {
	sh := &im.shares[w.Span.Log.Partition]
	return w.Kind == schedule.TablePart || sh.from == w.From && (w.Kind == schedule.Records || w.Tag == sh.summaryRequest)
}

// distances orders the partner's stores for this one. Each home store starts from a
// different one and keeps to it, which spreads the work over few sessions.
func (pl *Puller) distances(l peers.Layout, theirs *placement.Map) map[string]int {
	if theirs == nil {
		return nil
	}
	self, n := l.Index(pl.name), len(theirs.Stores)
	distance := make(map[string]int, n)
	for i, node := range theirs.Stores {
		distance[node.Name] = (i + n - self%n) % n
	}
	return distance
}
