package httpapi_test

import (
	"net/http"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestTheAuditLogSaysWhatEachChangeWasAbout(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	enrol := func(role string) string {
		token, err := l.Operator("norvale").Enrol(t.Context(), client.Enrolment{Name: role, Role: role, Authority: "EOC", Level: "commander"})
		must(t, err)
		return token
	}
	officer, source, id := enrol("officer"), enrol("source"), strings.Repeat("a", 32)
	store, operator := l.Networks["norvale"].URLs[0], l.Networks["norvale"].OperatorToken
	const fact = `"thing":"road/7","attribute":"status"`
	for _, c := range []struct{ token, path, body, want string }{
		{officer, "/v1/same", `{"say":"same","pairs":[["road/1","road/2"]]}`, `"same","road/1 road/2"`},
		{officer, "/v1/same", `{"say":"apart","pairs":[` + strings.Repeat(`["a/1","a/2"],`, 999) + `["a/1","a/2"]]}`, `"apart",` + strings.Repeat(`"a/1 a/2",`, 10) + `"and 990 more"`},
		{officer, "/v1/queue", `{"action":"take","entries":[{` + fact + `}]}`, `"take","road/7 status"`},
		{officer, "/v1/rulings/bulk", `{"dry_run":true,"rulings":[{` + fact + `}]}`, `"rule (dry run)","road/7 status"`},
		{officer, "/v1/rulings/bulk", `{"undo":true,"reason":"r","rulings":[{` + fact + `}]}`, `"undo","road/7 status"`},
		{officer, "/v1/acknowledgements", `{"seen":"s","reason":"r",` + fact + `}`, `"road/7 status"`},
		{officer, "/v1/held-back/release", `{"ids":["` + id + `"]}`, `"release","` + id + `"`},
		{source, "/v1/rulings", `{"value":"open","reason":"r",` + fact + `}`, `"road/7 status"`},
		{source, "/v1/observations", `{"boot":"b","observations":[{"seq":1,"value":"open","note":"n","ruling":{"weighed":["` + id + `"]},` + fact + `}]}`, `"road/7 status"`},
		{operator, "/v1/areas?name=West", `{"type":"Polygon","coordinates":[[[1,49],[4,49],[4,51],[1,49]]]}`, `"load","West"`},
		{operator, "/v1/areas/remove", `{"names":["West"]}`, `"remove","West"`},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, store+c.path, strings.NewReader(c.body))
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+c.token)
		answer, err := http.DefaultClient.Do(request)
		must(t, err)
		answer.Body.Close()
		route, _, _ := strings.Cut(c.path, "?")
		labtest.Await(t, "the line of "+c.path, func() bool {
			_, _, log := l.Get(store+"/v1/audit?kind=act", operator)
			return strings.Contains(string(log), `"route":"POST `+route+`","subjects":[`+c.want+"]")
		})
	}
}
