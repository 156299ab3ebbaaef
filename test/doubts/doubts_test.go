// Package doubts_test reads through every route, under each reason not to trust an answer.
package doubts_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/service/evidence"
	"example.org/entente/internal/service/incident"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/labtest"
)

// A way is one call of a route. THING stands for the thing that is read.
type way struct {
	route, query string
	shows        shows
}

type shows int

const (
	labels    shows = iota // and no verdict
	verdicts               // as home has them
	queue                  // only those that are queued
	shareable              // nothing home-only
	notice                 // only those that are queued, and nothing home-only
)

var ways = []way{
	{"/v1/fact", "thing=THING&attribute=status", verdicts},
	{"/v1/thing", "thing=THING", verdicts},
	{"/v1/facts", "", verdicts},
	{"/v1/things", "", verdicts},
	{"/v1/contested", "", queue},
	{"/v1/queue", "", queue},
	{"/v1/changes", "", verdicts},
	{"/v1/tile", "z=0&x=0&y=0", verdicts},
	{"/v1/export", "format=csv&home_only=true", verdicts},
	{"/v1/export", "format=geojson&home_only=true", verdicts},
	{"/v1/export", "format=csv&shareable=true", shareable},
	{"/v1/export", "format=geojson&shareable=true", shareable},
	{"/v1/export", "format=csv&value=nothing", labels},
	{"/v1/evidence", "thing=THING&home_only=true", verdicts},
	{"/v1/evidence", "thing=THING", shareable},
	{"/v1/prov", "thing=THING&home_only=true", verdicts},
	{"/v1/prov", "thing=THING", shareable},
	{webhook, "home_only", queue},
	{webhook, "", notice},
	{"/ogc/collections/facts/items", "", verdicts},
	{"/ogc/collections/things/items", "", verdicts},
	{"/ogc/collections/markers/items", "", verdicts},
	{"/ogc/collections/shapes/items", "", verdicts},
	{"/ogc/collections/lines/items", "", verdicts},
	{"/ogc/collections/areas/items", "", verdicts},
	{"/ogc/collections/numbers/items", "", labels},
	{"/v1/status", "", labels},
	{"/v1/totals", "", labels},
	{"/v1/sitrep", "", labels},
	{"/v1/same", "", labels},
	{"/v1/merges", "", labels},
	{"/v1/history", "thing=THING&attribute=status", labels},
	{"/v1/observations", "thing=THING", labels},
	{"/v1/record", "from=2020-01-01T00:00:00Z&to=2100-01-01T00:00:00Z", labels},
	{"/v1/arrivals", "from=2020-01-01T00:00:00Z", labels},
	{"/v1/fact", "thing=bridge/unreported&attribute=status", labels},
	{"/v1/thing", "thing=bridge/unreported", labels},
	{"/v1/evidence", "thing=bridge/unreported", labels},
	{"/ogc/collections/facts/items/eA.eA", "", labels},
}

// These are open to readers, and say nothing of things.
var factless = []string{
	"/v1/alarms", "/v1/areas", "/v1/clocks", "/v1/crossings", "/v1/health", "/v1/links", "/v1/me", "/v1/partitions", "/v1/stores", "/v1/time",
	"/v1/feeds", "/v1/places", "/v1/sharing", "/v1/treaties", "/v1/treaty", "/v1/vocabulary",
}

type object = map[string]any

// A reply is the bytes of an answer, and every object in it, whatever its format.
type reply struct {
	warning string
	status  int
	text    string
	objects []object
}

func (r *reply) add(v any) {
	switch v := v.(type) {
	case object:
		plain := object{}
		for name, member := range v {
			plain[strings.TrimPrefix(name, "entente:")] = member
			r.add(member)
		}
		r.objects = append(r.objects, plain)
	case []any:
		for _, member := range v {
			r.add(member)
		}
	}
}

func (r *reply) addJSON(text []byte) {
	for all := json.NewDecoder(bytes.NewReader(text)); all.More(); {
		var v any
		if all.Decode(&v) != nil {
			return
		}
		r.add(v)
	}
}

func isSet(v any) bool {
	return !slices.Contains([]string{"<nil>", "", "false", "0"}, fmt.Sprint(v))
}

func (r *reply) says(label string) bool {
	return slices.ContainsFunc(r.objects, func(o object) bool { return isSet(o[label]) })
}

// verdict returns nil if the reply has none on a thing.
func (r *reply) verdict(thing string) object {
	for _, o := range r.objects {
		if o["thing"] == thing && o["status"] != nil {
			return o
		}
	}
	return nil
}

type site struct {
	labtest.Lab
	t *testing.T
}

func (s site) read(w way, thing, more string) (r reply) {
	s.t.Helper()
	if w.route == webhook {
		return s.firstNotice(w.query != "")
	}
	home := s.Networks["norvale"]
	req, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, home.URLs[0]+w.route+"?"+strings.ReplaceAll(w.query, "THING", thing)+more, nil)
	s.must(err)
	req.Header.Set("Authorization", "Bearer "+home.OperatorToken)
	resp, err := http.DefaultClient.Do(req)
	s.must(err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	s.must(err)
	label := resp.Header.Get(answer.FreshnessHeader)
	r.status, r.text, r.warning = resp.StatusCode, string(body), resp.Header.Get(answer.WarningHeader)
	switch {
	case strings.HasPrefix(resp.Header.Get("Content-Type"), "text/csv"):
		rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(r.text, "\uFEFF"))).ReadAll()
		s.must(err)
		for _, row := range rows[1:] {
			o := object{}
			for i, name := range rows[0] {
				o[name] = row[i]
			}
			r.add(o)
			label = "" // a file is handed on without its headers
		}
	case w.route == "/v1/record" && r.status == http.StatusOK:
		proven, err := incident.Open(strings.NewReader(r.text), int64(len(body)))
		s.must(err)
		body, err = json.Marshal(proven.Freshness)
		s.must(err)
		r.text = string(body)
		r.addJSON(body)
	case w.route == "/v1/evidence" && r.status == http.StatusOK:
		proven, err := evidence.Verify(body)
		s.must(err)
		body, err = json.Marshal([]any{proven.Verdicts, proven.Freshness, proven.Omission})
		s.must(err)
		fallthrough
	default:
		r.addJSON(body)
	}
	r.addJSON([]byte(label))
	r.text += label
	return r
}

func (s site) must(err error) {
	if s.t.Helper(); err != nil {
		s.t.Fatal(err)
	}
}

func placed(thing, value string) client.Observation {
	const everySort = `{"type":"GeometryCollection","geometries":[{"type":"LineString","coordinates":[[6,6],[7,7]]},{"type":"Polygon","coordinates":[[[1,1],[2,1],[2,2],[1,1]]]}]}`
	return client.Observation{Thing: thing, Value: client.Text(value), Location: []byte(everySort)}
}

func (s site) checkThatNoRouteIsLeftOut() {
	var routes []string
	var api struct {
		Paths map[string]struct{ Get struct{ Description string } }
	}
	s.must(json.Unmarshal([]byte(s.read(way{route: "/v1/openapi.json"}, "", "").text), &api))
	for _, route := range slices.Sorted(maps.Keys(api.Paths)) {
		if strings.Contains(api.Paths[route].Get.Description, "reader") && !slices.Contains(factless, route) {
			routes = append(routes, route)
		}
	}
	for _, o := range s.read(way{route: "/ogc/collections"}, "", "").objects {
		if o["itemType"] != nil {
			routes = append(routes, fmt.Sprint("/ogc/collections/", o["id"], "/items"))
		}
	}
	for _, route := range routes {
		if route != mergeChanges && !slices.ContainsFunc(ways, func(w way) bool { return w.route == route }) {
			s.t.Errorf("%s is in neither ways nor factless", route)
		}
	}
	if !slices.Contains(routes, "/v1/fact") || !slices.Contains(routes, "/ogc/collections/facts/items") {
		s.t.Errorf("only these routes were found: %q", routes)
	}
}

func TestEveryRouteTellsOfTwins(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale"), t}
	s.checkThatNoRouteIsLeftOut()
	secret := placed("bridge/SECRET", "closed")
	secret.HomeOnly = true
	s.Reporter("norvale", "crew", "Roads").Say(placed("bridge/1", "open"), placed("bridge/A7", "open"), placed("bridge/a7", "closed"), placed("bridge/secret", "open"), secret)
	for _, w := range ways {
		if w.shows == labels {
			continue
		}
		r := s.read(w, "bridge/1", "")
		if v := r.verdict("bridge/1"); isSet(v["clear"]) == (w.shows == queue || w.shows == notice) || isSet(v["rank"]) {
			t.Errorf("%v shows a bridge with no twin as %v", w, v)
		}
		r = s.read(w, "bridge/A7", "")
		if v := r.verdict("bridge/A7"); isSet(v["clear"]) || fmt.Sprint(v["rank"]) != "6001" {
			t.Errorf("%v shows the twin of a closure as %v", w, v)
		}
		r = s.read(w, "bridge/secret", "")
		switch v := r.verdict("bridge/secret"); {
		case w.shows == notice:
			if v != nil || strings.Contains(r.text, "SECRET") || !r.says("withheld") {
				t.Errorf("%v gives a home-only twin away, or hides that a case waits: %s", w, r.text)
			}
		case w.shows != shareable && (isSet(v["clear"]) || !isSet(v["rank"]) || !isSet(v["home_only"])):
			t.Errorf("%v shows the twin of a home-only closure as %v", w, v)
		case w.shows == shareable && (strings.Contains(r.text, "SECRET") || r.says("shown_otherwise") || v != nil && !strings.Contains(r.warning, "another verdict")):
			t.Errorf("%v gives a home-only twin away, or hides that it counts at home: %s", w, r.text)
		}
	}
}

func TestAFileForAbroadHeedsATwinThatAlsoHasHomeOnlyReports(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale"), t}
	confirms, ends := placed("bridge/A1", "closed"), placed("bridge/A2", "open")
	confirms.HomeOnly, ends.HomeOnly = true, true
	crew := s.Reporter("norvale", "crew", "Roads")
	crew.Say(placed("bridge/a1", "open"), placed("bridge/a2", "open"), placed("bridge/A1", "closed"), placed("bridge/A2", "closed"))
	crew.Say(confirms, ends)
	for _, w := range ways {
		for _, thing := range []string{"bridge/a1", "bridge/a2"} {
			if w.shows != shareable {
				continue
			}
			r := s.read(w, thing, "")
			if v := r.verdict(thing); isSet(v["clear"]) || !isSet(v["rank"]) {
				t.Errorf("%v shows the twin of a shareable closure as %v", w, v)
			}
		}
	}
}

func TestEveryRouteTellsOfImportsAndOfBeingStale(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 3, 1, "norvale", "tessaly"), t}
	s.Reporter("norvale", "crew", "Roads").Say(placed("bridge/1", "open"))
	s.dispute("norvale")
	s.Settle()
	for _, w := range ways {
		if r := s.read(w, "bridge/1", "&stale=true"); r.says("stale") || !strings.Contains(r.text, "tessaly") || !r.says("imports") && !r.says("link/tessaly") {
			t.Errorf("%v is stale, or has no import point: %s", w, r.text)
		}
	}
	s.Do("kill", "norvale-store-2")
	s.Do("kill", "norvale-store-3")
	for _, w := range ways {
		if w.route == webhook {
			continue // nothing is sent with no majority
		}
		if r := s.read(w, "bridge/1", "&stale=true"); !r.says("stale") {
			t.Errorf("%v does not say that it is stale: %d %s", w, r.status, r.text)
		}
	}
}

func TestEveryRouteTellsOfALoss(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale"), t}
	s.Reporter("norvale", "crew", "Roads").Say(placed("bridge/1", "closed"))
	s.Do("kill", "norvale-store-1")
	s.must(os.RemoveAll(s.Select("norvale", lab.Store)[0].Dir))
	s.Do("start", "norvale-store-1")
	labtest.Await(t, "the loss to be accepted", func() bool { return s.Operator("norvale").AcceptLoss(t.Context()) == nil })
	s.Reporter("norvale", "second crew", "Roads").Say(placed("bridge/1", "open"))
	s.dispute("norvale")
	for _, w := range ways {
		if r := s.read(w, "bridge/1", ""); !r.says("loss") {
			t.Errorf("%v does not tell of the loss: %d %s", w, r.status, r.text)
		}
	}
}

func TestACutOffStoreWithholdsOnlyWhatIsHomeOnly(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 3, 1, "norvale"), t}
	reports := []client.Observation{placed("shelter/1", "closed")}
	reports[0].HomeOnly = true
	for i := range query.MaxTileThings {
		reports = append(reports, placed(fmt.Sprint("road/", i), "closed"))
	}
	s.Reporter("norvale", "crew", "Roads").Say(reports...)
	s.Settle()
	for _, store := range s.Select("norvale", lab.Store) {
		s.Do("kill", store.Name)
	}
	s.Do("start", "norvale-store-1")
	status := func(route, query string) int {
		return s.read(way{route: route, query: query}, "", "&stale=true").status
	}
	labtest.Await(t, "stale reads", func() bool { return status("/v1/thing", "thing=road/1") == http.StatusOK })
	for filter, want := range map[string]int{"kind=road,bridge": http.StatusOK, "kind=road,shelter": http.StatusServiceUnavailable} {
		for route, query := range map[string]string{"/v1/facts": "limit=10000&", "/v1/export": "shareable=true&", "/v1/tile": "z=0&x=0&y=0&"} {
			if got := status(route, query+filter); got != want {
				t.Errorf("%s?%s got %d, want %d", route, filter, got, want)
			}
		}
	}
}

func TestOtherLanguagesCanReadWhatQualifiesAnAnswer(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale", "tessaly"), t}
	var api struct {
		Components struct {
			Schemas map[string]struct {
				Properties object
				Required   []string
			}
		}
	}
	s.must(json.Unmarshal([]byte(s.read(way{route: "/v1/openapi.json"}, "", "").text), &api))
	missing, schema := s.read(way{route: "/v1/thing", query: "thing=bridge/1"}, "", "").objects, api.Components.Schemas["Problem"]
	for name := range missing[len(missing)-1] {
		if schema.Properties[name] == nil || slices.Contains(schema.Required, "imports") {
			t.Errorf("a 404 has %s, and its schema is %v", name, schema)
		}
	}
	var crossings reply
	labtest.Await(t, "a crossing", func() bool {
		crossings = s.read(way{route: "/v1/crossings"}, "", "")
		return crossings.says("Era")
	})
	if slices.ContainsFunc(crossings.objects, func(o object) bool { _, rounded := o["Era"].(float64); return rounded }) {
		t.Errorf("an era is a number: %s", crossings.text)
	}
	if r := s.read(way{route: "/v1/arrivals", query: "from=9999-12-31T23:59:59Z"}, "", ""); r.status != http.StatusBadRequest {
		t.Errorf("the last second of all got %d", r.status)
	}
}
