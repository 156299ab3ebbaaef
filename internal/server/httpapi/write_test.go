package httpapi_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/testkit/lab/labtest"
)

// A writer sends JSON as one source.
type writer struct {
	site
	t     *testing.T
	token string
	seq   int
}

func TestWriting(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	home := l.Networks["norvale"]
	s := site{l, l.Operator("norvale"), home.URLs[0], home.OperatorToken, home.Levels[len(home.Levels)-1]}
	for name, test := range map[string]func(*writer){
		"a respelt retry keeps its id":       (*writer).respeltRetries,
		"a misspelt closure finds its thing": (*writer).misspeltNames,
		"a report follows its witness":       (*writer).followsItsWitness,
		"a 404 names the twins":              (*writer).twinsOfTheUnreported,
		"twins are named":                    (*writer).twins,
		"what does not fit is saved":         (*writer).misfits,
		"a misspelt ruling hides no hazard":  (*writer).misspeltRulings,
		"witnesses":                          (*writer).witnesses,
		"a report typed in late":             (*writer).lateReport,
		"a relay only retells":               (*writer).relay,
	} {
		t.Run(name, func(t *testing.T) { test(&writer{site: s, t: t, token: s.source(t, name)}) })
	}
}

func (w *writer) batch(header string, rows ...string) []intake.ShownResult {
	w.t.Helper()
	var receipt struct{ Results []intake.ShownResult }
	_, text := w.call(w.t, "POST /v1/observations", w.token, `{"boot":"b",`+header+`"observations":[`+strings.Join(rows, ",")+`]}`)
	if err := json.Unmarshal([]byte(text), &receipt); err != nil || len(receipt.Results) != len(rows) {
		w.t.Fatalf("%s: %v", text, err)
	}
	return receipt.Results
}

func (w *writer) row(thing, attribute, rest string) string {
	w.seq++
	return fmt.Sprintf(`{"seq":%d,"thing":"%s","attribute":"%s",%s}`, w.seq, thing, attribute, rest)
}

// say saves one report, with a time token, and checks that its warnings hold a text, or are none.
func (w *writer) say(thing, attribute, rest, warning string) intake.ShownResult {
	w.t.Helper()
	now, err := w.operator.Time(w.t.Context())
	must(w.t, err)
	result := w.batch(`"time_token":"`+now.Token+`",`, w.row(thing, attribute, rest))[0]
	if all := strings.Join(result.Warnings, "\n"); result.Error != "" || !strings.Contains(all, warning) || warning == "" && all != "" {
		w.t.Errorf("%q %q %s: got %+v, want the warning %q", thing, attribute, rest, result, warning)
	}
	return result
}

func (w *writer) shows(thing, attribute, value string) *client.Fact {
	w.t.Helper()
	f, err := w.operator.Fact(w.t.Context(), thing, attribute)
	must(w.t, err)
	if f.Value.String() != value {
		w.t.Errorf("%q %q is %s, want %s", thing, attribute, f.Value, value)
	}
	return f
}

func (w *writer) respeltRetries() {
	for _, pair := range [][2]string{
		{`"location":{"type":"Point","coordinates":[10.5,60]}`, `"location":{ "coordinates":[1.050e1,60.0],"type":"P\u006fint"}`},
		{
			`"location":{"geometries":[{"coordinates":[1,2.0],"type":"Point"}],"type":"GeometryCollection"}`,
			`"location":{"type":"GeometryCollection","geometries":[{"type":"Point","coordinates":[1,2]}]}`,
		},
		{`"cites":["caf\u00e9\/",{"seq":18446744073709551615,"boot":"b","source":"s","network":"n"}]`, `"cites":["café/",{"network":"n","source":"s","boot":"b","seq":18446744073709551615}]`},
		{`"confidence":80`, `"confidence":80.0`},
	} {
		first := w.say("road/respelt", "status", `"value":"open",`+pair[0], "")
		w.seq--
		if retry := w.say("road/respelt", "status", `"value":"open",`+pair[1], ""); retry.ID != first.ID {
			w.t.Errorf("%s and %s have two ids", pair[0], pair[1])
		}
	}
}

func (w *writer) misspeltNames() {
	for _, c := range [][4]string{
		{"bridge/1", "status", "Bridge/1", "status"},
		{"bridge/2", "status", ` bridge / 2\u00a0`, "status"},
		{`bridge/pe\u00f1a`, "status", `bridge/pen\u0303a`, "status"},
		{"bridge/4", "status", "bridge/4", "Status "},
		{"bridge/Mill Lane", "status", "bridge/Mill  Lane", "status"},
		{"ferry/1", "status", "ferry/1", "STATUS"},
		{"ferry/2", "Berth", "ferry/2", "berth"},
	} {
		w.say(c[0], c[1], `"value":"open"`, "")
		first := w.say(c[2], c[3], `"value":"closed"`, "saved as")
		w.seq--
		if retry := w.say(c[2], c[3], `"value":"closed"`, "saved as"); retry.ID != first.ID {
			w.t.Errorf("a retry on %q has another id", c[2])
		}
		w.shows(strings.Replace(c[0], `\u00f1`, "ñ", 1), c[1], "closed")
	}
	// The treaty's spelling holds even where the thing is new, so two networks that are apart agree on it.
	w.say("BRIDGE/9", "Status", `"value":"closed"`, `saved as "bridge/9"`)
	w.shows("bridge/9", "status", "closed")
	w.shows("BRIDGE/9 ", "Status", "closed")

	if r := w.batch(`"exact_names":true,`, w.row("Bridge/9", "status", `"value":"open"`))[0]; len(r.Warnings) != 1 || !strings.Contains(r.Warnings[0], `"bridge/9" differs`) {
		w.t.Errorf("an exact name: %+v", r)
	}
	w.shows("Bridge/9", "status", "open")
}

// The name as it was sent comes to be held, by someone else's exact report.
func (w *writer) followsItsWitness() {
	other := &writer{site: w.site, t: w.t, token: w.source(w.t, "exact clerk")}
	for _, c := range [][4]string{{"Bridge/70", "status", "bridge/70", "status"}, {"bridge/71", "Status", "bridge/71", "status"}} {
		first := w.say(c[0], c[1], `"value":"open"`, "saved as")
		other.batch(`"exact_names":true,`, other.row(c[0], c[1], `"value":"open"`))
		w.seq--
		if retry := w.say(c[0], c[1], `"value":"open"`, "saved as"); retry.ID != first.ID {
			w.t.Errorf("a retry on %q has another id", c[:2])
		}
		w.say(c[0], c[1], `"value":"closed"`, "saved as")
		w.shows(c[2], c[3], "closed")
	}
}

func (w *writer) twinsOfTheUnreported() {
	w.say("bridge/0072", "status", `"value":"closed"`, "")
	for _, request := range []string{"GET /v1/fact?thing=bridge/72&attribute=status", "GET /v1/thing?thing=bridge/72"} {
		if status, text := w.call(w.t, request, w.site.token, ""); status != 404 || !strings.Contains(text, "bridge/0072") {
			w.t.Errorf("%s gave %d, %s", request, status, text)
		}
	}
}

func (w *writer) twins() {
	w.say("road/a12", "status", `"value":"open"`, "")
	w.say("road/A12", "status", `"value":"closed"`, `"road/a12" differs only in spelling`)
	for thing, twin := range map[string][2]string{"road/a12": {"open", "road/A12"}, "road/A12": {"closed", "road/a12"}} {
		if f := w.shows(thing, "status", twin[0]); len(f.Twins) != 1 || f.Twins[0].Thing != twin[1] || !strings.Contains(f.Sentence, twin[1]) {
			w.t.Errorf("%s names no twin: %s", thing, f.Sentence)
		}
	}

	w.say("ferry/3 ", "status", `"value":"open"`, "a space at an end")
	w.say("ferry/3", "status", `"value":"closed"`, `"ferry/3 " differs only in spelling`)

	w.Reporter("tessaly", "crew", "Tessaly Power").Say(client.Observation{Thing: "road/B7", Attribute: "status", Value: client.Text("closed")})
	w.Settle()
	for deadline := time.Now().Add(20 * time.Second); len(w.batch("", w.row("road/b7", "status", `"value":"open"`))[0].Warnings) == 0; {
		if time.Sleep(100 * time.Millisecond); time.Now().After(deadline) {
			w.t.Fatal("a partner's twin was never noticed")
		}
	}
}

func (w *writer) misfits() {
	w.say("bridge/m", "status", `"value":"clsoed"`, `value: should be one of ["closed" "restricted" "open"]`)
	w.say("bridge/m", "stauts", `"value":"closed"`, `one letter from "starts" and "status"`)
	w.say("bridge/m", "closed", `"value":"status"`, "seems swapped")
	w.say("shelter/m", "free_beds", `"value":-40`, "at least 0")
	w.say("road/m", "water_depth_cm", `"value":"75 cm"`, "")
	w.say("road/m", "status", `"value":"closed","note":"tree down \ud83c"`, "note: had a broken character")
	w.say("road/m", "status", `"value":"closed","location":{"type":"Point","coordinates":[0,0]}`, "does not place")
	w.say("road/m", "status", `"value":"closed","confidence":1`, "weighs almost nothing")
	w.say("road/m", "status", `"value":"closed","confidence":1.0`, "read as 100")
	if in := w.shows("road/m", "status", "closed").Inputs[0]; in.Confidence != 100 {
		w.t.Errorf("a confidence of 1.0 is %d", in.Confidence)
	}
	if r := w.batch(`"time_token":"x",`, w.row("road/m", "status", `"value":"closed"`))[0]; r.Stamp.Earliest != nil || !strings.HasPrefix(r.Warnings[0], "time_token: ") {
		w.t.Errorf("a damaged token: %+v", r)
	}
}

func (w *writer) misspeltRulings() {
	ruling := func(on intake.ShownResult) string {
		return fmt.Sprintf(`"value":"clsoed","ruling":{"weighed":["%s"]}`, on.ID)
	}
	closure := w.say("bridge/s1", "status", `"value":"closed"`, "")
	results := w.batch("", w.row("bridge/s1", "status", ruling(closure)), w.row("bridge/s3", "status", `"value":"open"`))
	if !strings.Contains(results[0].Error, "hide a hazard") || results[0].Retry || results[1].Error != "" {
		w.t.Errorf("a misspelt ruling on a closure, and another report, gave %+v", results)
	}
	w.shows("bridge/s1", "status", "closed")
	w.shows("bridge/s3", "status", "open")

	// On an open bridge it is a warning. Once saved it keeps its id.
	row := w.row("bridge/s2", "status", ruling(w.say("bridge/s2", "status", `"value":"open"`, "")))
	first := w.batch("", row)[0]
	w.shows("bridge/s2", "status", "clsoed")
	w.say("bridge/s2", "status", `"value":"closed"`, "")
	w.shows("bridge/s2", "status", "closed")
	if again := w.batch("", row)[0]; again.Error != "" || again.ID != first.ID {
		w.t.Errorf("%+v was sent again, and gave %+v", first, again)
	}
}

func (w *writer) witnesses() {
	w.say("road/w", "status", `"value":"flooded","witness":"a"`, "")
	w.say("road/w", "status", `"value":"open","witness":"b"`, "")
	if f := w.shows("road/w", "status", "flooded"); len(f.Inputs) != 2 || f.Inputs[0].Witness == f.Inputs[1].Witness {
		w.t.Errorf("inputs: %+v", f.Inputs)
	}
	w.say("road/w", "status", `"value":"open","witness":"a"`, "")
	w.shows("road/w", "status", "open")
}

func (w *writer) lateReport() {
	now := w.say("road/late", "status", `"value":"closed"`, "").Stamp
	late := w.say("road/late", "status", `"value":"open","age_seconds":3600`, "").Stamp
	if least, most := now.Earliest.Sub(*late.Latest), now.Latest.Sub(*late.Earliest); least < 53*time.Minute || most > 67*time.Minute {
		w.t.Errorf("an hour's age is stamped as %v to %v", least, most)
	}
	w.shows("road/late", "status", "closed")
}

func (w *writer) relay() {
	w.say("bridge/r", "status", `"value":"closed"`, "")
	enrolment := w.enrolmentOf("dispatch system")
	enrolment.Role = "relay"
	token, err := w.operator.Enrol(w.t.Context(), enrolment)
	must(w.t, err)
	w.token = token
	w.say("bridge/r", "status", `"value":"open"`, "")
	w.say("bridge/unheard", "status", `"value":"open"`, "")
	if f, unheard := w.shows("bridge/r", "status", "closed"), w.shows("bridge/unheard", "status", "open"); f.Status != "settled" || unheard.Status != "hearsay" {
		w.t.Errorf("a relay's word left facts %s and %s", f.Status, unheard.Status)
	}
	// It writes back each change that it reads. That is news once, and then the feed is quiet.
	relay, cursor := w.operator.As(token), ""
	for round := 0; ; round++ {
		changes, err := relay.Changes(w.t.Context(), client.Cursor(cursor))
		must(w.t, err)
		cursor = changes.Cursor
		at := slices.IndexFunc(changes.Facts, func(f answer.Summary) bool { return f.Thing == "bridge/r" })
		if at < 0 {
			break
		} else if round == 5 {
			w.t.Fatal("the echo goes on")
		}
		f := changes.Facts[at]
		w.say(f.Thing, f.Attribute, fmt.Sprintf(`"value":"%s","repeats":{"network":%q,"source":%q,"boot":%q,"seq":%d}`, f.Value, f.Network, f.Source, f.Boot, f.Seq), "")
	}
	if status, _ := w.call(w.t, "POST /v1/rulings", token, `{}`); status != 403 {
		w.t.Errorf("its ruling got %d", status)
	}
}
