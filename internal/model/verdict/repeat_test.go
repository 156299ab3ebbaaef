package verdict_test

import (
	"errors"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// queuesForARepeat judges norvale's records beside a repeat of its own, and then of tessaly's: whole, and through a row and its answer.
func queuesForARepeat(t *testing.T, story string, want bool, repeat record.Record, held ...record.Record) {
	t.Helper()
	for _, teller := range []*record.Teller{repeat.Teller, record.Intern("tessaly", "desk", "b", "test", "supervisor")} {
		m := plainMerge(t)
		m.thing, m.attribute, m.policy = repeat.Thing, repeat.Attribute, m.with(func(b *verdict.Basis) { b.Order = stormOrder() })
		repeat.Teller = teller
		records := append(held[:len(held):len(held)], repeat)
		if v := m.decide(records); v.Reasons&verdict.ReasonRepeatedHazard != 0 != want {
			t.Errorf("%s, repeated in %s: it is %s, queued for %v", story, teller.Network, gist(v), v.Reasons.Names())
		}
		if err := errors.Join(m.fetch(records), m.ask(records), m.equalsWhole(records), m.agreesWithTheModel(records)); err != nil {
			t.Errorf("%s, repeated in %s: %v", story, teller.Network, err)
		}
	}
}

func TestARepeatThatSaysOtherwiseThanItsOriginalIsNoEcho(t *testing.T) {
	number, text := func(n int64) record.Value { return record.NumberValue(n, 0) }, record.TextValue
	for story, c := range map[string]struct {
		thing, attribute string
		original, said   record.Value
		queued           bool
	}{
		"a closure for an all-clear":     {"road/1", "status", text("open"), text("closed"), true},
		"another hazard":                 {"road/1", "status", text("flooded"), text("closed"), true},
		"a hazard for an unlisted word":  {"pump/1", "status", text("odd"), text("closed"), true},
		"a restriction for an all-clear": {"road/1", "status", text("open"), text("restricted"), true},
		"a lower limit":                  {"bridge/1", "load_limit_t", number(40), number(3), true},
		"a deeper flood":                 {"road/1", "water_depth_cm", number(35), number(200), true},
		"a deeper puddle":                {"road/1", "water_depth_cm", number(2), number(25), true},
		"the same hazard, respelt":       {"road/1", "status", text("closed"), text("CLOSED"), false},
		"the same flood, rounded":        {"road/1", "water_depth_cm", number(101), number(100), false},
		"the same limit":                 {"bridge/1", "load_limit_t", number(3), number(3), false},
		"a higher limit":                 {"bridge/1", "load_limit_t", number(3), number(40), false},
		"an all-clear for a closure":     {"road/1", "status", text("closed"), text("open"), false},
	} {
		original := timed("crew", 3, "", 1, nil)
		original.Thing, original.Attribute, original.Value = c.thing, c.attribute, c.original
		repeat := timed("desk", 3, "", 3, repeatOf(&original))
		repeat.Thing, repeat.Attribute, repeat.Value = c.thing, c.attribute, c.said
		queuesForARepeat(t, story, c.queued, repeat, original)

		next := original
		next.Seq, next.Stamp = next.Seq+1, timed("crew", 3, "", 5, nil).Stamp
		queuesForARepeat(t, story+", once its witness has spoken again", false, repeat, original, next)
	}
}

func TestARepeatedLimitWithNoOriginalQueuesItsFactUntilItIsOvertaken(t *testing.T) {
	limit := func(source string, tonnes int64, minute int32, extra *record.Extra) record.Record {
		r := timed(source, 3, "", minute, extra)
		r.Thing, r.Attribute, r.Value = "bridge/1", "load_limit_t", record.NumberValue(tonnes, 0)
		return r
	}
	repeat := limit("desk", 3, 30, repeatOf(new(limit("far-away", 3, 29, nil))))
	queuesForARepeat(t, "after a survey", true, repeat, limit("crew", 40, 1, nil))
	queuesForARepeat(t, "before a survey", false, repeat, limit("crew", 40, 90, nil))
}

func TestOnlyItsOwnWitnessMakesAnEchoOfARepeatedClosure(t *testing.T) {
	says := func(witness, value string, seq uint64, minute int32) record.Record {
		r := timed("hub", 1, value, minute, nil)
		r.Teller, r.Seq = record.Intern("norvale", "hub", record.JoinBoot("b", witness), "test", r.Teller.Level), seq
		return r
	}
	closure := says("north", "closed", 1, 1)
	named, unnamed := timed("desk", 3, "closed", 3, repeatOf(&closure)), timed("desk", 3, "closed", 3, repeatOf(new(says("", "closed", 1, 1))))
	for _, minute := range []int32{2, 600} {
		queuesForARepeat(t, "another witness", true, named, says("south", "open", 2, minute))
		queuesForARepeat(t, "its own witness", false, named, says("north", "open", 2, minute))
		// These are also the claims of a sensor whose closure was repeated, and then superseded.
		queuesForARepeat(t, "no witness named", true, unnamed, says("south", "open", 2, minute))
	}
	queuesForARepeat(t, "another witness's closure of that number", true, named, says("south", "closed", 1, 1))
	queuesForARepeat(t, "its original, though it names no witness", false, unnamed, closure)
}
