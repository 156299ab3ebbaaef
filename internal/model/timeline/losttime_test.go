package timeline

import (
	"math/rand/v2"
	"testing"
)

// A frozenClock stands still for some stretches of true time.
type frozenClock struct {
	ppm     int64
	freezes [][2]int64
}

func (c frozenClock) read(truth int64) int64 {
	ran := truth
	for _, f := range c.freezes {
		ran -= min(max(truth-f[0], 0), f[1]-f[0])
	}
	return ran + ran*c.ppm/1e6
}

// Either network, or both, stands still any number of times. Each states the time that it lost at once
// or in parts, before the next crossing. No floor may then be more than the other clock truly read.
func TestNoStandstillThatIsStatedGivesAFalseFloor(t *testing.T) {
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 1))
		eras, clocks := [2]EraKey{n1, t1}, [2]frozenClock{{ppm: r.Int64N(399) - 199}, {ppm: r.Int64N(399) - 199}}
		span := func() int64 { return 1000 + r.Int64N([]int64{300_000, hour, 200 * hour}[r.IntN(3)]) }
		var e Evidence
		var now int64
		var totals [2]int64
		for range 2 + r.IntN(8) {
			now += span()
			side := r.IntN(2)
			if r.IntN(2) == 0 {
				e.Crossings = append(e.Crossings, met(eras[side], clocks[side].read(now), eras[1-side], clocks[1-side].read(now)))
				continue
			}
			lost := span()
			clocks[side].freezes, now = append(clocks[side].freezes, [2]int64{now, now + lost}), now+lost
			for lost += lost/1000 + 1; lost > 0; {
				part := min(lost, 1+r.Int64N(2*lost))
				now, lost, totals[side] = now+span(), lost-part, totals[side]+part
				told := LostTime{Era: eras[side], At: clocks[side].read(now), Since: 1, Total: totals[side]}
				e.LostTimes = append(e.LostTimes, told, LostTime{told.Era, told.At + r.Int64N(500), 1, told.Total}) // two stores tell of it
			}
		}
		o := NewOrder(e)
		for range 200 {
			truth, side := r.Int64N(now+20*hour), r.IntN(2)
			if floor, ok := o.Floor(eras[side], clocks[side].read(truth), eras[1-side]); ok && floor > clocks[1-side].read(truth) {
				t.Fatalf("seed %d: at %d, %v is said to have read %d, and read %d", seed, truth, eras[1-side], floor, clocks[1-side].read(truth))
			}
		}
		if lost := o.LostSince(n1, 0); lost != totals[0] {
			t.Fatalf("seed %d: lost %d in all, want %d", seed, lost, totals[0])
		}
	}
}

func TestTheNextCrossingShowsThatAClockWasMerelySet(t *testing.T) {
	before, after := met(n1, 0, t1, 0), met(n1, 20*hour, t1, 20*hour)
	e := Evidence{Crossings: []Crossing{before}, LostTimes: []LostTime{{Era: n1, At: 15 * hour, Since: 1, Total: 3 * hour}}}
	o := NewOrder(e)
	wantFloor(t, o, t1, 10*hour, n1, 7*hour, 20_000)
	wantFloor(t, o, n1, 10*hour, t1, 10*hour, 20_000)
	if !o.Wants(after) {
		t.Error("the crossing that would end the doubt is not wanted")
	}
	e.Crossings = append(e.Crossings, after)
	o = NewOrder(e)
	wantFloor(t, o, t1, 10*hour, n1, 10*hour, 20_000)
	wantFloor(t, o, t1, 21*hour, n1, 21*hour, 2000)
	wantAlarm(t, o, "")
}

func TestAClockThatIsSetAfterARebootCostsEarlierErasNothing(t *testing.T) {
	o := NewOrder(Evidence{
		Crossings: []Crossing{met(n1, 0, t1, 0), {A: n1, B: n2, Sent: hour, OneWay: true}},
		LostTimes: []LostTime{{Era: n2, At: 60_000, Since: 2, Total: 57 * year}},
	})
	wantFloor(t, o, t1, hour, n1, hour, 2000)
	if first, second, later := o.LostSince(n1, 0), o.LostSince(n2, 0), o.LostSince(n2, 60_001); first != 0 || second != MaxMS || later != 0 {
		t.Errorf("lost %d since the first era, %d since the second began, and %d since the clock was set", first, second, later)
	}
}

func TestAnAgeReachesBackOverLostTimeOnlyAsFarAsTheEraRan(t *testing.T) {
	// The era stood still from its hour 10 for 13 hours, and the thing was seen an hour before it ran again.
	o := NewOrder(Evidence{LostTimes: []LostTime{{Era: n1, At: 10*hour + 5000, Since: 1, Total: 13 * hour}}})
	stamp := o.Bracket("n", nil, Reading{Era: 1, Earliest: 11 * hour, Latest: 11 * hour}, DeviceTimes{Age: 2 * hour * 1e6})
	if latest := int64(stamp.Latest) * TickMS; latest < 10*hour || latest > 11*hour {
		t.Errorf("the stamp ends at %d, and the era read %d", latest, 10*hour)
	}
}

func TestTwoStoresThatTellOfOneGainDoNotHideIt(t *testing.T) {
	o := NewOrder(Evidence{LostTimes: []LostTime{
		{Era: n1, At: hour, Since: 1, Total: hour}, {Era: n1, At: 5 * hour, Since: 1, Total: 3 * hour}, {Era: n1, At: 5*hour + 40, Since: 1, Total: 3*hour + 2},
	}})
	if last, ms := o.LastLostTime(n1.Network); last.Total != 3*hour+2 || ms != 2*hour+2 {
		t.Errorf("got %+v and %d ms", last, ms)
	}
}

// Lost time can queue a fact, so a summary that was made before it is of another basis.
func TestOnlyANetworksOwnLostTimeChangesItsHomeDigest(t *testing.T) {
	before, after := NewOrder(Evidence{}), NewOrder(Evidence{LostTimes: []LostTime{{Era: n1, At: hour, Since: 1, Total: hour}}})
	if before.HomeDigest(n1.Network) == after.HomeDigest(n1.Network) || before.HomeDigest("other") != after.HomeDigest("other") {
		t.Error("the digests do not follow who has lost time")
	}
}
