package main

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// shift is how far internal/model/timeline/README.md allows an era to move when a member restarts.
const shift = 250 * time.Millisecond

// handover is how long two eras may both be in use.
const handover = 2 * time.Second

// drift is the most that a healthy clock gains or loses in d.
func drift(d time.Duration) time.Duration { return d.Abs() / 5000 }

// A timeline relates one network's labels to true time, through its answers to
// GET /v1/time. A label must fit some era that was in use then, and also the era
// that it names, unless that one was too brief to be read.
type timeline struct {
	eras     [][]Reading // each in order of start
	all      []Reading
	index    map[string]int     // of eras, by name
	glimpses map[string]glimpse // of eras that were never read, by name
}

func newTimeline(network string, readings []Reading) *timeline {
	t := &timeline{index: map[string]int{}, glimpses: map[string]glimpse{}}
	for _, r := range readings {
		if r.Network == network {
			t.all = append(t.all, r)
		}
	}
	slices.SortFunc(t.all, func(a, b Reading) int { return cmp.Compare(a.Start.Real, b.Start.Real) })
	index := t.index
	for _, r := range t.all {
		if _, seen := index[r.Era]; !seen {
			index[r.Era] = len(t.eras)
			t.eras = append(t.eras, nil)
		}
		t.eras[index[r.Era]] = append(t.eras[index[r.Era]], r)
	}
	return t
}

// named returns an era's readings, if it has any.
func (t *timeline) named(era string) []Reading {
	if i, seen := t.index[era]; seen {
		return t.eras[i]
	}
	return nil
}

// lastBefore returns when the last of an era's readings that were before label began.
func lastBefore(era []Reading, label time.Time, otherwise time.Duration) time.Duration {
	for _, r := range slices.Backward(era) {
		if r.Latest.Before(label) {
			return r.Start.Real
		}
	}
	return otherwise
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
func (t *timeline) notBefore(name string, label time.Time, by Moment) (when time.Duration, placed bool) {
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
		if at := lastBefore(era, label, life.Start.Real); !placed || at < when {
			when, placed = at, true
		}
	}
	if era := t.named(name); era != nil {
		_, most := bounds(era, by)
		when, placed = max(when, lastBefore(era, label, when)), placed && !label.After(most)
	} else if !placed {
		return t.rival(name, label, by)
	}
	return when, placed
}

// A glimpse is the first import point that named an era, and when it was shown.
type glimpse struct {
	label time.Time
	shown Moment
}

// rival places a label of an era that lost to another founded with it, before
// anybody read it. Its labels may be anything, but span no more than a handover,
// and stand for the last change of era before it was first shown. Labels must come
// in the order in which they were shown.
func (t *timeline) rival(name string, label time.Time, by Moment) (when time.Duration, placed bool) {
	first, seen := t.glimpses[name]
	if !seen {
		first = glimpse{label, by}
		t.glimpses[name] = first
	}
	for _, era := range t.eras[min(1, len(t.eras)):] {
		if start := t.life(era).Start.Real; start <= first.shown.Real {
			when, placed = max(when, start), true
		}
	}
	return when, placed && label.Sub(first.label).Abs() <= handover
}
