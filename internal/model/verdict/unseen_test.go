package verdict_test

import (
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

func TestAListingThatRepeatsAnUnseenEditionStaysOnlyIfItAddsCaution(t *testing.T) {
	const series = "urn:bulletin:dot:roads@"
	day := time.Date(2027, 1, 2, 0, 0, 0, 0, time.UTC)
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder(), Overlaps: []verdict.Overlap{
		{Series: series, Teller: "tessaly", Other: "norvale", From: day.UnixMicro(), Until: day.Add(24 * time.Hour).UnixMicro()},
	}})
	end, _ := record.UntilOf(day.Add(10 * time.Hour))
	for _, c := range []struct {
		value, cites string
		want         verdict.Role
	}{{"open", "", verdict.RoleReplaced}, {"open", end.AddTo(""), verdict.RoleSupports}, {"restricted", "", verdict.RoleSupports}} {
		first, again := untimed(1, c.value, 1), untimed(1, c.value, 60)
		first.Teller, first.Extra = record.Intern("norvale", "loader", "import:2:roads", "test", "officer"), &record.Extra{Bulletin: series + "20270102T010000Z"}
		again.Teller, again.Extra = record.Intern("tessaly", "loader", "import:2:roads", "test", "supervisor"), &record.Extra{Bulletin: series + "20270102T020000Z", Cites: c.cites}
		if v := decide(new(verdict.Judge), p, []record.Record{first, again}); v.Inputs[1].Role != c.want {
			t.Errorf("a second %q that cites %q is %s, want %s", c.value, c.cites, v.Inputs[1].Role, c.want)
		}
	}
}
