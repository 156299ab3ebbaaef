package timeline

import (
	"maps"
	"testing"
	"time"

	"entente/internal/record"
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
		"the last counts":        {[]Crossing{trip(a, b, 0, 0), trip(a, era("b", 0), 9000, 0)}, nil},
	} {
		if got := NewOrder(Evidence{Crossings: test.crossings}).Skews(); !maps.Equal(got, test.want) {
			t.Errorf("%s: %v", name, got)
		}
	}
}
