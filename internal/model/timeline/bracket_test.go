package timeline

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
)

var noon = time.Date(2027, 1, 2, 12, 0, 0, 1e6, time.UTC)

func at(seconds float64) time.Time { return noon.Add(time.Duration(seconds * 1e9)) }

func TestBracket(t *testing.T) {
	const none = math.MinInt32 / 4.0
	era := record.NewEra(at(-1000), 1)
	token, arrival := &Reading{Era: era, Earliest: 1000_000}, Reading{Era: era, Earliest: 1300_000, Latest: 1300_040}
	steady := func(observed, sent time.Time) DeviceTimes {
		return DeviceTimes{Steady: true, TokenAt: noon, ObservedAt: observed, SentAt: sent}
	}
	epoch, farFuture := time.Unix(0, 0), time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, c := range []struct {
		name             string
		token            *Reading
		device           DeviceTimes
		earliest, latest float64
	}{
		{"nothing given", nil, DeviceTimes{}, none, 1300.25},
		{"token alone", token, DeviceTimes{}, 1000, 1300.25},
		{"unsteady", token, DeviceTimes{TokenAt: noon, ObservedAt: at(100), SentAt: at(300)}, 1000, 1300.25},
		{"unsteady and reset to 1970", token, DeviceTimes{TokenAt: noon, ObservedAt: epoch, SentAt: epoch}, none, 1300.25},
		{"steady", token, steady(at(100), at(300)), 1098, 1104.25},
		{"steady in 1970", token, DeviceTimes{Steady: true, TokenAt: time.Unix(0, 1e6), ObservedAt: time.Unix(100, 1e6), SentAt: time.Unix(300, 1e6)}, 1098, 1104.25},
		{"whole seconds", token, DeviceTimes{Steady: true, TokenAt: epoch, ObservedAt: time.Unix(100, 0), SentAt: time.Unix(300, 0)}, 1097, 1105},
		{"steady without a token", nil, steady(at(100), at(300)), none, 1104.25},
		{"read well before its token, and nothing else", token, DeviceTimes{ObservedAt: at(-60)}, none, 1300.25},
		{"read after its token, and nothing else", token, DeviceTimes{ObservedAt: at(100)}, 1000, 1300.25},
		{"no sent_at", token, steady(at(100), time.Time{}), 1098, 1300.25},
		{"no observed_at", token, steady(time.Time{}, at(300)), 1000, 1300.25},
		{"no token_at", token, DeviceTimes{Steady: true, ObservedAt: at(100), SentAt: at(300)}, 1000, 1104.25},
		{"frozen throughout", token, steady(noon, noon), 1000, 1300.25},
		{"more time than the bracket holds", token, steady(at(200), at(400)), 1000, 1300.25},
		{"sent before observed", token, steady(at(100), at(50)), 1000, 1300.25},
		{"observed before the token", token, steady(at(-100), at(100)), none, 1104.25},
		{"unsteady, and observed before the token", token, DeviceTimes{TokenAt: noon, ObservedAt: at(-100), SentAt: at(100)}, none, 1300.25},
		{"held for longer than the token has existed", token, DeviceTimes{Steady: true, ObservedAt: at(-3600), SentAt: at(300)}, none, 1300.25},
		{"stepped forward before sending", token, DeviceTimes{TokenAt: noon, ObservedAt: at(100), SentAt: at(9000)}, 1000, 1300.25},
		{"seen a while before", token, DeviceTimes{Age: 1000 * time.Second}, -100, 400.25},
		{"seen a while before, without a token", nil, DeviceTimes{Age: 1000 * time.Second}, none, 400.25},
		{"dated now", token, DeviceTimes{Dated: true, Steady: true, TokenAt: noon, ObservedAt: at(100), SentAt: at(300)}, 1000, 1300.25},
		{"dated in the future", token, DeviceTimes{Dated: true, TokenAt: noon, ObservedAt: at(9000)}, none, 1300.25},
		{"dated now, on a slow device", token, DeviceTimes{Dated: true, TokenAt: at(-9000), ObservedAt: at(300)}, 1000, 1300.25},
		{"dated an hour ago", token, DeviceTimes{Dated: true, TokenAt: noon, ObservedAt: at(-3600), SentAt: at(300)}, -2600.75, 1300.25},
		{"dated an hour ago, on a slow device", token, DeviceTimes{Dated: true, TokenAt: at(-9000), ObservedAt: at(-3600)}, -2600, 1300.25},
		{"dated, without a token", nil, DeviceTimes{Dated: true, ObservedAt: noon}, none, 1300.25},
		{"file row from a slow machine", token, DeviceTimes{Accuracy: time.Minute, TokenAt: at(-2400), ObservedAt: at(-3600), SentAt: at(-2100)}, -2660.25, -139.5},
		{"file row from a fast machine", token, DeviceTimes{Accuracy: time.Minute, TokenAt: at(2400), ObservedAt: at(-3600), SentAt: at(2700)}, -5061.25, -2539.75},
		{"observed in the far future", token, steady(farFuture, farFuture), 1000, 1300.25},
		{"clock set from 1970 before sending", nil, DeviceTimes{Steady: true, ObservedAt: epoch, SentAt: noon}, none, 1300.25},
		{"token of another era", &Reading{Era: 2, Earliest: 1000_000}, DeviceTimes{}, none, 1300.25},
		{"token from after arrival", &Reading{Era: era, Earliest: 2000_000}, DeviceTimes{}, none, 1300.25},
		{"file row older than its token", token, DeviceTimes{Accuracy: time.Minute, TokenAt: noon, ObservedAt: at(-3600), SentAt: at(300)}, -2660.75, -2539},
		{"file row without a token", nil, DeviceTimes{Accuracy: time.Minute, ObservedAt: at(-3600), SentAt: at(300)}, -2661, -2539},
		{"file row from the future", token, DeviceTimes{Accuracy: time.Minute, TokenAt: noon, ObservedAt: at(9000), SentAt: at(300)}, none, 1300.25},
		{"file row with nothing to measure from", nil, DeviceTimes{Accuracy: time.Minute, ObservedAt: noon}, none, 1300.25},
		{"file row older than a stamp can say", nil, DeviceTimes{Accuracy: time.Minute, ObservedAt: epoch, SentAt: noon}, none, none + 0.25},
	} {
		s := Bracket(c.token, arrival, c.device)
		if earliest, latest := float64(s.Start())/4, float64(s.Latest)/4; earliest != c.earliest || latest != c.latest || s.Era != era {
			t.Errorf("%s: got %v to %v, want %v to %v", c.name, earliest, latest, c.earliest, c.latest)
		}
	}
}

func TestTicksSaturateOutward(t *testing.T) {
	for _, c := range []struct {
		ms       int64
		down, up int32
	}{
		{-1, -1, 0}, {0, 0, 0}, {251, 1, 2}, {-250, -1, -1},
		{math.MaxInt64, record.NoLatest - 1, record.NoLatest}, {math.MinInt64, record.NoEarliest, record.NoEarliest + 1},
	} {
		if down, up := TickAtOrBefore(c.ms), TickAtOrAfter(c.ms); down != c.down || up != c.up {
			t.Errorf("%d ms: got ticks %d and %d, want %d and %d", c.ms, down, up, c.down, c.up)
		}
	}
}

func TestBracketHoldsTrueTime(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	edge := func(bound float64) float64 {
		return 1 + bound*[]float64{-1, 1, 2*rng.Float64() - 1}[rng.IntN(3)]/1e6
	}
	for i := range 200_000 {
		gap := []float64{1, 300, 36 * 3600}[i%3]
		eraRate, deviceRate := edge(DriftPPM), edge(DevicePPM)
		observed := gap * rng.Float64()
		frozeAt, frozeFor := gap*rng.Float64(), gap*rng.Float64()*float64(rng.IntN(5)/4)
		grain := []time.Duration{1, time.Millisecond, time.Second}[rng.IntN(3)]
		zero := rng.Float64() * 1e9
		device := func(t float64) time.Time {
			return at(zero + deviceRate*(t-min(max(t-frozeAt, 0), frozeFor))).Truncate(grain)
		}
		era := func(t float64) float64 { return 5000 + t*eraRate*1000 }
		s := Bracket(&Reading{Earliest: int64(era(0))},
			Reading{Earliest: int64(era(gap)), Latest: int64(era(gap)) + 1},
			DeviceTimes{Steady: true, TokenAt: device(0), ObservedAt: device(observed), SentAt: device(gap)})
		if truth := era(observed) / 250; truth < float64(s.Earliest) || truth > float64(s.Latest) {
			t.Fatalf("case %d: %v does not hold tick %v", i, s, truth)
		}
		if width := time.Duration(s.Latest-s.Earliest) * record.Tick; gap <= 300 && frozeFor == 0 && width > 15*time.Second {
			t.Fatalf("case %d: %v wide for a device that uploads every %v s", i, width, gap)
		}
	}
}

func FuzzBracket(f *testing.F) {
	f.Add(int64(0), int64(5), int64(9), int64(0), int32(7), true)
	f.Add(int64(-1e15), int64(1e15), int64(1e15), int64(math.MaxInt64), int32(-7), false)
	f.Fuzz(func(t *testing.T, tokenAt, observed, sent, accuracy int64, token int32, steady bool) {
		arrival := Reading{Earliest: 1e6, Latest: 1e6 + 40}
		s := Bracket(&Reading{Earliest: min(int64(token), arrival.Earliest)}, arrival, DeviceTimes{
			steady, time.UnixMilli(tokenAt), time.UnixMilli(observed), time.UnixMilli(sent), false, false, accuracy%2 == 0, time.Duration(accuracy), 0,
		})
		if s.Earliest > s.Latest || s.Earliest > TickAtOrBefore(arrival.Earliest) || s.Latest > TickAtOrAfter(arrival.Latest) {
			t.Fatalf("stamp %v is inverted, or later than its arrival", s)
		}
	})
}
