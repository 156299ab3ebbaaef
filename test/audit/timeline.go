package main

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// shift is how far docs/time.md allows an era to move when a member restarts.
const shift = 250 * time.Millisecond

// drift is the most that a healthy clock gains or loses in d.
func drift(d time.Duration) time.Duration { return d.Abs() / 5000 }

// A timeline relates one network's labels to true time, through its answers to
// GET /v1/time. Answers do not say which era a label is of, and eras' labels may
// overlap, so a label gets the benefit of every era that it could be of.
type timeline struct {
	eras [][]Reading // each in order of start
	all  []Reading
}

func newTimeline(network string, readings []Reading) *timeline {
	t := &timeline{}
	for _, r := range readings {
		if r.Network == network {
			t.all = append(t.all, r)
		}
	}
	slices.SortFunc(t.all, func(a, b Reading) int { return cmp.Compare(a.Start.Real, b.Start.Real) })
	index := map[string]int{}
	for _, r := range t.all {
		if _, seen := index[r.Era]; !seen {
			index[r.Era] = len(t.eras)
			t.eras = append(t.eras, nil)
		}
		t.eras[index[r.Era]] = append(t.eras[index[r.Era]], r)
	}
	return t
}

// bounds returns the least and the most that an era can have read at a moment,
// by the readings around it.
func bounds(era []Reading, at Moment) (least, most time.Time) {
	const around = 8
	i := sort.Search(len(era), func(i int) bool { return era[i].Start.Real >= at.Real })
	for k, r := range era[max(0, i-around):min(len(era), i+around)] {
		sinceEnd, sinceStart := at.True-r.End.True, at.True-r.Start.True
		low, high := sinceEnd-drift(sinceEnd)-shift, sinceStart+drift(sinceStart)+shift
		// Order within an era has no allowance.
		if sinceEnd >= 0 {
			low = max(low, 0)
		}
		if sinceStart <= 0 {
			high = min(high, 0)
		}
		if t := r.Earliest.Add(low); k == 0 || t.After(least) {
			least = t
		}
		if t := r.Latest.Add(high); k == 0 || t.Before(most) {
			most = t
		}
	}
	return least, most
}

// life returns a span that holds the whole of an era's use: from the last
// reading that ended well before its first, to the first well after its last.
func (t *timeline) life(era []Reading) Span {
	const handover = 2 * time.Second
	first, last := era[0], era[len(era)-1]
	life := Span{Moment{-time.Hour, -time.Hour}, Moment{last.End.Real + time.Hour, last.End.True + time.Hour}}
	for i := sort.Search(len(t.all), func(i int) bool { return t.all[i].Start.Real >= first.Start.Real }) - 1; i >= 0; i-- {
		if t.all[i].End.Real < first.Start.Real-handover {
			life.Start = t.all[i].Start
			break
		}
	}
	if i := sort.Search(len(t.all), func(i int) bool { return t.all[i].Start.Real > last.End.Real+handover }); i < len(t.all) {
		life.End = t.all[i].End
	}
	return life
}

// notBefore returns a real time no later than when the network's clock read
// label. It reports false if the clock cannot have read that by the moment given.
func (t *timeline) notBefore(label time.Time, by Moment) (when time.Duration, placed bool) {
	for _, era := range t.eras {
		life := t.life(era)
		end := life.End
		if by.Real < end.Real {
			end = by
		}
		from, _ := bounds(era, life.Start)
		_, to := bounds(era, end)
		if by.Real < life.Start.Real || label.Before(from) || label.After(to) {
			continue
		}
		at := life.Start.Real
		for _, r := range slices.Backward(era) {
			if r.Latest.Before(label) {
				at = r.Start.Real
				break
			}
		}
		if !placed || at < when {
			when, placed = at, true
		}
	}
	return when, placed
}
