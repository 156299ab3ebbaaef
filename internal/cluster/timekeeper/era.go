package timekeeper

import (
	"slices"
	"time"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// margin widens every reading, since a member that restarts can set its clock only to within a round trip.
const margin = 15 * time.Millisecond

// An era is what stores tell each other of one. It never changes. Of two eras,
// stores prefer the one with the greater ID.
type era struct {
	ID      record.Era
	Members []string // the founder first
	// Every mark in After had been reached before this era passed Born.
	After []mark
	Born  time.Duration
}

// A mark is a time that an era is known to have reached.
type mark struct {
	Era record.Era
	At  time.Duration
}

// committeeSize is odd where it can be: a fourth member would tolerate no more faults.
// It is five only if three stores are left when any one zone fails, or if not even two would be.
func committeeSize(m *placement.Map) int {
	stores, largest, zones := m.InService(), 1, map[string]int{}
	for _, s := range stores {
		if s.Zone != "" {
			zones[s.Zone]++
			largest = max(largest, zones[s.Zone])
		}
	}
	if len(stores) == 4 || len(stores)-largest == 2 {
		return 3
	}
	return min(len(stores), 5)
}

// suits reports whether the era's committee is one that the map would give.
func (e era) suits(m *placement.Map) bool {
	stores := m.InService()
	return len(e.Members) == committeeSize(m) && !slices.ContainsFunc(e.Members, func(name string) bool {
		return !slices.ContainsFunc(stores, func(s placement.Node) bool { return s.Name == name })
	})
}

// candidates returns the stores in service, in the order in which they are asked to be
// members: one from each zone, then a second from each, and so on.
func candidates(m *placement.Map) []string {
	var layers [][]string
	taken := map[string]int{}
	for _, s := range m.InService() {
		layer := taken[s.Zone]
		if s.Zone != "" {
			taken[s.Zone]++
		}
		if layer == len(layers) {
			layers = append(layers, nil)
		}
		layers[layer] = append(layers[layer], s.Name)
	}
	return slices.Concat(layers...)
}

// witnessCount gives a majority of three. Three that agree include a healthy clock
// when two are faulty, which is as many as the largest committee bears.
const witnessCount = 4

// witnesses returns the store and the candidates before it, in a ring. They are in
// different zones, and every store is asked by as many others as it asks. Those
// next in line to found an era have members among theirs, so they miss them at once.
func witnesses(m *placement.Map, store string) []string {
	ring := candidates(m)
	slices.Reverse(ring)
	i := max(slices.Index(ring, store), 0)
	return slices.Concat(ring[i:], ring[:i])[:min(witnessCount, len(ring))]
}

// An interval holds an era's time at some instant.
type interval struct{ Lo, Hi time.Duration }

func (i interval) width() time.Duration { return i.Hi - i.Lo }

func instant(at time.Duration) interval { return interval{at, at} }

func (i interval) overlaps(j interval) bool { return i.Lo <= j.Hi && j.Lo <= i.Hi }

func (i interval) union(j interval) interval { return interval{min(i.Lo, j.Lo), max(i.Hi, j.Hi)} }

// within returns the part of the interval that lies in j, or all of j if none does.
func (i interval) within(j interval) interval {
	if !i.overlaps(j) {
		return j
	}
	return interval{max(i.Lo, j.Lo), min(i.Hi, j.Hi)}
}

// after returns the interval once a healthy clock has counted d.
func (i interval) after(d time.Duration) interval {
	drift := d / (1e6 / (2 * timeline.DriftPPM))
	return interval{i.Lo + d - drift, i.Hi + d + drift}
}

func (i interval) reading(era record.Era) timeline.Reading {
	return timeline.Reading{Era: era, Earliest: (i.Lo - margin).Milliseconds(), Latest: (i.Hi + margin).Milliseconds()}
}

// A track is what this store knows of one era. Keeper.mu guards it.
type track struct {
	era era

	hasClock  bool
	offset    time.Duration // this member's clock, less its monotonic counter
	checkedAt time.Duration // the counter when the clock was last set, or compared with more than a bare majority
	watch     watch

	anchored   bool
	anchor     interval // held the era's time when the counter read anchoredAt
	anchoredAt time.Duration

	hasFloor bool
	floor    time.Duration // the greatest time that a majority has confirmed
	heard    bool          // a majority has confirmed a time since this store started

	idle time.Time // when it was last current, or tried
}

// setClock gives this member a clock that reads at when its counter reads mono. The healthy ones then lie in healthy.
func (t *track) setClock(at, mono time.Duration, healthy interval) {
	t.offset, t.hasClock, t.checkedAt = at-mono, true, mono
	t.watch = watch{healthy: healthy, healthyAt: mono}
}

func (t *track) raiseFloor(to time.Duration) {
	if !t.hasFloor || to > t.floor {
		t.floor, t.hasFloor = to, true
	}
}

// tracked returns the era's time by this store's counter alone.
func (t *track) tracked(mono time.Duration) interval { return t.anchor.after(mono - t.anchoredAt) }

// trackOf returns the track of e, making one if need be. The caller holds k.mu.
func (k *Keeper) trackOf(e era) *track {
	t := k.tracks[e.ID]
	if t == nil {
		t = &track{}
		k.tracks[e.ID] = t
	}
	t.era, t.idle = e, time.Now()
	return t
}

// currentEra reports false before this store has heard of any.
func (k *Keeper) currentEra() (era, bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.current == nil {
		return era{}, false
	}
	return k.current.era, true
}

// adopt makes e the era in which this store stamps.
func (k *Keeper) adopt(e era) {
	k.mu.Lock()
	if k.current != nil {
		k.former, k.current.idle = k.current, time.Now()
	}
	k.current = k.trackOf(e)
	k.saveAtOnce()
	k.mu.Unlock()
	k.c.Log.Info("entered era", "era", e.ID.Label(0), "members", e.Members)
}

// idleLife is how long a store keeps the clock of an era that it has left: long
// enough for everyone to leave it, and for a crossing with its successor.
const idleLife = time.Minute

func (k *Keeper) forgetIdle() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for id, t := range k.tracks {
		if t != k.current && time.Since(t.idle) > idleLife {
			delete(k.tracks, id)
			if t == k.former {
				k.former = nil
			}
		}
	}
}

func (k *Keeper) homeMap() *placement.Map {
	if m := k.c.Board.State().Map(k.c.Identity.Network); m != nil {
		return m
	}
	return &placement.Map{}
}
