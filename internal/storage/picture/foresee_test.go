package picture

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// underNextRule stands in for a new rule, which also changes some verdicts and leaves the claims alone.
func underNextRule(p *verdict.Policy) *verdict.Policy {
	b, terms := p.Basis, *p.Treaty
	terms.Rules = maps.Clone(terms.Rules)
	terms.Rules["status"] = terms.Rules["name"]
	b.Treaty, b.Version = &terms, "next "+b.Version
	return verdict.NewPolicy(b)
}

// The store is upgraded, goes back, restarts and hears of revocations and records, all before the raise and during it.
func TestAForeseenRuleGivesThePictureOfOneThatWasAlwaysInForce(t *testing.T) {
	seeds := uint64(30)
	if testing.Short() {
		seeds = 3
	}
	for seed := range seeds {
		rng := rand.New(rand.NewPCG(seed, 7))
		policy := policyWith(t, "0", inStep())
		r, pieces := newReplica(seed, policy), piecesOf(rng, spread(rng, tangle(rng, 100+rng.IntN(200), 10)))
		var held []record.Record
		for step, k := range pieces {
			upgraded := rng.IntN(5) > 0
			switch rng.IntN(4) {
			case 0:
				r.Close()
				r.start(policy)
			case 1:
				policy = policyWith(t, fmt.Sprint(step), inStep(), verdict.Source{Network: networks[rng.IntN(2)], Name: fmt.Sprint("source-", rng.IntN(10))})
			}
			if r.SetPolicy(policy); upgraded {
				r.edition.Load().foresee(underNextRule(policy))
			}
			if rng.IntN(4) > 0 {
				r.read().Settle()
			}
			r.take(rng, k)
			if held = append(held, k.records...); rng.IntN(2) == 0 {
				r.read().Settle()
			}
		}
		next := underNextRule(policy)
		r.SetPolicy(next)
		got, want := look(r.read()), look(filled(next, held...))
		if same(t, got, want); t.Failed() || r.spoiled != nil {
			t.Fatalf("seed %d: spoiled by %v", seed, r.spoiled)
		}
	}
}

func TestARaiseJudgesOnlyTheFactsThatTheNewRuleChanges(t *testing.T) {
	policy := policyWith(t, "1", inStep())
	var records []record.Record
	for i := range 1000 {
		r := report(tellerOf(0, 1, 3), uint64(i), 1, "closed")
		if r.Thing = fmt.Sprint("bridge/", i); i >= 10 {
			r.Attribute = "colour"
		}
		records = append(records, r)
	}
	p := filled(policy, records...)
	p.picture.edition.Load().foresee(underNextRule(policy))
	p.Settle()
	before := p.picture.Work()
	p.picture.SetPolicy(underNextRule(policy))
	if p.Settle(); p.picture.Work()-before != 10 {
		t.Errorf("it judged %d facts, of which 10 change", p.picture.Work()-before)
	}
}
