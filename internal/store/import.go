package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"entente/internal/block"
	"entente/internal/frontier"
	"entente/internal/host"
	"entente/internal/placement"
	"entente/internal/record"
	"entente/internal/rpc"
)

// runImports keeps one importer going for each other member of the treaty.
func (s *Store) runImports() {
	var wg sync.WaitGroup
	defer wg.Wait()
	running := map[string]context.CancelFunc{}
	for {
		changed := s.Board.Changed()
		partners := s.Board.State().Partners()
		for _, partner := range partners {
			if running[partner] == nil {
				ctx, stop := context.WithCancel(s.ctx)
				running[partner] = stop
				im := &importer{
					store: s, partner: partner, room: semaphore.NewWeighted(importRoom),
					sessions: map[string]*session{}, shunned: map[string]time.Time{}, load: map[string]int{},
				}
				s.importers.Store(partner, im)
				wg.Go(func() { im.run(ctx) })
			}
		}
		for partner, stop := range running {
			if !slices.Contains(partners, partner) {
				stop()
				delete(running, partner)
				s.importers.Delete(partner)
			}
		}
		if !pause(s.ctx, time.Hour, changed) {
			return
		}
	}
}

// importRoom bounds the bytes that are fetched but not yet stored. Each partner
// has its own, since a partner can keep its blocks waiting.
const importRoom = 32 << 20

// An importer pulls from one other network the partitions for which this store
// is the first replica that is live and can write. Nothing rests on its being the only one to do so.
type importer struct {
	store   *Store
	partner string
	backlog backlog
	wake    host.Signal
	tasks   sync.WaitGroup
	room    *semaphore.Weighted // see importRoom
	peers   sync.Map            // name -> hearsay

	mu       sync.Mutex
	sessions map[string]*session  // by the partner's store
	shunned  map[string]time.Time // when each of the partner's stores last let a session down
	load     map[string]int       // fetches in flight, by home gateway
	jobs     int                  // taken, and not yet stored or put back
}

func (im *importer) run(ctx context.Context) {
	defer im.tasks.Wait()
	s := im.store
	im.tasks.Go(func() { im.dispatch(ctx) })
	for {
		routes, board, standing := s.Routes.Changed(), s.Board.Changed(), s.standing.changed.Wait()
		im.arrange(ctx)
		im.wake.Raise()
		t := time.NewTimer(250 * time.Millisecond)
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

// leads reports whether this store is the one to import a partition.
func (s *Store) leads(l layout, p record.Partition) bool {
	for _, name := range l.holders(p) {
		if keeps := s.keeps(l, name, p); keeps || name == s.name {
			return keeps && name == s.name
		}
	}
	return false
}

// arrange starts and stops sessions, so that each partition that this store leads has one.
func (im *importer) arrange(ctx context.Context) {
	s := im.store
	state, l, losses := s.Board.State(), s.layout(), s.standing.lossCounts()
	theirs := state.Map(im.partner)
	relay := s.relayed()
	im.mu.Lock()
	defer im.mu.Unlock()
	plans := map[string]plan{}
	if theirs != nil && len(s.Routes.Gateways(im.partner)) > 0 && !state.Paused(im.partner) {
		rank := im.ranking(l, theirs)
		for _, p := range partitionsWhere(func(p record.Partition) bool { return s.leads(l, p) }) {
			if len(theirs.Replicas(p)) > 0 {
				from := slices.MinFunc(theirs.Replicas(p), rank)
				plan := plans[from]
				plan.parts, plan.losses, plan.relay = append(plan.parts, p), append(plan.losses, losses[p]), relay
				plans[from] = plan
			}
		}
	}
	for from, old := range im.sessions {
		if !old.plan.equal(plans[from]) {
			old.stop()
			delete(im.sessions, from)
			im.backlog.drop(func(w want) bool { return w.from == from })
		}
	}
	for from, plan := range plans {
		if im.sessions[from] == nil {
			session := &session{importer: im, from: from, plan: plan}
			session.ctx, session.stop = context.WithCancel(ctx)
			im.sessions[from] = session
			im.tasks.Go(session.run)
		}
	}
}

// ranking orders the partner's stores for this one. Each home store starts from a
// different one and keeps to it, which spreads the work over few sessions.
func (im *importer) ranking(l layout, theirs *placement.Map) func(a, b string) int {
	self, n := im.store.index(l), len(theirs.Stores)
	distance := make(map[string]int, n)
	for i, node := range theirs.Stores {
		distance[node.Name] = (i + n - self%n) % n
	}
	return func(a, b string) int {
		if c := im.shunned[a].Compare(im.shunned[b]); c != 0 {
			return c
		}
		return distance[a] - distance[b]
	}
}

// index returns this store's place in the map.
func (s *Store) index(l layout) int {
	return max(0, slices.IndexFunc(l.now.Stores, func(n placement.Node) bool { return n.Name == s.name }))
}

// dispatch keeps every link busy with the backlog. A gateway gets the next job
// when it has finished one, so a fast link does more and a dead one nothing.
func (im *importer) dispatch(ctx context.Context) {
	for {
		wake := im.wake.Wait()
		for im.startJob() {
		}
		if !pause(ctx, time.Hour, wake) {
			return
		}
	}
}

// streamsPerLink is enough to hide round trips and ride out loss, yet leaves
// new reports a fair share of the link.
const streamsPerLink = 6

func (im *importer) startJob() bool {
	s := im.store
	gateways, l := s.Routes.Gateways(im.partner), s.layout()
	wants, records := im.backlog.size()
	if len(gateways) == 0 || wants == 0 {
		return false
	}
	slots := max(2, streamsPerLink*len(gateways)/max(1, len(l.now.Stores)))
	im.mu.Lock()
	defer im.mu.Unlock()
	inFlight := 0
	for _, n := range im.load {
		inFlight += n
	}
	// News has one slot more, so that it does not wait for a large fetch to end.
	if inFlight > slots {
		return false
	}
	j := s.takeSome(&im.backlog, min(max(records/(2*slots), largestJob/8), largestJob), inFlight == slots)
	if j == nil {
		return false
	}
	session := im.sessions[j[0].from]
	if session == nil {
		s.claims.release(j.spans())
		return true
	}
	first := s.index(l) * slots % len(gateways)
	gateway := slices.MinFunc(slices.Concat(gateways[first:], gateways[:first]), func(a, b string) int { return im.load[a] - im.load[b] })
	im.load[gateway]++
	im.jobs++
	im.tasks.Go(func() { im.do(session, gateway, j) })
	return true
}

// do fetches a job. Its blocks are checked and stored while the link moves on.
func (im *importer) do(session *session, gateway string, j job) {
	s := im.store
	from := s.Routes.Endpoint(gateway, im.partner, session.from)
	var storing sync.WaitGroup
	var refused sync.Map
	err := s.fetch(session.ctx, from, j.spans(), func(blocks []block.Block) error {
		const overhead = 256 << 10
		size := int64(overhead)
		for _, b := range blocks {
			size = min(size+int64(len(b.Body)), importRoom)
		}
		if err := im.room.Acquire(s.ctx, size); err != nil {
			return err
		}
		storing.Go(func() {
			if err := s.admit(im.partner, from, blocks, func() { im.room.Release(size) }); err != nil {
				refused.Store(errors.Is(err, errBadBlock), true)
			}
		})
		return nil
	})
	if err != nil && session.ctx.Err() == nil {
		s.Log.Debug("fetch", "partner", im.partner, "gateway", gateway, "error", err)
		host.Sleep(session.ctx, 50*time.Millisecond)
	}
	im.mu.Lock()
	im.load[gateway]--
	im.mu.Unlock()
	im.wake.Raise()

	storing.Wait()
	s.claims.release(j.spans())
	_, bad := refused.Load(true)
	_, unlucky := refused.Load(false)
	// Only the partner's own doing earns a growing delay; a broken link earns none.
	blame := bad || err == nil && !unlucky || errors.Is(err, rpc.ErrRefused)
	for _, w := range j {
		for _, w.span = range s.ledger.Lacks(w.span) {
			if w.after = time.Now(); blame {
				const mostDoublings = 10
				if w.refusals++; bad && s.forked(w.span.Log) {
					w.refusals = mostDoublings // a signature does not get better
				}
				w.after = w.after.Add(250 * time.Millisecond << min(w.refusals, mostDoublings))
			} else if unlucky {
				w.after = w.after.Add(time.Second)
			}
			if session.ctx.Err() == nil {
				im.backlog.put(w)
			}
		}
	}
	im.progress(partitionsOf(j.spans()))
}

// progress moves import points after a job, and tells the peers when the backlog is done.
func (im *importer) progress(parts []record.Partition) {
	s := im.store
	im.mu.Lock()
	im.jobs--
	idle, sessions := im.jobs == 0, slices.Collect(maps.Values(im.sessions))
	im.mu.Unlock()
	for _, session := range sessions {
		session.advance(parts)
	}
	if idle {
		s.spreadNews()
	}
	im.wake.Raise()
}

func (s *Store) spreadNews() {
	s.activity.news.Add(1)
	s.peers.Range(func(_, p any) bool { p.(*peer).poked.Raise(); return true })
}

// owed returns the partner's own spans that have been offered and are not yet held.
func (im *importer) owed() (spans []frontier.Span) {
	im.mu.Lock()
	sessions := slices.Collect(maps.Values(im.sessions))
	im.mu.Unlock()
	for _, session := range sessions {
		spans = append(spans, session.owed()...)
	}
	return spans
}
