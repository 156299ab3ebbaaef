package httpapi_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestAWebMapsTokenReadsOnlyShareableLayers(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	home := l.Networks["norvale"]
	s := site{l, l.Operator("norvale"), home.URLs[0], home.OperatorToken, home.Levels[len(home.Levels)-1]}
	token, err := s.operator.Enrol(t.Context(), client.Enrolment{Name: "public", Role: "map"})
	must(t, err)
	const point, line, area = `{"type":"Point","coordinates":[10,60]}`, `{"type":"LineString","coordinates":[[10,60],[10.1,60]]}`,
		`{"type":"Polygon","coordinates":[[[10,60],[10.1,60],[10,60.1],[10,60]]]}`
	var rows []string
	for i, r := range [][4]string{
		{"bridge/1", "status", `"open"`, point}, {"bridge/1", "name", `"Mill Bridge"`},
		{"road/1", "status", `"open"`, line}, {"road/1", "water_depth_cm", "90"},
		{"road/2", "status", `"open"`, line}, {"road/2", "surface", `"gone"`},
		{"zone/1", "status", `"closed"`, area}, {"road/3", "status", `"closed"`},
		{"road/4", "status", `"open"`, point}, {"road/4", "event_status", `"active"`},
		{"road/5", "status", `"open"`, point}, {"road/5", "water_depth_cm", "2"}, {"road/5", "water_depth_cm", "90", `null,"home_only":true`},
		{"road/6", "water_depth_cm", "90", point}, {"road/6", "status", `"closed"`, `null,"home_only":true`},
		{"road/Seven", "status", `"open"`, point}, {"road/seven", "water_depth_cm", "80"},
		{"depot/secret", "status", `"closed"`, point + `,"home_only":true`},
		{"zone/1", "name", `"secret"`, `null,"home_only":true`}, {"road/3", "name", `"Far Road"`, point + `,"home_only":true`},
	} {
		if r[3] == "" {
			r[3] = "null"
		}
		rows = append(rows, fmt.Sprintf(`{"seq":%d,"thing":%q,"attribute":%q,"value":%s,"location":%s}`, i+1, r[0], r[1], r[2], r[3]))
	}
	if status, text := s.call(t, "POST /v1/observations", s.source(t, "secret-crew"), `{"boot":"b","exact_names":true,"observations":[`+strings.Join(rows, ",")+`]}`); status != http.StatusOK || strings.Contains(text, `"error"`) {
		t.Fatal(status, text)
	}

	for query, want := range map[string]map[string]string{
		"": {"Mill Bridge": "Point clear", "road/1": "Point hazard", "road/2": "Point not clear", "zone/1": "Point hazard",
			"road/4": "Point not clear", "road/5": "Point not clear", "road/6": "Point hazard", "road/Seven": "Point not clear"},
		"layer=lines": {"road/1": "MultiLineString hazard", "road/2": "MultiLineString not clear"},
		"layer=areas": {"zone/1": "MultiPolygon hazard"},
		"kind=depot":  {},
	} {
		status, text := s.call(t, "GET /v1/map?token="+token+"&"+query, "", "")
		var layer struct {
			Features []struct {
				Geometry   struct{ Type string }
				Properties map[string]string
			}
		}
		must(t, json.Unmarshal([]byte(text), &layer))
		got := map[string]string{}
		for _, f := range layer.Features {
			got[f.Properties["name"]] += f.Geometry.Type + " " + f.Properties["safety"]
		}
		if status != http.StatusOK || !maps.Equal(got, want) || strings.Contains(text, "secret") {
			t.Errorf("%q gives %d: %s", query, status, text)
		}
	}
	for kind, warns := range map[string]bool{"roads": true, "depot": true, "Road,bridge": false} {
		if _, text := s.call(t, "GET /v1/map?token="+token+"&kind="+kind, "", ""); !json.Valid([]byte(text)) || strings.Contains(text, "no thing on this layer has the kind") != warns {
			t.Errorf("the kind %s gives %s", kind, text)
		}
	}
	headers := func(kind string) string {
		resp, err := http.Get(s.url + "/v1/map?token=" + token + "&kind=" + kind)
		must(t, err)
		must(t, resp.Body.Close())
		resp.Header.Del("Date")
		return fmt.Sprint(resp.Header)
	}
	if held, unheard := headers("depot"), headers("wharf"); held != unheard {
		t.Errorf("a kind that is held only at home gives %s, and one that is not held %s", held, unheard)
	}

	_, text := s.call(t, "GET /v1/openapi.json", "", "")
	var described struct {
		Paths map[string]map[string]struct{ Security []any }
	}
	must(t, json.Unmarshal([]byte(text), &described))
	refused := map[string]int{"GET /ogc/collections": http.StatusForbidden}
	for path, methods := range described.Paths {
		for method, op := range methods {
			if op.Security != nil && path != "/v1/map" {
				refused[strings.ToUpper(method)+" "+path] = http.StatusForbidden
			}
		}
	}
	refused["GET /v1/map?token="+s.token] = http.StatusForbidden // so that no token which reads more is put in an address
	for request, want := range refused {
		if status, _ := s.call(t, request, token, "{}"); status != want {
			t.Errorf("%.40s gives %d", request, status)
		}
	}
	if status, _ := s.call(t, "GET /v1/export?token="+s.token, "", ""); status != http.StatusUnauthorized {
		t.Errorf("an export takes a token in its address: %d", status)
	}
	_, err = s.operator.Retire(t.Context(), "public")
	must(t, err)
	if status, _ := s.call(t, "GET /v1/map?token="+token, "", ""); status != http.StatusUnauthorized {
		t.Errorf("a retired token gives %d", status)
	}
}
