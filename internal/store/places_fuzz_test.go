package store_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/treaty"
)

// oddities makes the JSON of things that are legal or nearly so, and near some limit.
type oddities struct{ *rand.Rand }

func (o oddities) oneOf(texts ...string) string { return texts[o.IntN(len(texts))] }

func (o oddities) list(least, most int, item func() string) string {
	items := make([]string, least+o.IntN(most-least+1))
	for i := range items {
		items[i] = item()
	}
	return strings.Join(items, ",")
}

func (o oddities) position() string {
	if o.IntN(8) == 0 {
		return "[" + o.oneOf("-180", "180", "179.9999999", "0", "1e-300") + "," + o.oneOf("-90", "90", "0", "-0.0", "85.06") + "]"
	}
	return fmt.Sprintf("[%g,%g]", 9+float64(o.IntN(9))/4, 49+float64(o.IntN(9))/4)
}

func (o oddities) ring() string {
	first := o.position()
	return "[" + first + "," + o.list(2, []int{3, 8, 200}[o.IntN(3)], o.position) + "," + first + "]"
}

func (o oddities) polygon() string { return "[" + o.list(1, 3, o.ring) + "]" }

func (o oddities) area() string {
	return o.oneOf(`{"type":"Polygon","coordinates":`+o.polygon()+"}", `{"type":"MultiPolygon","coordinates":[`+o.list(1, 3, o.polygon)+"]}")
}

func (o oddities) shape() string {
	return o.oneOf(o.area(), `{"type":"Point","coordinates":`+o.position()+"}", `{"type":"LineString","coordinates":`+o.ring()+"}",
		`{"type":"MultiPoint","coordinates":`+o.ring()+"}", `{"type":"GeometryCollection","geometries":[`+o.area()+"]}")
}

func (o oddities) thing() string {
	return o.oneOf("road/1", "road/01", "Road/1", "road/a", "road/A", "road/İ", "shelter/1", "shelter/2", "road/1,2", "1")
}

func (o oddities) report() string {
	return fmt.Sprintf(`{"seq":%d,"thing":%q,"attribute":%q,"value":%s%s%s}`, 1+o.IntN(1000), o.thing(), o.oneOf("status", "status", "Status", "free_beds", "name"),
		o.oneOf(`"open"`, `"closed"`, `"closed"`, `"<b>"`, "null", "true", "7", "-1e300", "9e307", "1e-300"), o.oneOf("", `,"location":`+o.shape(), `,"location":`+o.shape()),
		o.oneOf("", "", `,"home_only":true`, `,"until":"9999-12-31T23:59:59Z"`, `,"until":"1970-01-01T00:00:00Z"`, `,"bulletin":"dot:roads@1"`))
}

// FuzzWhatIsSavedCanBeRead saves areas, places, links and assignments that a seed makes, and then puts a filter to every read that uses them.
func FuzzWhatIsSavedCanBeRead(f *testing.F) {
	for seed, filter := range []string{"", "area=a0,a1", "bbox=170,-90,-170,90", "bbox=9,49,10,50&text=1", "kind=road&area=a2", "thing=road/1,road/a"} {
		f.Add(uint64(seed), filter)
	}
	f.Fuzz(func(t *testing.T, seed uint64, filter string) {
		inWorld(t, func(w *world) {
			n, o := w.found("norvale", 1), oddities{rand.New(rand.NewPCG(seed, 57))}
			w.boot()
			post := func(token, path, body string) {
				n.callWithoutFault(token, http.MethodPost, path, strings.NewReader(body))
			}
			for i := range 4 {
				post(n.operator.OperatorToken(), fmt.Sprint("/v1/areas?name=a", i), o.area())
			}
			var officer string
			for i := range 2 {
				officer = n.enrol(client.Enrolment{Name: fmt.Sprint("chief-", i), Authority: fmt.Sprint("agency-", i), Level: treaty.ExampleLevel(n.name, 4), Role: "officer"})
				post(officer, "/v1/observations", `{"boot":"b","exact_names":true,"observations":[`+o.list(20, 20, o.report)+"]}")
				post(officer, "/v1/same", fmt.Sprintf(`{"say":%q,"pairs":[%s]}`, o.oneOf("same", "same", "apart", "undo"), o.list(1, 3, func() string { return fmt.Sprintf("[%q,%q]", o.thing(), o.thing()) })))
			}
			if n.status().Facts == 0 {
				w.Fatal("nothing was saved")
			}
			entries := o.list(1, 4, func() string { return fmt.Sprintf(`{"thing":%q,"attribute":"status"}`, o.thing()) })
			post(officer, "/v1/queue", `{"action":"take","entries":[`+entries+"]}")
			post(officer, "/v1/rulings/bulk", `{"dry_run":true,"rulings":[`+entries+"]}")
			time.Sleep(time.Minute)
			past, one := "known_at="+n.now().Add(-time.Second).UTC().Format(time.RFC3339), "thing="+url.QueryEscape(o.thing())
			for _, read := range []string{
				"/v1/facts?", "/v1/things?", "/v1/queue?", "/v1/changes?", "/v1/sitrep?", "/v1/places?", "/v1/same?", "/v1/areas?", "/v1/totals?by=area,kind&sum=free_beds&",
				"/v1/tile?z=0&x=0&y=0&", "/v1/tile?z=5&x=16&y=10&", "/v1/export?format=geojson&", "/v1/export?format=csv&" + past + "&", "/v1/thing?" + one + "&" + past + "&",
				"/v1/evidence?" + one + "&", "/v1/history?" + one + "&", "/ogc/collections?", "/ogc/collections/road/items?", "/ogc/collections/facts/items?",
			} {
				n.callWithoutFault(officer, http.MethodGet, read+filter, nil)
			}
		})
	})
}
