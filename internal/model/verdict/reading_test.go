package verdict_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

// The treaty here says nothing of how long its readings last, as those of earlier releases do not.
func TestNoHarmlessValueOfADeadFeedLastsForEver(t *testing.T) {
	t.Parallel()
	number := func(rng *rand.Rand) record.Value { return record.NumberValue(rng.Int64N(3)*50, 0) }
	word := func(*rand.Rand) record.Value { return record.TextValue("calm") }
	attributes := []struct {
		settings string
		value    func(*rand.Rand) record.Value
	}{
		{`type = "count"`, number}, {"type = \"number\"\ncautious = \"high\"", number}, {"type = \"count\"\ncautious = \"low\"", number},
		{"tolerance = 1", number}, {"hazards = []", number}, {"hazards = []\nclear = [\"rough\", \"calm\"]", word}, {"hazards = []\nclear = [\"calm\", \"flat\"]", word},
		{"type = \"boolean\"\nhazards = []\nclear = [false]", func(*rand.Rand) record.Value { return record.BoolValue(false) }},
	}
	for _, a := range attributes {
		p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t, "# Outside bodies whose", "[[attribute]]\nname = \"reading\"\n"+a.settings+"\n# Outside bodies whose")})
		for seed := range uint64(200) {
			rng := rand.New(rand.NewPCG(seed, 3))
			var records []record.Record
			value, series, at := a.value(rng), []string{"", "urn:bulletin:met:outages@"}[rng.IntN(2)], time.Duration(0)
			for revision := range uint64(1 + rng.IntN(4)) {
				at += time.Duration(rng.IntN(3000)+1) * time.Minute
				r := openRoad("", (1+revision)<<record.RevisionShift, record.Stamp{Era: datedEra, Earliest: int32(at / record.Tick), Latest: int32(at/record.Tick) + 1})
				r.Attribute, r.Value, r.Teller = "reading", value, record.Intern("norvale", "loader", record.ListBoot+"outages", "test", "officer")
				if series != "" {
					r.Extra = &record.Extra{Bulletin: record.FeedEdition(series, datedEra.Label(at)).Name()}
				}
				if revision > 0 && rng.IntN(2) == 0 {
					r = doubtOf(r)
				}
				records = append(records, r)
			}
			due := decide(new(verdict.Judge), p, records).Due
			if left := time.Duration(due.MS)*time.Millisecond - at; due.IsZero() || left > 24*time.Hour || left < 23*time.Hour {
				t.Errorf("%q, seed %d: %v is due at %+v, and its last list was of %v", a.settings, seed, value, due, at)
				break
			}
		}
	}
}

func TestWhichValuesStand(t *testing.T) {
	unsaid := exampleTreaty(t, "fresh_for = \"never\"", "")
	for _, c := range []struct {
		treaty          *treaty.Treaty
		attribute, boot string
		stands          bool
	}{
		{unsaid, "load_limit_t", "1", true},
		{unsaid, "load_limit_t", record.ListBoot + "register", false},
		{exampleTreaty(t), "load_limit_t", record.ListBoot + "register", true},
		{exampleTreaty(t), "load_amps", "1", false},
	} {
		r := openRoad("", 1<<record.RevisionShift, record.Stamp{Era: datedEra, Earliest: 1, Latest: 2})
		r.Attribute, r.Value, r.Teller = c.attribute, record.NumberValue(20, 0), record.Intern("norvale", "desk", c.boot, "test", "officer")
		if due := decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: c.treaty}), []record.Record{r}).Due; (due == timeline.Instant{}) != c.stands {
			t.Errorf("%s under the boot %s is due at %+v", c.attribute, c.boot, due)
		}
	}
}
