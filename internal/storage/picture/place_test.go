package picture

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
)

const (
	here   = `{"type":"Point","coordinates":[10.5,-20.25]}`
	there  = `{"type":"Point","coordinates":[1,2]}`
	street = `{"type":"LineString","coordinates":[[10,-20.25],[12,-20.25]]}`
)

func located(r record.Record, location string) record.Record {
	r.Extra = &record.Extra{Location: location}
	return r
}

func said(t *record.Teller, seq uint64, minute int32, location string) record.Record {
	return located(report(t, seq, minute, "closed"), location)
}

func withdrawn(r record.Record) record.Record {
	r.Value = record.Value{Kind: record.Withdrawn}
	return r
}

func atHome(r record.Record) record.Record {
	r.HomeOnly = true
	return r
}

// aged gives a report an age, and a stamp that starts in some minute.
func aged(r record.Record, from int32) record.Record {
	r.Confidence, r.ObservedAt, r.Stamp.Earliest = record.Backdated, record.NoReading, from*int32(time.Minute/record.Tick)
	return r
}

// dated gives a report the date of some minute. Its stamp runs from a token of minute 0 to its arrival.
func dated(r record.Record, minute int32) record.Record {
	r = aged(r, 0)
	r.ObservedAt = r.Stamp.Era.Label(time.Duration(minute) * time.Minute).UnixMicro()
	return r
}

func about(r record.Record, attribute string, v record.Value) record.Record {
	r.Attribute, r.Value = attribute, v
	return r
}

func box(t *testing.T, west, south, east, north float64) geometry.Box {
	t.Helper()
	b, err := geometry.NewBox(west, south, east, north)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestAThingIsWhereItsBestReportSays(t *testing.T) {
	public, crew, otherCrew, officer, thief := tellerOf(0, 1, 0), tellerOf(0, 2, 2), tellerOf(1, 3, 2), tellerOf(0, 4, 3), tellerOf(0, 5, 4)
	rebooted := record.Intern(officer.Network, officer.Source, "b2", officer.Authority, officer.Level)
	unmapped := record.Intern(networks[0], "stranger", "b1", "roads", "no such level")
	told := func(r record.Record, e record.Extra) record.Record {
		e.Location = r.Extra.Location
		r.Extra = &e
		return r
	}
	listed, unlisted := record.Extra{Bulletin: "urn:bulletin:dot:1"}, record.Extra{Bulletin: "https://dot.example/1"}
	policy := policyWith(t, "1", inStep(), verdict.Source{Network: thief.Network, Name: thief.Source})
	following := told(withdrawn(said(officer, 2, 9, "")), record.Extra{Note: record.FollowingNote})
	replaced := told(withdrawn(said(officer, 2, 61, "")), record.Extra{Note: record.ReplacedNote})
	type all = []record.Record
	for name, c := range map[string]struct {
		records all
		want    string
	}{
		"class over age":         {all{said(crew, 1, 0, here), said(public, 1, 900, there)}, here},
		"the latest of a class":  {all{said(crew, 1, 0, there), said(otherCrew, 1, 5, here)}, here},
		"a replaced report":      {all{said(crew, 1, 0, there), said(crew, 2, 1, here), report(crew, 3, 2, "open"), said(public, 1, 3, there)}, here},
		"a late retry":           {all{said(crew, 1, 0, there), said(otherCrew, 1, 5, here), said(crew, 1, 9, there)}, here},
		"revoked":                {all{said(public, 1, 0, here), said(thief, 1, 1, there)}, here},
		"only revoked":           {all{said(thief, 1, 1, there)}, ""},
		"unmapped":               {all{said(unmapped, 1, 1, there)}, ""},
		"withdrawn":              {all{said(crew, 1, 0, here), said(officer, 1, 1, there), withdrawn(said(officer, 2, 2, there))}, here},
		"withdrawn, then silent": {all{said(officer, 1, 1, there), withdrawn(report(officer, 2, 2, "")), report(officer, 3, 3, "open")}, ""},
		"replaced after a boot":  {all{said(officer, 1, 1, here), report(rebooted, 1, 2, "open"), told(withdrawn(said(officer, 2, 3, "")), record.Extra{Note: record.ReplacedNote})}, here},
		"withdrawn after a boot": {all{said(officer, 1, 1, there), withdrawn(report(rebooted, 1, 2, ""))}, ""},
		"withdrawn, then said":   {all{withdrawn(report(officer, 1, 1, "")), said(rebooted, 1, 2, here)}, here},
		"a following withdrawal": {all{said(officer, 1, 8, there), said(rebooted, 1, 2, here), following}, here},
		"following, at home":     {all{atHome(said(officer, 1, 8, there)), following}, ""},
		"said again at home":     {all{withdrawn(report(officer, 1, 1, "")), atHome(said(officer, 2, 1, here))}, here},
		"and withdrawn again":    {all{withdrawn(report(officer, 1, 3, "")), atHome(said(officer, 2, 1, here)), withdrawn(report(rebooted, 1, 2, ""))}, ""},
		"another's withdrawal":   {all{said(crew, 1, 0, here), withdrawn(report(officer, 1, 2, ""))}, here},
		"an older dated place":   {all{said(crew, 1, 20, here), dated(said(crew, 2, 60, there), 10)}, hereAndThere},
		"a newer dated place":    {all{said(otherCrew, 1, 20, there), dated(said(crew, 2, 60, here), 30)}, here},
		"dates against numbers":  {all{dated(said(crew, 1, 60, here), 30), dated(said(crew, 2, 60, there), 10)}, hereAndThere},
		"a date after arrival":   {all{dated(said(crew, 1, 10, there), 900), said(otherCrew, 1, 20, here)}, here},
		"withdrawn by a date":    {all{said(officer, 1, 20, there), dated(withdrawn(report(rebooted, 1, 60, "")), 30)}, ""},
		"by an older date":       {all{said(officer, 1, 20, here), dated(withdrawn(report(rebooted, 1, 60, "")), 10)}, here},
		"in its own boot":        {all{said(officer, 1, 20, here), dated(withdrawn(report(officer, 2, 60, "")), 10)}, here},
		"with a date too":        {all{dated(said(officer, 1, 60, here), 20), dated(withdrawn(report(officer, 2, 60, "")), 10)}, here},
		"withdrawn by an age":    {all{said(officer, 1, 20, there), aged(withdrawn(report(officer, 2, 60, "")), 30)}, ""},
		"by an age in doubt":     {all{said(officer, 1, 20, here), aged(withdrawn(report(officer, 2, 60, "")), 10)}, here},
		"a dated place, taken":   {all{dated(said(officer, 1, 60, there), 1), replaced, withdrawn(report(rebooted, 1, 10, ""))}, ""},
		"but not if told last":   {all{dated(said(officer, 1, 60, here), 1), withdrawn(report(rebooted, 1, 10, ""))}, here},
		"a dated place, spared":  {all{dated(said(officer, 1, 60, here), 30), withdrawn(report(rebooted, 1, 10, ""))}, here},
		"a dated place follows":  {all{dated(said(officer, 1, 60, there), 30), following}, ""},
		"a bulletin withdrawn": {all{
			told(said(crew, 1, 0, here), record.Extra{Bulletin: "urn:bulletin:dot:1"}), withdrawn(told(said(officer, 1, 9, ""), record.Extra{Bulletin: "urn:bulletin:dot:2"})),
		}, ""},
		"a repeat":                    {all{said(public, 1, 0, here), told(said(officer, 1, 1, there), record.Extra{Repeats: `{"seq":1}`})}, here},
		"no fix":                      {all{said(crew, 1, 0, here), said(crew, 2, 1, `{"type":"Point","coordinates":[0.0,-0]}`)}, here},
		"not a geometry":              {all{said(crew, 1, 0, here), said(officer, 1, 1, `{"type":"Point","coordinates":[NaN,1]}`)}, here},
		"a point on a line":           {all{said(crew, 1, 0, street), said(officer, 1, 1, here)}, street},
		"a point off the line":        {all{said(crew, 1, 0, street), said(officer, 1, 1, there)}, there},
		"a point beside a line":       {all{said(crew, 1, 0, `{"type":"LineString","coordinates":[[0,1],[9,9]]}`), said(officer, 1, 1, `{"type":"Point","coordinates":[8,2]}`)}, `{"type":"Point","coordinates":[8,2]}`},
		"a line from the public":      {all{said(crew, 1, 0, here), said(public, 1, 1, street)}, here},
		"a point on its own line":     {all{said(crew, 1, 0, street), said(crew, 2, 1, there), said(crew, 3, 2, here)}, street},
		"a point off its own line":    {all{said(crew, 1, 5, street), said(crew, 2, 5, there)}, there},
		"a line after its own point":  {all{said(crew, 1, 9, there), said(crew, 2, 1, street)}, street},
		"a withdrawn line":            {all{said(crew, 1, 0, street), withdrawn(report(crew, 2, 0, "")), said(crew, 3, 0, here)}, here},
		"a point on a feed's line":    {all{told(said(crew, 1, 0, street), listed), said(officer, 1, 1, here)}, street},
		"an unlisted feed":            {all{told(said(crew, 1, 0, here), unlisted), said(public, 1, 1, there)}, here},
		"a crew corrects a feed":      {all{said(crew, 1, 0, here), told(said(officer, 1, 1, there), unlisted)}, here},
		"the public names an issuer":  {all{told(said(crew, 1, 0, here), listed), told(said(public, 1, 1, there), listed)}, here},
		"the public withdraws a feed": {all{told(said(crew, 1, 0, here), listed), withdrawn(told(said(public, 1, 1, ""), listed))}, here},
		"another fact's location":     {all{report(crew, 1, 0, "open"), about(said(crew, 2, 0, street), "name", record.TextValue("A1"))}, street},
	} {
		want := geometry.PlaceOf(c.want)
		check := func(p *Partition) {
			fresh, _ := p.Fact(policy, bridge, allOf)
			stored := look(p).Stored[bridge]
			if fresh.Place() != want || !reflect.DeepEqual(stored.Position, fresh.Position) {
				t.Errorf("%s: at %v, and listed at %v; want %s", name, fresh.Position, stored.Position, c.want)
			}
		}
		rng := rand.New(rand.NewPCG(1, 1))
		for range 20 {
			rng.Shuffle(len(c.records), reflect.Swapper(c.records))
			p := filled(policyWith(t, "0", inStep()), c.records...)
			p.Settle()
			p.picture.SetPolicy(policy)
			check(p)
		}
		p := filled(policy)
		for _, run := range runs(canonical(c.records)) {
			p.Apply(run)
		}
		check(p)
	}
}

// The partner's labels are 40 minutes ahead, and the crossings prove it.
func TestAPlaceWhereLabelsMislead(t *testing.T) {
	ahead := timeline.EraKey{Network: networks[1], Era: record.NewEra(epoch.Add(40*time.Minute), 0)}
	older, newer := said(tellerOf(1, 1, 2), 1, 0, there), said(tellerOf(0, 2, 2), 1, 20, here)
	older.Stamp.Era = ahead.Era
	policy := policyWith(t, "1", timeline.Evidence{Crossings: []timeline.Crossing{{A: eraKey(0, 0), B: ahead, Earliest: 50, Latest: 50, Back: 100}}})
	late := filled(policyWith(t, "1", timeline.Evidence{}), older, newer)
	late.Settle()
	late.picture.SetPolicy(policy)
	for when, p := range map[string]*Partition{"before": filled(policy, older, newer), "after": late} {
		if got := look(p).Stored[bridge]; got.Place() != geometry.PlaceOf(here) {
			t.Errorf("with the crossing known %s the reports, it is drawn at %v", when, got.Position)
		}
	}
}

// Both clocks were right for the two reports. An hour on, the partner restarts with its labels 40 minutes ahead.
func TestALaterErasWrongClockMovesNoThing(t *testing.T) {
	older, newer := said(tellerOf(0, 1, 2), 1, 0, there), said(tellerOf(1, 2, 2), 1, 10, here)
	drawn := func(e timeline.Evidence) geometry.Place {
		got := look(filled(policyWith(t, "1", e), older, newer)).Stored[bridge]
		return got.Place()
	}
	evidence := inStep()
	if at := drawn(evidence); at != geometry.PlaceOf(here) {
		t.Fatalf("before the restart it is drawn at %v", at)
	}
	ahead, sent := timeline.EraKey{Network: networks[1], Era: record.NewEra(epoch.Add(100*time.Minute), 0)}, time.Hour.Milliseconds()
	evidence.Crossings = append(evidence.Crossings, timeline.Crossing{A: eraKey(0, 0), B: ahead, Sent: sent, Earliest: 50, Latest: 50, Back: sent + 100})
	if at := drawn(evidence); at != geometry.PlaceOf(here) {
		t.Errorf("after the restart it is drawn at %v", at)
	}
}

// The partner's labels were 40 minutes ahead for its report. Ten minutes on, it restarts with the right time.
func TestAClockThatIsSetBackMovesNoThing(t *testing.T) {
	ahead := timeline.EraKey{Network: networks[1], Era: record.NewEra(epoch.Add(40*time.Minute), 0)}
	mended, sent := timeline.EraKey{Network: networks[1], Era: record.NewEra(epoch.Add(70*time.Minute), 0)}, (70 * time.Minute).Milliseconds()
	hour := int32(time.Hour / record.Tick)
	older, newer := said(tellerOf(1, 1, 2), 1, 0, there), said(tellerOf(0, 2, 2), 1, 0, here)
	older.Stamp, newer.Stamp.Latest = record.Stamp{Era: ahead.Era, Earliest: hour, Latest: hour}, hour+100
	policy := policyWith(t, "1", timeline.Evidence{Crossings: []timeline.Crossing{{A: eraKey(0, 0), B: ahead}, {A: eraKey(0, 0), B: mended, Sent: sent, Back: sent}}})
	got := look(filled(policy, older, newer)).Stored[bridge]
	if got.Place() != geometry.PlaceOf(here) {
		t.Errorf("it is drawn at %v", got.Position)
	}
}

// A partner restarts now and then with its clock set either way, and both networks locate a thing as they go.
func TestAThingIsWhereItWasLastSeenWhateverTheClocks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		rng, linked := rand.New(rand.NewPCG(seed, 2)), seed%3 > 0
		var evidence timeline.Evidence
		var records []record.Record
		var era timeline.EraKey
		var zero, now time.Duration
		var want string
		for n := range 2 + rng.IntN(10) {
			if now += time.Duration(1+rng.IntN(30)) * time.Minute; n == 0 || rng.IntN(3) == 0 {
				label := epoch.Add(now + time.Duration(rng.IntN(81)-40)*time.Minute)
				next := timeline.EraKey{Network: partner, Era: max(record.NewEra(label, 0), record.NewEra(era.Era.Label(time.Minute), 0))}
				if n > 0 {
					evidence.Crossings = append(evidence.Crossings, timeline.Crossing{A: era, B: next, Sent: (now - zero).Milliseconds(), OneWay: true})
				}
				if era, zero = next, now; linked {
					evidence.Crossings = append(evidence.Crossings, timeline.Crossing{A: eraKey(0, 0), B: era, Sent: now.Milliseconds(), Back: now.Milliseconds()})
				}
			}
			want = fmt.Sprintf(`{"type":"Point","coordinates":[%d,50]}`, 50-n)
			r, since := said(tellerOf(1, n, 2), 1, 0, want), now+30*time.Second-zero
			if r.Stamp.Era = era.Era; linked && rng.IntN(2) == 0 {
				r.Teller, r.Stamp.Era, since = tellerOf(0, n, 2), eraOf(0, 0), since+zero
			}
			r.Stamp.Earliest, r.Stamp.Latest = int32(since/record.Tick), int32(since/record.Tick)
			records = append(records, r)
		}
		policy := policyWith(t, "1", evidence)
		early := filled(policy, slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return r.Teller.Network == partner })...)
		summarize(t, early, summary.All, nil, records, nil)
		for from, p := range map[string]*Partition{"records": filled(policy, records...), "summary": early} {
			if got := look(p).Stored[bridge]; got.Place() != geometry.PlaceOf(want) {
				t.Fatalf("seed %d: from its %s it is drawn at %v, want %s", seed, from, got.Position, want)
			}
		}
	}
}

func TestWhatIsShareableIsWhatAPartnerSees(t *testing.T) {
	policy := policyWith(t, "1", inStep())
	eachTangle(t, func(t *testing.T, _ *rand.Rand, records []record.Record) {
		partner := look(filled(policy, slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return r.HomeOnly })...))
		filled(policy, records...).Read(func(v View) {
			for row := range v.Facts(Filter{}) {
				seen, theirs := row.Summary(), partner.Stored[row.Key()]
				theirs.Geometry = partner.Verdicts[row.Key()].Geometry
				if !seen.HomeOnly && seen.Position != nil && !reflect.DeepEqual(seen.Position, theirs.Position) {
					t.Errorf("%v is at %v and not marked, but a partner has it at %v", seen.Key, seen.Position, theirs.Position)
				}
				alike := seen.Status == theirs.Status && seen.Value == theirs.Value && (seen.Rank > 0) == (theirs.Rank > 0)
				s, passes, same := row.Shareable()
				if kept := passes && same; kept != alike || kept && !reflect.DeepEqual(s, theirs) {
					t.Errorf("shown as %+v, and shareable (%v) as %+v, but a partner sees %+v", seen, kept, s, theirs)
				}
			}
		})
	})
}

func TestAHomeOnlyPlaceMarksEveryFactOfItsThing(t *testing.T) {
	officer, crew := tellerOf(0, 1, 3), tellerOf(0, 2, 2)
	secret := atHome(about(said(officer, 1, 0, here), "name", record.TextValue("refuge")))
	for shared, marked := range map[string]bool{"": true, there: true, here: false} {
		s := look(filled(policyWith(t, "1", inStep()), secret, said(crew, 1, 0, shared)))
		for _, got := range []answer.Summary{s.Stored[bridge], s.Verdicts[bridge].Summary} {
			if got.HomeOnly != marked || got.Place() != geometry.PlaceOf(here) {
				t.Errorf("with the shared location %q: %+v", shared, got)
			}
		}
	}
}

func TestTheFactThatTellsMostOfDangerStandsForItsThing(t *testing.T) {
	a, b := tellerOf(0, 1, 3), tellerOf(0, 2, 3)
	text := func(t *record.Teller, attribute, value string) record.Record {
		return about(report(t, 1, 0, ""), attribute, record.TextValue(value))
	}
	depth := func(cm int64) record.Record {
		return about(report(a, 1, 0, ""), "water_depth_cm", record.NumberValue(cm, 0))
	}
	type all = []record.Record
	for _, c := range []struct {
		records all
		filter  Filter
		want    string
	}{
		{all{text(a, "status", "open"), depth(5)}, Filter{}, "status clear=true"},
		{all{text(a, "status", "open"), depth(45)}, Filter{}, "water_depth_cm clear=false"},
		{all{text(a, "status", "open"), depth(45)}, Filter{Attribute: "status"}, "status clear=false"},
		{all{text(a, "status", "open"), withdrawn(depth(5))}, Filter{}, "water_depth_cm clear=false"},
		{all{text(a, "status", "restricted"), text(a, "approach", "open"), text(a, "name", "Key")}, Filter{}, "status clear=false"},
		{all{text(a, "status", "wobbly"), text(a, "approach", "open")}, Filter{}, "status clear=false"},
		{all{text(a, "status", "open"), text(a, "approach", "wobbly")}, Filter{}, "status clear=false"},
		{all{text(a, "status", "closed"), text(a, "name", "Key"), text(b, "name", "Quay")}, Filter{}, "status clear=false"},
		{all{text(a, "status", "restricted"), text(a, "name", "Key"), text(b, "name", "Quay")}, Filter{}, "status clear=false"},
	} {
		var shown []string
		filled(policyWith(t, "1", inStep()), c.records...).Read(func(v View) {
			for row := range v.Things(c.filter) {
				shown = append(shown, fmt.Sprintf("%s clear=%v", row.Key().Attribute, row.Summary().Clear))
			}
		})
		if !slices.Equal(shown, []string{c.want}) {
			t.Errorf("%v and %v are shown as %q, want %s", c.records[0].Value, c.records[1].Value, shown, c.want)
		}
	}
}

func TestAThingIsShownAnewAfterAReportOrATreaty(t *testing.T) {
	crew := tellerOf(0, 1, 3)
	p := filled(verdict.NewPolicy(verdict.Basis{}), report(crew, 1, 0, "open"), about(report(crew, 2, 0, ""), "water_depth_cm", record.NumberValue(5, 0)))
	expect := func(attribute string, safe bool) {
		t.Helper()
		p.Read(func(v View) {
			if rows := slices.Collect(v.Things(Filter{})); rows[0].Key().Attribute != attribute || rows[0].Summary().Clear != safe {
				t.Errorf("shown as %+v", rows[0].Summary())
			}
		})
	}
	expect("status", false)
	p.picture.SetPolicy(policyWith(t, "1", inStep()))
	expect("status", true)
	p.Apply([]record.Record{withdrawn(about(report(crew, 3, 1, ""), "water_depth_cm", record.Value{}))})
	expect("water_depth_cm", false)
}
