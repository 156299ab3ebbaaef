package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"
)

// The tests of the contract use no types of their own for answers, so that a
// field that is missing differs from one that is null.
type object = map[string]any

// A stranger calls one store, knowing only the contract.
type stranger struct {
	*testing.T
	*api
	store string
}

func meet(t *testing.T, l *lab, network string, store int) stranger {
	t.Helper()
	a, err := newAPI(network, l.Networks[network])
	must(t, err)
	t.Cleanup(a.http.CloseIdleConnections)
	return stranger{t, a, a.URLs[store]}
}

func (s stranger) send(path, token, body string) reply {
	s.Helper()
	r, err := s.call(s.Context(), time.Minute, s.store+path, token, body)
	must(s.T, err)
	return r
}

// ok expects a 200 with the fields given.
func (s stranger) ok(path, token, body string, fields ...string) object {
	s.Helper()
	r := s.send(path, token, body)
	var answer object
	if err := r.decode(&answer); err != nil || r.code != http.StatusOK {
		s.Fatalf("%s %.200s: status %d: %v", path, body, r.code, err)
	}
	s.has(answer, fields...)
	return answer
}

func (s stranger) has(v any, fields ...string) {
	s.Helper()
	for _, field := range fields {
		if _, ok := v.(object)[field]; !ok {
			s.Errorf("no %q in %s", field, text(v))
		}
	}
}

func (s stranger) equal(what string, got, want any) {
	s.Helper()
	if text(got) != text(want) {
		s.Errorf("%s is %s, want %s", what, text(got), text(want))
	}
}

func (s stranger) time(v any) time.Time {
	s.Helper()
	t, err := time.Parse(time.RFC3339, fmt.Sprint(v))
	must(s.T, err)
	return t
}

func (s stranger) source(name string) string {
	s.Helper()
	body := text(object{"name": name, "authority": "County Roads", "level": s.Levels[len(s.Levels)-1]})
	return s.ok("/v1/sources", s.Operator, body, "token")["token"].(string)
}

func (s stranger) report(token string, rows ...object) []any {
	s.Helper()
	results := s.ok("/v1/observations", token, text(object{"boot": "b1", "observations": rows}), "results", "time_token")["results"].([]any)
	s.equal("the number of results", len(results), len(rows))
	return results
}

func (s stranger) history(query string) []object {
	s.Helper()
	r := s.send("/v1/observations"+query, s.Operator, "")
	s.equal("the status of "+query, r.code, http.StatusOK)
	var rows []object
	for line := range bytes.Lines(r.body) {
		var row object
		must(s.T, json.Unmarshal(line, &row))
		s.has(row, "id", "network", "authority", "source", "level", "boot", "earliest", "latest")
		rows = append(rows, row)
	}
	return rows
}

func (s stranger) fact(thing string) object {
	s.Helper()
	f := s.ok("/v1/fact?attribute=status&thing="+url.QueryEscape(thing), s.Operator, "", "status", "value", "policy_version", "imports", "inputs")
	for _, in := range f["inputs"].([]any) {
		s.has(in, "id", "network", "authority", "source", "level", "class", "weight", "role")
	}
	return f
}

func (s stranger) status() object {
	s.Helper()
	return s.ok("/v1/status", s.Operator, "", "observations", "holdings_digest", "picture_digest", "policy_version", "imports")
}

func (s stranger) eventually(what string, done func() bool) {
	s.Helper()
	if !await(s.Context(), 2*time.Minute, done) {
		s.Fatal("never saw " + what)
	}
}

func (s stranger) meets(other stranger) {
	s.Helper()
	s.eventually("equal statuses", func() bool {
		a, b := s.status(), other.status()
		delete(a, "imports")
		delete(b, "imports")
		return text(a) == text(b)
	})
}

func says(seq int, thing string, value any) object {
	return object{"seq": seq, "thing": thing, "attribute": "status", "value": value}
}

func with(row object, field string, value any) object {
	row = maps.Clone(row)
	row[field] = value
	return row
}

const exampleBatch = `{"boot": "b7", "sent_at": "2027-01-02T03:10:09Z",
 "time_token": "...", "time_token_at": "2027-01-02T03:09:58Z", "steady": true,
 "observations": [{"seq": 41, "thing": "bridge/1207", "attribute": "status", "value": "closed",
                   "observed_at": "2027-01-02T03:10:07Z"}]}`

func TestContractHTTP(t *testing.T) {
	l, err := startLab(t.Context(), binary(t), t.TempDir()+"/lab", "--empty")
	must(t, err)
	defer l.stop()
	for _, part := range []struct {
		name string
		test func(home, away stranger)
	}{
		{"example", exampleBody}, {"names", oddNames}, {"fields", optionalFields},
		{"verdicts", verdicts}, {"bad rows", badRows}, {"bad calls", badCalls}, {"pages", pages},
	} {
		t.Run(part.name, func(t *testing.T) { part.test(meet(t, l, "norvale", 0), meet(t, l, "tessaly", 2)) })
	}
}

func exampleBody(home, away stranger) {
	home.equal("the export of an empty network", len(home.history("")), 0)
	home.equal("its queue", home.ok("/v1/contested", home.Operator, "", "facts")["facts"], []any{})
	crew := home.source("crew-7")
	id := home.ok("/v1/observations", crew, exampleBatch, "results", "time_token")["results"].([]any)[0].(object)["id"]
	home.meets(away)
	rows := away.history("?thing=bridge/1207")
	away.equal("the number of rows", len(rows), 1)
	away.time(rows[0]["latest"])
	for field, want := range (object{"id": id, "network": "norvale", "authority": "County Roads", "source": "crew-7", "level": home.Levels[len(home.Levels)-1],
		"boot": "b7", "seq": 41, "thing": "bridge/1207", "attribute": "status", "value": "closed", "observed_at": "2027-01-02T03:10:07Z", "earliest": nil}) {
		away.equal(field, rows[0][field], want)
	}

	now := home.ok("/v1/time", crew, "", "token", "earliest", "latest")
	home.store = home.URLs[1]
	again := home.ok("/v1/observations", crew, strings.Replace(exampleBatch, "...", now["token"].(string), 1))
	home.equal("the result of a retry", again["results"].([]any)[0].(object)["id"], id)
	home.meets(away)
	away.equal("the count", away.status()["observations"].(object)["norvale"], 1)
	if row := away.history("")[0]; away.time(row["earliest"]).After(away.time(row["latest"])) {
		away.Errorf("an empty interval: %v", row)
	}
	f := away.fact("bridge/1207")
	away.equal("the verdict", []any{f["status"], f["value"], len(f["inputs"].([]any))}, []any{"settled", "closed", 1})
	away.equal("the other networks", slices.Collect(maps.Keys(f["imports"].(object))), []string{"norvale"})
	away.has(f["imports"].(object)["norvale"], "as_of", "link")
}

func oddNames(home, away stranger) {
	names := []string{"550e8400-e29b-41d4-a716-446655440000", "東京都/渋谷区", "a b+c%20&d=e#f?", "/", "../..", "a/b/c/", " ", " x", "x ", "X", "x",
		"e\u0301", "\u00e9", "line\nbreak", "<script>", `"\`, "a\x00b", "a,b", "null", "0", "🌉", "\u202eabc", "\ufffd", strings.Repeat("長", 300)}
	token := home.source("現場 crew/1")
	for i, name := range names {
		home.has(home.report(token, says(i, name, name))[0], "id")
	}
	home.meets(away)
	for _, name := range names {
		rows := away.history("?thing=" + url.QueryEscape(name))
		if len(rows) != 1 {
			away.Fatalf("%q has %d rows", name, len(rows))
		}
		away.equal("the row", []any{rows[0]["thing"], rows[0]["source"]}, []string{name, "現場 crew/1"})
		away.equal("the value", away.fact(name)["value"], name)
	}
}

func optionalFields(home, away stranger) {
	token := home.source("fields")
	var rows []object
	for _, value := range []any{"", "1", 0, -0.5, 0.1 + 0.2, 1.0 / 3, 1e21, 1e-9, 1 << 53, true, false} {
		rows = append(rows, says(len(rows), fmt.Sprint("field/", len(rows)), value))
	}
	for _, extra := range []struct {
		field string
		value any
	}{
		{"confidence", 1}, {"confidence", 100}, {"note", "deck\tunder water"}, {"bulletin", "nws:17"}, {"attribute", "何でも"},
		{"observed_at", "1970-01-01T00:00:00Z"}, {"observed_at", "2099-12-31T23:59:59.123456Z"}, {"seq", 1 << 53},
		{"location", object{"type": "Point", "coordinates": []any{139.7, 35.6, 12}}},
		{"location", object{"type": "LineString", "coordinates": [][]int{{0, 0}, {1, 1}}}},
		{"location", object{"type": "Polygon", "coordinates": [][][]int{{{0, 0}, {1, 0}, {1, 1}, {0, 0}}}}},
		{"repeats", object{"network": "tessaly", "source": "nobody", "boot": "b", "seq": 0}},
		{"cites", "51c87ad2d369965c02795590dd65e5d7"}, {"cites", []string{"a", "b"}}, {"cites", `["a"]`},
		{"cites", object{"network": "tessaly", "source": "nobody", "boot": "b", "seq": 3}},
	} {
		rows = append(rows, with(says(len(rows), fmt.Sprint("field/", len(rows)), "open"), extra.field, extra.value))
	}
	results := home.report(token, rows...)
	home.meets(away)
	for i, row := range rows {
		got := away.history("?thing=" + row["thing"].(string))
		if len(got) != 1 {
			away.Errorf("%s gave %s, and has %d rows", text(row), text(results[i]), len(got))
			continue
		}
		for field, want := range with(row, "id", results[i].(object)["id"]) {
			away.equal(field, got[0][field], want)
		}
	}

	before := home.status()
	home.has(home.report(token, with(says(100, "field/0", "secret"), "home_only", true))[0], "id")
	home.equal("the rows at home", len(home.history("?thing=field/0")), 2)
	after := home.status()
	for _, field := range []string{"observations", "holdings_digest", "picture_digest"} {
		home.equal("after a home-only report, "+field, after[field], before[field])
	}
}

func verdicts(home, away stranger) {
	ours, theirs := home.source("top"), away.source("top")
	home.report(ours, says(1, "bridge/2", "closed"), says(2, "thing", "x"))
	away.report(theirs, says(1, "bridge/2", "open"), says(2, "thing", "y"),
		with(says(3, "rumour", "open"), "repeats", object{"network": "norvale", "source": "top", "boot": "b1", "seq": 9}))
	home.meets(away)
	for _, s := range []stranger{home, away} {
		f := s.fact("bridge/2")
		inputs := f["inputs"].([]any)
		s.equal("the conflict", []any{f["status"], f["value"], len(inputs)}, []any{"contested", "closed", 2})
		s.equal("the top levels' class", inputs[0].(object)["class"], inputs[1].(object)["class"])
		s.equal("a repeat alone", s.fact("rumour")["status"], "hearsay")
		var things []any
		for _, f := range s.ok("/v1/contested", s.Operator, "", "facts", "imports")["facts"].([]any) {
			things = append(things, f.(object)["thing"])
		}
		s.equal("the queue", things, []string{"bridge/2", "thing"})
	}
}

func badRows(home, _ stranger) {
	token := home.source("careless")
	good := says(1, "good", "open")
	refused := func(field string, row object) {
		results := home.report(token, good, row, good)
		home.has(results[0], "id")
		home.has(results[2], "id")
		if result := results[1].(object); result["id"] != nil || !strings.Contains(fmt.Sprint(result["error"]), field) {
			home.Errorf("%s gave %s, want an error that names %s", text(row), text(result), field)
		}
	}
	for field, values := range map[string][]any{
		"seq": {nil, -1, 1.5, "1"}, "thing": {nil, "", 7}, "attribute": {nil, "", true}, "value": {nil, object{}, []int{1}},
		"observed_at": {"yesterday", 5}, "confidence": {0, 101, "high", -0.5}, "note": {1}, "home_only": {"yes"}, "bulletin": {3},
		"location": {"here", object{"type": "Place"}, object{"type": "Point", "coordinates": []int{0, 91}}},
		"repeats":  {"that", object{"network": "tessaly"}}, "level": {"commander"}, "authority": {"Mine"}, "homeonly": {true},
	} {
		for _, value := range values {
			refused(field, with(good, field, value))
		}
	}
	for field := range good {
		row := maps.Clone(good)
		delete(row, field)
		refused(field, row)
	}
	home.equal("the good rows", len(home.history("?thing=good")), 1)
}

func badCalls(home, away stranger) {
	token, operator, rows := home.source("bad"), home.Operator, `"observations": [`+text(says(1, "never", 1))+`]}`
	for _, c := range []struct{ path, token, body, names string }{
		{"/v1/sources", operator, `{"authority": "a", "level": "public"}`, "name"},
		{"/v1/sources", operator, `{"name": "n", "level": "public"}`, "authority"},
		{"/v1/sources", operator, `{"name": "n", "authority": "a"}`, "level"},
		{"/v1/sources", operator, `{"name": "n", "authority": "a", "level": "emperor"}`, "level"},
		{"/v1/sources", operator, `{"name": 5, "authority": "a", "level": "public"}`, "name"},
		{"/v1/sources", operator, `{"name": "bad", "authority": "a", "level": "public"}`, "bad"},
		{"/v1/sources", token, `{"name": "n", "authority": "a", "level": "public"}`, "operator"},
		{"/v1/observations", token, `{` + rows, "boot"},
		{"/v1/observations", token, `{"boot": 7, ` + rows, "boot"},
		{"/v1/observations", token, `{"boot": "b", "sent_at": "noon", ` + rows, "sent_at"},
		{"/v1/observations", token, `{"boot": "b", "time_token_at": 1, ` + rows, "time_token_at"},
		{"/v1/observations", token, `{"boot": "b", "steady": "yes", ` + rows, "steady"},
		{"/v1/observations", token, `{"boot": "b"}`, "observations"},
		{"/v1/observations", token, `{"boot": "b", "observations": 1}`, "observations"},
		{"/v1/observations", token, `{"boot": `, ""},
		{"/v1/observations", operator, `{"boot": "b", ` + rows, "source"},
		{"/v1/fact?attribute=status", operator, "", "thing"},
		{"/v1/fact?thing=x", operator, "", "attribute"},
		{"/v1/fact?thing=never&attribute=status", operator, "", "never"},
		{"/v1/contested?limit=many", operator, "", "limit"},
		{"/v1/contested?cursor=%21", operator, "", "cursor"},
		{"/v1/status", "", "", "Authorization"},
		{"/v1/status", "wrong", "", "token"},
		{"/v1/status", away.Operator, "", "token"},
	} {
		if r := home.send(c.path, c.token, c.body); r.code/100 != 4 || !json.Valid(r.body) || !bytes.Contains(r.body, []byte(c.names)) {
			home.Errorf("%s %s: status %d, %s; want a 4xx that names %q", c.path, c.body, r.code, r.body, c.names)
		}
	}
}

func pages(home, _ stranger) {
	for path, want := range map[string]string{"/": "text/html", "/ogc": "application/json", "/metrics": "text/plain"} {
		if r := home.send(path, home.Operator, ""); r.code != http.StatusOK || !strings.HasPrefix(r.header.Get("Content-Type"), want) {
			home.Errorf("%s: status %d, %s; want %s", path, r.code, r.header.Get("Content-Type"), want)
		}
	}
}
