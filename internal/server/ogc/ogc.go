// Package ogc serves the picture as OGC API - Features - Part 1: Core
// (OGC 17-069r4), in GeoJSON, so that a GIS program can open it as a layer.
package ogc

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"golang.org/x/sync/semaphore"

	"example.org/entente/internal/format/tabular"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/server/httpapi"
	"example.org/entente/internal/service/query"
)

const (
	root        = "/ogc"
	jsonType    = "application/json"
	schemaType  = "application/schema+json"
	openAPIType = "application/vnd.oai.openapi+json;version=3.0"
	crs84       = "http://www.opengis.net/def/crs/OGC/1.3/CRS84"
)

// A collection is one layer.
type collection struct {
	id, title, description string
	perThing               bool              // it has one feature for each thing, not for each fact
	asks                   query.ListRequest // what it adds to every request

	// The layer of one kind of thing has these.
	kind   string
	layout *tabular.Layout
}

// QGIS and ArcGIS take a layer's type of geometry from its first few features, and silently
// drop any other type. So every layer has one type, but for shapes, which is for other programs.
var collections = []collection{
	{id: "facts", title: "Facts", description: "Every attribute of every thing, with its verdict, as a point. That is empty if the thing has no place.",
		asks: query.ListRequest{Unplaced: true}}, // the standard has bbox match a feature with no geometry
	{id: "things", title: "Things", description: "Each thing that has a place, as a point, with the fact that tells most of danger.", perThing: true},
	{id: "markers", title: "Things as points", description: "The same as things.", perThing: true},
	{id: "lines", title: "Lines", description: "The things that are lines, such as roads.", perThing: true, asks: query.ListRequest{Shapes: true, Sort: geometry.Lines}},
	{id: "areas", title: "Areas", description: "The things that are areas.", perThing: true, asks: query.ListRequest{Shapes: true, Sort: geometry.Areas}},
	{id: "shapes", title: "Mixed shapes (not for QGIS or ArcGIS)", description: "Things, each in its own shape. A program that draws one type of geometry in a layer drops the rest.",
		perThing: true, asks: query.ListRequest{Shapes: true}},
	{id: "numbers", title: "Numbers", description: "Each fact whose value is a number, as a point on its thing.", asks: query.ListRequest{Numbers: true}},
}

type link struct {
	Href string `json:"href"`
	Rel  string `json:"rel"`
	Type string `json:"type"`
}

// A call is a request, with what its path names.
type call struct {
	*http.Request
	reader     *query.Reader
	catalog    *catalog
	timeToken  func(ctx context.Context, stale bool) string
	base       string // the landing page's URL
	collection collection
}

// A resource is one path, the query parameters that it takes, and its answer.
type resource struct {
	path, summary, mediaType string
	parameters               []parameter
	get                      func(call) (any, error)
}

func resources() []resource {
	return []resource{
		{"", "The landing page", jsonType, nil, landing},
		{"/api", "This description", openAPIType, nil, definition},
		{"/conformance", "The conformance classes", jsonType, nil, conformance},
		{"/collections", "The collections", jsonType, nil, allCollections},
		{"/collections/{collectionId}", "One collection", jsonType, nil, func(c call) (any, error) { return c.describe(c.collection), nil }},
		{"/collections/{collectionId}/schema", "The types of a feature's properties", schemaType, nil, schema},
		{"/collections/{collectionId}/items", "A page of features", tabular.GeoJSONType, itemParameters, items},
		{"/collections/{collectionId}/items/{featureId}", "One feature", tabular.GeoJSONType, staleParameters, item},
	}
}

// Mount adds /ogc to a store's API, for readers.
func Mount(s *httpapi.Server) {
	layers := &catalog{reader: s.Reader, treaty: func() *treaty.Treaty { return s.Board.State().Treaty() }, turn: semaphore.NewWeighted(1)}
	for _, res := range resources() {
		access := httpapi.Readers
		if res.parameters == nil { // a GIS program opens these on its way to a stale layer
			access = access.Reading(httpapi.OwnView)
		}
		h := tokenAsPassword(s.Guard("GET "+root+res.path, access, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, err := func() (any, error) {
				leave, err := s.AdmitScan(r.Context())
				if err != nil {
					return nil, err
				}
				defer leave()
				return res.answer(call{Request: r, reader: s.Reader, catalog: layers, timeToken: s.ExportToken, base: origin(r) + root})
			}()
			if err != nil {
				s.WriteError(w, err)
				return
			}
			w.Header().Set("Content-Type", res.mediaType)
			w.Header().Add("Vary", "X-Forwarded-Host, X-Forwarded-Prefix, X-Forwarded-Proto")
			out := json.NewEncoder(w)
			out.SetEscapeHTML(false)
			_ = out.Encode(body) // fails only if the client has gone
		})))
		s.Mux.Handle("GET "+root+res.path, h)
		if res.path == "" {
			s.Mux.Handle("GET "+root+"/{$}", h)
		}
	}
}

// tokenAsPassword takes the token from Basic authentication too, which is all
// that some GIS programs offer.
func tokenAsPassword(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, token, ok := r.BasicAuth(); ok {
			r.Header.Set("Authorization", "Bearer "+token)
		}
		next.ServeHTTP(challenger{w}, r)
	})
}

// A challenger offers Basic authentication, since some programs send a password only when asked.
type challenger struct{ http.ResponseWriter }

func (c challenger) WriteHeader(status int) {
	if status == http.StatusUnauthorized {
		c.Header().Add("Www-Authenticate", `Basic realm="Entente"`)
	}
	c.ResponseWriter.WriteHeader(status)
}

// origin is where the client found this store, by the word of any proxy. Links are absolute, as GDAL needs.
func origin(r *http.Request) string {
	forwarded := func(name string) string {
		first, _, _ := strings.Cut(r.Header.Get("X-Forwarded-"+name), ",") // each proxy of a chain adds its own
		return strings.TrimSpace(first)
	}
	u := url.URL{Scheme: "http", Host: cmp.Or(forwarded("Host"), r.Host), Path: strings.Trim(forwarded("Prefix"), "/")}
	if r.TLS != nil || strings.EqualFold(forwarded("Proto"), "https") {
		u.Scheme = "https"
	}
	return u.String()
}

func (res resource) answer(c call) (_ any, err error) {
	if id := c.PathValue("collectionId"); id != "" {
		if c.collection, err = c.catalog.find(c.Context(), id); err != nil {
			return nil, err
		}
	}
	if strings.HasSuffix(res.path, "/items") {
		res.parameters = c.collection.parameters()
	}
	if err := checkQuery(c.URL.RawQuery, res.parameters); err != nil {
		return nil, fmt.Errorf("%w: %w", rpc.ErrRefused, err)
	}
	return res.get(c)
}

func notFound(what, id string) *httpapi.Problem {
	return &httpapi.Problem{Status: http.StatusNotFound, Title: "Not Found", Detail: fmt.Sprintf("there is no %s %.100q", what, id)}
}

func landing(c call) (any, error) {
	return map[string]any{
		"title": "Entente", "description": "The merged picture, with each fact's status, authority and import points.",
		"links": []link{
			{c.base, "self", jsonType},
			{c.base + "/api", "service-desc", openAPIType},
			{c.base + "/conformance", "conformance", jsonType},
			{c.base + "/collections", "data", jsonType},
		},
	}, nil
}

func conformance(call) (any, error) {
	const classes = "http://www.opengis.net/spec/ogcapi-features-1/1.0/conf/"
	return map[string]any{"conformsTo": []string{classes + "core", classes + "geojson"}}, nil
}

func allCollections(c call) (any, error) {
	layers, err := c.catalog.all(c.Context())
	var all []any
	for _, each := range layers {
		all = append(all, c.describe(each))
	}
	return map[string]any{"links": []link{{c.base + "/collections", "self", jsonType}}, "collections": all}, err
}

func (c call) urlOf(of collection) string { return c.base + "/collections/" + url.PathEscape(of.id) }

func (c call) describe(of collection) any {
	return map[string]any{
		"id": of.id, "title": of.title, "description": of.description, "itemType": "feature", "crs": []string{crs84},
		// A report may come from anywhere next. With no extent, clients read every feature to find one.
		"extent": map[string]any{"spatial": map[string]any{"bbox": [][]float64{world}, "crs": crs84}},
		"links": []link{
			{c.urlOf(of), "self", jsonType}, {c.urlOf(of) + "/items", "items", tabular.GeoJSONType},
			// Relations ignore letter case, but GDAL 3.6 knows only the second spelling.
			{c.urlOf(of) + "/schema", "describedby", schemaType}, {c.urlOf(of) + "/schema", "describedBy", schemaType},
		},
	}
}

// schema describes a feature. Without it GDAL types each field by the first page,
// and takes number for text if that page has none.
func schema(c call) (any, error) {
	columns := tabular.Properties
	if c.collection.layout != nil {
		columns = c.collection.layout.Properties
	}
	properties := []byte("{") // not a map, since this is also the order of the fields
	for name, jsonType := range columns {
		properties = fmt.Appendf(properties, `%q:{"type":%q},`, name, jsonType)
	}
	properties[len(properties)-1] = '}'
	return object{
		"$schema": "https://json-schema.org/draft/2020-12/schema", "type": "object",
		"description": "The type of each property, where it is not null.",
		"properties":  object{"properties": object{"type": "object", "properties": json.RawMessage(properties)}},
	}, nil
}
