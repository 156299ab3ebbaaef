package verdict_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// inTurn returns a desk's tellings of one bulletin, an hour apart.
func inTurn(attribute string, values ...record.Value) (records []record.Record) {
	for i, value := range values {
		r := timed("desk", 3, "", 1+60*int32(i), &record.Extra{Bulletin: "urn:bulletin:dot:bridge"})
		r.Thing, r.Attribute, r.Value, r.Seq = "bridge/1", attribute, value, uint64(i+1)
		records = append(records, r)
	}
	return records
}

func TestARestrictionThatIsToldAgainIsHeardAgain(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	for attribute, values := range map[string][2]record.Value{
		"status":       {record.TextValue("restricted"), record.TextValue("open")},
		"load_limit_t": {record.NumberValue(5, 0), record.NumberValue(40, 0)},
	} {
		records := inTurn(attribute, values[0], values[1], values[0], values[1])
		if v := decide(new(verdict.Judge), p, records[:3]); v.Value != values[0] || v.Rank == 0 {
			t.Errorf("told again, it is %s, with the rank %d", gist(v), v.Rank)
		}
		if v := decide(new(verdict.Judge), p, records); v.Value != values[1] || v.Reasons != verdict.ReasonUnheard {
			t.Errorf("lifted again, it is %s, with the rank %d", gist(v), v.Rank)
		}
	}
}

func TestARowKeepsWhatWasToldAgain(t *testing.T) {
	m, closed, open := plainMerge(t), record.TextValue("closed"), record.TextValue("open")
	m.thing = "bridge/1"
	records := inTurn("status", closed, closed, open, closed, closed)
	if err := errors.Join(m.fetch(records), m.equalsWhole(records)); err != nil || len(m.rows["norvale"]) != 3 {
		t.Fatal(err, m.rows)
	}
	if v := m.early(); !v.Hazard || v.Reasons != verdict.ReasonUnheard {
		t.Errorf("the row gives %s, queued for %v", gist(v), v.Reasons.Names())
	}
}

// These are also the claims of a desk that passes on the first closure late. Another source's may change no value.
func TestAClosureThatIsToldAgainAfterARestartOrByAnotherSource(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	closed, open := record.TextValue("closed"), record.TextValue("open")
	for source, want := range map[string]record.Value{"desk": closed, "other": open} {
		records := inTurn("status", closed, open, closed, open, closed)
		for i := 2; i < len(records); i++ {
			records[i].Teller = record.Intern("norvale", source, "restarted", "test", records[0].Teller.Level)
		}
		for told, want := range map[int]record.Value{3: want, 5: closed} {
			if v := decide(new(verdict.Judge), p, records[:told]); v.Value != want || v.Rank == 0 {
				t.Errorf("after %d tellings, the last by %s, it is %s, with the rank %d", told, source, gist(v), v.Rank)
			}
		}
		for _, lifter := range []*record.Teller{records[0].Teller, records[2].Teller} {
			records[3].Teller = lifter
			if v := decide(new(verdict.Judge), p, records[:4]); v.Value != open || v.Reasons != verdict.ReasonUnheard {
				t.Errorf("lifted again by %s, it is %s, with the rank %d", lifter.Source, gist(v), v.Rank)
			}
		}
	}
}

func TestAClosureThatIsToldAgainInAnotherNetwork(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	records := inTurn("status", record.TextValue("closed"), record.TextValue("open"), record.TextValue("closed"))
	records[2].Teller = record.Intern("tessaly", "desk", "b", "test", "supervisor")
	if v := decide(new(verdict.Judge), p, records); v.Reasons != verdict.ReasonUnheard || v.Inputs[2].Flags&verdict.Unanswered == 0 {
		t.Errorf("it is %s, queued for %v", gist(v), v.Reasons.Names())
	}
}

func TestABulletinThatIsToldAgainIsHeardWhateverCameBetween(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	null, number := record.Value{Kind: record.Withdrawn}, func(n int64) record.Value { return record.NumberValue(n, 0) }
	closed, restricted, open := record.TextValue("closed"), record.TextValue("restricted"), record.TextValue("open")
	for _, c := range []struct {
		attribute           string
		grave, milder, seen record.Value
	}{
		{"status", closed, open, open}, {"status", restricted, null, open},
		{"load_limit_t", number(5), number(40), number(40)}, {"load_limit_t", number(5), null, number(40)},
		{"water_depth_cm", number(100), number(35), number(5)},
	} {
		for _, minute := range []int32{-60, 90} {
			records := append(inTurn(c.attribute, c.grave, c.milder, c.grave), timed("crew", 3, "", minute, nil))
			records[3].Thing, records[3].Attribute, records[3].Value = "bridge/1", c.attribute, c.seen
			v := decide(new(verdict.Judge), p, records)
			if v.Rank == 0 || v.Value != c.grave && (!v.Hazard || v.Value != c.milder) {
				t.Errorf("%v, and a crew's report at %d: it is %s, with the rank %d", c, minute, gist(v), v.Rank)
			}
		}
	}
}

func TestANoteOfAnOlderAndGraverHazardUnseatsNoWarning(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	for _, token := range []int32{record.NoEarliest, 0} {
		warning, note := untimed(1, "flooded", 110), untimed(2, "closed", 21)
		warning.Stamp.Earliest, note.Confidence, note.Stamp.Earliest = token, record.Backdated, ticksPerMinute
		if v := decide(new(verdict.Judge), p, []record.Record{warning, note, timed("patrol", 3, "open", 90, nil)}); !v.Hazard || v.Rank == 0 {
			t.Errorf("from %d it is %s, with the rank %d", token, gist(v), v.Rank)
		}
	}
}

func TestAnAnsweredBulletinMutesNoNewRestrictionOfItsIssuer(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	limits := inTurn("load_limit_t", record.NumberValue(5, 0), record.NumberValue(40, 0), record.NumberValue(10, 0))
	limits[2].Extra = &record.Extra{Bulletin: "urn:bulletin:dot:survey"}
	states := inTurn("status", record.TextValue("closed"), record.TextValue("open"), record.TextValue("restricted"), record.TextValue("closed"))
	for _, records := range [][]record.Record{limits, states} {
		records[1].Teller, records[1].Extra = record.Intern("norvale", "crew", "b", "test", records[0].Teller.Level), nil
		if v := decide(new(verdict.Judge), p, records); v.Value != records[len(records)-1].Value || v.Rank == 0 {
			t.Errorf("it is %s, with the rank %d", gist(v), v.Rank)
		}
	}
	states[3].Stamp, states[2].Stamp.Earliest = timed("desk", 3, "", 30, nil).Stamp, 20*ticksPerMinute
	if v := decide(new(verdict.Judge), p, states); v.Value != states[2].Value || v.Rank == 0 {
		t.Errorf("with both tellings of the closure answered it is %s, with the rank %d", gist(v), v.Rank)
	}
}

func TestALaterBulletinFromAnotherBootOrShiftEndsARetoldClosure(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	for _, name := range []string{"urn:bulletin:dot:%d", "urn:bulletin:dot:2027010%dT120000Z"} {
		telling := func(source, boot string, grade int, serial int, value string, minute int32) record.Record {
			r := timed(source, grade, value, minute, &record.Extra{Bulletin: fmt.Sprintf(name, serial)})
			r.Teller, r.Seq = record.Intern("norvale", source, boot, "test", r.Teller.Level), uint64(minute)
			return r
		}
		retold := []record.Record{telling("desk", "b", 2, 2, "closed", 10), telling("desk", "b", 2, 2, "open", 12), telling("desk", "b", 2, 2, "closed", 14)}
		for story, c := range map[string]struct {
			then  []record.Record
			ended bool
		}{
			"another boot":     {[]record.Record{telling("desk", "c", 2, 3, "open", 16)}, true},
			"another shift":    {[]record.Record{telling("night", "b", 2, 3, "open", 16), telling("night", "b", 2, 4, "open", 18)}, true},
			"a higher class":   {[]record.Record{telling("chief", "b", 3, 3, "open", 16)}, true},
			"a passer-by":      {[]record.Record{telling("passer-by", "b", 0, 3, "open", 16)}, false},
			"an older one":     {[]record.Record{telling("night", "b", 2, 1, "open", 16)}, false},
			"an old one again": {[]record.Record{telling("day", "b", 2, 3, "open", 13), telling("night", "b", 2, 3, "open", 16)}, false},
		} {
			records := slices.Concat(retold, c.then)
			if v := decide(new(verdict.Judge), p, records); v.Hazard == c.ended || c.ended && v.Rank > 0 {
				t.Errorf("%s, %s: it is %s, with the rank %d", name, story, gist(v), v.Rank)
			}
			if err := (&world{policy: p}).agreesWithTheModel(records); err != nil {
				t.Errorf("%s, %s: %v", name, story, err)
			}
		}
		abroad := telling("desk", "b", 2, 3, "open", 16)
		abroad.Teller = record.Intern("tessaly", "desk", "b", "test", "supervisor")
		if v := decide(new(verdict.Judge), p, append(retold, abroad)); v.Hazard || v.Rank > 0 {
			t.Errorf("after a partner's later bulletin it is %s, with the rank %d", gist(v), v.Rank)
		}
	}
}

func TestAnEchoWithItsTrueAgeEndsNothingThatWasToldAgain(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	closed, open, heavy := record.TextValue("closed"), record.TextValue("open"), record.NumberValue(40, 0)
	for _, c := range []struct {
		attribute           string
		grave, milder, seen record.Value
	}{
		{"status", closed, open, open}, {"status", closed, record.Value{Kind: record.Withdrawn}, open},
		{"status", record.TextValue("restricted"), open, open}, {"load_limit_t", record.NumberValue(5, 0), heavy, heavy},
	} {
		records := inTurn(c.attribute, c.grave, c.milder, c.grave, c.milder, c.milder)
		records[3].Stamp = records[1].Stamp
		crew := timed("crew", 3, "", 90, nil)
		crew.Thing, crew.Attribute, crew.Value = "bridge/1", c.attribute, c.seen
		for _, story := range [][]record.Record{records[:4], append(records[:4:4], crew)} {
			if v := decide(new(verdict.Judge), p, story); v.Value != c.grave || v.Rank == 0 {
				t.Errorf("%v, with %d claims: it is %s, with the rank %d", c, len(story), gist(v), v.Rank)
			}
			if err := (&world{policy: p}).agreesWithTheModel(story); err != nil {
				t.Errorf("%v, with %d claims: %v", c, len(story), err)
			}
		}
		if v := decide(new(verdict.Judge), p, records); v.Value != c.milder || v.Reasons != verdict.ReasonUnheard {
			t.Errorf("%v: lifted anew, it is %s, with the rank %d", c, gist(v), v.Rank)
		}
	}
	records := inTurn("status", closed, open, closed, closed, open)
	records[3].Stamp, records[4].Stamp = records[0].Stamp, records[1].Stamp
	if v := decide(new(verdict.Judge), p, pruned(records)); !v.Hazard || v.Rank == 0 {
		t.Errorf("after echoes of both it is %s, with the rank %d", gist(v), v.Rank)
	}
}

func restarted(t *record.Teller) *record.Teller {
	return record.Intern(t.Network, t.Source, t.Boot+"-next", t.Authority, t.Level)
}

func TestAnEchoAfterARestartEndsNoRetoldClosure(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	closed, open := record.TextValue("closed"), record.TextValue("open")
	for restart := range 4 {
		records := inTurn("status", closed, open, closed, open)
		records[3].Stamp = records[1].Stamp
		for i := restart; i < len(records); i++ {
			records[i].Teller = restarted(records[i].Teller)
		}
		if v := decide(new(verdict.Judge), p, records); !v.Hazard || v.Rank == 0 {
			t.Errorf("with a restart after %d tellings it is %s, with the rank %d", restart, gist(v), v.Rank)
		}
	}
}

// The eras are not related, so nothing says that the partner's telling is not the first.
func TestAnEchoEndsNothingIfItsFirstTellingMayBeOfAnotherEra(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t, amendments[1]...)})
	records := inTurn("status", record.TextValue("open"), record.TextValue("closed"), record.TextValue("open"))
	depths := inTurn("water_depth_cm", record.NumberValue(0, 0), record.NumberValue(20, 0), record.NumberValue(0, 0))
	for _, records := range [][]record.Record{records, depths} {
		records[0].Teller = record.Intern("tessaly", "desk", "b", "test", "supervisor")
		if v := decide(new(verdict.Judge), p, records); v.Value != records[1].Value || v.Rank == 0 {
			t.Errorf("it is %s, with the rank %d", gist(v), v.Rank)
		}
	}
}

func TestAnOldBulletinThatIsToldLateSetsNoNewerOneAside(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t, amendments[1]...), Order: stormOrder()})
	records := []record.Record{timed("helper", 1, "closed", 1, &record.Extra{Bulletin: "urn:bulletin:dot:6"}), timed("desk", 3, "open", 60, &record.Extra{Bulletin: "urn:bulletin:dot:5"})}
	if v := decide(new(verdict.Judge), p, records); v.Reasons != verdict.ReasonUnheard {
		t.Errorf("it is %s, queued for %v", gist(v), v.Reasons.Names())
	}
	if v := decide(new(verdict.Judge), p, append(records, timed("crew", 3, "open", 120, nil))); v.Hazard || v.Rank > 0 {
		t.Errorf("once a crew has looked it is %s, with the rank %d", gist(v), v.Rank)
	}
}

func TestAnOldAllClearThatIsToldAfterAClosureOfItsNameIsQueued(t *testing.T) {
	t.Parallel()
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	records := inTurn("status", record.TextValue("closed"), record.TextValue("open"))
	if v := decide(new(verdict.Judge), p, records); v.Reasons != verdict.ReasonUnheard {
		t.Errorf("the bridge is %s, queued for %v", gist(v), v.Reasons.Names())
	}
	crew := timed("crew", 3, "open", 120, nil)
	crew.Thing = "bridge/1"
	if v := decide(new(verdict.Judge), p, append(records, crew)); v.Hazard || v.Rank > 0 {
		t.Errorf("once a crew has looked it is %s, with the rank %d", gist(v), v.Rank)
	}
}
