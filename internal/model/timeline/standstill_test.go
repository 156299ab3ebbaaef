package timeline

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
)

// A network stands still once, and may then begin a new era, before or after it has stated the loss.
// A report is seen at any moment, and told in any way once the loss has been stated. Its stamp must hold what the era then read.
func TestAStampHoldsTheTrueTimeAcrossAStandstill(t *testing.T) {
	date := func(truth int64) time.Time {
		return record.Era(1).Label(time.Duration(truth)*time.Millisecond + time.Millisecond)
	}
	for seed := range uint64(5000) {
		r := rand.New(rand.NewPCG(seed, 2))
		span := func() int64 { return 1000 + r.Int64N([]int64{300_000, 3 * hour, 40 * hour}[r.IntN(3)]) }
		stopped, lost := span(), 120_000+span()
		clock := frozenClock{freezes: [][2]int64{{stopped, stopped + lost}}}
		stated, renewed := stopped+lost+span(), stopped+lost+span()
		renewed += TickMS - renewed%TickMS
		now := max(stated, renewed) + span()

		era, zero := n1, int64(0)
		e := Evidence{LostTimes: []LostTime{{Era: n1, At: clock.read(stated), Since: 1, Total: lost}}}
		if r.IntN(2) == 0 {
			era.Era, zero = record.NewEra(date(renewed), 2), clock.read(renewed)
			e.Crossings = []Crossing{met(n1, zero, era, 0)}
			if renewed < stated {
				e.LostTimes[0] = LostTime{Era: era, At: clock.read(stated) - zero, Since: []record.Era{1, era.Era}[r.IntN(2)], Total: lost}
			}
		}
		read := func(truth int64) int64 { return clock.read(truth) - zero }
		seen := r.Int64N(now)
		held := r.Int64N(seen + 1)
		token := &Reading{Era: era.Era, Earliest: read(held), Latest: MaxMS}
		device := DeviceTimes{TokenAt: date(held), ObservedAt: date(seen), SentAt: date(now)}
		switch r.IntN(4) {
		case 0:
			device.Steady = true
		case 1:
			device.Steady, device.SentAt = true, time.Time{}
		case 2:
			device.Accuracy = time.Second
		default:
			token.Earliest, device = read(now), DeviceTimes{Age: time.Duration(now-seen) * time.Millisecond}
		}
		o := NewOrder(e)
		stamp := o.Bracket("n", token, Reading{Era: era.Era, Earliest: read(now), Latest: read(now)}, device)
		if int64(stamp.Start())*TickMS > read(seen) && stamp.Bounded() || int64(stamp.Latest)*TickMS < read(seen) {
			t.Fatalf("seed %d: %+v has the stamp %+v, and the era read tick %d", seed, device, stamp, read(seen)/TickMS)
		}
		if got := o.LostSince(n1, 0); got != lost {
			t.Fatalf("seed %d: the first era's reports are aged by %d, and %d was lost", seed, got, lost)
		}
	}
}
