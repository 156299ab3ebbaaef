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

// One side's list puts a planned closure off. The other's, which may be the newer, has it as before and so reports nothing.
func TestAnUnseenEditionPutsOffNoStatedEnd(t *testing.T) {
	const series = "urn:bulletin:dot:roads@"
	day := time.Date(2027, 1, 2, 0, 0, 0, 0, time.UTC)
	overlap := verdict.Overlap{Series: series, Teller: "norvale", Other: "tessaly", From: day.Add(90 * time.Minute).UnixMicro(), Until: day.Add(24 * time.Hour).UnixMicro()}
	end, _ := record.UntilOf(datedEra.Label(5 * time.Hour))
	var records []record.Record
	for k, cites := range []string{end.AddTo(""), ""} {
		at := int32(time.Duration(k+1) * time.Hour / record.Tick)
		r := openRoad("loader", uint64(k+1)<<record.RevisionShift, record.Stamp{Era: datedEra, Earliest: at, Latest: at + 1})
		r.Teller, r.Extra = record.Intern("norvale", "loader", "import:2:roads", "test", "officer"), &record.Extra{Bulletin: series + []string{"20270102T010000Z", "20270102T020000Z"}[k], Cites: cites}
		records = append(records, r)
	}
	for _, overlaps := range [][]verdict.Overlap{nil, {overlap}} {
		v := decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Overlaps: overlaps}), records)
		if binds := v.Due.MS == 5*time.Hour.Milliseconds(); binds != (overlaps != nil) {
			t.Errorf("with the overlaps %v it is due at %v", overlaps, v.Due.Label())
		}
	}
}
