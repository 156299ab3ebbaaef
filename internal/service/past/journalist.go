package past

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/store"
)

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
	unseen   Time            // since when nobody has followed it, or zero
	stopped  Time            // when its reports were last seen not to come
	inflow   inflow          // at the last look
	trickled Time            // when some of its merge last came, if all of that has come while its point stood; or zero
	cut      Time            // of the checkpoints of a cut that has overtaken its merge, or zero
	from     watermark.Point // where its point stood before its reports came again, or zero if this store did not see that
	target   watermark.Point // which every partition must reach; zero until this store has caught up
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
		} else {
			j.trickled.Store(network, true) // another store may have been told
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
		p.unseen, p.inflow = Time{}, inflow{}
	case p.merging() && p.stopped.compare(l.ended) > 0: // another store ended it, and may not have seen the next cut
		p.unseen = l.ended
	}
	p.relist(l)
}

// relist forgets what was known of the merge before.
func (p *partner) relist(l listed) {
	p.listed, p.target, p.from, p.cut, p.trickled = l, watermark.Point{}, watermark.Point{}, Time{}, Time{}
}

// follow takes a partner's merge as far as it has come.
func (j *journalist) follow(ctx context.Context, network string, p *partner, shown answer.Import) (err error) {
	if stood := j.standstill.lately(); !p.merging() && stood.compare(p.ended) > 0 && (p.unseen == Time{} || stood.compare(p.unseen) < 0) {
		p.unseen = stood
	}
	if p.unseen != (Time{}) { // all that came while nobody looked is a merge
		if err := j.open(ctx, p, Merge{Network: network, Began: p.unseen, Linked: p.unseen}); err != nil {
			return err
		}
	}
	was, is := p.inflow, j.inflowOf(network, shown, p.inflow)
	if inHand, err := j.followTrickle(ctx, p, was, is); inHand {
		p.inflow, p.stopped = is, j.lately()
		return err
	}
	if p.open.linked() && (is.cutOff && !is.point.Carried || p.cut != Time{}) {
		err = j.interrupt(ctx, p, was, is)
	} else if !p.merging() && (is.stopped() || is.leaptFrom(was)) {
		err = j.begin(ctx, network, p, was, is)
	}
	if err == nil && p.merging() && !p.open.linked() && j.comeAgain(&p.open, was, is) {
		err = j.link(ctx, p)
		p.from = was.point
	}
	if is.stopped() {
		p.stopped = j.lately()
	}
	if err != nil {
		return err
	}
	if p.inflow = is; !p.open.linked() {
		return nil
	}
	switch {
	case !slices.Contains(j.store.Board.State().Partners(), network):
		return j.end(ctx, p, always)
	case is.stopped() && (is.point.Carried && is.cutOff || is.point != p.from && p.from != watermark.Point{} && j.longSince(is.moved)):
		// A drive or a relay has brought all that it had. The origin's stores each gave their points a little apart.
		p.target = watermark.Point{}
		return j.end(ctx, p, reached(network, watermark.Point{Era: is.point.Era, MS: is.point.MS - watch.Heartbeat.Milliseconds()}))
	case is.stopped() || j.links().Partners[network].Merging:
		p.target = watermark.Point{}
		return nil
	case p.target.Era != is.point.Era:
		p.target = is.point
	}
	return j.end(ctx, p, reached(network, p.target))
}

// link saves that a merge's reports have begun to come.
func (j *journalist) link(ctx context.Context, p *partner) error {
	return j.update(ctx, p, p.open, func(m *Merge, now Time) error { m.Linked = now; return nil })
}

// interrupt follows a cut that has overtaken a merge. Unless it is only a flap, the merge ends at the cut and the next begins there,
// so that a closure from before the cut is among what the next is compared with.
func (j *journalist) interrupt(ctx context.Context, p *partner, was, is inflow) error {
	network := p.open.Network
	if p.cut == (Time{}) {
		at, lasts, err := j.recordCut(ctx, network, is)
		if lasts {
			p.cut = at
		}
		return err
	}
	if flap := !p.open.opening() && !j.longSince(was.inReach); flap && !is.cutOff {
		p.cut = Time{}
	} else if !flap && (!is.cutOff || is.stands) {
		next := Merge{Network: network, Began: p.cut}
		if !is.cutOff {
			now, err := j.now(ctx)
			if next.Linked = now; err != nil {
				return err
			}
		}
		return j.endAt(ctx, p, p.cut, next)
	}
	return nil
}

// reached returns a test of whether every partition has come as far as a point.
func reached(network string, target watermark.Point) func(answer.Freshness) bool {
	return func(fresh answer.Freshness) bool {
		at := pointOf(fresh.Imports[network])
		return at.Era == target.Era && at.MS >= target.MS
	}
}

func always(answer.Freshness) bool { return true }

// begin opens a merge. While nothing comes, it begins after new checkpoints of all that came before.
// Otherwise some of its records may have come already, so it begins at the last look.
func (j *journalist) begin(ctx context.Context, network string, p *partner, was, is inflow) error {
	m := Merge{Network: network, Began: j.looked}
	p.unseen = j.looked // until it is saved
	if !is.leaptFrom(was) {
		at, lasts, err := j.recordCut(ctx, network, is)
		if err != nil {
			return err
		} else if lasts {
			m.Began = at
		}
	}
	return j.open(ctx, p, m)
}

// recordCut takes checkpoints, and reports whether the cut outlasted them, so that they have none of its backlog.
func (j *journalist) recordCut(ctx context.Context, network string, is inflow) (at Time, lasts bool, err error) {
	at, fresh, err := j.record(ctx, nil)
	if errors.Is(err, errUndated) {
		at, fresh, err = j.record(ctx, nil)
	}
	// Their time is up to a tick ahead, and no later checkpoint may share it.
	if err != nil || !host.Sleep(ctx, 2*record.Tick) {
		return at, false, err
	}
	now := store.ImportsOf(j.store, journalPartition)[network]
	return at, cutOff(now) || cutOff(fresh.Imports[network]) || is.stands && !is.cutOff && pointOf(now) == is.point, nil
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
func (j *journalist) update(ctx context.Context, p *partner, m Merge, change func(m *Merge, now Time) error, next ...Merge) error {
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
	var entries []record.Record
	for _, m := range append([]Merge{m}, next...) {
		entries = append(entries, j.mergeEntry(m, now))
	}
	if err = errors.Join(j.store.Save(ctx, entries)...); err == nil {
		p.open = m
	}
	return err
}

// end closes a partner's merge, with checkpoints of all that it brought, if every partition has caught up.
func (j *journalist) end(ctx context.Context, p *partner, caughtUp func(answer.Freshness) bool) error {
	if _, fresh, err := importedQuery.AskAt(ctx, j.store, j.FirstReplica, nil, false, importedAsk{}); err != nil || !caughtUp(fresh) {
		return err
	}
	if err := j.documents.look(ctx, j.Service); err != nil { // some may have come since this look began
		return err
	}
	at, fresh, err := j.record(ctx, nil)
	if err != nil || !caughtUp(fresh) {
		return err
	}
	return j.endAt(ctx, p, at)
}

// endAt may open the next merge in the same save, so that no reader finds all merges ended while a backlog comes.
func (j *journalist) endAt(ctx context.Context, p *partner, at Time, next ...Merge) error {
	err := j.update(ctx, p, p.open, func(m *Merge, _ Time) error {
		var err error
		m.Ended = at
		m.Records, err = j.recordsOf(ctx, m, at, true)
		if err != nil || m.Records > 0 {
			return err
		}
		return j.noteDocuments(ctx, m)
	}, next...)
	if err == nil {
		p.relist(listed{ended: at, open: cmp.Or(next...)})
	}
	return err
}
