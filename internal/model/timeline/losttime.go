package timeline

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"example.org/entente/internal/model/record"
)

// LostTime says that most of a committee's wall clocks have gained on their counters, as they do once machines
// that were frozen together have their clocks set. The network's timeline may have stood still for that long, at any
// moment from the era Since until At. It only ever weakens what can be proved.
type LostTime struct {
	Era   EraKey
	At    int64
	Since record.Era `json:",string"`
	// Total is all that the network may have lost so far, so that two stores which tell of one gain do not double it.
	Total int64
}

// A stall is what one LostTime adds to those before it.
type stall struct {
	LostTime
	ms    int64
	first record.Era // the earliest on which it bears
}

// stallsOf returns each network's stalls, in order of time. The Order has its crossings.
func (o *Order) stallsOf(all []LostTime) map[string][]stall {
	stalls := map[string][]stall{}
	for _, l := range slices.SortedFunc(slices.Values(all), func(a, b LostTime) int {
		return cmp.Or(a.instant().compare(b.instant()), cmp.Compare(b.Total, a.Total), cmp.Compare(a.Since, b.Since))
	}) {
		before, total := stalls[l.Era.Network], int64(0)
		if len(before) > 0 {
			total = before[len(before)-1].Total
		}
		if inRange(l.At) && l.Total > total {
			stalls[l.Era.Network] = append(before, stall{l, min(l.Total-total, MaxMS), o.firstMeasured(EraKey{l.Era.Network, l.Since})})
		}
	}
	return stalls
}

// firstMeasured returns the earliest era that is related to one both ways. Its reports age by the same clocks, whether or not any store then watched its own.
func (o *Order) firstMeasured(era EraKey) record.Era {
	first, seen := era.Era, map[EraKey]bool{era: true}
	for next := []EraKey{era}; len(next) > 0; next = next[1:] {
		for _, c := range o.home[next[0]] {
			for _, end := range []EraKey{c.A, c.B} {
				if !c.OneWay && !seen[end] {
					first, seen[end], next = min(first, end.Era), true, append(next, end)
				}
			}
		}
	}
	return first
}

func (l LostTime) instant() Instant { return Instant{l.Era, l.At} }

// LostTimes returns those that count, by network and then in order of time.
func (o *Order) LostTimes() (all []LostTime) {
	if o == nil {
		return nil
	}
	for _, network := range slices.Sorted(maps.Keys(o.stalls)) {
		for _, s := range o.stalls[network] {
			all = append(all, s.LostTime)
		}
	}
	return all
}

// LastLostTime returns a network's latest, and the milliseconds that were found lost then. Both are zero if there is none.
// Several stores may tell of one gain within moments, each adding next to nothing, so the last minute's count together.
func (o *Order) LastLostTime(network string) (last LostTime, ms int64) {
	const minuteMS = 60_000
	if o == nil || len(o.stalls[network]) == 0 {
		return LostTime{}, 0
	}
	stalls := o.stalls[network]
	last = stalls[len(stalls)-1].LostTime
	for _, s := range slices.Backward(stalls) {
		if s.Era != last.Era || last.At-s.At > minuteMS {
			break
		}
		ms += s.ms
	}
	return last, ms
}

// HasLostTime reports whether any network has stated some.
func (o *Order) HasLostTime() bool { return o != nil && len(o.stalls) > 0 }

// LostSince returns the most that a network's timeline may have lost since an era of it read ms.
func (o *Order) LostSince(era EraKey, ms int64) int64 {
	if !o.HasLostTime() {
		return 0
	}
	return o.lostAfter(era.Era, Instant{era, ms})
}

// lostAfter returns what was found to be lost after an instant, and may bear on an era of that network.
func (o *Order) lostAfter(era record.Era, t Instant) (ms int64) {
	for _, s := range slices.Backward(o.stalls[t.Network]) {
		if o.isPast(s, t) {
			break
		}
		if s.first <= era {
			ms = min(ms+s.ms, MaxMS)
		}
	}
	return ms
}

// isPast reports whether a stall had been stated by an instant. A stamp can lie before its own era began, and so before what an earlier era stated.
func (o *Order) isPast(s stall, t Instant) bool {
	if s.Era.Era >= t.Era {
		return s.instant().compare(t) < 0
	}
	if then, related := o.Home(t.EraKey).Floor(t.MS, o.Home(s.Era)); related {
		return s.At < then
	}
	return t.MS >= 0
}

// Stretch returns the stamp of a report with an age, allowing for time that was found to be lost after it ends. The report may have come after a
// standstill that nobody yet knew of, and its age was then counted back over that. It came before the loss was stated, and an age widens a stamp by a fifth of itself.
func (o *Order) Stretch(network string, s record.Stamp) record.Stamp {
	era, latest := EraKey{network, s.Era}, int64(s.Latest)
	lost := o.LostSince(era, latest*TickMS)
	if lost == 0 || s.Latest == record.NoLatest || s.Earliest > s.Latest {
		return s
	}
	width := int64(s.Wait() / record.Tick)
	if s.Bounded() {
		width = latest - int64(s.Earliest)
	}
	most := min(int64(TickAtOrAfter(lost)), (9*width+1)/2, record.NoLatest-1-latest)
	by := sort.Search(int(min(most, math.MaxInt32)), func(i int) bool { return o.LostSince(era, (latest+int64(i))*TickMS) == 0 })
	if s.Latest += int32(by); !s.Bounded() {
		return s.Unbound(s.Wait() + time.Duration(by)*record.Tick)
	}
	return s
}
