package httpapi

import (
	"bytes"
	"strings"
	"testing"

	"example.org/entente/internal/model/record"
)

func TestLargeObservationsAreWrittenOutAsTheyCome(t *testing.T) {
	const count, mostHeld = 500, 200
	var out bytes.Buffer
	lines := lineWriter{w: &out}
	extra := &record.Extra{Note: strings.Repeat("n", 60_000)}
	for i := range uint64(count) {
		run := []record.Record{{Thing: "road/1", Attribute: "status", Seq: i, Teller: record.Intern("a", "crew", "b", "x", "l"), Value: record.TextValue("open"), Extra: extra}}
		if err := lines.add(run); err != nil {
			t.Fatal(err)
		}
	}
	written := func() int { return bytes.Count(out.Bytes(), []byte("\n")) }
	if held := count - written(); held > mostHeld {
		t.Errorf("%d observations of 60 kB are held back", held)
	}
	if err := lines.flush(0); err != nil || written() != count {
		t.Errorf("%d of %d are written: %v", written(), count, err)
	}
}
