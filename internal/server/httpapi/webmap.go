package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/tabular"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/storage/picture"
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
	layer := mapLayer{sort: map[string]geometry.Sort{"lines": geometry.Lines, "areas": geometry.Areas}[in.Layer], unmet: picture.Items(in.Kind)}
	err := s.reader.ShareableThings(ctx, query.Filter{Kind: in.Kind, BBox: in.BBox},
		func(f answer.Freshness) {
			fresh, _ := json.Marshal(f) // plain data always encodes
			layer.pending = fmt.Appendf(nil, `{"type":"FeatureCollection","entente":%s,"features":[`, fresh)
		},
		func(page answer.Page) error {
			for i := range page.Facts {
				layer.add(&page.Facts[i])
			}
			_, err := out.Write(layer.pending)
			layer.pending = layer.pending[:0]
			return err
		})
	if err != nil {
		return err
	}
	// These rest only on what the layer shows, so a kind that is held only at home gives the same as one that is misspelt.
	var warnings []string
	for _, kind := range layer.unmet {
		warnings = append(warnings, fmt.Sprintf("kind: no thing on this layer has the kind %.100q", kind))
	}
	if len(warnings) == 0 {
		_, err = out.Write(append(layer.pending, "\n]}\n"...))
		return err
	}
	said, _ := json.Marshal(warnings) // text always encodes
	_, err = out.Write(fmt.Appendf(layer.pending, "\n],\"warnings\":%s}\n", said))
	return err
}

// A mapLayer has one feature for each thing, since an all-clear must not be drawn over a hazard.
type mapLayer struct {
	sort  geometry.Sort // zero for points
	unmet []string      // the kinds that were asked for, and that no feature has had

	pending []byte
	gap     string
}

func (l *mapLayer) add(f *answer.Summary) {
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
	l.unmet = slices.DeleteFunc(l.unmet, func(kind string) bool { return record.FoldName(kind) == record.FoldName(record.KindOf(f.Thing)) })
	value := ""
	if f.Value != (record.Value{}) {
		value = f.Value.String()
	}
	// All are text, since ArcGIS drops a column that is boolean, or null in the first features.
	feature, _ := json.Marshal(map[string]any{"type": "Feature", "geometry": place, "properties": map[string]string{ // its numbers are all finite
		"thing": f.Thing, "name": cmp.Or(f.Name, f.Thing), "safety": tabular.Safety(f), "attribute": f.Attribute, "value": value, "status": f.Status, "authority": f.Authority, "network": f.Network,
	}})
	l.pending, l.gap = fmt.Appendf(l.pending, "%s\n%s", l.gap, feature), ","
}
