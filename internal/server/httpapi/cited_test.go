package httpapi_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestCitingAHomeOnlyReportOfAnotherThing(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale")
	home := l.Networks["norvale"]
	s := site{l, l.Operator("norvale"), home.URLs[0], home.OperatorToken, home.Levels[len(home.Levels)-1]}
	w := &writer{site: s, t: t, token: s.source(t, "warden")}
	secret := w.say("refuge/1", "status", `"value":"open","home_only":true`, "")
	known := w.say("refuge/2", "status", `"value":"open"`, "")
	w.say("road/1", "status", fmt.Sprintf(`"value":"closed","cites":"%s"`, secret.ID), intake.KeptHome)
	w.say("road/2", "status", `"value":"closed","cites":["radio",{"network":"norvale","source":"warden","boot":"b","seq":1}]`, intake.KeptHome)
	w.say("road/3", "status", fmt.Sprintf(`"value":"closed","cites":"%s"`, known.ID), "")

	// All that the warden has said of this fact is home-only, but what is cited is of another.
	crew := &writer{site: s, t: t, token: s.source(t, "crew")}
	crew.say("refuge/1", "status", `"value":"closed","cites":{"network":"norvale","source":"warden","boot":"b","seq":2}`, "")

	// The secret has the number after that of a shareable report on the fact.
	crew.say("road/4", "status", `"value":"open"`, "")
	crew.say("refuge/3", "status", `"value":"open","home_only":true`, "")
	crew.say("road/4", "status", fmt.Sprintf(`"value":"closed","cites":"%s"`, secret.ID), intake.KeptHome)
	w.say("road/4", "status", `"value":"closed","cites":{"network":"norvale","source":"crew","boot":"b","seq":3}`, intake.KeptHome)
}

// The withdrawal overtakes the report that it takes back, as when the first of two batches has to be sent again.
func TestAWithdrawalKeptAtHomeCanMarkAnotherFactByItsPlace(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	home := l.Networks["norvale"]
	s := site{l, l.Operator("norvale"), home.URLs[0], home.OperatorToken, home.Levels[len(home.Levels)-1]}
	office, warden := &writer{site: s, t: t, token: s.source(t, "office")}, &writer{site: s, t: t, token: s.source(t, "warden")}
	const at = `,"location":{"type":"Point","coordinates":[%d,60]}`
	office.say("road/1", "water_depth_cm", fmt.Sprintf(`"value":5`+at, 10), "")
	l.Do("advance", "3s")
	warden.say("road/1", "status", `"value":"open","home_only":true`, "")
	late := warden.row("road/1", "status", fmt.Sprintf(`"value":"closed","age_seconds":2`+at, 11))
	warden.say("road/1", "status", `"withdrawn":true`, intake.KeptHome)
	if office.shows("road/1", "water_depth_cm", "5").HomeOnly {
		t.Error("a withdrawal that takes back no place marks another fact")
	}
	warden.batch("", late)
	if f := office.shows("road/1", "water_depth_cm", "5"); !f.HomeOnly || f.Position.Lon != 10 {
		t.Errorf("the partner will place the road elsewhere, and at home it is %+v", f.Summary)
	}
}

func TestAHomeOnlyReportRecallsItsRepeatThatCameFirst(t *testing.T) {
	t.Parallel()
	f := newFleet(t, labtest.Start(t, 1, 1, "norvale"), 4, "desk")
	saved := f.save("desk", client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{
		{Seq: 1, Thing: "refuge/1", Attribute: "status", Value: client.Text("open"), Repeats: &client.Reference{Network: "norvale", Source: "desk", Boot: "early", Seq: 1}},
	}})
	secrets := f.save("desk", client.Batch{Header: client.Header{Boot: "early"}, Observations: []client.Observation{
		{Seq: 1, Thing: "refuge/1", Attribute: "status", Value: client.Text("open"), HomeOnly: true},
		{Seq: 2, Thing: "refuge/1", Attribute: "status", Value: client.Text("closed"), HomeOnly: true},
		{Seq: 3, Thing: "refuge/2", Attribute: "status", Value: client.Text("open"), HomeOnly: true},
	}})
	for i, result := range secrets {
		if slices.Contains(result.Warnings, intake.AlreadyShared) {
			t.Errorf("report %d has the warnings %q", i+1, result.Warnings)
		}
	}
	var lanes []bool
	must(t, f.Operator("norvale").Observations(t.Context(), func(o *client.Saved) error {
		if o.Repeats != nil {
			lanes = append(lanes, o.HomeOnly && o.ID != saved[0].ID)
		}
		return nil
	}))
	if len(saved[0].Warnings) > 0 || !slices.Equal(lanes, []bool{true}) {
		t.Errorf("the repeat had the warnings %q, and its records are home-only: %v", saved[0].Warnings, lanes)
	}
}

func TestAnAllClearThatItsHomeOnlyWithdrawalOvertookStaysHome(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	home := l.Networks["norvale"]
	s := site{l, l.Operator("norvale"), home.URLs[0], home.OperatorToken, home.Levels[len(home.Levels)-1]}
	crew := &writer{site: s, t: t, token: s.source(t, "crew")}
	l.Do("advance", "1m")
	now, err := s.operator.Time(t.Context())
	must(t, err)
	keptHome := func(thing, header string) bool {
		crew.say(thing, "status", `"value":"closed","home_only":true`, "")
		late := crew.row(thing, "status", `"value":"open"`)
		crew.say(thing, "status", `"withdrawn":true`, intake.KeptHome)
		return slices.Contains(crew.batch(header, late)[0].Warnings, intake.KeptHome)
	}
	if !keptHome("bridge/1", "") {
		t.Error("with no time token it crosses")
	}
	if !keptHome("bridge/2", `"time_token":"`+now.Token+`",`) {
		t.Error("with a time token it crosses")
	}
}

func TestAPlaceThatIsWithdrawnOnlyAtHomeMarksItsThing(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	home := l.Networks["norvale"]
	s := site{l, l.Operator("norvale"), home.URLs[0], home.OperatorToken, home.Levels[len(home.Levels)-1]}
	crew := &writer{site: s, t: t, token: s.source(t, "crew")}
	crew.say("road/1", "water_depth_cm", `"value":5`, "")
	crew.say("road/1", "status", `"value":"open","location":{"type":"Point","coordinates":[10,60]}`, "")
	l.Do("advance", "1m")
	crew.say("road/1", "status", `"withdrawn":true,"home_only":true`, "")
	if f := crew.shows("road/1", "water_depth_cm", "5"); !f.HomeOnly || f.Position != nil {
		t.Errorf("the partner will place the road, and at home it is %+v", f.Summary)
	}
	if _, list := s.call(t, "GET /v1/facts", s.token, ""); strings.Count(list, `"home_only":true`) != 2 {
		t.Errorf("the list is %s", list)
	}
}
