package picture

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

func hoursIn(era timeline.EraKey, hours float64) timeline.Instant {
	return timeline.Instant{EraKey: era, MS: int64(hours*3600) * 1000}
}

func until(r record.Record, hours int) record.Record {
	end, _ := record.UntilOf(epoch.Add(time.Duration(hours) * time.Hour))
	e := record.Extra{}
	if r.Extra != nil {
		e = *r.Extra
	}
	e.Cites, r.Extra = end.AddTo(e.Cites), &e
	return r
}

func TestWhenAFactIsDue(t *testing.T) {
	t.Parallel()
	const hour, week = 60, 168
	crew, other, public, chief, partner := tellerOf(0, 1, 2), tellerOf(0, 2, 2), tellerOf(0, 3, 0), tellerOf(0, 4, 4), tellerOf(1, 5, 2)
	open, closed := report(crew, 1, 0, "open"), report(crew, 1, 0, "closed")
	with := func(r record.Record, edit func(*record.Record)) record.Record { edit(&r); return r }
	extra := func(r record.Record, e record.Extra) record.Record { r.Extra = &e; return r }
	lister := record.Intern("norvale", "clerk", record.ListBoot+"bridges", "roads", crew.Level)
	doubt := func(r record.Record) record.Record { r.Confidence = record.Doubt; return r }
	for name, c := range map[string]struct {
		hours   int
		records []record.Record
	}{
		"one report":                 {week, []record.Record{open}},
		"a road":                     {12, []record.Record{with(open, func(r *record.Record) { r.Thing = "road/1" })}},
		"a name":                     {0, []record.Record{with(open, func(r *record.Record) { r.Attribute = "name" })}},
		"a load limit":               {0, []record.Record{with(open, func(r *record.Record) { r.Attribute, r.Value = "load_limit_t", record.NumberValue(5, 0) })}},
		"a second witness":           {week + 5, []record.Record{open, report(other, 1, 5*hour, "open")}},
		"a partner":                  {week + 5, []record.Record{open, report(partner, 1, 5*hour, "open")}},
		"a weak source":              {week, []record.Record{open, report(public, 1, 5*hour, "open")}},
		"only a weak source":         {week + 5, []record.Record{report(public, 1, 5*hour, "open")}},
		"a retry":                    {week, []record.Record{open, with(open, func(r *record.Record) { r.Stamp.Earliest, r.Stamp.Latest = record.NoEarliest, 99_999 })}},
		"a repeat":                   {week, []record.Record{open, extra(report(other, 1, 5*hour, "open"), record.Extra{Repeats: `{"seq":1}`})}},
		"no token":                   {week + 5, []record.Record{with(report(crew, 1, 5*hour, "open"), func(r *record.Record) { r.Stamp.Earliest = record.NoEarliest })}},
		"a bulletin told again":      {week, []record.Record{extra(open, record.Extra{Bulletin: "urn:bulletin:a:1"}), extra(report(crew, 2, 5*hour, "open"), record.Extra{Bulletin: "urn:bulletin:a:1"})}},
		"a list's confirmation":      {week + 5, []record.Record{report(lister, 1<<32, 0, "open"), doubt(report(lister, 2<<32, 5*hour, "open"))}},
		"another doubt":              {week, []record.Record{open, doubt(report(other, 1, 5*hour, "open"))}},
		"open for a while":           {3, []record.Record{until(open, 3)}},
		"open for a year":            {week, []record.Record{until(open, 9000)}},
		"closed for a while":         {3, []record.Record{until(closed, 3)}},
		"closed for a year":          {9000, []record.Record{until(closed, 9000)}},
		"an end that was superseded": {week + 1, []record.Record{until(closed, 3), report(crew, 2, hour, "closed")}},
		"a ruling for two hours": {2, []record.Record{closed, report(other, 1, 0, "open"),
			extra(report(chief, 1, 0, "open"), record.Extra{Ruling: record.NewTimedRuling([]record.ID{closed.ID()}, 2*time.Hour)})}},
	} {
		policy, key := policyWith(t, "1", inStep()), answer.Key{Thing: c.records[0].Thing, Attribute: c.records[0].Attribute}
		p := New(policy)
		for _, r := range c.records {
			p.Partition(0).Apply([]record.Record{r})
		}
		at := func(hours float64) answer.Verdict {
			v, _ := p.Partition(0).At(hoursIn(eraKey(0, 0), hours)).Fact(policy, key, allOf)
			return v
		}
		before, after := at(float64(c.hours)-0.2), at(float64(c.hours)+0.01)
		if due := before.Due; (due == nil) != (c.hours == 0) || due != nil && due.Sub(epoch).Round(5*time.Minute).Hours() != float64(c.hours) {
			t.Errorf("%s: due at %v, want after %d hours", name, due, c.hours)
		}
		if before.Overdue || after.Overdue != (c.hours > 0) || after.Clear || before.Clear != (c.hours > 0 && before.Value.Text == "open") || before.Hazard != after.Hazard {
			t.Errorf("%s: %+v, and then %+v", name, before.Summary, after.Summary)
		}
	}
}

// Time passes, eras end with and without a gap, and crossings come, between any two pages of a follower who changes replicas.
func TestTimeOnlyTakesClearAwayAndTheFeedTellsOfIt(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds")
	}
	t.Parallel()
	fellDue := 0
	for seed := range uint64(150) {
		rng := rand.New(rand.NewPCG(seed, 47))
		evidence, now := inStep(), hoursIn(eraKey(0, 0), 0)
		policy := policyWith(t, "0", evidence)
		config := Config{Now: func() timeline.Instant { return now }, Limits: Limits{RecentBytes: 1 + rng.IntN(9000)}}
		replicas := []*Picture{Open(config, policy), Open(config, policy)}
		list := func(p *Picture) map[answer.Key]answer.Summary {
			all := map[answer.Key]answer.Summary{}
			p.Partition(0).Read(func(v View) {
				for row := range v.Facts(Filter{}) {
					all[row.Summary().Key] = row.Summary()
				}
				for row := range v.Things(Filter{}) {
					if s := row.Summary(); s.Clear && !all[s.Key].Clear {
						t.Fatalf("seed %d: a thing is clear by %+v", seed, s)
					}
				}
			})
			return all
		}
		var mark Mark
		held, serving := map[answer.Key]answer.Summary{}, replicas[0]
		for range 80 {
			switch rng.IntN(9) {
			case 0, 1:
				for _, r := range tangle(rng, 4, 8) {
					if r.Thing += string(rune('a' + rng.IntN(9))); rng.IntN(4) == 0 {
						r = until(r, rng.IntN(200))
					}
					for _, p := range replicas {
						p.Partition(0).Apply([]record.Record{r})
					}
				}
			case 2, 3, 4:
				before := list(serving)
				if now.MS += 1000 * rng.Int64N(pick[int64](rng, 3, 7200, 100_000)); rng.IntN(25) == 0 {
					now.Era = eraOf(0, 2) // which nothing relates to the others
				}
				for key, s := range list(serving) {
					want := before[key]
					if s.Overdue && !want.Overdue {
						want.Qualify(answer.Overdue)
						fellDue++
					}
					v, _ := serving.Partition(0).Fact(serving.Policy(), key, allOf)
					if !reflect.DeepEqual(s, want) || s.Overdue && s.Clear || v.Outcome() != s.Outcome() || v.Overdue != s.Overdue {
						t.Fatalf("seed %d: time made\n%+v of\n%+v, and by itself it is\n%+v", seed, s, before[key], v.Summary)
					}
				}
			case 5:
				jumped := now.MS + 3600_000*rng.Int64N(30)
				evidence.Crossings = append(evidence.Crossings, timeline.Crossing{A: now.EraKey, B: eraKey(1, 0), Sent: now.MS, Back: now.MS, Earliest: jumped, Latest: jumped})
				for _, p := range replicas {
					p.SetPolicy(policyWith(t, string(rune('a'+len(evidence.Crossings))), evidence))
				}
			case 6:
				serving = pick(rng, replicas...)
			}
			more := false
			serving.Partition(0).Read(func(v View) {
				var facts []answer.Summary
				facts, mark, more = v.Changes(mark, 1+rng.IntN(pick(rng, 3, 40)))
				for _, s := range facts {
					held[s.Key] = s
				}
			})
			if !more && !reflect.DeepEqual(held, list(serving)) {
				t.Fatalf("seed %d: the follower is up to date, and differs from the list", seed)
			}
		}
	}
	if fellDue < 500 {
		t.Errorf("only %d facts fell due", fellDue)
	}
}
