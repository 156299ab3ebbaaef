package picture

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/model/record"
)

func TestALargeReadEndsWithItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		policy := policyWith(t, "1", inStep())
		pic := Open(Config{Limits: Limits{BusyClaims: 1}}, policy)
		for source := range 100 {
			pic.Partition(0).Apply([]record.Record{report(tellerOf(0, source, 2), 1, 1, "closed")})
		}
		for range cap(pic.coalescer.Turns) {
			time.AfterFunc(time.Minute, pic.TakeTurn())
		}
		caller, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		read, began := pic.Partition(0), time.Now()
		read.For(caller)
		if _, found := read.Fact(policy, bridge, allOf); found || !errors.Is(read.Err(), context.DeadlineExceeded) || time.Since(began) != time.Second {
			t.Errorf("after %v it has an answer: %t, and fails with %v", time.Since(began), found, read.Err())
		}
		if v, _ := pic.Partition(0).Fact(policy, bridge, allOf); !v.Hazard {
			t.Errorf("the next reader gets %+v", v.Summary)
		}
		time.Sleep(time.Minute)
	})
}
