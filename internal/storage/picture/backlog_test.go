package picture

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// backlogs are ways for one session to send reports of which none supersedes another.
var backlogs = map[string]func(i int, r *record.Record){
	"newest first": func(i int, r *record.Record) { r.ObservedAt = int64(-i) },
	"twins":        func(i int, r *record.Record) { r.Seq, r.ObservedAt = 1, int64(i) },
	"rulings":      func(_ int, r *record.Record) { r.Extra = &record.Extra{Ruling: record.NewTimedRuling(nil, 0)} },
	"repeats": func(i int, r *record.Record) {
		r.Extra = &record.Extra{Repeats: record.NumberValue(int64(i), 0).String()}
	},
}

func TestNoBacklogLosesAClaim(t *testing.T) {
	for name, change := range backlogs {
		records := make([]record.Record, 2000)
		for i := range records {
			records[i] = report(tellerOf(0, 1, 3), uint64(i+1), 0, [...]string{"open", "closed"}[i%2])
			change(i, &records[i])
		}
		policy := policyWith(t, "1", inStep())
		p, again := filled(policy, records...), filled(policy)
		for _, run := range scrambled(rand.New(rand.NewPCG(1, 0)), records) {
			again.Apply(run)
		}
		if got := look(p); got.Verdicts[bridge].InputCount != len(records) || !reflect.DeepEqual(got, look(again)) {
			t.Errorf("%s: %d inputs, or another picture in another order", name, got.Verdicts[bridge].InputCount)
		}
	}
}

func TestClaimsOfALargeSessionLeaveOnceSuperseded(t *testing.T) {
	policy := policyWith(t, "1", inStep())
	p, crew := filled(policy), tellerOf(0, 1, 3)
	for seq := range uint64(1000) {
		r := report(crew, seq, 0, "open")
		r.Confidence = uint8(100 - seq%100)
		p.Apply([]record.Record{r})
	}
	p.Settle()
	if v := look(p).Verdicts[bridge]; held(t, p) != 100 || v.InputCount != 100 || v.Inputs[0].Role != verdict.RoleSupports.String() {
		t.Errorf("%d claims are held for %d inputs, want 100", held(t, p), v.InputCount)
	}
}
