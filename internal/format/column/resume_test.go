package column

import (
	"fmt"
	"testing"

	"example.org/entente/internal/model/record"
)

func TestResumeUnpacksAtMostOnePageThatIsBehind(t *testing.T) {
	records, teller := make([]record.Record, 5*pageRecords), record.Intern("a", "crew", "b", "", "")
	for i := range records {
		records[i] = record.Record{Thing: fmt.Sprintf("road/%06d", i), Attribute: "status", Teller: teller, Seq: uint64(i), Value: record.TextValue("open")}
	}
	body := Encode(records)
	for _, from := range []int{0, pageRecords - 1, pageRecords, 3*pageRecords + 1, len(records) - 1} {
		var got []record.Record
		err := Resume("a", body, len(records), func(thing string) bool { return thing <= records[from].Thing },
			func(run []record.Record) bool { got = append(got, run...); return true })
		if behind := len(got) - len(records[from:]); err != nil || behind < 0 || behind > pageRecords {
			t.Fatalf("from %d: got %d records: %v", from, len(got), err)
		}
		mustEqual(t, got, records[len(records)-len(got):])
	}
}
