package past

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/store"
)

// stalledAfter is the age of an import point at which a partner's reports have stopped coming, even if its link seems up.
const stalledAfter = time.Minute

// A journalist keeps the journal, while its store is the first live replica of that partition.
type journalist struct {
	*recorder
	links     func() answer.Links
	appointed Time
	documents registrar
	partners  map[string]*partner // nil until the journal has been read
	private   int                 // how many private records its replica held before it last read the journal
	looked    Time                // no later than the last look, and no earlier than the first one's checkpoints
}

// A partner is what a journalist knows of another network.
type partner struct {
	listed
	unseen  Time            // since when nobody has followed it, or zero
	stopped Time            // when its reports were last seen not to come
	point   watermark.Point // at the last look
	target  watermark.Point // which every partition must reach; zero until this store has caught up
}

// listed is what the journal says of a partner.
type listed struct {
	ended Time  // its last merge, or zero
	open  Merge // or zero
}

func (l *listed) merging() bool { return l.open != Merge{} }

// look takes the partitions that this store leads, in order. It does nothing for a nil journalist.
func (j *journalist) look(ctx context.Context, led []store.Shard) error {
	if j == nil {
		return nil
	}
	began := j.lately()
	if err := j.documents.look(ctx, j.Service); err != nil {
		return err
	}
	if j.partners == nil {
		if err := j.takeOver(ctx); err != nil {
			return err
		}
	}
	if private := led[journalPartition].PrivateRecords(); private != j.private {
		if err := j.reread(ctx); err != nil {
			return err
		}
		j.private = private
	}
	imports := store.ImportsOf(j.store, journalPartition)
	for _, network := range slices.Sorted(maps.Keys(imports)) {
		if j.partners[network] == nil {
			j.partners[network] = &partner{unseen: j.looked}
		}
		if err := j.follow(ctx, network, j.partners[network], imports[network]); err != nil {
			return err
		}
	}
	if began.compare(j.looked) > 0 {
		j.looked = began
	}
	return nil
}

func (j *journalist) takeOver(ctx context.Context) (err error) {
	if j.looked, _, err = j.record(ctx, nil); err != nil {
		return err
	}
	cuts, _, err := cutsQuery.AskAt(ctx, j.store, j.FirstReplica, nil, false, struct{}{})
	if err != nil {
		return err
	}
	j.partners = map[string]*partner{}
	for network := range store.ImportsOf(j.store, journalPartition) {
		j.partners[network] = new(partner)
	}
	if err := j.reread(ctx); err != nil {
		j.partners = nil
		return err
	}
	for network, p := range j.partners {
		if !p.merging() {
			p.unseen = j.unseenSince(network, p.ended, cuts)
		}
	}
	return nil
}

// reread goes on from what the journal says, whichever store saved that.
func (j *journalist) reread(ctx context.Context) error {
	all, _, err := j.allMerges(ctx, false)
	if err != nil {
		return err
	}
	journal := map[string]listed{}
	for _, m := range all {
		l := journal[m.Network]
		if !m.over() {
			l.open = m
		} else if m.Ended.compare(l.ended) > 0 {
			l.ended = m.Ended
		}
		journal[m.Network] = l
	}
	for network, l := range journal {
		if j.partners[network] == nil {
			j.partners[network] = new(partner)
		}
		j.partners[network].adopt(l)
	}
	return nil
}

func (p *partner) adopt(l listed) {
	switch {
	case l == p.listed:
		return
	case l.merging():
		p.unseen, p.point = Time{}, watermark.Point{}
	case p.merging() && p.stopped.compare(l.ended) > 0: // another store ended it, and may not have seen the next cut
		p.unseen = l.ended
	}
	p.listed, p.target = l, watermark.Point{}
}

func cutOff(i answer.Import) bool { return i.Link != route.Up && !i.Relayed }

// follow takes a partner's merge as far as it has come.
func (j *journalist) follow(ctx context.Context, network string, p *partner, shown answer.Import) (err error) {
	if err := j.followOpening(ctx, network, p, shown); err != nil {
		return err
	}
	point, _ := watermark.Parse(shown.AsOf, shown.Era) // this store has just labelled it
	moved := p.point != watermark.Point{} && point != p.point
	leapt := moved && (point.Era != p.point.Era || point.MS-p.point.MS > stalledAfter.Milliseconds())
	stopped := cutOff(shown) || j.stalled(network, point)
	if stopped {
		p.stopped = j.lately()
	}
	if !p.merging() && (stopped || leapt) {
		if err := j.begin(ctx, network, p, cutOff(shown) && !leapt); err != nil {
			return err
		}
		moved = leapt
	}
	if p.merging() && !p.open.linked() && (moved || !cutOff(shown)) {
		err = j.update(ctx, p, p.open, func(m *Merge, now Time) error { m.Linked = now; return nil })
	}
	if err != nil {
		return err
	}
	if p.point = point; !p.open.linked() {
		return nil
	}
	if left := !slices.Contains(j.store.Board.State().Partners(), network); left {
		return j.end(ctx, p, always)
	}
	if stopped || j.links().Partners[network].Merging {
		p.target = watermark.Point{}
		return nil
	}
	if p.target.Era != point.Era {
		p.target = point
	}
	return j.end(ctx, p, func(fresh answer.Freshness) bool {
		reached, _ := watermark.Parse(fresh.Imports[network].AsOf, fresh.Imports[network].Era)
		return reached.Era == p.target.Era && reached.MS >= p.target.MS
	})
}

// followOpening takes all that came while nobody looked for a merge. A cut ends that one, and begins the next,
// so that a closure from before the cut is among what the next is compared with.
func (j *journalist) followOpening(ctx context.Context, network string, p *partner, shown answer.Import) error {
	if p.unseen != (Time{}) {
		if err := j.open(ctx, p, Merge{Network: network, Began: p.unseen, Linked: p.unseen}); err != nil {
			return err
		}
	}
	if !p.merging() || !p.open.opening() || !cutOff(shown) {
		return nil
	}
	at, lasts, err := j.recordCut(ctx, network)
	if err != nil || !lasts {
		return err
	}
	if err := j.endAt(ctx, p, at); err != nil {
		return err
	}
	p.unseen = at // until it is saved
	return j.open(ctx, p, Merge{Network: network, Began: at})
}

func always(answer.Freshness) bool { return true }

// stalled reports whether an import point is old, or of unknown age.
func (s *Service) stalled(network string, point watermark.Point) bool {
	now := s.Instant(s.lately())
	theirs, related := s.store.Keeper.Order().Floor(now.EraKey, now.MS, timeline.EraKey{Network: network, Era: point.Era})
	return !related || theirs-point.MS > stalledAfter.Milliseconds()
}

// begin opens a merge. If the link is down, it begins after new checkpoints of all that came before the cut.
// Otherwise some of its records may have come already, so it begins at the last look.
func (j *journalist) begin(ctx context.Context, network string, p *partner, down bool) error {
	m := Merge{Network: network, Began: j.looked}
	p.unseen = j.looked // until it is saved
	if down {
		if at, lasts, err := j.recordCut(ctx, network); err != nil {
			return err
		} else if lasts {
			m.Began = at
		}
	}
	return j.open(ctx, p, m)
}

// recordCut takes checkpoints, and reports whether a partner is still cut off, so that they have none of its backlog.
func (j *journalist) recordCut(ctx context.Context, network string) (at Time, lasts bool, err error) {
	if at, _, err = j.record(ctx, nil); err != nil {
		return at, false, err
	}
	// Their time is up to a tick ahead, and another store may hear of the link a moment before this one.
	return at, host.Sleep(ctx, 2*record.Tick) && cutOff(store.ImportsOf(j.store, journalPartition)[network]), nil
}

// open saves a new merge. It begins after the last has ended, since merges are told apart by their beginnings.
func (j *journalist) open(ctx context.Context, p *partner, m Merge) error {
	if m.Began.compare(p.ended) < 0 {
		if m.Began = p.ended; m.linked() {
			m.Linked = m.Began
		}
	}
	err := j.update(ctx, p, m, func(*Merge, Time) error { return nil })
	if err == nil {
		p.unseen = Time{}
	}
	return err
}

// update saves a partner's merge with some change, unless the journal has moved on since that was decided.
func (j *journalist) update(ctx context.Context, p *partner, m Merge, change func(m *Merge, now Time) error) error {
	now, err := j.now(ctx)
	if err != nil {
		return err
	}
	if err := change(&m, now); err != nil {
		return err
	}
	known := p.listed
	if err := j.reread(ctx); err != nil || p.listed != known {
		return cmp.Or(err, errors.New("the journal of merges has changed"))
	}
	stage := uint64(0)
	if m.linked() {
		stage++
	}
	if err = j.save(ctx, j.entry(mergesThing, mergeFormat, stage, wire.MustMarshal(m), now, now)); err == nil {
		p.open = m
	}
	return err
}

// end closes a partner's merge, with checkpoints of all that it brought, if every partition has caught up.
func (j *journalist) end(ctx context.Context, p *partner, caughtUp func(answer.Freshness) bool) error {
	if _, fresh, err := importedQuery.AskAt(ctx, j.store, j.FirstReplica, nil, false, When{}); err != nil || !caughtUp(fresh) {
		return err
	}
	at, fresh, err := j.record(ctx, nil)
	if err != nil || !caughtUp(fresh) {
		return err
	}
	return j.endAt(ctx, p, at)
}

func (j *journalist) endAt(ctx context.Context, p *partner, at Time) error {
	err := j.update(ctx, p, p.open, func(m *Merge, _ Time) error {
		counts, _, err := importedQuery.AskAt(ctx, j.store, j.FirstReplica, nil, false, When{At: at, Without: []Since{{m.Network, m.Began}}})
		m.Ended = at
		for _, n := range counts {
			m.Records += n
		}
		return err
	})
	if err == nil {
		p.listed, p.target = listed{ended: at}, watermark.Point{}
	}
	return err
}

// importedQuery counts the records that a When leaves out.
var importedQuery = store.Query[When, int64]{
	Name: "past/imported",
	Run: func(_ context.Context, shards []store.Shard, w When) (n int64, _ error) {
		for i := 0; i < len(shards) && len(w.Without) > 0; i++ {
			end, err := find(shards[i], w.At)
			if err != nil {
				return 0, err
			}
			_, brought, err := without(shards[i], restsOn(end.Checkpoint), w.Without)
			if err != nil {
				return 0, err
			}
			n += int64(frontier.Count(brought.Spans()))
		}
		return n, nil
	},
}
