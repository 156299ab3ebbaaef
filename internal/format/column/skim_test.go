package column

import (
	"testing"

	"example.org/entente/internal/model/record"
)

// checkSkim has Skim agree with Decode on any body that Decode takes, and not panic on the rest.
func checkSkim(t *testing.T, body []byte, n int) {
	type gist struct {
		source, thing, attribute string
		value                    record.Value
		confidence               uint8
	}
	var got []gist
	skimErr := Skim(body, n, func(source string, r *record.Record) {
		got = append(got, gist{source, r.Thing, r.Attribute, r.Value, r.Confidence})
	})
	want, err := decodeAll(body, n)
	if err != nil {
		return
	} else if skimErr != nil || len(got) != len(want) {
		t.Fatalf("it skims %d of %d records: %v", len(got), len(want), skimErr)
	}
	for i, r := range want {
		if got[i] != (gist{r.Teller.Source, r.Thing, r.Attribute, r.Value, r.Confidence}) {
			t.Fatalf("record %d is %+v, and is skimmed as %+v", i, r, got[i])
		}
	}
}

func FuzzSkim(f *testing.F) {
	for seed := range uint64(40) {
		n := [...]int{3, 20, fewRecords, 300, 5000}[seed%5]
		f.Add(Encode(awkward(seed, n)), n)
		f.Add(encodeColumns(awkward(seed, 1+n%50)), 1+n%50)
	}
	f.Fuzz(checkSkim)
}

func TestSkimmingTakesNoMemoryForNames(t *testing.T) {
	records := awkward(1, 500)
	before := record.Footprint("", "")
	for _, body := range [][]byte{Encode(records), Draft(records)} {
		if err := Skim(body, len(records), func(string, *record.Record) {}); err != nil || record.Footprint("", "") > before {
			t.Errorf("names take %d bytes more: %v", record.Footprint("", "")-before, err)
		}
	}
}
