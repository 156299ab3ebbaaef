package timeline

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/model/record"
)

const (
	hour = 3600_000
	year = 365 * 24 * hour
)

var n1, n2, t1, t2, p1 = EraKey{"n", 1}, EraKey{"n", 2}, EraKey{"t", 1}, EraKey{"t", 2}, EraKey{"p", 1}

// met is a round trip of 100 ms, halfway through which a read x and b read y.
func met(a EraKey, x int64, b EraKey, y int64) Crossing {
	return Crossing{A: a, B: b, Sent: x - 50, Back: x + 50, Earliest: y, Latest: y}
}

func orderOf(crossings ...Crossing) *Order { return NewOrder(Evidence{Crossings: crossings}) }

// wantFloor checks that a floor is at most want, and within slack of it.
func wantFloor(t *testing.T, o *Order, from EraKey, x int64, to EraKey, want, slack int64) {
	t.Helper()
	if got, ok := o.Floor(from, x, to); !ok || got > want || got < want-slack {
		t.Errorf("floor of %v at %d in %v: got %d, %t; want %d, less up to %d", from, x, to, got, ok, want, slack)
	}
}

func wantAlarm(t *testing.T, o *Order, text string) {
	t.Helper()
	if got := strings.Join(o.Alarms(), "\n"); (text == "") != (got == "") || !strings.Contains(got, text) {
		t.Errorf("got alarms %q, want %q", got, text)
	}
}

func TestNilOrderRelatesAnEraOnlyToItself(t *testing.T) {
	var o *Order
	wantFloor(t, o, n1, 7, n1, 7, 0)
	if _, ok := o.Floor(n1, 7, t1); ok || o.Digest() != orderOf().Digest() {
		t.Error("a nil order differs from an empty one")
	}
}

func TestConeWidensInACutAndTightensAfter(t *testing.T) {
	before, after := met(n1, 0, t1, 500), met(t1, 36*hour+500, n1, 36*hour)
	o := orderOf(before)
	wantFloor(t, o, n1, 36*hour, t1, 36*hour+500-51_800, 200)
	if !o.Wants(after) || o.Wants(met(n1, 10*hour, t1, 10*hour+500)) {
		t.Error("want a crossing after 36 hours, and none after 10")
	}
	if !o.Wants(met(n1, 1000, t1, 9000)) || !o.Wants(met(n1, 9000, t1, 1000)) || !o.Wants(met(n1, 0, t2, 0)) {
		t.Error("want a crossing that breaks the cone either way, and one with a new era")
	}
	o = orderOf(before, after)
	wantFloor(t, o, n1, 36*hour, t1, 36*hour+500, 100)
	wantFloor(t, o, t1, 18*hour+500, n1, 18*hour, 26_100)
	wantAlarm(t, o, "")
}

func TestBrokenConeCoversBothSides(t *testing.T) {
	o := orderOf(met(n1, 0, t1, 0), met(n1, 10*hour, t1, 9*hour))
	wantFloor(t, o, n1, 5*hour, t1, 4*hour, 10_000)
	wantFloor(t, o, t1, 5*hour, n1, 5*hour, 10_000)
	wantFloor(t, o, t1, 10*hour, n1, 11*hour, 2000)
	wantAlarm(t, o, "a clock broke")
}

func TestACrossingThatCannotHelpIsNotWanted(t *testing.T) {
	o := orderOf(met(n1, hour, t1, hour), met(n1, 0, t1, year), met(n1, 2*hour, t1, 2*hour))
	if o.Wants(met(n1, 3*hour, t1, 3*hour)) {
		t.Error("a lie makes every later crossing wanted")
	}
}

func TestAcrossAGapOnlyLaterIsKnown(t *testing.T) {
	o := orderOf(Crossing{A: n1, B: n2, Sent: hour, Latest: 100, OneWay: true})
	wantFloor(t, o, n2, 1100, n1, hour+1000, 1)
	if _, ok := o.Floor(n1, 9*hour, n2); ok {
		t.Error("the old era bounds the new one")
	}
}

func TestPartnerCannotRelateOurEras(t *testing.T) {
	home := met(n2, 0, n1, hour)
	lies := []Crossing{met(t1, 0, n1, 0), met(t1, 1000, n2, year)}
	if _, ok := orderOf(lies...).Floor(n1, 0, n2); ok {
		t.Error("a partner's crossings related two of our eras")
	}
	wantFloor(t, orderOf(append(lies, home)...), n2, 1000, n1, hour+1000, 100)
}

func TestAFloodOfErasDropsOnlyTheFloodersOldest(t *testing.T) {
	crossings := []Crossing{met(n1, 0, p1, 0)}
	for era := range record.Era(MaxEras + 1) {
		crossings = append(crossings, met(EraKey{"t", 1 + era}, 0, n1, 0))
	}
	o := orderOf(crossings...)
	wantFloor(t, o, t2, 0, n1, 0, 100)
	wantFloor(t, o, p1, 0, n1, 0, 100)
	if _, ok := o.Floor(t1, 0, n1); ok {
		t.Error("an era beyond the limit is related")
	}
}

func TestAThirdNetworkHasNoSay(t *testing.T) {
	viaP := []Crossing{met(n1, 0, p1, 0), met(t1, 0, p1, hour)}
	if floor, related := orderOf(viaP...).Floor(t1, hour/4, n1); related {
		t.Errorf("networks that have not met are related, with the floor %d", floor)
	}
	wantAlarm(t, orderOf(viaP...), "")
	wantFloor(t, orderOf(append(viaP, met(n1, 0, t1, 7*hour))...), n1, 0, t1, 7*hour, 100)
}

// n and t met once. Then their link was lost, and t's power was off for ten hours.
func TestOnlyItsOwnCrossingRelatesAnEraThatFollowsAGap(t *testing.T) {
	before := []Crossing{met(n1, 0, t1, 0), met(n1, 0, p1, 0), met(p1, 0, t1, 0), {A: t1, B: t2, Sent: hour, OneWay: true}, met(p1, 0, t2, year)}
	if _, ok := orderOf(before...).Floor(n1, 35*hour, t2); ok {
		t.Error("only a third network has crossed with the new era, and it is related")
	}
	wantFloor(t, orderOf(before...), t2, hour, n1, 2*hour, 10_000)
	after := append(before, met(n1, 11*hour, t2, 0))
	wantFloor(t, orderOf(after...), n1, 12*hour, t2, hour, 10_000)
	wantFloor(t, orderOf(after...), t2, hour, n1, 12*hour, 10_000)
}

func TestCeilingOnlyLowers(t *testing.T) {
	o := NewOrder(Evidence{
		Crossings: []Crossing{met(n1, 0, t1, 0), met(n2, 0, n1, 2*hour), met(p1, 0, t1, 0)},
		Ceilings:  []Ceiling{{Era: t1, Witness: n1, Claimed: year, At: hour}},
	})
	wantFloor(t, o, t1, year, n1, hour, 0)
	wantFloor(t, o, t1, year, n2, -hour, 2000)
	wantFloor(t, o, t1, 1000, n1, 1000, 100)
	wantFloor(t, o, n1, 2*hour, t1, 2*hour, 3000)
	wantFloor(t, o, t1, 2*hour, p1, 2*hour, 3000)
	wantAlarm(t, o, "ahead of the cone")
}

// A trueEra is an era of a made-up world, whose time is known at every instant.
type trueEra struct {
	EraKey
	born, died, rate float64
	// From breakAt, the era stands still for breakBy, or jumps by -breakBy.
	breakAt, breakBy float64
}

func (e trueEra) at(t float64) float64 {
	if t > e.breakAt {
		t -= min(e.breakBy, t-e.breakAt)
	}
	return (t - e.born) * e.rate
}

// newWorld makes networks of consecutive eras, and honest crossings between linked ones.
func newWorld(rng *rand.Rand, networks, eras int, gaps bool) (all []trueEra, crossings []Crossing) {
	life := float64(eras) * 10 * hour
	cross := func(a, b trueEra, t float64) Crossing {
		trip := 300 * rng.Float64()
		return Crossing{
			A: a.EraKey, B: b.EraKey, Sent: int64(math.Floor(a.at(t - trip))), Back: int64(math.Ceil(a.at(t + trip))),
			Earliest: int64(math.Floor(b.at(t))), Latest: int64(math.Ceil(b.at(t))),
		}
	}
	for n := range networks {
		for i := range eras {
			e := trueEra{
				EraKey: EraKey{fmt.Sprint(n), record.Era(rng.Uint64())}, born: life * float64(i) / float64(eras),
				rate: 1 + DriftPPM*[]float64{-1, 1, 2*rng.Float64() - 1}[rng.IntN(3)]/1e6,
			}
			e.died = e.born + life/float64(eras)
			if i > 0 {
				last := all[len(all)-1]
				c := cross(last, e, e.born)
				if gaps && rng.IntN(3) == 0 {
					c = Crossing{A: c.A, B: c.B, Sent: c.Sent - rng.Int64N(hour), Latest: c.Latest, OneWay: true}
				}
				crossings = append(crossings, c)
			}
			all = append(all, e)
		}
	}
	for a := range networks {
		for b := range a {
			for i := 0; i < 2*eras && (b == a-1 || a%2 == 1 && b == a-3); i++ {
				t := life * rng.Float64()
				crossings = append(crossings, cross(all[a*eras+int(t/10/hour)], all[b*eras+int(t/10/hour)], t))
			}
		}
	}
	return all, crossings
}

func TestFloorIsTrueAndMonotonic(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		gaps := seed%2 == 0
		eras, crossings := newWorld(rng, 2+int(seed%4), 1+rng.IntN(6), gaps)
		o := orderOf(crossings...)
		rng.Shuffle(len(crossings), func(i, j int) { crossings[i], crossings[j] = crossings[j], crossings[i] })
		shuffled := orderOf(append(crossings, crossings[0])...)
		if o.Digest() != shuffled.Digest() || len(o.Alarms()) > 0 {
			t.Fatalf("seed %d: the digest depends on order, or false alarms: %v", seed, o.Alarms())
		}
		for range 200 {
			from, to := eras[rng.IntN(len(eras))], eras[rng.IntN(len(eras))]
			when := from.born + (from.died-from.born)*rng.Float64()
			x := int64(from.at(when))
			floor, ok := o.Floor(from.EraKey, x, to.EraKey)
			again, _ := shuffled.Floor(from.EraKey, x, to.EraKey)
			later, _ := o.Floor(from.EraKey, x+rng.Int64N(1<<rng.IntN(30)), to.EraKey)
			if ok && float64(floor) > to.at(when) || again != floor || later < floor {
				t.Fatalf("seed %d: floor %d (shuffled %d, later %d), truth %.0f", seed, floor, again, later, to.at(when))
			}
			if met := from.Network == to.Network || len(o.between[from.Network][to.Network]) > 0; !met && ok {
				t.Fatalf("seed %d: %v and %v are related by a third network", seed, from, to)
			} else if met && !gaps && (!ok || to.at(when)-float64(floor) > 10*60_000) {
				t.Fatalf("seed %d: floor %d, %t is far below the truth %.0f", seed, floor, ok, to.at(when))
			}
		}
	}
}

func TestFloorIsTrueThroughABreak(t *testing.T) {
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 1))
		good := trueEra{EraKey: n1, rate: 1}
		bad := trueEra{EraKey: t1, rate: 1, breakAt: 5 * hour * rng.Float64(), breakBy: hour * (0.2 + rng.Float64()) * float64(1-2*rng.IntN(2))}
		var crossings []Crossing
		for _, when := range []float64{-hour, 0, 7 * hour, 8 * hour} {
			crossings = append(crossings, met(n1, int64(good.at(when)), t1, int64(bad.at(when))))
		}
		o := orderOf(crossings...)
		for range 100 {
			when := hour * (12*rng.Float64() - 2)
			for _, pair := range [][2]trueEra{{good, bad}, {bad, good}} {
				if floor, _ := o.Floor(pair[0].EraKey, int64(pair[0].at(when)), pair[1].EraKey); float64(floor) > pair[1].at(when)+1 {
					t.Fatalf("seed %d: floor %d is above the truth %.0f", seed, floor, pair[1].at(when))
				}
			}
		}
	}
}

// Whatever a partner signs, floors stay monotonic, and a reading that it gave
// before our time y is never provably later than y.
func TestLiesCannotPassOurPresent(t *testing.T) {
	for seed := range uint64(3000) {
		rng := rand.New(rand.NewPCG(seed, 2))
		var crossings []Crossing
		for range 1 + rng.IntN(8) {
			scale := int64(1) << (8 + rng.IntN(32))
			crossings = append(crossings, met(n1, rng.Int64N(1e6), t1, rng.Int64N(scale)))
		}
		o := orderOf(crossings...)
		var floors []int64
		slices.SortFunc(crossings, func(a, b Crossing) int { return int(a.Earliest - b.Earliest) })
		for _, c := range crossings {
			floor, _ := o.Floor(t1, c.Earliest, n1)
			if floors = append(floors, floor); floor > c.Back {
				t.Fatalf("seed %d: %d was read before our %d, yet counts as after %d", seed, c.Earliest, c.Back, floor)
			}
		}
		if !slices.IsSorted(floors) {
			t.Fatalf("seed %d: floors fall: %v", seed, floors)
		}
	}
}

func BenchmarkFloor(b *testing.B) {
	o := orderOf(met(n1, 0, t1, 0), met(n1, 36*hour, t1, 36*hour))
	b.Run("by key", func(b *testing.B) {
		for b.Loop() {
			o.Floor(n1, hour, t1)
		}
	})
	b.Run("resolved", func(b *testing.B) {
		r := o.Relation(n1, t1)
		for b.Loop() {
			r.Floor(hour)
		}
	})
}

// BenchmarkManyEras builds an order of two networks of 300 eras, and resolves 1,000 pairs.
func BenchmarkManyEras(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 3))
	eras, crossings := newWorld(rng, 2, 300, true)
	for b.Loop() {
		o := orderOf(crossings...)
		for range 1000 {
			o.Relation(eras[rng.IntN(600)].EraKey, eras[rng.IntN(600)].EraKey)
		}
	}
}
