package picture

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
)

// nextPolicy returns a policy that has one more revocation or one fewer, other crossings, or another treaty.
func nextPolicy(rng *rand.Rand, p *verdict.Policy, records []record.Record) *verdict.Policy {
	b := p.Basis
	b.Version += "+"
	switch rng.IntN(8) {
	case 0, 1, 2:
		t := pick(rng, records...).Teller
		b.Revoked = append(slices.Clone(b.Revoked), verdict.Source{Network: t.Network, Name: t.Source})
	case 3:
		b.Revoked = b.Revoked[min(1, len(b.Revoked)):]
	case 4, 5, 6:
		e := inStep()
		for i := range e.Crossings {
			ahead := pick[int64](rng, 0, 1e6, 1e9)
			e.Crossings[i].Earliest, e.Crossings[i].Latest = 50+ahead, 50+ahead
		}
		if e.Crossings = e.Crossings[rng.IntN(4)/3:]; rng.IntN(6) == 0 {
			e.Caps = []timeline.Cap{{Era: eraKey(rng.IntN(2), 0), At: rng.Int64N(1e8)}}
		}
		b.Order = timeline.NewOrder(e)
	default:
		next := new(*p.Treaty)
		next.Version, next.CredibleConfidence = next.Version+1, pick(rng, 50, 90)
		return p.WithTreaty(next, b.Version)
	}
	return verdict.NewPolicy(b)
}

// withoutVocabulary returns a policy whose treaty names no attribute, so that each takes any value.
func withoutVocabulary(p *verdict.Policy) *verdict.Policy {
	b := p.Basis
	b.Treaty = new(*b.Treaty)
	b.Treaty.Rules = nil
	return verdict.NewPolicy(b)
}

// withdrawalsOf returns records that take back the last few of some.
func withdrawalsOf(records []record.Record) (later []record.Record) {
	for _, r := range records[max(0, len(records)-20):] {
		r.Seq, r.Value, r.Extra, r.Confidence = r.Seq+1000, record.Value{Kind: record.Withdrawn}, nil, 0
		later = append(later, r)
	}
	return later
}

func TestRevivedColdClaimsGiveThePagesThatJudgingAllWould(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds")
	}
	t.Parallel()
	var spared, revived atomic.Int64
	t.Cleanup(func() {
		if spared.Load() == 0 || revived.Load() == 0 {
			t.Errorf("the index spared claims %d times, and some were revived %d times", spared.Load(), revived.Load())
		}
	})
	worded := policyWith(t, "1", inStep())
	for seed := range *busySeeds * 4 / 3 {
		first := worded
		if seed >= *busySeeds {
			first = withoutVocabulary(worded)
		}
		seed += *firstBusySeed
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 2))
			records := history(rng)
			for i := range records {
				if from := records[i].Teller; rng.IntN(40) == 0 {
					records[i].Teller = record.Intern(thirdNetwork, from.Source, from.JoinedBoot, from.Authority, from.Level)
				}
			}
			records = append(records, withdrawalsOf(records)...)
			r, whole := newReplica(seed, first), Open(Config{Limits: Limits{BusyClaims: 1 << 30}}, first)
			cold := 0
			compare := func() {
				t.Helper()
				for page := (Span{Limit: 1 + rng.IntN(80)}); ; {
					got, _ := r.read().Fact(r.Policy(), bridge, page)
					want, _ := whole.Partition(0).Fact(r.Policy(), bridge, page)
					if !reflect.DeepEqual(got, want) {
						t.Fatalf("page %v:\ngot  %+v\nwant %+v", page, got, want)
					} else if page.Offset = want.NextOffset; page.Offset == 0 {
						break
					}
				}
				same(t, look(r.read()), look(whole.Partition(0)))
				was := cold
				withLiveClaims(t, r.read(), bridge, func(b *workspace, _ *snapshot) { cold = int(b.cold.inputs) })
				revived.Add(int64(mark(cold < was, 1)))
			}
			for _, k := range piecesOf(rng, records) {
				// In half of the histories no fact is busy, so only the index on disk can spare a claim.
				r.crowd.limit *= int(seed % 2)
				r.take(rng, k)
				whole.Partition(0).Apply(k.records)
				if rng.IntN(2+20/len(k.records)) > 1 {
					continue
				}
				if seed%3 == 0 {
					r.joinLog(k.span.Log)
					r.CacheBytes = 0 // so that no merge ends the overlap
				}
				compare()
				must(t, r.read().Tend(rng.IntN(4) > 0))
				if r.read().Unchecked() {
					compare()
					must(t, r.read().Audit())
				}
				switch rng.IntN(8) {
				case 0:
					r.Close()
					r.start(r.Policy())
				case 1:
					r.disk.CutPower()
					r.start(r.Policy())
				case 2, 3, 4, 5:
					r.SetPolicy(nextPolicy(rng, r.Policy(), records))
					whole.SetPolicy(r.Policy())
				}
				r.crowd.limit *= int(seed % 2)
				compare()
				spared.Add(int64(mark(cold > 0 && seed%2 == 0, 1)))
			}
			if must(t, r.read().Audit()); r.wasWrong() {
				t.Error(r.spoiled)
			}
		})
	}
}

func TestALaterStormJudgesOnlyWhatIsLiveOrNew(t *testing.T) {
	weatherStorms(t, func(p *verdict.Policy) *verdict.Policy { return p })
	weatherStorms(t, withoutVocabulary)
}

func weatherStorms(t *testing.T, amend func(*verdict.Policy) *verdict.Policy) {
	const storms, passersBy = 30, 50
	r := newReplica(1, policyWith(t, "1", inStep()))
	for storm := range storms {
		k := piece{span: frontier.Span{Log: frontier.Log{Origin: networks[storm%2], Life: frontier.Life(storm)}, Range: frontier.Range{To: passersBy}}}
		for i := storm * passersBy; i < (storm+1)*passersBy; i++ {
			k.records = append(k.records, report(tellerOf(storm%2, i, i%5), 1, int32(20*i), "open"))
		}
		k.records = canonical(k.records)
		r.hold(k)
		r.Close()
		evidence := inStep()
		evidence.Crossings[1].Back += int64(storm) // each link-up brings a crossing
		r.start(amend(policyWith(t, fmt.Sprint(storm), evidence, verdict.Source{Network: networks[0], Name: fmt.Sprint("source-", storm)})))
		if judged := liveClaims(t, r.read(), bridge); judged > 3*passersBy {
			t.Fatalf("storm %d judges %d claims", storm, judged)
		}
		must(t, r.read().Tend(true))
	}
	r.check(t)
}

func TestALayerThatComesTwiceCountsItsColdClaimsOnce(t *testing.T) {
	var k piece
	for i := range 100 {
		k.records = append(k.records, report(tellerOf(0, i, 3), 1, int32(20*i), "open"))
	}
	k.records = canonical(k.records)
	p := New(policyWith(t, "1", inStep()))
	for life := range frontier.Life(2) {
		must(t, p.Partition(0).Tend(true))
		p.AddRun([]frontier.Span{{Log: frontier.Log{Origin: networks[0], Life: life}, Range: frontier.Range{To: 100}}}, k.run())
	}
	if v, _ := p.Partition(0).Fact(p.Policy(), bridge, allOf); v.InputCount != len(k.records) {
		t.Errorf("it has %d inputs", v.InputCount)
	}
}

func TestATwinOfItsOriginalRevivesAnEcho(t *testing.T) {
	original, echo := report(tellerOf(0, 1, 3), 1, 0, "restricted"), report(tellerOf(0, 2, 3), 1, 1, "restricted")
	echo.Extra = &record.Extra{Repeats: `{"network":"norvale","source":"source-1","boot":"b1","seq":1}`}
	twin, policy := report(original.Teller, 1, 0, "closed"), policyWith(t, "1", inStep())
	p := Open(Config{Limits: Limits{BusyClaims: 1}}, policy).Partition(0)
	p.Apply([]record.Record{original, echo})
	p.Fact(policy, bridge, allOf)
	p.Apply([]record.Record{twin})
	same(t, look(p), look(filled(policy, original, echo, twin)))
}

// Of two layers that overlap, one's cold map takes a claim for a copy of the other's. An audit leaves one layer, which may have the same bytes.
func TestAnAuditThatEndsAnOverlapLosesNoColdInput(t *testing.T) {
	t.Parallel()
	for _, inMemory := range []bool{false, true} {
		var records []record.Record
		for i := range 101 {
			records = append(records, report(tellerOf(0, i, 3), 1, int32(20*i), "open"))
		}
		block := func(from, to uint64) piece {
			return piece{frontier.Span{Log: frontier.Log{Origin: networks[0]}, Range: frontier.Range{From: from, To: to}}, canonical(records[from:to])}
		}
		r := newReplica(1, policyWith(t, "1", inStep()))
		r.crowd.limit *= int(mark(inMemory, 1))
		r.CacheBytes = 0 // so that no layers are merged
		for _, k := range []piece{block(0, 50), block(0, 100)} {
			r.AddRun([]frontier.Span{k.span}, k.run())
		}
		r.hold(block(0, 100))
		must(t, r.read().Tend(!inMemory))
		r.check(t)
		must(t, r.read().Audit())
		r.hold(block(100, 101))
		r.check(t)
	}
}
