package picture

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

func TestTotalsAreOfTheMomentOfStillness(t *testing.T) {
	policy := policyWith(t, "1", inStep())
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 1))
		r, pieces := newReplica(seed, policy), piecesOf(rng, spread(rng, tangle(rng, 100+rng.IntN(200), 10)))
		var held []record.Record
		takeOne := func() {
			if len(pieces) > 0 {
				k := pieces[0]
				r.take(rng, k)
				pieces, held = pieces[1:], append(held, k.records...)
			}
		}
		for len(pieces) > 0 {
			var counted []record.Record
			p := r.read()
			got := p.Reckon(func(prepare, look func()) error {
				prepare()
				takeOne()
				before := r.Work()
				look()
				if judged := r.Work(); judged != before {
					t.Errorf("seed %d: %d facts were judged while writes waited", seed, judged-before)
				}
				// A read of what comes next takes the busy facts past the moment.
				counted = slices.Clone(held)
				takeOne()
				for _, x := range held[len(counted):] {
					r.read().Fact(policy, answer.Key{Thing: x.Thing, Attribute: x.Attribute}, Span{Limit: 1})
				}
				return nil
			})
			must(t, p.Err())
			filled(policy, counted...).Read(func(v View) {
				if got != (Reckoning{Totals: v.Totals(), Alone: v.Totals().Digest}) {
					t.Fatalf("seed %d: the totals are %+v, and those of what was held are %+v", seed, got, v.Totals())
				}
			})
		}
		r.check(t)
	}
}

func TestSingleWritesDoNotPutAPartitionBehind(t *testing.T) {
	r := newReplica(1, policyWith(t, "1", inStep()))
	at := func(n uint64) piece {
		span := frontier.Span{Log: frontier.Log{Origin: networks[0]}, Range: frontier.Range{From: n, To: n + 1}}
		return piece{span, []record.Record{report(tellerOf(0, 1, 3), n, int32(n), "open")}}
	}
	for _, step := range []struct {
		what   string
		do     func()
		behind bool
	}{
		{"a run", func() { r.adopt(at(0)) }, true},
		{"a write", func() { r.Note(at(1).span, at(1).records); r.hold(at(1)) }, false},
		{"a policy", func() { r.SetPolicy(policyWith(t, "2", inStep())) }, true},
	} {
		if step.do(); r.read().Behind() != step.behind {
			t.Errorf("after %s, behind is %v", step.what, !step.behind)
		}
		if r.read().Settle(); r.read().Behind() {
			t.Errorf("it is behind after settling %s", step.what)
		}
	}
}
