package verdict_test

import (
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

func TestAFactThatShowedAHazardIsQueuedOnceANewTreatyTakesItForNone(t *testing.T) {
	t.Parallel()
	first, second := exampleTreaty(t), exampleTreaty(t, "hazard_at = 30", "hazard_at = 50")
	second.Version = first.Version + 1
	policy := verdict.NewPolicy(verdict.Basis{Treaty: second, Earlier: []*treaty.Treaty{first}, Order: stormOrder()})
	depth := func(source string, grade int, minute int32, extra *record.Extra) record.Record {
		r := timed(source, grade, "", minute, extra)
		r.Thing, r.Attribute, r.Value = "road/1", "water_depth_cm", record.NumberValue(40, 0)
		return r
	}
	for _, grade := range []int{0, 3} {
		reading := depth("gauge", grade, 1, nil)
		ruling := func(version int) record.Record {
			return depth("commander", 4, 5, &record.Extra{Ruling: record.NewRulingUnder(version, []record.ID{reading.ID()}, 0)})
		}
		for name, c := range map[string]struct {
			records []record.Record
			reasons verdict.Reasons
		}{
			"a reading":         {[]record.Record{reading}, verdict.ReasonEarlierTreaty},
			"an earlier ruling": {[]record.Record{reading, ruling(0)}, verdict.ReasonEarlierTreaty},
			"a new ruling":      {[]record.Record{reading, ruling(policy.VersionForValue(reading.Thing, reading.Attribute, reading.Value))}, 0},
		} {
			if v := decide(new(verdict.Judge), policy, c.records); v.Hazard || v.Reasons != c.reasons {
				t.Errorf("after %s of grade %d it is %s, queued for %v", name, grade, gist(v), v.Reasons.Names())
			}
		}
	}
}

func TestAPlanCountsFromASourceThatIsNotCredible(t *testing.T) {
	t.Parallel()
	const start = 4 * time.Hour
	at := record.Stamp{Era: datedEra, Earliest: int32(64 * time.Minute / record.Tick), Latest: int32(64*time.Minute/record.Tick) + 1}
	until, _ := record.UntilOf(datedEra.Label(start))
	plan := openRoad("loader", 1<<record.RevisionShift, at)
	plan.Value, plan.Extra = record.Value{Kind: record.Withdrawn}, &record.Extra{Cites: until.AddTo("")}
	plan.Teller = record.Intern("norvale", "loader", record.ListBoot+"roads", "test", treaty.ExampleLevel("norvale", 0))
	v := decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t)}), []record.Record{plan, openRoad("crew", 1, at)})
	if due := time.Duration(v.Due.MS) * time.Millisecond; due != start {
		t.Errorf("it is due at %v", due)
	}
}
