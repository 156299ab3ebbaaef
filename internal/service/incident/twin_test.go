package incident

import (
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
)

func TestAReportThatWasHeldAndReleasedHasOneRow(t *testing.T) {
	released := record.Record{Thing: "bridge/7", Attribute: "status", Seq: 5, Value: record.TextValue("closed"), Teller: record.Intern("norvale", "desk", "b", "Roads", "crew")}
	held, other := released, released
	held.HomeOnly, other.Value, other.HomeOnly = true, record.TextValue("open"), true
	for _, all := range [][]record.Record{{released, held, other}, {held, other, released}, {other, held, released}} {
		for size := 1; size <= len(all); size++ {
			var of table
			var rows []record.Record
			for run := range slices.Chunk(all, size) {
				for i := range run {
					if !of.isTwin(run[i:]) {
						rows = append(rows, run[i])
					}
				}
			}
			if len(rows) != 2 || size == len(all) && !slices.ContainsFunc(rows, func(r record.Record) bool { return !r.HomeOnly }) {
				t.Errorf("in runs of %d, %+v has the rows %+v", size, all, rows)
			}
		}
	}
}
