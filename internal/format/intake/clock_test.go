package intake_test

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/internal/format/intake"
)

// readOne returns a batch's header and its one observation, with some more fields in each.
func readOne(t *testing.T, header, fields string) (intake.Header, intake.Observation) {
	t.Helper()
	var o intake.Observation
	batch, err := intake.ReadJSON(fmt.Appendf(nil, `{"boot":"b",%s"observations":[{"seq":1,"thing":"road/1","attribute":"status","value":"closed",%s}]}`, header, fields))
	if err == nil {
		err = batch.Next(&o)
	}
	if err != nil {
		t.Fatal(err)
	}
	return batch.Header, o
}

func TestEveryReadingThatRFC3339AllowsIsRead(t *testing.T) {
	last := time.Date(2016, 12, 31, 23, 59, 59, 0, time.UTC)
	leap := last.Add(time.Second - time.Microsecond)
	for text, want := range map[string]time.Time{"2016-12-31t23:59:59z": last, "2016-12-31T23:59:60Z": leap, "2016-12-31t15:59:60.25-08:00": leap} {
		h, o := readOne(t, fmt.Sprintf(`"sent_at":%q,"time_token_at":%[1]q,`, text), fmt.Sprintf(`"observed_at":%q`, text))
		if !h.SentAt.Equal(want) || !h.TimeTokenAt.Equal(want) || !o.ObservedAt.Equal(want) {
			t.Errorf("%s was read as %v, %v and %v", text, h.SentAt, h.TimeTokenAt, o.ObservedAt)
		}
	}
}
