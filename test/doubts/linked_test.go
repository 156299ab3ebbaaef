package doubts_test

import (
	"fmt"
	"slices"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func (s site) officer(network string) *client.Client {
	levels := s.Networks[network].Levels
	token, err := s.Operator(network).Enrol(s.t.Context(), client.Enrolment{Name: "registrar", Authority: "Roads", Level: levels[len(levels)-1], Role: "officer"})
	s.must(err)
	return s.Operator(network).As(token)
}

func TestEveryRouteTellsOfLinks(t *testing.T) {
	t.Parallel()
	const ours, theirs = "road/nbi-1", "road/tg-4471"
	s := site{labtest.Start(t, 1, 1, "norvale", "tessaly"), t}
	s.Reporter("norvale", "crew", "Roads").Say(placed(ours, "open"))
	s.Reporter("tessaly", "patrol", "Grid").Say(placed(theirs, "closed"))
	norvale, tessaly := s.officer("norvale"), s.officer("tessaly")
	say := func(by *client.Client, word, state string, dryRun bool) client.PairResult {
		t.Helper()
		stated, err := by.Same(t.Context(), client.Statement{Say: word, Pairs: [][]string{{ours, theirs}, {ours, "bridge/1"}}, DryRun: dryRun})
		if s.must(err); stated.Results[0].State != state || stated.Results[1].Error == "" {
			t.Fatalf("%s gives %+v, want %s", word, stated.Results, state)
		}
		return stated.Results[0]
	}
	shown := func(when, thing, value string, queued bool) {
		t.Helper()
		s.Settle()
		for _, w := range ways {
			if w.shows == labels || w.route == webhook || (w.shows == queue || w.route == "/v1/tile") && thing == theirs {
				continue
			}
			r := s.read(w, thing, "")
			if v := r.verdict(thing); isSet(v["rank"]) != queued || (queued || w.shows != queue) && fmt.Sprint(v["value"], v["prov:value"]) != value+"<nil>" && v["prov:value"] != value {
				t.Errorf("%s, %v shows %v", when, w, v)
			}
		}
	}
	shown("with no link", ours, "open", false)
	say(tessaly, "same", "proposed", false)
	shown("with a proposal", ours, "open", true)
	if waiting, err := norvale.Pairs(t.Context(), client.Param("awaiting", "true")); err != nil || len(waiting.Pairs) != 1 {
		t.Fatalf("the proposals are %+v, %v", waiting, err)
	}
	say(norvale, "apart", "disputed", false)
	shown("with a dispute", ours, "open", true)
	say(norvale, "same", "agreed", false)
	shown("once agreed", ours, "closed", true)
	shown("once agreed", theirs, "closed", true)

	fact, err := norvale.Fact(t.Context(), ours, "status")
	if s.must(err); !slices.Equal(slices.Sorted(slices.Values([]string{fact.Inputs[0].Thing, fact.Inputs[1].Thing})), []string{ours, theirs}) {
		t.Errorf("the inputs are %+v", fact.Inputs)
	}
	decision := client.Decision{Thing: theirs, Attribute: "status", Value: new(client.Text("open")), Reason: "inspected", Seen: fact.InputsDigest}
	for _, decision.DryRun = range []bool{true, false, false} {
		ruled, err := norvale.Rule(t.Context(), decision)
		if s.must(err); !ruled.Clear {
			t.Errorf("dry run %t: %s", decision.DryRun, ruled.Sentence)
		}
	}
	shown("after a ruling under the other id", ours, "open", false)
	say(norvale, "undo", "proposed", false)
	s.Settle()
	say(tessaly, "undo", "unlinked", false)
	shown("once the link is undone", ours, "open", false)
	shown("with a ruling that was made on both", theirs, "open", true)

	say(norvale, "same", "proposed", false)
	shown("with a proposal, and a ruling from before the parting", ours, "open", true)
	if opens := say(tessaly, "same", "agreed", true).Opens; len(opens) != 2 || opens[0].Thing != ours || opens[1].Thing != theirs {
		t.Errorf("a dry run would open %+v", opens)
	}
	shown("after a dry run", theirs, "open", true)
}
