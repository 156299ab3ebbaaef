package past

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/store"
)

// A partner *lags* from when its link is down, or the whole network's import point is late, until that point has caught up.
// Every store tests that by what it knows already, and makes no call for it. When a lag begins, it takes snapshots and owes a mark.

// settling is how long what was on its way at a cut may still be stored.
const settling = checkpoints.LookEvery

// clocks is a moment by the network's timeline and by this process's own clock.
type clocks struct {
	Time
	own time.Time
}

func (s *Service) clocks() clocks {
	now, known := s.store.Keeper.ExactEstimate()
	if !known {
		return clocks{own: time.Now()}
	}
	return clocks{tickFrom(now), time.Now()}
}

// tickFrom returns the first whole tick that is no earlier than an instant.
func tickFrom(t timeline.Instant) Time {
	return Time{Era: t.Era, MS: int64(timeline.TickAtOrAfter(t.MS)) * timeline.TickMS}
}

// since goes by the timeline too, since a machine's own clock may stand while it is suspended.
func (c clocks) since(then clocks) time.Duration {
	if c.Era != then.Era {
		return c.own.Sub(then.own)
	}
	return max(c.own.Sub(then.own), time.Duration(c.MS-then.MS-timeline.TickMS)*time.Millisecond)
}

// A sighting is what one look shows of a partner.
type sighting struct {
	at clocks
	answer.Partner
	held int // a number that changes when more of its records or summaries come
	// passed reports whether the import point may be later than some time ago.
	passed func(t Time, less time.Duration) bool
}

// A span is a time throughout which a store saw that a partner did not lag.
type span struct {
	Since, Until Time
	Lasts        bool
}

// A lapse is a time in which a store saw that a partner lagged. Its end is zero while it lasts.
type lapse struct {
	began Time
	ended clocks
}

// A lag is what one store knows of one partner. It is pure.
type lag struct {
	current span // the last
	// unmarked is when a lag began that no mark is known to tell of, and no other store to deny; or zero.
	unmarked Time

	last           sighting
	moved, stirred clocks // when the point last moved, and when anything came or the link was down
	down, late     Time   // at the last look that found it so
	stood          watermark.Point
	began          clocks // the last lag
	// lapses are those that the journal may have yet to hear of.
	lapses []lapse
	// news has yet to be told to the journal's replicas.
	news news
}

// look reports whether a lag has just begun, so that snapshots are due. It takes the date that they would bear, or zero if none can be had.
func (l *lag) look(s sighting, dated Time) (snapshot bool) {
	for _, t := range []*Time{&l.current.Since, &l.current.Until, &l.unmarked, &l.down, &l.late} {
		*t = t.NoLaterThan(s.at.Time)
	}
	l.lapses = slices.DeleteFunc(l.lapses, func(x lapse) bool { return x.ended.Era != 0 && s.at.own.Sub(x.ended.own) > stalledAfter })
	was, point, down := l.last, pointOf(s.Import), cutOff(s.Import)
	limit, dropped := dueAfter(s.Import)+lateAfter, down && !cutOff(was.Import)
	unseen := s.at.since(was.at) > limit
	moved, came := point != pointOf(was.Import), s.held != was.held
	if moved {
		l.moved = s.at
	}
	if moved || came || down {
		l.stirred = s.at
	}
	late := unseen || s.AsOf == nil || max(ageOf(s.Partner), s.at.since(l.moved)) > limit
	caughtUp := !late && point != l.stood && s.passed(l.down, 0) && s.passed(l.late, dueAfter(s.Import))
	switch settles := s.at.own.Sub(l.began.own) < settling+settling/2 && down; {
	case l.current.Lasts && (down || late), dropped && caughtUp:
		l.began, snapshot = s.at, dated != Time{} && (down || s.AsOf != nil)
		from := was.at.NoLaterThan(s.at.Time)
		if snapshot {
			from = dated
		}
		if l.current.Lasts {
			from = later(from, l.current.Until)
			l.current.Until, l.current.Lasts, l.lapses = from, false, append(l.lapses, lapse{began: from})
		}
		if l.unmarked == (Time{}) {
			l.unmarked = from
		}
	case l.current.Lasts:
		l.current.Until = later(l.current.Until, s.at.Time)
	case caughtUp && !down && !s.Merging:
		l.current = span{s.at.Time, s.at.Time, true}
		if n := len(l.lapses); n > 0 {
			l.lapses[n-1].ended = s.at
		}
	case settles && came && l.unmarked == l.current.Until && l.unmarked != (Time{}) && dated.Compare(l.unmarked) >= 0 && !checkpoints.LongAfter(dated, l.unmarked):
		l.unmarked, l.current.Until, snapshot = dated, dated, true
	default:
		l.news.Came = l.news.Came || came || moved && !settles
		l.news.Carried = l.news.Carried || moved && point.Carried && down
	}
	l.news.Returned = l.news.Returned || !down && cutOff(was.Import)
	if down {
		l.down = s.at.Time
	} else if late {
		l.late = s.at.Time
	}
	if l.last = s; down || late && !moved {
		l.stood = point
	}
	return snapshot
}

func later(a, b Time) Time { return slices.MaxFunc([]Time{a, b}, Time.Compare) }

// markDue reports whether a mark is owed, and its time will not move.
func (l *lag) markDue(now clocks) bool {
	return l.unmarked != Time{} && (!cutOff(l.last.Import) || l.last.at.own.Sub(l.began.own) >= settling || now.own.Sub(l.began.own) > 2*settling)
}

// heed takes what other stores saw, and returns the time of the mark that is then owed, or zero.
// A store that was paused or cut off sees a lag where there is none. So there is one only if no other denies it, and the last to see it dates it.
func (l *lag) heed(others []span, agreed Time) Time {
	denied := false
	for _, o := range slices.SortedFunc(slices.Values(others), func(a, b span) int { return a.Since.Compare(b.Since) }) {
		if o.Since != (Time{}) && o.Since.Compare(l.unmarked) < 0 {
			l.unmarked, denied = later(l.unmarked, o.Until), denied || o.Lasts
		}
	}
	if l.unmarked = l.unmarked.NoLaterThan(agreed); l.current.Lasts && l.unmarked.Compare(l.current.Since) > 0 {
		l.unmarked = Time{}
	}
	if denied {
		return Time{}
	}
	return l.unmarked
}

// lags are one store's, by partner. They are safe for concurrent use.
type lags struct {
	mu      sync.Mutex
	of      map[string]*lag
	looked  survey
	changed host.Signal // a mark is owed, or there is news
}

// with calls f, unless the store has yet to look at that partner.
func (all *lags) with(network string, f func(*lag)) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if l := all.of[network]; l != nil {
		f(l)
	}
}

func (all *lags) partners() []string {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.Sorted(maps.Keys(all.of))
}

func (all *lags) quietFor(network string, now clocks) (quiet time.Duration) {
	all.with(network, func(l *lag) { quiet = now.since(l.stirred) })
	return quiet
}

// unsettled reports whether the date of some cut may still move, or a lag has yet to be seen. A checkpoint that had some of its backlog might then be dated no later.
func (s *Service) unsettled() bool {
	now, all := s.clocks(), &s.lags
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.looked.missed(now) {
		return true
	}
	for _, l := range all.of {
		if time.Since(l.began.own) < settling+settling/2 {
			return true
		}
	}
	return false
}

// mayHaveLagged reports whether this store has lately seen a partner lag at some time, or has yet to look at that time.
func (s *Service) mayHaveLagged(network string, at Time) bool {
	now, all := s.clocks(), &s.lags
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.of[network]
	return all.looked.missed(now) && at.Compare(all.looked.Time) > 0 || l != nil && slices.ContainsFunc(l.lapses, func(x lapse) bool {
		return x.began.Compare(at) <= 0 && (x.ended.Era == 0 || !checkpoints.LongAfter(at, x.ended.Time))
	})
}

// followLags looks every second, and at once when a link comes or goes.
func (s *Service) followLags(ctx context.Context) {
	for changed := s.store.Routes.Changed(); host.Pause(ctx, s.lookAtLags(), changed); {
		changed = s.store.Routes.Changed()
	}
}

// lookAtLags returns how soon to look again.
func (s *Service) lookAtLags() time.Duration {
	now, again := s.clocks(), checkpoints.LookEvery
	imports, _ := store.WholeImports(s.store)
	if now.Era == 0 {
		return again
	}
	led := s.store.LedShards()
	held, present := s.heldIn(led), s.survey(led, now, imports)
	sightings := map[string]sighting{}
	for network, shown := range imports {
		p := s.Partner(network, shown, now.Time)
		sightings[network] = sighting{now, p, held[network], s.passes(network, pointOf(shown))}
		if left := dueAfter(shown) + lateAfter - ageOf(p); left > 0 && left < checkpoints.LookEvery {
			again = record.Tick
		}
	}
	s.lags.mu.Lock()
	defer s.lags.mu.Unlock()
	snapshot, source := false, s.snapshotSource(s.lags.looked, present)
	for network, seen := range sightings {
		l := s.lags.of[network]
		if l == nil {
			// A store that starts leaves a lag that it finds to those that saw it begin. One of a new partner begins at the last look.
			l = &lag{last: sighting{at: now, held: seen.held}, moved: now, stirred: now, unmarked: s.lags.looked.Time, lapses: []lapse{{began: now.Time}}}
			s.lags.of[network] = l
		}
		if snapshot = l.look(seen, source.Time) || snapshot; l.markDue(now) || l.news != (news{}) {
			s.lags.changed.Raise()
		}
	}
	if s.lags.looked = present; snapshot {
		s.takeSnapshots(source)
	}
	return again
}

// passes returns the passed of a sighting.
func (s *Service) passes(network string, point watermark.Point) func(Time, time.Duration) bool {
	order := s.store.Keeper.Order()
	return func(t Time, less time.Duration) bool {
		theirs, related := order.Floor(s.Instant(t).EraKey, t.MS-timeline.TickMS-less.Milliseconds(), timeline.EraKey{Network: network, Era: point.Era})
		return !related || point.MS >= theirs
	}
}

// heldIn returns the held of each partner's sighting.
func (s *Service) heldIn(led []store.Shard) map[string]int {
	held, summaries := map[string]int{}, store.HoldsSummaries(s.store)
	for _, shard := range led {
		for _, e := range shard.Frontier() {
			for _, r := range e.Held {
				held[e.Log.Origin] += r.Len()
			}
		}
		if summaries {
			for network, shown := range store.ImportsOf(s.store, shard.Partition) {
				if shown.Summary {
					held[network] += 1 + 2*int(shown.HistoryToCome)
				}
			}
		}
	}
	return held
}
