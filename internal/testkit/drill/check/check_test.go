package check

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// world is two networks whose eras start together, with devices whose clocks are right.
type world struct{ aheadMS int64 } // of what the order claims across networks

func (world) When(o *Observation) Moment {
	return Moment{TrueMS: o.ObservedAt / 1000, Storm: true, Covered: true}
}
func (world) Sample(string) Sample        { return Scored }
func (world) Status(string, int64) string { return "closed" }
func (world) LostSince(Era, int64) int64  { return 0 }
func (world) Cap(Era) (int64, bool)       { return 0, false }

func (w world) Floor(from Era, ms int64, to Era) (int64, bool) {
	if from != to {
		ms += w.aheadMS
	}
	return ms, true
}

func held(network, source string, grade int, thing, value string, seconds int32) Held {
	return Held{Observation: Observation{
		Network: network, Authority: "a", Level: treaty.ExampleLevel(network, grade), Source: source, Boot: "b", Seq: uint64(seconds),
		Thing: thing, Attribute: "status", Value: record.TextValue(value), ObservedAt: int64(seconds) * 1e6,
	}, Stamp: record.Stamp{Era: 1, Earliest: 4*seconds - 4, Latest: 4*seconds + 4}}
}

func export() (all []Held) {
	for i := range int32(400) {
		all = append(all, held([]string{"norvale", "tessaly"}[i%2], fmt.Sprint("crew-", i%7), 2, fmt.Sprint("road/", i%13), "closed", 10*i))
	}
	return all
}

func model(t *testing.T, w world) Model {
	rules, err := treaty.Parse(treaty.Example([]treaty.Member{{Name: "norvale", RootKey: "n"}, {Name: "tessaly", RootKey: "t"}}))
	if err != nil {
		t.Fatal(err)
	}
	return Model{Treaty: rules, Order: w}
}

// judge audits an export against what clients were told. The network answers as
// the model does, and then spoil has its way.
func judge(t *testing.T, w world, exported []Held, spoil func(*answer.Verdict)) string {
	told := Tally{}
	for _, h := range export() {
		told.Add(&h.Observation)
	}
	audit := Audit{Model: model(t, w), Truth: w}
	audit.Ask = func(_ context.Context, thing, _ string) (*answer.Fact, error) {
		got := answerOf(audit.Model.Decide(slices.DeleteFunc(slices.Clone(exported), func(h Held) bool { return h.Thing != thing })))
		spoil(&got.Verdict)
		return got, nil
	}
	for i := range exported {
		audit.Take(&exported[i], noID)
	}
	share, err := audit.Finish(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	found := NewFindings()
	found.Merge(share)
	_, misorders := found.Envelope.Misorders(w, 5)
	return strings.Join(slices.Concat(Compare(told, found.Held), found.Problems, misorders), "\n")
}

func noID() record.ID { return record.ID{} }

func unspoilt(*answer.Verdict) {}

func TestAFaithfulExportPassesInAnyOrder(t *testing.T) {
	backward := export()
	slices.Reverse(backward)
	if problems := judge(t, world{}, backward, unspoilt); problems != "" {
		t.Error(problems)
	}
}

func TestTheCheckerFails(t *testing.T) {
	alter := func(change func(*Held)) []Held {
		all := export()
		change(&all[100])
		return all
	}
	for name, c := range map[string]struct {
		exported []Held
		want     string
	}{
		"dropped":                {export()[1:], "lost"},
		"doubled":                {append(export(), export()[5]), "doubled"},
		"one doubled, one lost":  {alter(func(h *Held) { *h = export()[100-26] }), "altered"},
		"altered value":          {alter(func(h *Held) { h.Value.Text = "open" }), "altered"},
		"altered authority":      {alter(func(h *Held) { h.Authority = "other" }), "altered"},
		"altered level":          {alter(func(h *Held) { h.Level = "commander" }), "altered"},
		"altered lineage":        {alter(func(h *Held) { h.Extra.Bulletin = "urn:bulletin:1" }), "altered"},
		"altered origin":         {alter(func(h *Held) { h.Network = "ormond" }), "invented"},
		"text moved in its row":  {alter(func(h *Held) { h.Source, h.Boot = h.Source+h.Boot, "" }), "altered"},
		"stamped after its time": {alter(func(h *Held) { h.Stamp.Earliest += 12; h.Stamp.Latest += 12 }), "later than"},
		"stamped before it":      {alter(func(h *Held) { h.Stamp.Earliest -= 12; h.Stamp.Latest -= 16 }), "later than"},
	} {
		if problems := judge(t, world{}, c.exported, unspoilt); !strings.Contains(problems, c.want) {
			t.Errorf("%s: the checker said %q, want %q in it", name, problems, c.want)
		}
	}
	if problems := judge(t, world{aheadMS: 4000}, export(), unspoilt); !strings.Contains(problems, "later than") {
		t.Errorf("a false crossing: the checker said %q", problems)
	}
	for name, spoil := range map[string]func(*answer.Verdict){
		"value":  func(v *answer.Verdict) { v.Value = record.TextValue("open") },
		"status": func(v *answer.Verdict) { v.Status = "contested" },
		"rank":   func(v *answer.Verdict) { v.Rank++ },
		"weight": func(v *answer.Verdict) { v.Inputs[0].Weight++ },
		"inputs": func(v *answer.Verdict) { v.Inputs = append(v.Inputs, v.Inputs[0]) },
	} {
		if problems := judge(t, world{}, export(), spoil); !strings.Contains(problems, "model") {
			t.Errorf("wrong %s: the checker said %q", name, problems)
		}
	}
}

// Crew a's first report has no earliest, so a hidden copy of it may be an input. Nothing else may differ.
func TestHiddenCopiesExcuseOnlyWhatTheyCanCause(t *testing.T) {
	input := func(h Held, role string) answer.Input {
		return answer.Input{Role: role, Provenance: answer.Provenance{Network: h.Network, Authority: h.Authority, Level: h.Level, Source: h.Source, Boot: h.Boot, Seq: h.Seq}}
	}
	for _, first := range []string{"open", "closed"} {
		all := []Held{held("norvale", "a", 2, "road/1", first, 10), held("norvale", "a", 2, "road/1", "closed", 20),
			held("norvale", "b", 2, "road/1", "closed", 10), held("norvale", "b", 2, "road/1", "closed", 20)}
		all[0].Stamp.Earliest = record.NoEarliest
		add := func(inputs ...answer.Input) func(*answer.Verdict) {
			return func(v *answer.Verdict) {
				v.Inputs, v.InputCount = append(v.Inputs, inputs...), v.InputCount+len(inputs)
			}
		}
		copied := input(all[0], "replaced")
		for name, c := range map[string]struct {
			spoil func(*answer.Verdict)
			sound bool
		}{
			"the copy":                {add(copied), true},
			"the copy twice":          {add(copied, copied), false},
			"the copy counted":        {add(input(all[0], "opposes")), false},
			"a bounded claim's copy":  {add(input(all[2], "replaced")), false},
			"the copy for an input":   {func(v *answer.Verdict) { v.Inputs[0] = copied }, false},
			"a lower count":           {func(v *answer.Verdict) { v.InputCount-- }, false},
			"a higher count":          {func(v *answer.Verdict) { v.InputCount += 2 }, false},
			"escalated, for the copy": {func(v *answer.Verdict) { add(copied)(v); v.Rank = 1 }, first == "open"},
		} {
			if problems := judge(t, world{}, all, c.spoil); strings.Contains(problems, "model") == c.sound {
				t.Errorf("first %s, %s: the checker said %q", first, name, problems)
			}
		}
	}
}

// These are the counted reports of a line's load in a storm. The inspector's has no earliest, and came again.
func TestACopyExcusesOnlyAContestThatItsInputShows(t *testing.T) {
	load := func(network, source string, grade int, tenths int64, minutes int32) Held {
		h := held(network, source, grade, "line/1", "", 60*minutes)
		h.Attribute, h.Value = "load_amps", record.NumberValue(tenths, -1)
		return h
	}
	all := []Held{load("tessaly", "inspector", 4, 3953, 174), load("norvale", "early", 1, 3990, 0), load("norvale", "passer-by", 0, 3866, 164),
		load("tessaly", "sensor", 1, 4046, 354), load("tessaly", "meter", 1, 3443, 384), load("norvale", "crew", 1, 3596, 386)}
	all[0].Stamp.Earliest, all[4].Confidence = record.NoEarliest, 65
	m := model(t, world{})
	if v := m.Decide(all); v.Rule != "margin" {
		t.Fatalf("with no copy, it is %s %v by %s", v.Status, v.Value, v.Rule)
	}
	again := slices.Clone(all)
	again[0].cameAgain = true
	for name, c := range map[string]struct {
		source string // whose input ends later than its export
		spoil  func(*answer.Verdict)
		sound  bool
	}{
		"the inspector's copy": {"inspector", unspoilt, true},
		"no copy":              {"", unspoilt, false},
		"another weight":       {"inspector", func(v *answer.Verdict) { v.Inputs[0].Weight++ }, false},
		"another value":        {"inspector", func(v *answer.Verdict) { v.Value = record.NumberValue(3596, -1) }, false},
		"in no queue":          {"inspector", func(v *answer.Verdict) { v.Rank = 0 }, false},
	} {
		got := &answerOf(m.Decide(again)).Verdict
		for i := range got.Inputs {
			if in := &got.Inputs[i]; in.Source == c.source {
				in.Era, in.Latest = all[0].Stamp.Era.Name(), new(all[0].Stamp.Era.Label(175*time.Minute))
			}
		}
		if c.spoil(got); m.Decide(all).differs(got) == "" || m.isExplainedByCopies(all, m.Decide(all), got) != c.sound {
			t.Errorf("%s: %s %v by %s is judged wrongly", name, got.Status, got.Value, got.Rule)
		}
	}
}

func TestOnlyAWarningOrRestrictionThatCameAgainMayBeNews(t *testing.T) {
	m := model(t, world{})
	for value, want := range map[string]bool{"closed": true, "restricted": true, "open": false} {
		h := held("norvale", "a", 2, "road/1", value, 10)
		if h.cameAgain = true; m.Decide([]Held{h}).inputs[0].mayBeRetry != want {
			t.Errorf("%q is judged wrongly", value)
		}
	}
}

func TestModel(t *testing.T) {
	m := model(t, world{})
	for _, c := range []struct {
		held []Held
		want string
	}{
		{[]Held{held("norvale", "a", 2, "road/1", "open", 10), held("tessaly", "b", 2, "road/1", "closed", 20)}, "contested closed no-margin"},
		{[]Held{held("norvale", "a", 2, "road/1", "closed", 10), held("tessaly", "b", 2, "road/1", "open", 700)}, "contested closed no-margin"}, // by the grain
		{[]Held{held("norvale", "a", 2, "road/1", "closed", 10), held("tessaly", "b", 2, "road/1", "open", 800)}, "settled open unopposed"},
		{[]Held{held("norvale", "a", 4, "road/1", "open", 10), held("tessaly", "b", 0, "road/1", "closed", 20)}, "settled open margin"},
		{[]Held{held("norvale", "a", 4, "road/1", "open", 10), held("tessaly", "b", 2, "road/1", "closed", 20)}, "contested closed hazard-held"},
	} {
		if v := m.Decide(c.held); fmt.Sprint(v.Status, " ", v.Value, " ", v.Rule) != c.want {
			t.Errorf("got %s %v %s, want %s", v.Status, v.Value, v.Rule, c.want)
		}
	}
}

// Step 2 gives a report that came again its first copy's earliest, from which older reports go on fading.
func TestAReportThatCameAgainKeepsItsStart(t *testing.T) {
	m := model(t, world{})
	all := []Held{held("norvale", "old", 2, "road/1", "open", 0), held("norvale", "weak", 0, "road/1", "closed", 3*3600)}
	weightOfOld := func() int64 {
		inputs := m.Decide(all).inputs
		return inputs[slices.IndexFunc(inputs, func(c *claim) bool { return c.Source == "old" })].weight
	}
	once := weightOfOld()
	if all[1].cameAgain = true; weightOfOld() != once {
		t.Errorf("the older report weighs %d beside a copy, and %d without", weightOfOld(), once)
	}
}

// A report that came again fades from its last copy.
func TestACopyExcusesOtherWeightsButNoOtherSettledValue(t *testing.T) {
	m := model(t, world{})
	for name, c := range map[string]struct {
		value         string // of the report that came again
		grade, others int    // of that, and of the newer one
		sound         bool
	}{
		"it weighs more, and still loses": {"restricted", 0, 4, true},
		"it wins":                         {"restricted", 4, 0, false},
		"it is an all-clear":              {"open", 0, 4, false},
	} {
		all := []Held{held("norvale", "again", c.grade, "road/1", c.value, 0), held("norvale", "newer", c.others, "road/1", "open", 6*3600)}
		all[0].Confidence, all[1].Confidence = 40, 40 // so that neither sets the other aside
		again := slices.Clone(all)
		again[0].Stamp.Latest, again[0].cameAgain = all[1].Stamp.Latest, true
		got, without := &answerOf(m.Decide(again)).Verdict, m.Decide(all)
		for i := range got.Inputs {
			if in := &got.Inputs[i]; in.Source == "again" {
				in.Era = again[0].Stamp.Era.Name()
				_, in.Latest = again[0].Stamp.Labels()
			}
		}
		if got.Status != "settled" || without.differs(got) == "" || m.isExplainedByCopies(all, without, got) != c.sound {
			t.Errorf("%s: %s %v by %s is judged wrongly", name, got.Status, got.Value, got.Rule)
		}
	}
}
