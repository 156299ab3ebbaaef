package store_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/treaty"
)

// FuzzRequests sends one text as the query of each read, and another as the body of each report and ruling.
func FuzzRequests(f *testing.F) {
	const names = `"thing":"` + thing + `","attribute":"status"`
	f.Add("thing="+thing+"&attribute=status&limit=1", `{`+names+`,"value":"open","reason":"seen","dry_run":true}`)
	f.Add("bbox=-1,-2,3,4&kind=road,bridge&status=contested&text=b&cursor=AQ", `{"boot":"b","observations":[{"seq":1,`+names+`,"value":1.5,"cites":["x"]}]}`)
	f.Add("bbox=170,-2,-170,4&limit=10&datetime=2026-10-02T14:30:00Z/..", `{`+names+`,"withdrawn":true,"reason":"wrong"}`)
	f.Fuzz(func(t *testing.T, query, body string) {
		inWorld(t, func(w *world) {
			n := w.found("norvale", 1)
			w.boot()
			token := n.enrol(client.Enrolment{Name: "chief", Authority: "roads", Level: treaty.ExampleLevel(n.name, 4), Role: "officer"})
			n.save(n.report("crew", 2, thing, "closed"))
			for _, path := range []string{"/v1/observations", "/v1/rulings"} {
				n.callWithoutFault(token, http.MethodPost, path, strings.NewReader(body))
			}
			for _, path := range []string{"/v1/fact", "/v1/thing", "/v1/facts", "/v1/things", "/v1/contested", "/v1/history", "/v1/changes", "/v1/tile", "/ogc/collections/facts/items"} {
				n.callWithoutFault(token, http.MethodGet, path+"?"+query, nil)
			}
		})
	})
}

// FuzzOperatorsCalls sends one text as the body of each of an operator's calls, but that which adds a webhook.
func FuzzOperatorsCalls(f *testing.F) {
	f.Add(`{"name":"crew","authority":"roads","level":"officer","role":"source"}`)
	f.Add(`{"sources":[{"name":"desk","role":"reader"}]}`)
	f.Add(`{"name":"crew"}`)
	f.Add(`{"documents":["AQ=="]}`)
	f.Add(`{"ids":["00000000000000000000000000000000"]}`)
	f.Add(`{"treaty":"format = 1","limit":1}`)
	f.Fuzz(func(t *testing.T, body string) {
		inWorld(t, func(w *world) {
			n := w.found("norvale", 1)
			w.boot()
			for _, path := range []string{
				"sources", "sources/bulk", "codes", "codes/redeem", "documents", "preview", "held-back/release",
				"webhooks/remove", "restore", "carry", "loss/accept", "retirements", "revocations",
			} {
				n.callWithoutFault(n.operator.OperatorToken(), http.MethodPost, "/v1/"+path, strings.NewReader(body))
			}
		})
	})
}

// callWithoutFault calls the first store, which may refuse but not fail.
func (n *network) callWithoutFault(token, method, path string, body io.Reader) {
	ctx, cancel := context.WithTimeout(n.Context(), time.Minute)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, "https://"+n.stores[0].name+":2"+path, body)
	if err != nil {
		return // no client could send it
	}
	req.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
	resp, err := n.clients.RoundTrip(req)
	n.must(err)
	defer resp.Body.Close()
	if answer, _ := io.ReadAll(resp.Body); resp.StatusCode >= http.StatusInternalServerError {
		n.Fatalf("%s: %d %s", path, resp.StatusCode, answer)
	}
}
