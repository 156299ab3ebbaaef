package verdict_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

// A device says "open" as number 900, restarts under the same boot name, and four seconds later says "closed" as number 1.
func TestAClosureJustAfterItsDeviceRestartedItsNumberingIsHeard(t *testing.T) {
	t.Parallel()
	open, closed := openRoad("sensor", 900, record.Stamp{Era: datedEra, Earliest: 4, Latest: 8}), openRoad("sensor", 1, record.Stamp{Era: datedEra, Earliest: 4, Latest: 24})
	open.ObservedAt, closed.ObservedAt, closed.Value = 3e6, 2e6, record.TextValue("closed")
	if v := decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t)}), []record.Record{open, closed}); !v.Hazard {
		t.Errorf("the road is %s", gist(v))
	}
}

// Officers of three networks report in turn, and one's warning then comes again under a newer token. It was retried, or said anew.
// The fact must be as cautious as it would be in each case, or be queued.
func TestAWarningThatComesAgainIsNoLessCautiousThanARetryOrNews(t *testing.T) {
	t.Parallel()
	treaties := issuersTreaties(t)
	for seed := *firstSeed; seed < *firstSeed+seedCount(); seed++ {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 12)), seed: seed, thing: "road/1", networks: []string{"norvale", "tessaly", "ulmark"}}
		w.attribute = pick(w, "status", "water_depth_cm", "load_limit_t")
		c := &chronicle{merge: &merge{world: w, home: pick(w, w.networks...)}, eras: map[string]record.Era{"norvale": 1, "tessaly": 1, "ulmark": 1}}
		stamp := func(network string) record.Stamp {
			if c.now += pick[int32](w, 3, 30, 200) * ticksPerMinute; w.IntN(8) == 0 {
				c.meet()
				c.eras[network]++
			}
			return record.Stamp{Era: c.eras[network], Earliest: c.now - 1 - w.Int32N(40), Latest: c.now}
		}
		for seq := range 2 + w.Uint64N(4) {
			network := pick(w, w.networks...)
			c.records = append(c.records, record.Record{Thing: w.thing, Attribute: w.attribute, Seq: seq, Value: pick(w, sayings[w.attribute]...), ObservedAt: record.NoReading,
				Teller: record.Intern(network, "crew", "b", "test", treaty.ExampleLevel(network, 3)), Stamp: stamp(network)})
		}
		n := w.IntN(len(c.records))
		news := slices.Clone(c.records)
		news[n].Seq, news[n].Stamp = uint64(len(news)), stamp(news[n].Teller.Network)
		c.meet()
		w.policy = verdict.NewPolicy(verdict.Basis{Treaty: pick(w, treaties...), Order: timeline.NewOrder(w.evidence)})
		rule, again := w.rule(), c.records[n]
		withholds := func(v record.Value) bool { return rule.Sense(v).Warns() || rule.Restricts(new(rule.Read(v))) }
		if again.Stamp = news[n].Stamp; !withholds(again.Value) {
			continue
		} else if !rule.Sense(again.Value).Warns() {
			again.Stamp = again.Stamp.Unbound(record.UnknownWait) // as a store does
		}
		stories := [][]record.Record{slices.Clone(c.records), news}
		c.records, c.homes, c.rows = append(c.records, again), map[string]*verdict.Policy{}, map[string][]verdict.Entry{}
		got := decide(w.judge(), w.policy, c.records)
		err := errors.Join(c.sameOutcome(c.records, c.policy, c.pruned()), c.fetch(c.pruned()), c.equalsWhole(c.records))
		for k, story := range stories {
			if want := decide(w.judge(), w.policy, story); got.Rank == 0 && withholds(want.Value) && rule.Lifts(got.Value, want.Value) {
				err = fmt.Errorf("as %s it would be %s", []string{"a retry", "news"}[k], gist(want))
			}
		}
		if err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, c.describe(c.records))
		}
	}
}

// A gauge restarts its numbering and gives a warning, after others have reported. The warning may be a retry, but the fact
// must show a value that is as cautious as it would be had the gauge kept counting, at home and beside its network's summary.
func TestARestartedDevicesWarningIsShownAsIfItHadKeptCounting(t *testing.T) {
	t.Parallel()
	terms := exampleTreaty(t)
	for seed := *firstSeed; seed < *firstSeed+seedCount(); seed++ {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 14)), seed: seed, thing: "road/1", networks: []string{"norvale", "tessaly"}}
		w.attribute = pick(w, "status", "water_depth_cm")
		c := &chronicle{merge: &merge{world: w, home: pick(w, w.networks...)}, eras: map[string]record.Era{"norvale": 1, "tessaly": 1}}
		gauge := record.Intern("norvale", "gauge", "b", "test", treaty.ExampleLevel("norvale", w.IntN(4)))
		say := func(by *record.Teller, seq uint64) {
			c.now += pick[int32](w, 3, 30, 300) * ticksPerMinute
			c.records = append(c.records, record.Record{Thing: w.thing, Attribute: w.attribute, Seq: seq, Value: pick(w, sayings[w.attribute]...),
				ObservedAt: record.NoReading, Teller: by, Stamp: record.Stamp{Era: 1, Earliest: c.now - 4, Latest: c.now}})
		}
		say(gauge, 900)
		for k := range 1 + w.IntN(3) {
			network := pick(w, w.networks...)
			say(record.Intern(network, fmt.Sprint("crew", k), "b", "test", treaty.ExampleLevel(network, w.IntN(4))), 1)
		}
		say(gauge, 1)
		c.meet()
		w.policy = verdict.NewPolicy(verdict.Basis{Treaty: terms, Order: timeline.NewOrder(w.evidence)})
		counting := slices.Clone(c.records)
		warning := &counting[len(counting)-1]
		if warning.Seq = 901; !w.rule().Sense(warning.Value).Warns() {
			continue
		}
		c.homes, c.rows = map[string]*verdict.Policy{}, map[string][]verdict.Entry{}
		err := errors.Join(w.agreesWithTheModel(c.records), c.fetch(c.pruned()), c.equalsWhole(c.records))
		want, got := decide(w.judge(), w.policy, counting).Value, decide(w.judge(), w.policy, c.records)
		if shown, said := w.rule().Read(got.Value), w.rule().Read(want); want == warning.Value && said.Graver(&shown) && !w.rule().Agrees(&said, &shown) {
			err = fmt.Errorf("it is %s, and would be %v", gist(got), want)
		}
		if err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, c.describe(c.records))
		}
	}
}

// Crews say that a bridge is clear, and one then restricts or closes it. That report is retried in a later era, which may be related to the first only as the later.
func TestARetryInANewEraTakesNothingAway(t *testing.T) {
	t.Parallel()
	terms := exampleTreaty(t)
	for seed := *firstSeed; seed < *firstSeed+seedCount(); seed++ {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 15)), seed: seed, thing: "bridge/1", networks: []string{"norvale", "tessaly"}}
		w.attribute = pick(w, "status", "load_limit_t", "water_depth_cm")
		c := &chronicle{merge: &merge{world: w, home: pick(w, w.networks...)}, eras: map[string]record.Era{"norvale": 1, "tessaly": 1}}
		c.meet()
		for k := range 2 + w.IntN(3) {
			network := pick(w, w.networks...)
			c.now += pick[int32](w, 3, 25, 200) * ticksPerMinute
			c.records = append(c.records, record.Record{Thing: w.thing, Attribute: w.attribute, Seq: 1, Value: pick(w, sayings[w.attribute]...), ObservedAt: record.NoReading,
				Teller: record.Intern(network, fmt.Sprint("crew", k), "b", "test", treaty.ExampleLevel(network, 2+w.IntN(2))), Stamp: record.Stamp{Era: 1, Earliest: c.now - 4, Latest: c.now}})
		}
		c.now += 2 * ticksPerMinute
		c.meet()
		again, measured := c.records[len(c.records)-1], w.IntN(2) == 0
		old := c.era(again.Teller.Network)
		c.eras[old.Network]++
		ms := int64(c.now) * 250
		w.evidence.Crossings = append(w.evidence.Crossings, timeline.Crossing{A: old, B: c.era(old.Network), Sent: ms, Back: ms, OneWay: !measured})
		w.policy = verdict.NewPolicy(verdict.Basis{Treaty: terms, Order: timeline.NewOrder(w.evidence)})
		rule, want := w.rule(), decide(w.judge(), w.policy, c.records)
		if again.Stamp = (record.Stamp{Era: 2, Earliest: 8, Latest: 12}); rule.Restricts(new(rule.Read(again.Value))) && !rule.Sense(again.Value).Warns() {
			again.Stamp = again.Stamp.Unbound(record.UnknownWait) // as a store does
		}
		c.records, c.homes, c.rows = append(c.records, again), map[string]*verdict.Policy{}, map[string][]verdict.Entry{}
		got := decide(new(verdict.Judge), w.policy, c.records)
		err := errors.Join(c.sameOutcome(c.records, c.policy, c.pruned()), c.fetch(c.pruned()), c.equalsWhole(c.records))
		if want.Value == again.Value && (rule.Lifts(got.Value, want.Value) || measured && want.Rank == 0 && got.Rank > 0) {
			err = fmt.Errorf("it was %v, with the rank %d", want.Value, want.Rank)
		}
		if err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, c.describe(c.records))
		}
	}
}

// Crews give numbers in turn, and one of them is then retried under a newer token. It must not displace a more cautious one.
func TestARetriedNumberDisplacesNoWarierOne(t *testing.T) {
	t.Parallel()
	terms := exampleTreaty(t)
	for seed := *firstSeed; seed < *firstSeed+seedCount(); seed++ {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 16)), seed: seed, thing: "bridge/1", networks: []string{"norvale", "tessaly"}}
		w.attribute = pick(w, "load_limit_t", "water_depth_cm")
		c := &chronicle{merge: &merge{world: w, home: pick(w, w.networks...)}, eras: map[string]record.Era{"norvale": 1, "tessaly": 1}}
		stamp := func() record.Stamp {
			c.now += pick[int32](w, 3, 45, 200) * ticksPerMinute
			return record.Stamp{Era: 1, Earliest: c.now - 4, Latest: c.now}
		}
		for k := range 2 + w.IntN(2) {
			network := pick(w, w.networks...)
			c.records = append(c.records, record.Record{Thing: w.thing, Attribute: w.attribute, Seq: 1, Value: pick(w, sayings[w.attribute]...), ObservedAt: record.NoReading,
				Teller: record.Intern(network, fmt.Sprint("crew", k), "b", "test", treaty.ExampleLevel(network, 2+w.IntN(3))), Stamp: stamp()})
		}
		again := pick(w, c.records...)
		if again.Stamp = stamp(); !terms.Rule("bridge", w.attribute).Sense(again.Value).Warns() {
			again.Stamp = again.Stamp.Unbound(record.UnknownWait) // as a store does
		}
		c.meet()
		w.policy = verdict.NewPolicy(verdict.Basis{Treaty: terms, Order: timeline.NewOrder(w.evidence)})
		rule, want := w.rule(), decide(w.judge(), w.policy, c.records).Value
		c.records, c.homes, c.rows = append(c.records, again), map[string]*verdict.Policy{}, map[string][]verdict.Entry{}
		err := errors.Join(c.fetch(c.pruned()), c.equalsWhole(c.records))
		if was, is := rule.Read(want), rule.Read(decide(w.judge(), w.policy, c.records).Value); is.Value == again.Value && was.Compare(&is) < 0 && !rule.Agrees(&was, &is) {
			err = fmt.Errorf("it was %v", want)
		}
		if err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, c.describe(c.records))
		}
	}
}
