package picture

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"entente/internal/record"
)

func TestReadsOfBulkyThingsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := Open(Config{Limits: Limits{CacheBytes: 1 << 20}}, policyWith(t, "1", inStep())).Partition(0)
		p.Apply([]record.Record{report(tellerOf(0, 1, 0), 1, 1, strings.Repeat("x", 600_000))})
		enter := func(thing string) (func(), error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return p.RoomFor(ctx, []string{"a", thing})
		}
		release, first := enter(bridge.Thing)
		_, second := enter(bridge.Thing)
		_, slight := enter(bridge.Thing + "0")
		if first != nil || second == nil || slight != nil {
			t.Fatalf("the first gets %v, the second %v, and one of another thing %v", first, second, slight)
		}
		release()
		if _, err := enter(bridge.Thing); err != nil {
			t.Fatal(err)
		}
	})
}
