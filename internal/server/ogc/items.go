package ogc

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/tabular"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/query"
)

var world = []float64{-180, -90, 180, 90}

type featureCollection struct {
	Type           string            `json:"type"`
	NumberMatched  int64             `json:"numberMatched"`
	NumberReturned int               `json:"numberReturned"`
	Links          []link            `json:"links"`
	Freshness      answer.Freshness  `json:"entente"`
	Warnings       []string          `json:"warnings,omitempty"`
	Features       []json.RawMessage `json:"features"`
}

// idOf leaves the attribute out of a thing's id, which must not change when
// another of its facts comes to need attention.
func (c collection) idOf(k answer.Key) string {
	if c.perThing {
		k.Attribute = ""
	}
	return tabular.FeatureID(k)
}

func features(fresh answer.Freshness, token string) *tabular.Features {
	f := tabular.NewFeatures(fresh, token)
	f.EmptyPoints = true // a layer whose first geometries are null would draw nothing
	return f
}

// A page is some features of a collection.
type page struct {
	answer.Freshness
	ids      []string
	feature  func(i int, links []byte) []byte
	total    int64
	next     string
	warnings []string
}

func (c call) read(req query.ListRequest) (page, error) {
	if c.collection.layout != nil {
		return c.readRows(req)
	}
	token := c.timeToken(c.Context(), req.Stale)
	req.Mapped = !req.Unplaced
	list := c.reader.Facts
	if c.collection.perThing {
		// GDAL hands a filter on a column to the parameter of that name, so it must change no feature.
		list, req.Chosen = c.reader.Things, true
	}
	got, err := list(c.Context(), req)
	p, out := page{Freshness: got.Freshness, total: got.Total, next: got.Next, warnings: got.Warnings}, features(got.Freshness, token)
	for i := range got.Facts {
		if p.ids = append(p.ids, c.collection.idOf(got.Facts[i].Key)); req.Sort != 0 {
			got.Facts[i].Geometry = got.Facts[i].Geometry.Only(req.Sort)
		}
	}
	p.feature = func(i int, links []byte) []byte { return out.Append(nil, p.ids[i], &got.Facts[i], links) }
	return p, err
}

// items takes a plus sign for a space, as a form sends it, and where that finds nothing for itself, as GDAL sends it.
func items(c call) (any, error) {
	found, err := c.items()
	if err == nil && found.NumberReturned == 0 && strings.Contains(c.URL.RawQuery, "+") {
		c.Request = c.Clone(c.Context())
		c.URL.RawQuery = strings.ReplaceAll(c.URL.RawQuery, "+", "%2B")
		if literal, err := c.items(); err == nil && literal.NumberReturned > 0 || err != nil && !errors.Is(err, rpc.ErrRefused) {
			return literal, err
		}
	}
	return found, err
}

func (c call) items() (*featureCollection, error) {
	req, err := listRequest(c.collection, c.URL.Query())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", rpc.ErrRefused, err)
	}
	page, err := c.read(req)
	if err != nil {
		return nil, err
	}
	out := &featureCollection{
		Type: "FeatureCollection", NumberMatched: page.total, NumberReturned: len(page.ids), Freshness: page.Freshness, Warnings: page.warnings,
		Links: []link{{origin(c.Request) + c.URL.RequestURI(), "self", tabular.GeoJSONType}}, Features: []json.RawMessage{},
	}
	if q := c.URL.Query(); page.next != "" {
		q.Set("cursor", page.next)
		out.Links = append(out.Links, link{c.urlOf(c.collection) + "/items?" + q.Encode(), "next", tabular.GeoJSONType})
	}
	for i := range page.ids {
		out.Features = append(out.Features, page.feature(i, nil))
	}
	return out, nil
}

func item(c call) (any, error) {
	req, err := listRequest(c.collection, c.URL.Query())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", rpc.ErrRefused, err)
	}
	id := c.PathValue("featureId")
	key, ok := tabular.ParseFeatureID(id)
	if !ok || key.Thing == "" {
		return nil, notFound("feature", id)
	}
	req.Key, req.Limit = key, 1
	page, err := c.read(req)
	if err != nil {
		return nil, err
	}
	if len(page.ids) == 0 || page.ids[0] != id {
		missing := notFound("feature", id)
		missing.Freshness = &page.Freshness
		return nil, missing
	}
	parent := c.urlOf(c.collection)
	links, err := json.Marshal([]link{{parent + "/items/" + id, "self", tabular.GeoJSONType}, {parent, "collection", jsonType}})
	return json.RawMessage(page.feature(0, links)), err
}
