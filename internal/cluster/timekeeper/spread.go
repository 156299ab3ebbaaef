package timekeeper

import (
	"slices"
	"time"

	"example.org/entente/internal/model/placement"
)

// A faulty clock can make a majority with one healthy clock, and then with another that has drifted away from the first.
// So a reading covers all the healthy clocks of the committee, whether they answered or not. Their span moves no faster
// or slower than they do, since each is only ever set within it. Every member keeps a bound on it, which is its spread.

const (
	// dropAfter is how long a majority goes on covering the clock of a member that does not answer.
	dropAfter = 30 * time.Second
	// settling is how long stores hurry, and hold writes back, to narrow a spread that has become wide.
	settling = time.Second
)

// A memberSet has a bit for each member of an era, in their order.
type memberSet uint8

func setOf(members []string, store string) memberSet {
	if i := slices.Index(members, store); i >= 0 {
		return 1 << i
	}
	return 0
}

// A spread is what a member knows of the other members' clocks, as it tells it in each answer.
type spread struct {
	_ struct{} `cbor:",toarray"`
	// Healthy holds every healthy clock that still counts, if this member's is one.
	Healthy interval
	// Recent holds this member's clock, and where that was a moment ago, since another may yet be set by it.
	Recent interval
	// Missing did not answer its last poll, nor any for dropAfter.
	Missing memberSet
	// Dropped count in no round in which this member does, until it has seen them give up their clocks.
	Dropped memberSet
}

// A watch is what a member keeps of the other members' clocks. Keeper.mu guards it.
type watch struct {
	healthy   interval // when the counter read healthyAt
	healthyAt time.Duration
	steps     []step // of its own clock, lately
	heardAt   map[string]time.Duration
	missing   memberSet
	dropped   memberSet
	wideSince time.Time // zero while healthy is tight
}

// A step is a correction of a clock: the offset that it had until the counter read at.
type step struct{ offset, at time.Duration }

// spread returns what a member with a clock answers when its counter reads mono.
func (t *track) spread(mono time.Duration) *spread {
	w := &t.watch
	s := &spread{Healthy: w.healthy.after(mono - w.healthyAt), Recent: instant(mono + t.offset), Missing: w.missing, Dropped: w.dropped}
	w.steps = slices.DeleteFunc(w.steps, func(s step) bool { return (mono - s.at).Abs() > callTimeout })
	for _, step := range w.steps {
		s.Recent = s.Recent.union(instant(mono + step.offset))
	}
	return s
}

// unchecked returns for how long the members may have drifted apart in this member's sight. What it has not
// followed from poll to poll could as well be a faulty clock's jump, and must not be shared with a member that restarts.
func (t *track) unchecked(mono time.Duration) time.Duration {
	if (interval{}).after(mono-t.watch.healthyAt).width() > margin {
		return 0
	}
	return mono - t.checkedAt
}

// add counts a sample, unless it or another shows that one of the two has been dropped.
func (r *round) add(s sample) {
	r.samples = append(r.samples, s)
	if s.spread != nil {
		r.dropped |= s.spread.Dropped
	}
	counted := len(r.samples)
	r.samples = slices.DeleteFunc(r.samples, func(s sample) bool { return r.dropped&setOf(r.group, s.store) != 0 })
	r.lacking += counted - len(r.samples)
}

// byMajority returns the members that a majority of the group has in some set.
func (r *round) byMajority(set func(*spread) memberSet) (agreed memberSet) {
	for i := range r.group {
		votes := 0
		for _, s := range r.samples {
			votes += int(set(s.spread) >> i & 1)
		}
		if votes >= placement.Majority(len(r.group)) {
			agreed |= 1 << i
		}
	}
	return agreed
}

// complete reports whether the round has every clock that can count in this round or a later one.
func (r *round) complete() bool {
	seen := r.clockless | r.byMajority(func(s *spread) memberSet { return s.Dropped })
	for _, s := range r.samples {
		seen |= setOf(r.group, s.store)
	}
	return seen == 1<<len(r.group)-1
}

// healthy bounds every healthy clock from below at the end of a round of members, and from above at its start.
// It trusts no clock in particular.
func (r *round) healthy() interval {
	bound := r.across(func(s sample) interval { return s.spread.Healthy })
	if !r.complete() {
		return bound
	}
	seen := r.samples[0].spread.Recent
	for _, s := range r.samples {
		seen = seen.union(s.spread.Recent)
	}
	return interval{max(bound.Lo, seen.Lo), min(bound.Hi, seen.Hi)}
}

// healthyAt holds every healthy clock when this store's counter read mono, if that counter is healthy.
func (r *round) healthyAt(mono time.Duration) interval {
	bound := r.across(func(s sample) interval { return r.carry(s.spread.Healthy, s, mono) })
	if !r.complete() {
		return bound
	}
	seen := r.at(mono)
	for _, s := range r.samples {
		// A clock outside the bound is faulty.
		if i := r.carry(s.spread.Recent, s, mono); i.overlaps(bound) {
			seen = seen.union(i)
		}
	}
	return seen.within(bound)
}

// vague reports whether the clocks that did not answer make the round's reading wide.
func (r *round) vague() bool {
	return r.ok() && r.samples[0].spread != nil && !r.complete() && r.agreed().width() > r.closest().width()+tight
}

// common returns the times between the members' clocks that a majority of them takes for healthy, to within half a margin.
// A member with no clock may set one there. If there are none, its Lo is above its Hi.
func (r *round) common(mono time.Duration) interval {
	now, outer := r.at(mono), r.across(func(s sample) interval {
		i := r.carry(s.spread.Healthy, s, mono)
		return interval{i.Hi + margin/2, i.Lo - margin/2}
	})
	return interval{max(now.Lo, outer.Hi), min(now.Hi, outer.Lo)}
}

// note follows each good poll by a member that has a clock. It reports whether the next should come soon.
func (w *watch) note(r *round, mono time.Duration) (hurry bool) {
	// What it knew already keeps a slow round from widening the bound, unless the median shows it to be wrong.
	bound, known := r.healthyAt(mono), w.healthy.after(mono-w.healthyAt)
	if w.heardAt == nil {
		w.heardAt = map[string]time.Duration{}
	}
	if known.overlaps(r.at(mono)) {
		bound = bound.within(known)
	}
	w.healthy, w.healthyAt, w.missing = bound, mono, 0

	for i, store := range r.group {
		if at, heard := w.heardAt[store]; r.answered&(1<<i) != 0 {
			w.heardAt[store] = mono
		} else if !heard || mono-at > dropAfter {
			w.missing |= 1 << i
		}
	}
	// Two members that miss only each other must not drop each other.
	w.dropped = w.dropped&^r.clockless | w.missing&r.byMajority(func(s *spread) memberSet { return s.Missing | s.Dropped })

	switch {
	case bound.width() <= tight/2:
		w.wideSince = time.Time{}
	case w.wideSince.IsZero():
		w.wideSince = time.Now()
	}
	return !w.wideSince.IsZero() && time.Since(w.wideSince) < settling+2*callTimeout
}
