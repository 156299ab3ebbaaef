package httpapi

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// A steady device sends a report again, and meanwhile its network may have stated lost time.
func TestARetryThatLostTimeWouldEndLaterSeeksItsFirstStamp(t *testing.T) {
	t.Parallel()
	const era, minute = record.Era(1 << 40), 60_000
	clock := func(ms int64) time.Time { return time.UnixMilli(1_800_000_000_001 + ms) }
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		made := r.Int64N(10 * minute)
		first := made + r.Int64N(10*minute)
		again := first + r.Int64N(300*minute)
		lost := timeline.LostTime{Era: timeline.EraKey{Network: "norvale", Era: era}, At: r.Int64N(again + 1), Total: r.Int64N(2) * r.Int64N(200*minute)}
		try := func(at int64) (record.Stamp, writes.Flags) {
			var known timeline.Evidence
			if lost.At <= at {
				known.LostTimes = []timeline.LostTime{lost}
			}
			s := &stamper{
				header: &intake.Header{Steady: true, SentAt: clock(at), TimeTokenAt: clock(0)}, token: &timeline.Reading{Era: era},
				arrival: timeline.Reading{Era: era, Earliest: at, Latest: at + 30}, order: timeline.NewOrder(known), teller: record.Intern("norvale", "crew", "b1", "county", "crew"),
			}
			rec, o := &record.Record{Thing: "road/1", Attribute: "status", Value: record.TextValue("closed")}, &intake.Observation{ObservedAt: clock(made)}
			s.stamp(rec, o)
			return rec.Stamp, s.flags(rec, o)
		}
		held, _ := try(first)
		stamp, flags := try(again)
		later, sought := int64(stamp.Latest-held.Latest)*timeline.TickMS, flags.Has(writes.UnstableStamp)
		if allowed := (again-first)*2*timeline.DevicePPM/1e6 + 1000; later > allowed && !sought {
			t.Fatalf("seed %d: a retry ends %d ms after its first copy, and that is not sought", seed, later)
		} else if lost.Total == 0 && sought {
			t.Fatalf("seed %d: the first copy is sought, though no time was lost", seed)
		}
	}
}
