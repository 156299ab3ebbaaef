package verdict_test

import (
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

// Monday's all-clear is typed in an hour after Tuesday's closure, with no age.
func TestAnOldBulletinThatIsTypedInLate(t *testing.T) {
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: timeline.NewOrder(timeline.Evidence{})})
	desk := record.Intern("norvale", "desk", "a", "test", treaty.ExampleLevel("norvale", 3))
	told := func(hour int32, name, status string) record.Record {
		at := hour * 60 * ticksPerMinute
		return record.Record{Thing: "road/1", Attribute: "status", Teller: desk, Seq: uint64(hour), Value: record.TextValue(status), ObservedAt: record.NoReading,
			Stamp: record.Stamp{Era: 1, Earliest: at, Latest: at + 40}, Extra: &record.Extra{Bulletin: "urn:bulletin:county:" + name}}
	}
	old := told(2, "monday", "open")
	if v := decide(new(verdict.Judge), policy, []record.Record{told(1, "roads@20270105T120000Z", "closed"), old}); v.Inputs[0].Role == verdict.RoleReplaced {
		t.Errorf("it replaced a list's closure: %s", gist(v))
	}
	v := decide(new(verdict.Judge), policy, []record.Record{told(1, "tuesday", "closed"), old})
	if !v.Hazard || v.Rank == 0 {
		t.Errorf("it is %s, with the rank %d", gist(v), v.Rank)
	}
	if v := decide(new(verdict.Judge), policy, []record.Record{told(1, "tuesday", "closed"), told(2, "tuesday", "open"), told(3, "monday", "open")}); v.Hazard || v.Reasons != verdict.ReasonUnheard {
		t.Errorf("after an all-clear of its own name it is %s, queued for %v", gist(v), v.Reasons.Names())
	}
	for warning, name := range map[string]string{"17": "18", "20270105T120000Z": "20270106T120000Z", "loaded-0a-1": "loaded-0b-2"} {
		if v := decide(new(verdict.Judge), policy, []record.Record{told(1, warning, "closed"), told(2, name, "open"), told(3, "monday", "open")}); v.Hazard || v.Rank > 0 {
			t.Errorf("after %s it is %s, with the rank %d", name, gist(v), v.Rank)
		}
	}
	for warning, name := range map[string]string{"tuesday": "18", "17": "20270106T120000Z", "07-01-2027": "06-01-2027", "5-r1": "4-r2", "9f1c-7c41": "1b2e-a6d7"} {
		if v := decide(new(verdict.Judge), policy, []record.Record{told(1, warning, "closed"), told(2, name, "open")}); !v.Hazard || v.Rank == 0 {
			t.Errorf("%s is of another series than %s, and it is %s, with the rank %d", name, warning, gist(v), v.Rank)
		}
	}
}

func TestOnlyItsOwnTellerTakesBackABulletinsWarning(t *testing.T) {
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	warning := timed("one", 3, "closed", 1, &record.Extra{Bulletin: "urn:bulletin:dot:5"})
	for _, value := range []record.Value{record.TextValue("open"), {Kind: record.Withdrawn}} {
		for _, c := range []struct {
			source, name string
			ends, queued bool
		}{{"one", "5", true, true}, {"two", "5", false, true}, {"two", "6", true, false}, {"one", "ice-notice", false, true}} {
			next := timed(c.source, 3, "", 5, &record.Extra{Bulletin: "urn:bulletin:dot:" + c.name})
			next.Value, next.Seq = value, 2
			if v := decide(new(verdict.Judge), policy, []record.Record{warning, next}); v.Hazard == c.ends || (v.Rank > 0) != c.queued {
				t.Errorf("after %v, %+v, it is %s, with the rank %d", value, c, gist(v), v.Rank)
			}
		}
	}
	retraction, again := timed("one", 3, "open", 5, warning.Extra), timed("one", 3, "closed", 10, warning.Extra)
	retraction.Seq, again.Seq = 2, 3
	v := decide(new(verdict.Judge), policy, []record.Record{warning, retraction, again})
	if !v.Hazard || v.Rank == 0 {
		t.Errorf("told again, it is %s, with the rank %d", gist(v), v.Rank)
	}
	for _, name := range []string{"5", "6"} {
		end := timed("one", 3, "open", 15, &record.Extra{Bulletin: "urn:bulletin:dot:" + name})
		end.Seq = 4
		// Under the old name it may be an echo of the retraction.
		if v := decide(new(verdict.Judge), policy, []record.Record{warning, retraction, again, end}); v.Hazard || (v.Rank > 0) != (name == "5") {
			t.Errorf("ended by %s, it is %s, with the rank %d", name, gist(v), v.Rank)
		}
	}
}

func TestRevokingTheTellerOfACredibleWarningQueuesItsFact(t *testing.T) {
	terms := exampleTreaty(t, `"urn:bulletin:"`+"\nclass = \"routine\"", `"urn:bulletin:"`+"\nclass = \"authoritative\"")
	policy := verdict.NewPolicy(verdict.Basis{Treaty: terms, Order: stormOrder(), Revoked: []verdict.Source{{Network: "norvale", Name: "teller"}}})
	for grade := range 3 {
		records := []record.Record{timed("teller", grade, "closed", 1, &record.Extra{Bulletin: "urn:bulletin:dot:5"}), timed("crew", 2, "open", 30, nil)}
		for i := range records {
			records[i].Thing = "bridge/1"
		}
		if v := decide(new(verdict.Judge), policy, records); v.Reasons&verdict.ReasonRevoked == 0 {
			t.Errorf("with a teller of grade %d it is %s, queued for %v", grade, gist(v), v.Reasons.Names())
		}
	}
}

func TestThePublicGainsNoWeightByInventingABulletin(t *testing.T) {
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	own := decide(new(verdict.Judge), policy, []record.Record{timed("passer-by", 0, "open", 1, nil)}).Inputs[0].Weight
	invented := timed("passer-by", 0, "open", 1, &record.Extra{Bulletin: "urn:bulletin:county:invented"})
	if lent := decide(new(verdict.Judge), policy, []record.Record{invented}).Inputs[0].Weight; lent > own {
		t.Errorf("its word weighs %v, and as a bulletin %v", own, lent)
	}
}

func TestAnAllClearWithNoCredibleTellerOutweighsNoWarningOfItsIssuer(t *testing.T) {
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	for _, names := range [][2]string{{"17", "18"}, {"roads@20270105T120000Z", "roads@20270106T120000Z"}} {
		told := func(source string, grade int, value string, minute int32, name string) record.Record {
			return timed(source, grade, value, minute, &record.Extra{Bulletin: "urn:bulletin:county:" + name})
		}
		records := []record.Record{told("desk", 3, "closed", 1, names[0]), told("helper", 1, "open", 600, names[1])}
		if v := decide(new(verdict.Judge), policy, records); !v.Hazard || v.Rank == 0 {
			t.Errorf("after %s it is %s, with the rank %d", names[1], gist(v), v.Rank)
		}
		if v := decide(new(verdict.Judge), policy, append(records, told("night", 3, "open", 610, names[1]))); v.Hazard || v.Rank > 0 {
			t.Errorf("once an officer has told %s it is %s, with the rank %d", names[1], gist(v), v.Rank)
		}
	}
}

func TestASeniorsEchoOfAnOldBulletinChangesNothing(t *testing.T) {
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	four := &record.Extra{Bulletin: "urn:bulletin:dot:4"}
	records := []record.Record{timed("crew", 2, "open", 1, four), timed("responder", 2, "open", 4, nil), timed("crew", 2, "closed", 6, &record.Extra{Bulletin: "urn:bulletin:dot:5"})}
	want, got := decide(new(verdict.Judge), policy, records), decide(new(verdict.Judge), policy, append(records, timed("echo", 3, "open", 8, four)))
	if gist(got) != gist(want) || got.Rank != want.Rank {
		t.Errorf("%s became %s", gist(want), gist(got))
	}
}

func TestABulletinOfAnotherSeriesLiftsNoRestriction(t *testing.T) {
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	for name, want := range map[string]string{"monday": "restricted", "18": "open"} {
		v := decide(new(verdict.Judge), policy, []record.Record{timed("desk", 3, "restricted", 1, &record.Extra{Bulletin: "urn:bulletin:dot:17"}),
			timed("desk", 3, "open", 60, &record.Extra{Bulletin: "urn:bulletin:dot:" + name})})
		if v.Value.Text != want || (v.Rank == 0) != (want == "open") {
			t.Errorf("after %s it is %s, with the rank %d", name, gist(v), v.Rank)
		}
	}
}

func TestALaterMoreCautiousBulletinCountsWhoeverTellsIt(t *testing.T) {
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	v := decide(new(verdict.Judge), policy, []record.Record{timed("desk", 3, "open", 1, &record.Extra{Bulletin: "urn:bulletin:dot:17"}),
		timed("helper", 0, "restricted", 15, &record.Extra{Bulletin: "urn:bulletin:dot:18"})})
	if v.Value.Text != "restricted" || v.Rank == 0 {
		t.Errorf("it is %s, with the rank %d", gist(v), v.Rank)
	}
}

// toldInTurn has one officer tell bulletins ten minutes apart. Each is a name and a value.
func toldInTurn(bulletins ...[2]string) (records []record.Record) {
	for n, b := range bulletins {
		r := timed("desk", 3, b[1], int32(1+10*n), &record.Extra{Bulletin: "urn:bulletin:county:" + b[0]})
		r.Seq = uint64(1 + n)
		records = append(records, r)
	}
	return records
}

func TestAnEndedWarningEndsNoneOfAnotherSeries(t *testing.T) {
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	records := toldInTurn([2]string{"flood-7", "closed"}, [2]string{"works-1", "closed"}, [2]string{"works-2", "open"}, [2]string{"flood-8", "open"})
	if v := decide(new(verdict.Judge), policy, records[:3]); !v.Hazard || v.Rank == 0 {
		t.Errorf("with the flood unended it is %s, with the rank %d", gist(v), v.Rank)
	}
	if v := decide(new(verdict.Judge), policy, records); v.Hazard || v.Rank > 0 {
		t.Errorf("with both ended it is %s, with the rank %d", gist(v), v.Rank)
	}
}

func TestAnEarlierImportersUndatedListEndsItsDatedWarning(t *testing.T) {
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	const dated, undated = "20270105T120000Z", "loaded-0badcafe-2"
	if v := decide(new(verdict.Judge), policy, toldInTurn([2]string{dated, "closed"}, [2]string{undated, "open"})); v.Hazard || v.Rank > 0 {
		t.Errorf("it is %s, with the rank %d", gist(v), v.Rank)
	}
	if v := decide(new(verdict.Judge), policy, toldInTurn([2]string{undated, "closed"}, [2]string{dated, "open"})); !v.Hazard {
		t.Errorf("an edition that may be old made it %s", gist(v))
	}
}

func TestOnlyItsOwnSeriesLiftsABulletinsLimit(t *testing.T) {
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	limit := func(name string, tonnes int64, minute int32) record.Record {
		r := timed("desk", 3, "", minute, &record.Extra{Bulletin: "urn:bulletin:county:" + name})
		r.Thing, r.Attribute, r.Seq, r.Value = "bridge/1", "load_limit_t", uint64(minute), record.NumberValue(tonnes, 0)
		return r
	}
	for _, c := range []struct {
		name          string
		tonnes, shown int64
		queued        bool
	}{{"survey-1", 40, 5, true}, {"flood-8", 40, 40, false}, {"survey-1", 3, 3, false}} {
		v := decide(new(verdict.Judge), policy, []record.Record{limit("flood-7", 5, 1), limit(c.name, c.tonnes, 60)})
		if v.Value != record.NumberValue(c.shown, 0) || v.Rank > 0 != c.queued {
			t.Errorf("after %+v it is %s, with the rank %d", c, gist(v), v.Rank)
		}
	}
}

func TestAnyonesDisputeOfAnAllClearQueuesTheWarningThatItEnded(t *testing.T) {
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	first, second := &record.Extra{Bulletin: "urn:bulletin:dot:1"}, &record.Extra{Bulletin: "urn:bulletin:dot:2"}
	records := []record.Record{timed("crew", 2, "closed", 1, first), timed("chief", 4, "open", 5, second)}
	if v := decide(new(verdict.Judge), policy, records); v.Hazard || v.Rank > 0 {
		t.Errorf("undisputed, it is %s, with the rank %d", gist(v), v.Rank)
	}
	if v := decide(new(verdict.Judge), policy, append(records, timed("passer-by", 0, "closed", 6, second))); !v.Hazard || v.Rank == 0 {
		t.Errorf("disputed, it is %s, with the rank %d", gist(v), v.Rank)
	}
}

func TestOnlyALaterWithdrawalOfItsSeriesEndsABulletinsLimit(t *testing.T) {
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	for attribute, values := range map[string][2]record.Value{
		"status":       {record.TextValue("open"), record.TextValue("restricted")},
		"load_limit_t": {record.NumberValue(40, 0), record.NumberValue(3, 0)},
	} {
		for name, ends := range map[string]bool{"5": false, "survey": false, "7": true} {
			for _, grade := range []int{3, 4} {
				records := []record.Record{timed("passer-by", 0, "", 1, nil), timed("desk", 3, "", 60, &record.Extra{Bulletin: "urn:bulletin:dot:6"}),
					timed("late", grade, "", 61, &record.Extra{Bulletin: "urn:bulletin:dot:" + name})}
				for i, value := range []record.Value{values[0], values[1], {Kind: record.Withdrawn}} {
					records[i].Thing, records[i].Attribute, records[i].Value = "bridge/1", attribute, value
				}
				if v := decide(new(verdict.Judge), policy, records); (v.Value == values[1]) == ends || (v.Rank == 0) != ends {
					t.Errorf("after %s, told at the grade %d, it is %s, with the rank %d", name, grade, gist(v), v.Rank)
				}
			}
		}
	}
}

func TestAWithdrawalThatIsNotProvablyLaterQueuesItsAllClear(t *testing.T) {
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	for name, queued := range map[string]bool{"16": false, "17": true, "18": true, "survey": false} {
		for _, token := range []int32{record.NoEarliest, 0} {
			records := toldInTurn([2]string{"17", "open"}, [2]string{name, ""})
			records[0].Stamp.Earliest, records[1].Stamp.Earliest, records[1].Value = token, token, record.Value{Kind: record.Withdrawn}
			if v := decide(new(verdict.Judge), policy, records); v.Rank > 0 != queued {
				t.Errorf("after %s it is %s, with the rank %d", name, gist(v), v.Rank)
			}
		}
	}
}

func TestAWithdrawalThatIsSetAsideStillEndsItsOwnSeries(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	light, heavy, restricted := record.NumberValue(3, 0), record.NumberValue(40, 0), record.TextValue("restricted")
	for _, c := range []struct {
		attribute, withdrawn string
		survey, notice       record.Value
	}{
		{"load_limit_t", "notice-1", light, heavy}, {"load_limit_t", "notice-2", light, heavy}, {"load_limit_t", "other", light, heavy},
		{"load_limit_t", "notice-1", heavy, light}, {"status", "notice-1", restricted, record.TextValue("closed")},
	} {
		records := inTurn(c.attribute, c.survey, c.notice, record.Value{Kind: record.Withdrawn})
		for i, name := range []string{"survey", "notice-1", c.withdrawn} {
			records[i].Extra.Bulletin = "urn:bulletin:dot:" + name
		}
		if v := decide(new(verdict.Judge), p, records); v.Value != c.survey || v.Rank == 0 {
			t.Errorf("%v: it is %s, with the rank %d", c, gist(v), v.Rank)
		}
		if err := (&world{policy: p}).agreesWithTheModel(records); err != nil {
			t.Errorf("%v: %v", c, err)
		}
	}
}

func TestABlankInAnotherCopyOfAnEditionEndsNoLimit(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	for attribute, limit := range map[string]record.Value{"status": record.TextValue("restricted"), "load_limit_t": record.NumberValue(3, 0)} {
		records := inTurn(attribute, limit, record.Value{Kind: record.Withdrawn})
		records[1].Teller, records[1].Stamp = timed("night", 3, "", 1, nil).Teller, records[0].Stamp
		for i := range records {
			records[i].Extra.Bulletin = record.FeedEdition("urn:bulletin:dot:bridges@", time.Unix(1_790_000_000, 0)).Name()
		}
		if v := decide(new(verdict.Judge), p, records); v.Value != limit || v.Rank == 0 {
			t.Errorf("%s is %s, with the rank %d", attribute, gist(v), v.Rank)
		}
		if err := (&world{policy: p}).agreesWithTheModel(records); err != nil {
			t.Errorf("%s: %v", attribute, err)
		}
	}
}
