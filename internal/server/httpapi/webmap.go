package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/tabular"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/query"
)

// A web map keeps its token in its address, where every viewer can read it. So that token opens only this route, and this
// route takes no other. It is made from a shareable export, without the counts and warnings that speak of home-only reports.

const webMapRoute = "GET /v1/map"

var webMaps = Access{Roles: []string{trust.RoleMap}}.Reading(Refuses)

type webMapQuery struct {
	Token string    `query:"token" doc:"The token, if it is not sent as a header."`
	Layer string    `query:"layer" enum:"points,lines,areas" default:"points" doc:"Every thing that has a place is among the points."`
	Kind  string    `query:"kind" doc:"Any of these kinds, with commas between."`
	BBox  []float64 `query:"bbox" doc:"West, south, east and north, in degrees."`
}

func (s *Server) routeWebMap() {
	routeStream(s, webMapRoute, webMaps, "Stream a layer of shareable things, for a web map", s.webMap, tabular.GeoJSONType)
}

// tokenInAddress returns the token that a web map sends.
func tokenInAddress(r *http.Request) string {
	if r.Pattern != webMapRoute {
		return ""
	}
	return r.URL.Query().Get("token")
}

func (s *Server) webMap(ctx context.Context, out *stream, in *webMapQuery) error {
	layer := mapLayer{w: out, sort: map[string]geometry.Sort{"lines": geometry.Lines, "areas": geometry.Areas}[in.Layer], terms: s.Board.State().Treaty()}
	err := s.reader.Export(ctx, query.ExportRequest{Filter: query.Filter{Kind: in.Kind, BBox: in.BBox}, Shareable: true},
		func(f answer.Freshness, _ []string) {
			fresh, _ := json.Marshal(f) // plain data always encodes
			layer.pending = fmt.Appendf(nil, `{"type":"FeatureCollection","entente":%s,"features":[`, fresh)
		},
		func(page answer.Page) error { return layer.add(page.Facts) })
	if err != nil {
		return err
	}
	layer.endThing()
	_, err = out.Write(append(layer.pending, "\n]}\n"...))
	return err
}

// A mapLayer writes one feature for each thing, since an all-clear must not be drawn over a hazard. A thing's facts come together.
type mapLayer struct {
	w     io.Writer
	sort  geometry.Sort // zero for points
	terms *treaty.Treaty

	chosen  answer.Summary
	name    string
	pending []byte
	gap     string
}

func (l *mapLayer) add(facts []answer.Summary) error {
	for i := range facts {
		f := &facts[i]
		if f.Thing != l.chosen.Thing {
			l.endThing()
			l.chosen, l.name = *f, ""
		} else if l.danger(f) > l.danger(&l.chosen) {
			l.chosen = *f
		}
		if f.Attribute == "name" {
			l.name = f.Value.Text
		}
	}
	_, err := l.w.Write(l.pending)
	l.pending = l.pending[:0]
	return err
}

// danger orders a thing's facts. Whatever leaves room for a hazard comes above an all-clear.
func (l *mapLayer) danger(f *answer.Summary) int {
	rule := new(treaty.Rule)
	if l.terms != nil {
		rule = l.terms.Rule(record.KindOf(f.Thing), f.Attribute)
	}
	switch {
	case f.Hazard:
		return 4
	case f.Clear:
		return 2
	case f.Rank > 0, f.Unlisted, rule.Graded() && (!rule.Numeric || f.Overdue || f.Partial || f.Status != "settled"):
		return 3
	case f.Attribute != "name":
		return 1
	}
	return 0
}

func (l *mapLayer) endThing() {
	f := &l.chosen
	if f.Position == nil {
		return
	}
	var place any = map[string]any{"type": "Point", "coordinates": [2]float64{f.Position.Lon, f.Position.Lat}}
	if l.sort != 0 {
		parts := f.Geometry.Only(l.sort)
		if place = parts; parts == "" {
			return
		}
	}
	safety, value := "not clear", ""
	if f.Hazard {
		safety = "hazard"
	} else if f.Clear {
		safety = "clear"
	}
	if f.Value != (record.Value{}) {
		value = f.Value.String()
	}
	// All are text, since ArcGIS drops a column that is boolean, or null in the first features.
	feature, _ := json.Marshal(map[string]any{"type": "Feature", "geometry": place, "properties": map[string]string{ // its numbers are all finite
		"thing": f.Thing, "name": cmp.Or(l.name, f.Thing), "safety": safety, "attribute": f.Attribute, "value": value, "status": f.Status, "authority": f.Authority, "network": f.Network,
	}})
	l.pending, l.gap = fmt.Appendf(l.pending, "%s\n%s", l.gap, feature), ","
}
