package query

import (
	"reflect"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
)

func TestAThingTooLargeForOnePageResumesAtItsBookmark(t *testing.T) {
	var records []record.Record
	for _, attribute := range []string{"depth", "status"} {
		for _, network := range []string{"norvale", "tessaly"} {
			for i := range uint64(2*longestRun + 1) { // pairs of twins, one of them across each longestRun
				records = append(records, record.Record{
					Thing: "road/1", Attribute: attribute, Teller: record.Intern(network, "crew", "b1", "a", "l"),
					Seq: (i + 1) / 2, Value: record.BoolValue(i%2 == 0),
				})
			}
		}
	}
	var got []record.Record
	var from *bookmark
	for pages := 1; ; pages++ {
		var page historyPage
		done := page.add(slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return from.passed(&r) }), 1)
		for _, packed := range page.Runs {
			run, err := record.ReadRows(packed.Network, packed.Rows, packed.Count)
			if err != nil || len(got) > 0 && twins(&got[len(got)-1], &run[0]) {
				t.Fatalf("page %d parts twins, or: %v", pages, err)
			}
			got = append(got, run...)
		}
		if from = &page.Last; done {
			if pages < 8 || !reflect.DeepEqual(got, records) {
				t.Errorf("%d pages have %d of %d records", pages, len(got), len(records))
			}
			return
		}
	}
}
