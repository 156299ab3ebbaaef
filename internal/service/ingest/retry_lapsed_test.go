package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

func TestARetryOfAWarningThatHasLapsedEndsNoGraverOne(t *testing.T) {
	withNetwork(t, func(n *network) {
		const later = int32(42 * 24 * time.Hour / record.Tick)
		depth := func(source string, cm int64, at int32) record.Record {
			r := n.report(source, 2, "road/1", "")
			r.Attribute, r.Value, r.Stamp.Earliest, r.Stamp.Latest = "water_depth_cm", record.NumberValue(cm, 0), at, at+10
			return r
		}
		all := []record.Record{depth("gauge", 35, 1)}
		n.save(all[0])
		for i := range 3 {
			all = append(all, depth(fmt.Sprint("gauge-", i), 200, later))
		}
		retry := rowsOf(all[0])
		retry[0].Stamp.Earliest, retry[0].Stamp.Latest, retry[0].Flags = later+20_000, later+20_001, writes.UnstableStamp
		n.at(1).Write(n.Context(), retry)
		n.Check(retry[0].Err)
		all = append(all, retry[0].Record)
		var claims []verdict.Claim
		for i := range all {
			claims = append(claims, verdict.ClaimOf(&all[i]))
		}
		v := new(verdict.Judge).Decide(n.Stores[1].Store.Policy(), "road/1", "water_depth_cm", claims, func(i int) record.ID { return all[i].ID() })
		if v.Value != all[1].Value {
			t.Error(v.Sentence())
		}
	})
}
