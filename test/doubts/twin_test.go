package doubts_test

import (
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestOnlyARulingThatWeighsATwinEndsItsDoubt(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale", "tessaly"), t}
	crew, operator := s.Reporter("norvale", "crew", "Roads"), s.Operator("norvale")
	crew.Say(placed("road/a1", "open"), placed("road/A1", "closed"))
	s.dispute("norvale")
	token, err := operator.Enrol(t.Context(), client.Enrolment{Name: "chief", Authority: "Roads", Level: s.Networks["norvale"].Levels[4], Role: "officer"})
	s.must(err)
	rule := func(want bool, things ...string) {
		t.Helper()
		d := client.Decision{Thing: "road/a1", Attribute: "status", Value: new(client.Text("open")), Reason: "another road"}
		for _, thing := range things {
			fact, err := operator.Fact(t.Context(), thing, "status")
			s.must(err)
			for _, in := range fact.Inputs {
				d.Weighed = append(d.Weighed, in.ID)
			}
		}
		for _, d.DryRun = range []bool{true, false} {
			ruled, err := operator.As(token).Rule(t.Context(), d)
			if s.must(err); ruled.Clear != want {
				t.Errorf("weighing %q, dry run %t: %s", things, d.DryRun, ruled.Sentence)
			}
		}
	}
	shown := func(when string, home, abroad bool) {
		t.Helper()
		s.Settle()
		theirs, err := s.Operator("tessaly").Fact(t.Context(), "road/a1", "status", client.Limit(1))
		if s.must(err); theirs.Clear != abroad {
			t.Errorf("%s, the partner has: %s", when, theirs.Sentence)
		}
		for _, w := range ways {
			if w.shows == labels || w.route == webhook || w.shows == shareable && home != abroad {
				continue
			}
			r := s.read(w, "road/a1", "")
			if v := r.verdict("road/a1"); isSet(v["rank"]) == home {
				t.Errorf("%s, %v shows %v", when, w, v)
			}
		}
	}
	rule(false, "road/a1")
	shown("after a ruling that weighed no twin", false, false)
	rule(true, "road/a1", "road/A1")
	shown("after one that did", true, true)
	s.Reporter("tessaly", "patrol", "Grid").Say(placed("road/A1", "closed"))
	shown("after a new closure of the twin", false, false)
	rule(true, "road/a1", "road/A1")
	secret := placed("road/A1", "closed")
	secret.HomeOnly = true
	s.Reporter("norvale", "police", "Police").Say(secret)
	shown("after a home-only one", false, true)
	rule(true, "road/a1", "road/A1")
	shown("after a ruling on that too", true, true)
}

func TestARulingTakesNoValueAbroadFromAHomeOnlyTwin(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale", "tessaly"), t}
	crew, operator := s.Reporter("norvale", "crew", "Roads"), s.Operator("norvale")
	police := s.Reporter("norvale", "police", "Police")
	token, err := operator.Enrol(t.Context(), client.Enrolment{Name: "chief", Authority: "Roads", Level: s.Networks["norvale"].Levels[4], Role: "officer"})
	s.must(err)
	rule := func(road, twin, shares, abroad string) {
		t.Helper()
		secret := placed(twin, "closed")
		secret.HomeOnly = true
		crew.Say(placed(road, "open"))
		police.Say(secret)
		s.Settle()
		d := client.Decision{Thing: road, Attribute: "status", Value: new(client.Text("closed")), Reason: "one road"}
		for _, thing := range []string{road, twin} {
			fact, err := operator.Fact(t.Context(), thing, "status")
			s.must(err)
			for _, in := range fact.Inputs {
				d.Weighed = append(d.Weighed, in.ID)
			}
		}
		ruled, err := operator.As(token).Rule(t.Context(), d)
		s.must(err)
		s.Settle()
		theirs, err := s.Operator("tessaly").Fact(t.Context(), road, "status")
		if s.must(err); ruled.Shares != shares || theirs.Value != client.Text(abroad) {
			t.Errorf("the ruling shares %q, not %q, and the partner has: %s", ruled.Shares, shares, theirs.Sentence)
		}
	}
	rule("road/a1", "road/A1", client.SharesNothing, "open")
	crew.Say(placed("road/B1", "closed"))
	rule("road/b1", "road/B1", client.SharesValue, "closed")
}
