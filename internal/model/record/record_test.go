package record

import (
	"encoding/json"
	"reflect"
	"testing"
)

func sample() Record {
	return Record{
		Thing: "bridge/1207", Attribute: "status", Teller: Intern("norvale", "crew-7", "b7", "Roads", "crew"), Seq: 41,
		Value: TextValue("closed"), ObservedAt: 1798859407000000, Confidence: 90,
		Stamp: Stamp{Era: 5, Earliest: NoEarliest, Latest: 9}, Extra: &Extra{Note: " 橋 "},
	}
}

func TestNumbersAreExact(t *testing.T) {
	for typed, want := range map[string]string{
		"0": "0", "-0.0": "0", "1.50": "1.5", "1e3": "1000", "-0.001": "-0.001", "0.1": "0.1", "12E-2": "0.12",
		"9007199254740993": "9007199254740993", "1e-300": "1e-300", "0.30000000000000004": "0.30000000000000004",
	} {
		var v Value
		if err := json.Unmarshal([]byte(typed), &v); err != nil || v.String() != want || !v.Canonical() {
			t.Errorf("%s gave %v, %v; want %s", typed, v, err, want)
		}
	}
	for _, typed := range []string{"", "1234567890123456789", "1e999", "1e99999999999999999999", "01", "1 ", "NaN", "1,2"} {
		if v, err := ParseNumber(typed); err == nil {
			t.Errorf("%q was read as %v", typed, v)
		}
	}
}

func TestAnIDCoversWhatWasSaidAndNothingElse(t *testing.T) {
	base := sample()
	if got, want := base.ID().String(), "66430e4e487bb0d6fa6c1562a8e03d1e"; got != want {
		t.Errorf("the id format has changed: got %s, want %s", got, want)
	}
	for name, c := range map[string]struct {
		change func(*Record)
		sameID bool
	}{
		"stamp":      {func(r *Record) { r.Stamp.Latest++ }, true},
		"level":      {func(r *Record) { r.Teller = Intern("norvale", "crew-7", "b7", "Roads", "chief") }, true},
		"network":    {func(r *Record) { r.Teller = Intern("tessaly", "crew-7", "b7", "Roads", "crew") }, false},
		"boot":       {func(r *Record) { r.Teller = Intern("norvale", "crew-7", "b8", "Roads", "crew") }, false},
		"seq":        {func(r *Record) { r.Seq++ }, false},
		"value":      {func(r *Record) { r.Value = TextValue("open") }, false},
		"reading":    {func(r *Record) { r.ObservedAt++ }, false},
		"confidence": {func(r *Record) { r.Confidence = 0 }, false},
		"lineage":    {func(r *Record) { r.Extra = &Extra{Bulletin: " 橋 "} }, false},
		"home only":  {func(r *Record) { r.HomeOnly = true }, false},
	} {
		r := sample()
		if c.change(&r); (r.ID() == base.ID()) != c.sameID || r.Sum() == base.Sum() {
			t.Errorf("another %s: same id %v, same sum %v", name, r.ID() == base.ID(), r.Sum() == base.Sum())
		}
	}
}

func FuzzRows(f *testing.F) {
	second := sample()
	second.Value, second.Extra, second.ObservedAt, second.Stamp.Latest = NumberValue(-125, -1), nil, NoReading, NoLatest
	rows := []Record{sample(), second}
	if got, err := ReadRows("norvale", AppendRows(nil, rows), 2); err != nil || !reflect.DeepEqual(got, rows) {
		f.Fatalf("got %v, %v", got, err)
	}
	f.Add(AppendRows(nil, rows), 2)
	f.Fuzz(func(t *testing.T, b []byte, n int) {
		records, err := ReadRows("norvale", b, n)
		if err != nil {
			return
		}
		if again, err := ReadRows("norvale", AppendRows(nil, records), n); err != nil || !reflect.DeepEqual(again, records) {
			t.Fatalf("rows changed on their second trip: %v", err)
		}
	})
}
