package check

import (
	"context"
	"strings"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// aftermath is a world whose storm ends at 1,000 s.
type aftermath struct{ world }

func (aftermath) When(o *Observation) Moment {
	return Moment{TrueMS: o.ObservedAt / 1000, Storm: o.ObservedAt < 1000e6}
}

func answerOf(v Verdict) *answer.Fact {
	got := answer.Verdict{Summary: answer.Summary{Status: v.Status, Rule: v.Rule, Value: v.Value, Rank: v.Rank, InputCount: len(v.inputs)}}
	for _, c := range v.inputs {
		got.Inputs = append(got.Inputs, answer.Input{Role: c.role, Weight: c.weight, Provenance: answer.Provenance{
			Network: c.Network, Authority: c.Authority, Level: c.Level, Source: c.Source, Boot: c.Boot, Seq: c.Seq,
		}})
	}
	return &answer.Fact{Verdict: got}
}

func TestGlimpses(t *testing.T) {
	m := model(t, world{})
	all := []Held{
		held("norvale", "a", 2, "road/1", "open", 900), held("tessaly", "b", 2, "road/1", "closed", 910),
		held("tessaly", "c", 2, "road/1", "closed", 1100),
	}
	after := func(reports int, spoil func(*Outline)) map[string]Outline {
		o := OutlineOf(&answerOf(m.Decide(all[:reports])).Verdict)
		spoil(&o)
		return map[string]Outline{"status": o}
	}
	sound := func(*Outline) {}
	for name, c := range map[string]struct {
		facts         map[string]Outline
		owed, ended   int64 // in seconds
		want          string
		wantInFlights int64
	}{
		"the storm, before a new report":       {facts: after(2, sound), owed: 1000, ended: 1001},
		"the storm and the new report":         {facts: after(3, sound), owed: 1200, ended: 1201},
		"a new report on its way":              {facts: after(2, sound), owed: 1000, ended: 1201, wantInFlights: 1},
		"none of the partner's storm":          {facts: after(1, sound), owed: 1000, ended: 1001, want: "model says contested"},
		"not the new report, though owed":      {facts: after(2, sound), owed: 1200, ended: 1201, want: "votes"},
		"other weights than at the end":        {facts: after(3, func(o *Outline) { o.Support++ }), owed: 1200, ended: 1201, want: "finished merge says"},
		"nothing":                              {owed: 1000, ended: 1001, want: "missing"},
		"another rank":                         {facts: after(2, func(o *Outline) { o.Rank++ }), owed: 1000, ended: 1001, want: "rank"},
		"another source":                       {facts: after(2, func(o *Outline) { o.Votes[0].Source = "z" }), owed: 1000, ended: 1001, want: "vote"},
		"a vote too few":                       {facts: after(2, func(o *Outline) { o.Votes = o.Votes[1:] }), owed: 1000, ended: 1001, want: "votes"},
		"a vote too few before the page's end": {facts: after(2, func(o *Outline) { o.Votes, o.CutAt = o.Votes[:1], &o.Votes[0] }), owed: 1000, ended: 1001, want: "votes"},
		"a vote on the next page":              {facts: after(2, func(o *Outline) { o.Votes, o.CutAt = o.Votes[1:], &o.Votes[1] }), owed: 1000, ended: 1001},
		"a fact that nobody reported":          {facts: map[string]Outline{"depth": {Value: record.TextValue("x")}}, owed: 1000, ended: 1201, want: "nobody", wantInFlights: 1},
	} {
		audit := Audit{Model: m, Truth: aftermath{}, Glimpses: map[string][]Glimpse{"road/1": {{
			Thing: "road/1", Facts: c.facts, OwedMS: map[string]int64{"tessaly": 1000 * c.owed}, EndedMS: 1000 * c.ended, Orders: []Order{world{}},
		}}}}
		audit.Ask = func(context.Context, string, string) (*answer.Fact, error) { return answerOf(m.Decide(all)), nil }
		for i := range all {
			audit.Take(&all[i], noID)
		}
		found, err := audit.Finish(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		got := strings.Join(found.Premature, "\n")
		if !strings.Contains(got, c.want) || c.want == "" && got != "" || found.Glimpsed.InFlight != c.wantInFlights {
			t.Errorf("%s: the checker said %q of %+v, want %q", name, got, found.Glimpsed, c.want)
		}
	}
}
