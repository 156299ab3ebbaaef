package verdict_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

// In each of these a device restarts its numbering within seconds, under the same boot name.

func TestAClosureThatIsSaidAnewSoonAfterARulingReopensIt(t *testing.T) {
	t.Parallel()
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	closed := timed("sensor", 3, "closed", 1, nil)
	ruling := timed("duty", 3, "open", 60, &record.Extra{Ruling: record.NewRuling([]record.ID{closed.ID()})})
	for _, ticksLater := range []int32{0, ticksPerMinute / 2, 3 * ticksPerMinute} {
		again := closed
		again.Stamp.Earliest, again.Stamp.Latest = ruling.Stamp.Latest+ticksLater, ruling.Stamp.Latest+ticksLater+4
		if v := decide(new(verdict.Judge), p, []record.Record{closed, ruling, again}); !v.Hazard {
			t.Errorf("%d ticks later it is %s", ticksLater, gist(v))
		}
	}
}

// A closure comes again under a newer token, within two minutes of a ruling in either network that names it.
// The ruling settles the fact if it was made last, and only then, from records and from a summary.
func TestARulingSettlesAClosureThatCameAgainOnlyIfItWasMadeSince(t *testing.T) {
	t.Parallel()
	terms := exampleTreaty(t)
	for seed := *firstSeed; seed < *firstSeed+seedCount(); seed++ {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 17)), seed: seed, thing: "bridge/1", attribute: "status", networks: []string{"norvale", "tessaly"}}
		c := &chronicle{merge: &merge{world: w, home: pick(w, w.networks...)}, eras: map[string]record.Era{"norvale": 1, "tessaly": 1}}
		say := func(network, source, value string, at int32) record.Record {
			return record.Record{Thing: w.thing, Attribute: w.attribute, Seq: 1, Value: record.TextValue(value), ObservedAt: record.NoReading,
				Teller: record.Intern(network, source, "b", "test", treaty.ExampleLevel(network, 4)), Stamp: record.Stamp{Era: 1, Earliest: at - 1 - w.Int32N(20), Latest: at}}
		}
		ruled, after := 10*ticksPerMinute+w.Int32N(1000), pick[int32](w, 1, -1)*(1+w.Int32N(pick[int32](w, 8, 2*ticksPerMinute)))
		closed, again, ruling := say("norvale", "sensor", "closed", 100), say("norvale", "sensor", "closed", ruled+after), say(pick(w, w.networks...), "duty", "open", ruled)
		ruling.Extra = &record.Extra{Ruling: record.NewRuling([]record.ID{closed.ID()})}
		c.now = ruled + pick[int32](w, 0, 2000*ticksPerMinute) // the link may have been down
		c.meet()
		w.policy = verdict.NewPolicy(verdict.Basis{Treaty: terms, Order: timeline.NewOrder(w.evidence)})
		c.records, c.homes, c.rows = []record.Record{closed, ruling, again}, map[string]*verdict.Policy{}, map[string][]verdict.Entry{}
		err := c.endsAsTheWholeMerge(c.records)
		provable := ruling.Teller.Network == "norvale" || c.now == ruled && after < -8
		if v := decide(w.judge(), w.policy, c.records); after > 0 && !v.Hazard || after < 0 && provable && v.Rule != verdict.Ruled {
			err = fmt.Errorf("it came %d ticks after the ruling, and is %s", after, gist(v))
		}
		if err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, c.describe(c.records))
		}
	}
}

// The lower number is the graver. It starts or ends later than the higher, by a tick or by many, whatever the clock reads.
func TestAGraverReportThatMayFollowAHigherNumberIsHeard(t *testing.T) {
	t.Parallel()
	terms := exampleTreaty(t)
	for seed := *firstSeed; seed < *firstSeed+seedCount(); seed++ {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 18)), seed: seed, policy: verdict.NewPolicy(verdict.Basis{Treaty: terms, Order: timeline.NewOrder(timeline.Evidence{})})}
		open := openRoad("sensor", 900, record.Stamp{Era: datedEra, Earliest: 104, Latest: 108 + w.Int32N(80)})
		before := w.Int32N(20)
		closed := openRoad("sensor", 1, record.Stamp{Era: datedEra, Earliest: 104 - before, Latest: open.Stamp.Latest + 1 + w.Int32N(80)})
		if w.IntN(2) == 0 { // it has a newer token, and overtakes the all-clear
			closed.Stamp.Earliest, closed.Stamp.Latest = 105+w.Int32N(open.Stamp.Latest-104), open.Stamp.Latest
		}
		open.ObservedAt, closed.ObservedAt = 26_000_000, 26_000_000-250_000*int64(before)
		closed.Value = record.TextValue(pick(w, "closed", "restricted"))
		open.Value = pick(w, open.Value, record.Value{Kind: record.Withdrawn})
		records := []record.Record{open, closed}
		err := w.agreesWithTheModel(records)
		if v := decide(w.judge(), w.policy, records); v.Value != closed.Value && v.Rank == 0 {
			err = fmt.Errorf("it is %s, in no queue", gist(v))
		}
		if err != nil {
			t.Fatalf("seed %d: %v: %+v", seed, err, records)
		}
	}
}

// The closure is number 1, reads a second before the all-clear, and arrives after it.
func TestASteadyDevicesClosureThatArrivesLastIsHeard(t *testing.T) {
	t.Parallel()
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t)})
	for _, ticksLater := range []int32{1, ticksPerMinute / 12, ticksPerMinute / 4} {
		open := openRoad("sensor", 900, record.Stamp{Era: datedEra, Earliest: 104, Latest: 108})
		closed := openRoad("sensor", 1, record.Stamp{Era: datedEra, Earliest: 100, Latest: 108 + ticksLater})
		open.ObservedAt, closed.ObservedAt, closed.Value = 26_000_000, 25_000_000, record.TextValue("closed")
		if v := decide(new(verdict.Judge), p, []record.Record{open, closed}); !v.Hazard {
			t.Errorf("after %d ticks it is %s", ticksLater, gist(v))
		}
	}
}
