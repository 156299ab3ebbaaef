package store_test

import (
	"bytes"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/evidence"
)

// get returns the status and body of a store's answer to an operator.
func (n *network) get(m *machine, path string) (int, string) {
	n.Helper()
	req, err := http.NewRequestWithContext(n.Context(), http.MethodGet, "https://"+m.name+":2"+path, nil)
	n.must(err)
	req.Header.Set("Authorization", "Bearer "+n.operator.OperatorToken())
	resp, err := n.clients.RoundTrip(req)
	n.must(err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	n.must(err)
	return resp.StatusCode, string(body)
}

func TestNoRouteShowsAnOverdueAllClearAsClear(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		open, closed := a.report("crew", 2, "road/ford", "open"), a.report("crew", 2, "bridge/1", "closed")
		end, _ := record.UntilOf(a.now().Add(2 * time.Hour))
		open.Extra, closed.Extra = &record.Extra{Location: `{"type":"Point","coordinates":[1,2]}`}, &record.Extra{Cites: end.AddTo("")}
		a.save(open, closed)
		w.await(time.Minute, b.holds(counts{"norvale": 2}))
		isClear, isOverdue := regexp.MustCompile(`clear": ?true|,false,true,`), regexp.MustCompile(`overdue": ?true|Z,true`)
		expect := func(n *network, stale string, overdue bool) {
			for _, path := range []string{
				"/v1/fact?thing=road/ford&attribute=status", "/v1/thing?thing=road/ford", "/v1/facts?kind=road", "/v1/things?kind=road", "/v1/tile?z=0&x=0&y=0",
				"/v1/changes?limit=9", "/v1/export?format=csv&kind=road", "/v1/export?format=geojson&kind=road", "/v1/prov?thing=road/ford", "/ogc/collections/facts/items?kind=road",
			} {
				if status, body := n.get(n.stores[0], path+stale); status != http.StatusOK || isClear.MatchString(body) == overdue || isOverdue.MatchString(body) != overdue {
					w.Errorf("%s of %s, with overdue %t, gives %d: %.900s", path, n.name, overdue, status, body)
				}
			}
		}
		expect(a, "", false)
		expect(b, "", false)
		var early, late bytes.Buffer
		w.must(b.api().Evidence(w.Context(), &early, open.Thing))
		before, err := b.api().Changes(w.Context())
		w.must(err)

		a.stores[1].stop()
		a.stores[2].stop()
		w.leap(13 * time.Hour)
		expect(a, "&stale=true", true)
		expect(b, "", true)
		if f := b.fact(closed.Thing); !f.Hazard || !f.Overdue || !f.Due.Equal(*end.Time()) || !f.Inputs[0].Until.Equal(*end.Time()) || !strings.Contains(f.Sentence, "was due to end") {
			w.Errorf("the closure is %+v", f)
		}
		if after, err := b.api().Changes(w.Context(), client.Cursor(before.Cursor)); err != nil || len(after.Facts) != 2 || !after.Facts[0].Overdue || !after.Facts[1].Overdue {
			w.Errorf("a follower is sent %+v, %v", after, err)
		}
		w.must(b.api().Evidence(w.Context(), &late, open.Thing))
		for bundle, fresh := range map[*bytes.Buffer]bool{&early: true, &late: false} {
			if c, err := evidence.Verify(bundle.Bytes()); err != nil || c.Verdicts[0].Clear != fresh {
				w.Errorf("a bundle of when it was fresh (%t) gives %+v, %v", fresh, c, err)
			}
		}
		b.save(b.report("crew", 2, open.Thing, "open"), b.report("crew", 2, closed.Thing, "closed"))
		expect(b, "", false)
	})
}

// mayBeClearButForAge is for tests that forbid an all-clear. After all stores
// were down together every fact is overdue, which would hide a wrong verdict.
func mayBeClearButForAge(f *client.Fact) bool {
	return f.Clear || f.Overdue && !f.Hazard && f.Rank == 0
}
