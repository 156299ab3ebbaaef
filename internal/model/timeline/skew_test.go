package timeline

import (
	"maps"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
)

func TestSkews(t *testing.T) {
	zero := time.Date(2027, 1, 2, 0, 0, 0, 0, time.UTC)
	era := func(network string, ahead time.Duration) EraKey {
		return EraKey{Network: network, Era: record.NewEra(zero.Add(ahead), 0)}
	}
	trip := func(a, b EraKey, at, lasts int64) Crossing {
		return Crossing{A: a, B: b, Sent: at, Earliest: at, Latest: at, Back: at + lasts}
	}
	a, b, c := era("a", 0), era("b", 40*time.Minute), era("c", -time.Minute)
	for name, test := range map[string]struct {
		crossings []Crossing
		want      map[string]int64
	}{
		"either way round":       {[]Crossing{trip(b, a, 0, 0)}, map[string]int64{"b": 2400_000}},
		"through a third":        {[]Crossing{trip(a, b, 0, 0), trip(c, b, 0, 0)}, map[string]int64{"b": 2400_000, "c": -60_000}},
		"a slow trip shows none": {[]Crossing{trip(c, a, 0, 600_000)}, nil},
		"the last counts":        {[]Crossing{trip(a, b, 0, 0), {A: a, B: b, Sent: 3000_000, Earliest: 600_000, Latest: 600_000, Back: 3000_000}}, nil},
	} {
		skews, got := NewOrder(Evidence{Crossings: test.crossings}).Skews(), map[string]int64{}
		for network := range skews {
			got[network] = zero.UnixMilli() - skews.Correct(network, 0, zero.UnixMilli())
		}
		if !maps.Equal(got, test.want) {
			t.Errorf("%s: %v", name, got)
		}
	}
}

// After an hour one network restarts with its clock 40 minutes fast.
func TestEachEraKeepsItsOwnSkew(t *testing.T) {
	const minute = 60_000
	zero := time.Date(2027, 1, 2, 0, 0, 0, 0, time.UTC)
	for restarted, other := range map[string]string{"a": "b", "b": "a"} {
		steady, first := EraKey{Network: other, Era: record.NewEra(zero, 0)}, EraKey{Network: restarted, Era: record.NewEra(zero, 0)}
		second := EraKey{Network: restarted, Era: record.NewEra(zero.Add(100*time.Minute), 0)}
		skews := NewOrder(Evidence{Crossings: []Crossing{{A: steady, B: first}, {A: steady, B: second, Sent: 60 * minute, Back: 60 * minute}}}).Skews()
		for label, want := range map[int64]int64{-5: -5, 59: 59, 100: 60, 110: 70} {
			at := zero.UnixMilli() + label*minute
			for _, got := range []int64{skews.Correct(restarted, zero.UnixMilli()+label/100*100*minute, at), skews.CorrectUnfolded(restarted, at)} {
				if got -= zero.UnixMilli(); got != want*minute {
					t.Errorf("minute %d of %s is taken for %d", label, restarted, got/minute)
				}
			}
		}
		if skews[other] != nil {
			t.Errorf("%s has %v", other, skews[other])
		}
	}
}

// One network's clock is 40 minutes fast. It restarts before it first meets the other.
func TestAnEraBeforeTheFirstMeetingHasTheSkewThatItShows(t *testing.T) {
	const minute = 60_000
	zero := time.Date(2027, 1, 2, 0, 0, 0, 0, time.UTC)
	era := func(network string, label time.Duration) EraKey {
		return EraKey{Network: network, Era: record.NewEra(zero.Add(label*time.Minute), 0)}
	}
	first, second := era("b", 40), era("b", 100)
	skews := NewOrder(Evidence{Crossings: []Crossing{{A: first, B: second, Sent: 50 * minute, OneWay: true}, {A: era("a", 60), B: second}}}).Skews()
	if start := first.Era.Label(0).UnixMilli(); skews.Correct("b", start, start) != zero.UnixMilli() {
		t.Errorf("the skews are %v", skews)
	}
}
