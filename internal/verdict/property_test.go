package verdict_test

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"entente/internal/record"
	"entente/internal/timeline"
	"entente/internal/treaty"
	"entente/internal/verdict"
)

// A world draws small facts in which everything collides: few sources, boots,
// sequence numbers and times, and crossings that may contradict each other.
type world struct {
	*rand.Rand
	policy *verdict.Policy
	thing  string
	eras   int
}

func pick[T any](w *world, from ...T) T { return from[w.IntN(len(from))] }

const ticksPerMinute = 240

// eachWorld runs a property on many seeds. A failure names its seed.
func eachWorld(t *testing.T, property func(w *world, records []record.Record) error) {
	terms := exampleTreaty(t)
	for seed := range uint64(4000) {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 0))}
		w.thing, w.eras = pick(w, "bridge/1", "road/1", "shelter/1"), pick(w, 1, 1, 2, 7)
		era := func() timeline.EraKey {
			return timeline.EraKey{Network: pick(w, networks...), Era: record.Era(1 + w.IntN(w.eras))}
		}
		var e timeline.Evidence
		for range w.IntN(4 * w.eras) {
			c, skew := crossing(era(), era(), w.Int64N(3600_000)), pick[int64](w, 0, 0, 0, 900_000)
			c.Earliest, c.Latest = c.Earliest+skew, c.Latest+skew
			e.Crossings = append(e.Crossings, c)
		}
		if w.IntN(8) == 0 {
			e.Caps = append(e.Caps, timeline.Cap{Era: era(), At: 600_000})
		}
		w.policy = verdict.NewPolicy(verdict.Basis{Treaty: terms, Revoked: []verdict.Source{{Network: "tessaly", Name: "s0"}}, Order: timeline.NewOrder(e)})
		var records []record.Record
		for range 1 + w.IntN(pick(w, 4, 12, 60)) {
			records = append(records, w.record(records))
		}
		if err := property(w, records); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func (w *world) stamp() record.Stamp {
	at := pick[int32](w, 0, 1, 2, 15, 16, 90, 900) * ticksPerMinute
	return record.Stamp{Era: record.Era(1 + w.IntN(w.eras)),
		Earliest: pick(w, at, at, at, at, record.NoEarliest, at+100),
		Latest:   pick(w, at+40, at+40, at+40, at+20*ticksPerMinute, record.NoLatest)}
}

func (w *world) record(earlier []record.Record) record.Record {
	if len(earlier) > 0 && w.IntN(8) == 0 {
		retry := pick(w, earlier...)
		retry.Stamp = w.stamp()
		return retry
	}
	network, source := pick(w, networks...), w.IntN(5)
	level := treaty.ExampleLevel(network, pick(w, source, source, source, 4))
	if w.IntN(40) == 0 {
		level = "unheard-of"
	}
	r := record.Record{Thing: w.thing, Attribute: "status", Seq: w.Uint64N(4), Stamp: w.stamp(), Confidence: pick[uint8](w, 0, 0, 1, 70),
		Teller: record.Intern(network, fmt.Sprint("s", source), pick(w, "a", "a", "b"), "test", level),
		Value:  record.TextValue(pick(w, "open", "open", "open", "closed", "odd", "odder"))}
	r.ObservedAt = pick(w, record.NoReading, int64(r.Seq), int64(r.Seq), w.Int64N(6))
	if w.IntN(3) == 0 {
		r.Value = pick(w, record.NumberValue(95+w.Int64N(15), 0), record.NumberValue(100, 0), record.BoolValue(true), record.Value{Kind: record.Withdrawn})
	}
	switch w.IntN(12) {
	case 0:
		r.Extra = &record.Extra{Repeats: "x"}
	case 1, 2, 3:
		r.Extra = &record.Extra{Bulletin: pick(w, "urn:bulletin:1", "urn:bulletin:1", "urn:bulletin:2", "other")}
	case 4:
		var weighed []record.ID
		for i := range earlier {
			if w.IntN(10) > 0 {
				weighed = append(weighed, earlier[i].ID())
			}
		}
		r.Extra = &record.Extra{Ruling: record.NewRuling(weighed)}
	case 5:
		r.Extra = pick(w, &record.Extra{Unknown: "x"}, &record.Extra{Ruling: "x"}, &record.Extra{Note: "x"})
	}
	return r
}

// An outcome is a verdict with its inputs named by stamped record, not by position.
type outcome struct {
	verdict.Verdict
	inputs map[record.Sum][]verdict.Input
}

// sharedJudge is reused by every property, so that scratch left from one fact would show in the next.
var sharedJudge verdict.Judge

func outcomeOf(judge *verdict.Judge, p *verdict.Policy, records []record.Record) outcome {
	o := outcome{decide(judge, p, records), map[record.Sum][]verdict.Input{}}
	for i, in := range o.Inputs {
		if key := records[i].Sum(); in.Role.IsInput() {
			o.inputs[key] = append(o.inputs[key], in)
		}
	}
	o.Inputs = nil
	return o
}

func (w *world) sameOutcome(records []record.Record, p *verdict.Policy, others []record.Record) error {
	want, got := outcomeOf(new(verdict.Judge), w.policy, records), outcomeOf(&sharedJudge, p, others)
	if !reflect.DeepEqual(got, want) {
		return fmt.Errorf("got %+v, want %+v", got, want)
	}
	return nil
}

func (w *world) shuffled(records []record.Record) []record.Record {
	records = slices.Clone(records)
	w.Shuffle(len(records), func(a, b int) { records[a], records[b] = records[b], records[a] })
	return records
}

func TestOrderAndDuplicationChangeNothing(t *testing.T) {
	rules := map[verdict.Rule]bool{}
	eachWorld(t, func(w *world, records []record.Record) error {
		rules[decide(&sharedJudge, w.policy, records).Rule] = true
		doubled := append(w.shuffled(records)[:w.IntN(len(records))], records...)
		return w.sameOutcome(records, w.policy, w.shuffled(doubled))
	})
	for rule := verdict.NoEvidence; rule <= verdict.Reopened; rule++ {
		if !rules[rule] && rule != verdict.StrongDissent {
			t.Errorf("no random fact was decided by %v", rule)
		}
	}
}

func TestTellerNumbersChangeNothing(t *testing.T) {
	eachWorld(t, func(w *world, records []record.Record) error {
		mask, elsewhere, tellers := w.Uint32N(256), slices.Clone(records), map[*record.Teller]*record.Teller{}
		for i, r := range records {
			if tellers[r.Teller] == nil {
				c := *r.Teller
				c.Index, c.Session, c.Witness = c.Index^mask, c.Session^mask, c.Witness^mask
				tellers[r.Teller] = &c
			}
			elsewhere[i].Teller = tellers[r.Teller]
		}
		return w.sameOutcome(records, w.policy.WithTreaty(w.policy.Treaty, ""), elsewhere)
	})
}

// Crossings that contradict each other can make each of two networks' claims provably the later. Both then count.
func TestClaimsThatAreEachTheLaterBothCount(t *testing.T) {
	circles := 0
	eachWorld(t, func(w *world, _ []record.Record) error {
		const at, window = 1792_000, 600_000
		a, b := timeline.EraKey{Network: "norvale", Era: 1}, timeline.EraKey{Network: "tessaly", Era: 1}
		there, related := w.policy.Order.Floor(a, at, b)
		back, _ := w.policy.Order.Floor(b, at, a)
		if !related || min(there, back) <= at+window {
			return nil
		}
		circles++
		stamp := record.Stamp{Era: 1, Earliest: at / 250, Latest: at / 250}
		v := sharedJudge.Decide(w.policy, w.thing, "status", []verdict.Claim{
			{Teller: record.Intern("norvale", "ann", "1", "test", "officer"), Stamp: stamp},
			{Teller: record.Intern("tessaly", "bo", "1", "test", "supervisor"), Stamp: stamp},
		}, nil)
		if x, y := v.Inputs[0], v.Inputs[1]; !x.Role.Counted() || !y.Role.Counted() {
			return fmt.Errorf("ann is %v and bo is %v", x.Role, y.Role)
		}
		return nil
	})
	t.Log(circles)
}

func supersedes(y, x *record.Record) bool {
	return verdict.Supersedes(new(verdict.ClaimOf(y)), new(verdict.ClaimOf(x)))
}

func TestPruningOnArrivalChangesNothing(t *testing.T) {
	eachWorld(t, func(w *world, records []record.Record) error {
		var held []record.Record
		for _, r := range w.shuffled(records) {
			if !slices.ContainsFunc(held, func(h record.Record) bool { return supersedes(&h, &r) }) {
				held = append(slices.DeleteFunc(held, func(h record.Record) bool { return supersedes(&r, &h) }), r)
			}
		}
		kept := slices.DeleteFunc(decide(&sharedJudge, w.policy, records).Inputs,
			func(in verdict.Input) bool { return in.Role == verdict.RoleSuperseded })
		if len(kept) != len(held) {
			return fmt.Errorf("pruning keeps %d claims, and Decide %d", len(held), len(kept))
		}
		return w.sameOutcome(records, w.policy, held)
	})
}

func TestDeviceClocksChangeNoWeight(t *testing.T) {
	escalations := 0
	eachWorld(t, func(w *world, records []record.Record) error {
		want, claims := decide(&sharedJudge, w.policy, records), make([]verdict.Claim, len(records))
		for i := range records {
			claims[i] = verdict.ClaimOf(&records[i])
			claims[i].Reading = record.NoReading
		}
		got := sharedJudge.Decide(w.policy, w.thing, "status", claims, func(i int) record.ID { return records[i].ID() })
		sameWeight := func(a, b verdict.Input) bool { return a.Weight == b.Weight }
		if (got.Value != want.Value || got.Rank > 0) && want.Rank == 0 || !slices.EqualFunc(got.Inputs, want.Inputs, sameWeight) {
			return fmt.Errorf("without readings %+v, with them %+v", got, want)
		}
		if got.Rank == 0 && want.Rank > 0 {
			escalations++
		}
		return nil
	})
	if escalations == 0 {
		t.Error("no reading escalated a fact")
	}
}

func TestRepeatsChangeNothing(t *testing.T) {
	eachWorld(t, func(w *world, records []record.Record) error {
		records[0].Extra = nil
		want := decide(&sharedJudge, w.policy, records)
		for range 1 + w.IntN(30) {
			r := w.record(nil)
			r.Extra = &record.Extra{Repeats: "y"}
			records = append(records, r)
		}
		got := decide(&sharedJudge, w.policy, w.shuffled(records))
		if got.Rule != want.Rule || got.Value != want.Value || got.Support != want.Support || got.Rank < want.Rank {
			return fmt.Errorf("got %+v, want %+v", got, want)
		}
		return nil
	})
}

func TestEveryVerdictIsWellFormed(t *testing.T) {
	eachWorld(t, func(w *world, records []record.Record) error {
		v := decide(&sharedJudge, w.policy, records)
		if (v.Status == verdict.Unknown) != (v.Value.Kind == record.Withdrawn) || v.Status == verdict.Contested && v.Rank == 0 {
			return fmt.Errorf("verdict %+v", v)
		}
		for i, in := range v.Inputs {
			if in.Role.String() == "undecided" || in.Weight != 0 && !in.Role.Counted() {
				return fmt.Errorf("input %+v", in)
			}
			hazard := w.thing == "bridge/1" && records[i].Extra == nil && records[i].Value.Text == "closed" && in.Role.Counted() && in.Class >= 2 && records[i].Confidence != 1
			if hazard && v.Value.Text != "closed" && v.Rule != verdict.Ruled {
				return fmt.Errorf("a credible hazard was outvoted: %+v", v)
			}
		}
		return nil
	})
}

// However many sources of the two lowest classes both networks and their
// bulletins muster, they cannot settle a fact against one top-level report of
// the same time, not even by giving each a slightly different number.
func TestAFloodOfWeakSourcesCannotWin(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	for seed := range uint64(300) {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 0))}
		r := record.Record{Thing: "road/1", Attribute: "x", Stamp: record.Stamp{Era: 1, Earliest: 0, Latest: 40},
			Teller: record.Intern("norvale", "strong", "1", "test", "commander"),
			Value:  pick(w, record.TextValue("open"), record.TextValue("closed"), record.NumberValue(5, 0))}
		records, numeric := []record.Record{r}, w.IntN(2) == 0
		for i := range pick(w, 1, 3, 20, 2000) {
			network := pick(w, networks...)
			r.Teller = record.Intern(network, fmt.Sprint("weak", i), "1", "test", treaty.ExampleLevel(network, w.IntN(2)))
			r.Extra = pick(w, nil, nil, &record.Extra{Bulletin: fmt.Sprint(pick(w, "urn:bulletin:", ""), i, ":1")})
			if r.Value = record.TextValue("flood"); numeric {
				r.Value = record.NumberValue(100_000+w.Int64N(1000), -2)
			}
			records = append(records, r)
		}
		if v := decide(&sharedJudge, p, records); v.Status != verdict.Contested && v.Value != records[0].Value {
			t.Fatalf("seed %d: %d weak sources won: %s", seed, len(records)-1, v.Sentence())
		}
	}
}

// Two equal reports settle on the higher if they agree, and are otherwise
// contested and show the higher. Rationals say which.
func TestNumbersAreExact(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t, "min = 0\n", "")})
	w := &world{Rand: rand.New(rand.NewPCG(1, 0))}
	number := func() record.Value {
		size := pick[int64](w, 2, 12, 110, 1e9, 1e18)
		return record.NumberValue(pick[int64](w, 1, 1, -1)*w.Int64N(size), pick[int16](w, 0, 0, 0, -1, 1, -17, 18, -400, 380))
	}
	rat := func(v record.Value) *big.Rat { r, _ := new(big.Rat).SetString(v.String()); return r }
	for range 30_000 {
		high, low := number(), number()
		if w.IntN(3) == 0 && high.Exp > -400 { // at the very edge of 10%
			high.Mant /= 10
			high, low = record.NumberValue(high.Mant, high.Exp), record.NumberValue(high.Mant*9+w.Int64N(3)-1, high.Exp-1)
		}
		if rat(high).Cmp(rat(low)) < 0 {
			high, low = low, high
		}
		gap, want := new(big.Rat).Sub(rat(high), rat(low)), verdict.Contested
		if gap.Cmp(big.NewRat(5, 1)) <= 0 || gap.Mul(gap, big.NewRat(10, 1)).Cmp(new(big.Rat).Abs(rat(high))) <= 0 {
			want = verdict.Settled
		}
		v := sharedJudge.Decide(p, "line/1", "load_amps", []verdict.Claim{
			{Teller: record.Intern("norvale", "a", "1", "test", "public"), Value: low},
			{Teller: record.Intern("tessaly", "a", "1", "test", "customer"), Value: high}}, nil)
		if v.Status != want || v.Value != high {
			t.Fatalf("%v and %v: %v %v, want %v", high, low, v.Status, v.Value, want)
		}
	}
}

func TestWithoutATreatyNothingCounts(t *testing.T) {
	eachWorld(t, func(_ *world, records []record.Record) error {
		if v := decide(&sharedJudge, verdict.NewPolicy(verdict.Basis{}), records); v.Status != verdict.Unknown && v.Status != verdict.Hearsay {
			return fmt.Errorf("verdict %+v", v)
		}
		return nil
	})
}

func TestSameButTime(t *testing.T) {
	a, b := verdict.Source{Network: "n", Name: "a"}, verdict.Source{Network: "n", Name: "b"}
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Revoked: []verdict.Source{a, b}, Version: "1"})
	if !p.SameButTime(verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Revoked: []verdict.Source{b, a}, Order: stormOrder(), Version: "2"})) {
		t.Error("crossings alone made policies differ")
	}
	if p.SameButTime(verdict.NewPolicy(verdict.Basis{Treaty: p.Treaty, Revoked: []verdict.Source{a}, Version: "1"})) || p.SameButTime(p.WithTreaty(exampleTreaty(t, "10m", "9m"), "1")) {
		t.Error("another treaty or revocation went unnoticed")
	}
}
