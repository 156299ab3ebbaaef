package verdict_test

import (
	"strings"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

// networks are the members of the treaty that tests use.
var networks = []string{"norvale", "tessaly"}

// exampleTreaty returns the example after some edits, each old text then new.
func exampleTreaty(t testing.TB, edits ...string) *treaty.Treaty {
	t.Helper()
	return treatyOf(t, networks, edits...)
}

func treatyOf(t testing.TB, networks []string, edits ...string) *treaty.Treaty {
	t.Helper()
	var members []treaty.Member
	for _, name := range networks {
		members = append(members, treaty.Member{Name: name, RootKey: name[:1]})
	}
	text := string(treaty.Example(members))
	for i := 0; i < len(edits); i += 2 {
		if !strings.Contains(text, edits[i]) {
			t.Fatalf("the example treaty has no %q", edits[i])
		}
		text = strings.ReplaceAll(text, edits[i], edits[i+1])
	}
	parsed, err := treaty.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

// crossing is a round trip of 100 ms between two eras that read alike.
func crossing(a, b timeline.EraKey, ms int64) timeline.Crossing {
	return timeline.Crossing{A: a, B: b, Sent: ms, Back: ms + 100, Earliest: ms + 50, Latest: ms + 50}
}

// decide judges the records of one fact. The verdict's Inputs are its own.
func decide(judge *verdict.Judge, p *verdict.Policy, records []record.Record) verdict.Verdict {
	claims := make([]verdict.Claim, len(records))
	for i := range records {
		claims[i] = verdict.ClaimOf(&records[i])
	}
	v := judge.Decide(p, records[0].Thing, records[0].Attribute, claims, func(i int) record.ID { return records[i].ID() })
	v.Inputs = append([]verdict.Input(nil), v.Inputs...)
	return v
}
