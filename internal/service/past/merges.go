package past

import (
	"context"
	"fmt"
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

	"github.com/zeebo/xxh3"
)

const mergeFormat = "merge 1"

var mergesThing = thingIn(journalPartition, "merges")

// stalledAfter is the age of an import point at which a partner's reports have stopped coming, even if its link seems up.
const stalledAfter = time.Minute

// A Merge is saved again at each of its three times. Those that are still to come are zero.
type Merge struct {
	_                    struct{} `cbor:",toarray"`
	Network              string
	Began, Linked, Ended Time
	Records              int64
}

// ID returns the merge's name.
func (m *Merge) ID() string {
	return fmt.Sprintf("%016x", xxh3.Hash(wire.MustMarshal(Since{m.Network, m.Began})))
}

// Answer returns the merge as readers see it.
func (m *Merge) Answer() answer.Merge {
	a := answer.Merge{ID: m.ID(), Network: m.Network, Began: m.Began.Label(), Linked: m.Linked.Label(), Records: m.Records}
	if m.over() {
		a.Ended = new(m.Ended.Label())
	}
	return a
}

func (m *Merge) linked() bool { return m.Linked != Time{} }

// opening reports whether no cut was seen before the merge, since the network was down or the partner is new.
func (m *Merge) opening() bool { return m.Linked == m.Began }

func (m *Merge) over() bool { return m.Ended != Time{} }

// allMerges returns the last entry of each, newest first.
func (s *Service) allMerges(ctx context.Context, stale bool) (all []Merge, _ answer.Freshness, _ error) {
	places := map[Since]int{}
	fresh, err := readJournal(ctx, s.store, mergesThing, mergeFormat, stale, func(m Merge, _ *record.Record) {
		if i, met := places[Since{m.Network, m.Began}]; !met {
			places[Since{m.Network, m.Began}], all = len(all), append(all, m)
		} else if !all[i].over() {
			all[i] = m
		}
	})
	slices.SortStableFunc(all, func(a, b Merge) int { return b.Linked.compare(a.Linked) })
	return all, fresh, err
}

// Merges returns those that go on or brought some record, newest first.
func (s *Service) Merges(ctx context.Context, stale bool) ([]Merge, answer.Freshness, error) {
	all, fresh, err := s.allMerges(ctx, stale)
	return slices.DeleteFunc(all, func(m Merge) bool { return !m.linked() || m.over() && m.Records == 0 }), fresh, err
}

// A journalist keeps the journal, while its store is the first live replica of that partition.
type journalist struct {
	*recorder
	links     func() answer.Links
	appointed Time
	documents registrar
	partners  map[string]*partner // nil until the journal has been read
	looked    Time                // no later than the last look, and no earlier than the first one's checkpoints
}

// A partner is what a journalist knows of another network.
type partner struct {
	unseen Time            // since when nobody has followed it, or zero
	ended  Time            // its last merge, or zero
	open   []Merge         // one, unless two stores have kept the journal at once
	point  watermark.Point // at the last look
	target watermark.Point // which every partition must reach; zero until this store has caught up
}

// look does nothing for a nil journalist.
func (j *journalist) look(ctx context.Context) error {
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

func (j *journalist) takeOver(ctx context.Context) error {
	all, _, err := j.allMerges(ctx, false)
	if err == nil {
		j.looked, _, err = j.record(ctx, nil)
	}
	if err != nil {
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
	for _, m := range all {
		if j.partners[m.Network] == nil {
			j.partners[m.Network] = new(partner)
		}
		if p := j.partners[m.Network]; !m.over() {
			p.open = append(p.open, m)
		} else if m.Ended.compare(p.ended) > 0 {
			p.ended = m.Ended
		}
	}
	for network, p := range j.partners {
		if len(p.open) == 0 {
			p.unseen = j.unseenSince(network, p.ended, cuts)
		}
	}
	return nil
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
	if len(p.open) == 0 && (cutOff(shown) || leapt || j.stalled(network, point)) {
		if err := j.begin(ctx, network, p, cutOff(shown) && !leapt); err != nil {
			return err
		}
		moved = leapt
	}
	if len(p.open) > 0 && !p.open[0].linked() && (moved || !cutOff(shown)) {
		err = j.update(ctx, p, func(m *Merge, now Time) error { m.Linked = now; return nil })
	}
	if err != nil {
		return err
	}
	if p.point = point; len(p.open) == 0 || !p.open[0].linked() {
		return nil
	}
	if left := !slices.Contains(j.store.Board.State().Partners(), network); left {
		return j.end(ctx, p, always)
	}
	if cutOff(shown) || j.stalled(network, point) || j.links().Partners[network].Merging {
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
	if len(p.open) == 0 || !p.open[0].opening() || !cutOff(shown) {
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
	begun := partner{open: []Merge{m}}
	err := j.update(ctx, &begun, func(*Merge, Time) error { return nil })
	if err == nil {
		p.open, p.unseen = begun.open, Time{}
	}
	return err
}

// update saves a change to a partner's open merges.
func (j *journalist) update(ctx context.Context, p *partner, change func(m *Merge, now Time) error) error {
	now, err := j.now(ctx)
	changed := slices.Clone(p.open)
	for i := 0; i < len(changed) && err == nil; i++ {
		if err = change(&changed[i], now); err == nil {
			stage := uint64(0)
			if changed[i].linked() {
				stage++
			}
			err = j.save(ctx, j.entry(mergesThing, mergeFormat, stage, wire.MustMarshal(changed[i]), now, now))
		}
	}
	if err == nil {
		p.open = changed
	}
	return err
}

// end closes a partner's merges, with checkpoints of all that they brought, if every partition has caught up.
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
	err := j.update(ctx, p, func(m *Merge, _ Time) error {
		counts, _, err := importedQuery.AskAt(ctx, j.store, j.FirstReplica, nil, false, When{At: at, Without: []Since{{m.Network, m.Began}}})
		m.Ended = at
		for _, n := range counts {
			m.Records += n
		}
		return err
	})
	if err == nil {
		p.open, p.target, p.ended = nil, watermark.Point{}, at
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
