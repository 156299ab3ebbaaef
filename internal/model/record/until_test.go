package record_test

import (
	"encoding/json"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
)

func TestAStatedEndComesBackOutOfAnyCitations(t *testing.T) {
	t.Parallel()
	until, _ := record.UntilOf(time.Date(2027, 1, 31, 18, 0, 0, 0, time.UTC))
	for cites, want := range map[string]string{
		``: ``, `[]`: ``, `"a"`: `["a"]`, `["a",{"seq":1}]`: `["a",{"seq":1}]`, `["until=2020-01-01T00:00:00Z","a"]`: `["a"]`,
		`["until=soon"]`: `["until=soon"]`, `["said \"until=2020-01-01T00:00:00Z"]`: `["said \"until=2020-01-01T00:00:00Z"]`,
	} {
		stored := until.AddTo(cites)
		if got, rest := record.CutUntil(stored); !json.Valid([]byte(stored)) || got != until || rest != want || until.AddTo(stored) != stored {
			t.Errorf("%s is stored as %s, and comes back as %v and %s", cites, stored, got.Time(), rest)
		}
	}
	r := record.Record{Extra: &record.Extra{Cites: until.AddTo("")}}
	if r.Backdate(true); r.Extra.Until() != until {
		t.Errorf("a report with an age loses its end: %s", r.Extra.Cites)
	}
}
