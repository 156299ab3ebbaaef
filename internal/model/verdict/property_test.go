package verdict_test

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

// An outcome is a verdict with its inputs named by stamped record, not by position.
type outcome struct {
	verdict.Verdict
	inputs map[record.Sum][]verdict.Input
}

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
	want, got := outcomeOf(new(verdict.Judge), w.policy, records), outcomeOf(w.judge(), p, others)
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
	t.Parallel()
	rules, reasons := map[verdict.Rule]bool{}, verdict.Reasons(0)
	eachWorld(t, func(w *world, records []record.Record) error {
		v := w.decide(records)
		rules[v.Rule], reasons = true, reasons|v.Reasons
		doubled := append(w.shuffled(records)[:w.IntN(len(records))], records...)
		return w.sameOutcome(records, w.policy, w.shuffled(doubled))
	})
	if reasons != 2*verdict.ReasonBorrowedWeight-1-verdict.ReasonIncompleteSummary-verdict.ReasonWithheld {
		t.Errorf("random facts were queued only for %v", reasons.Names())
	}
	for rule := verdict.NoEvidence; rule <= verdict.Reopened; rule++ {
		if !rules[rule] && rule != verdict.StrongDissent {
			t.Errorf("no random fact was decided by %v", rule)
		}
	}
}

func TestTellerNumbersChangeNothing(t *testing.T) {
	t.Parallel()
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
		return w.sameOutcome(records, verdict.NewPolicy(w.policy.Basis), elsewhere)
	})
}

// Crossings that contradict each other can make each of two claims provably the
// later. Neither then replaces the other, and at least one counts, whether they are of one source or of two.
func TestClaimsThatAreEachTheLaterLeaveOneCounted(t *testing.T) {
	if testing.Short() {
		t.Skip("needs many worlds to meet such crossings")
	}
	t.Parallel()
	circles := 0
	eachWorld(t, func(w *world, _ []record.Record) error {
		const at = 1792_000
		for era := record.Era(2); int(era) <= w.eras && len(w.evidence.Caps) == 0; era++ {
			a, b := timeline.EraKey{Network: "norvale", Era: 1}, timeline.EraKey{Network: "norvale", Era: era}
			there, related := w.policy.Order.Floor(a, at, b)
			if back, _ := w.policy.Order.Floor(b, at, a); !related || min(there, back) <= at {
				continue
			}
			circles++
			for _, second := range []string{"ann", "bo"} {
				v := w.judge().Decide(w.policy, w.thing, "status", []verdict.Claim{
					{Teller: record.Intern("norvale", "ann", "1", "test", "officer"), Stamp: record.Stamp{Era: 1, Earliest: at / 250, Latest: at / 250}},
					{Teller: record.Intern("norvale", second, "2", "test", "officer"), Stamp: record.Stamp{Era: era, Earliest: at / 250, Latest: at / 250}},
				}, nil)
				if x, y := v.Inputs[0], v.Inputs[1]; x.Role == verdict.RoleReplaced || !x.Role.Counted() && !y.Role.Counted() {
					return fmt.Errorf("ann is %v and %s is %v", x.Role, second, y.Role)
				}
			}
		}
		return nil
	})
	if circles == 0 {
		t.Error("no world had such crossings")
	}
}

func supersedes(y, x *record.Record) bool {
	return verdict.Supersedes(new(verdict.ClaimOf(y)), new(verdict.ClaimOf(x)))
}

// pruned is step 1. It takes two to supersede a telling: one before it, and one after.
func pruned(records []record.Record) []record.Record {
	return slices.DeleteFunc(slices.Clone(records), func(x record.Record) bool {
		alike := func(y *record.Record) bool {
			return lineage(&x) == verdict.Bulletin && lineage(y) == verdict.Bulletin && y.Teller == x.Teller && y.Stamp.Era == x.Stamp.Era && y.Value == x.Value &&
				y.Extra.Bulletin == x.Extra.Bulletin && !new(verdict.ClaimOf(&x)).Confirms() && !new(verdict.ClaimOf(y)).Confirms()
		}
		before := func(y *record.Record) bool { return alike(y) && y.Seq < x.Seq && y.Stamp.Latest <= x.Stamp.Latest }
		after := func(y *record.Record) bool {
			return alike(y) && y.Seq > x.Seq && y.Stamp.Latest >= x.Stamp.Latest && (record.IsBackdated(x.Confidence) || !record.IsBackdated(y.Confidence))
		}
		return some(records, func(y *record.Record) bool { return supersedes(y, &x) }) || some(records, before) && some(records, after)
	})
}

func TestPruningOnArrivalChangesNothing(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		if w.IntN(4) == 0 { // one long session, which is not compared in pairs
			for i := range records {
				records[i].Teller, records[i].Seq, records[i].Extra = records[0].Teller, w.Uint64N(30), nil
				records[i].ObservedAt, records[i].Confidence = w.Int64N(30), pick(w, 0, uint8(w.IntN(101)))|records[i].Confidence&record.Backdated
				if w.notes && w.IntN(2) == 0 {
					records[i].ObservedAt = record.NoReading
				}
			}
		}
		var held []record.Record
		for _, r := range w.shuffled(records) {
			held = pruned(append(held, r))
		}
		kept := slices.DeleteFunc(decide(w.judge(), w.policy, records).Inputs, func(in verdict.Input) bool { return in.Role == verdict.RoleSuperseded })
		if len(kept) != len(held) {
			return fmt.Errorf("pruning keeps %d claims, and Decide %d", len(held), len(kept))
		}
		return w.sameOutcome(records, w.policy, held)
	})
}

// Two facts with one digest of inputs must have one verdict.
func TestWhatIsLeftSupersededChangesNothing(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		var rest []record.Record
		for i, in := range w.decide(records).Inputs {
			if in.Role != verdict.RoleSuperseded {
				rest = append(rest, records[i])
			}
		}
		return w.sameOutcome(records, w.policy, rest)
	})
}

func TestEveryVerdictIsWellFormed(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		v := decide(w.judge(), w.policy, records)
		if (v.Status == verdict.Unknown) != (v.Value.Kind == record.Withdrawn) || v.Status == verdict.Contested && v.Rank == 0 || (v.Rank > 0) != (v.Reasons != 0) {
			return fmt.Errorf("verdict %+v", v)
		}
		for _, in := range v.Inputs {
			if in.Role.String() == "undecided" || in.Weight != 0 && !in.Role.Counted() {
				return fmt.Errorf("input %+v", in)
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
		if v := decide(w.judge(), p, records); v.Status != verdict.Contested && v.Value != records[0].Value {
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
		v := w.judge().Decide(p, "line/1", "load_amps", []verdict.Claim{
			{Teller: record.Intern("norvale", "a", "1", "test", "public"), Value: low},
			{Teller: record.Intern("tessaly", "a", "1", "test", "customer"), Value: high}}, nil)
		if v.Status != want || v.Value != high {
			t.Fatalf("%v and %v: %v %v, want %v", high, low, v.Status, v.Value, want)
		}
	}
}

func TestWithoutATreatyNothingCounts(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		if v := decide(w.judge(), verdict.NewPolicy(verdict.Basis{}), records); v.Status != verdict.Unknown && v.Status != verdict.Hearsay {
			return fmt.Errorf("verdict %+v", v)
		}
		return nil
	})
}
