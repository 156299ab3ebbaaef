// Package ogc serves the picture as OGC API - Features - Part 1: Core
// (OGC 17-069r4), in GeoJSON, so that a GIS program can open it as a layer.
package ogc

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"entente/internal/answer"
	"entente/internal/api"
	"entente/internal/export"
	"entente/internal/query"
	"entente/internal/rpc"
)

const (
	root        = "/ogc"
	jsonType    = "application/json"
	openAPIType = "application/vnd.oai.openapi+json;version=3.0"
	crs84       = "http://www.opengis.net/def/crs/OGC/1.3/CRS84"
)

// A collection is one layer.
type collection struct {
	id, title, description string
	list                   func(*query.Reader, context.Context, query.ListRequest) (answer.Page, error)
	perThing               bool // it has one feature for each thing that has a position
}

var collections = []collection{
	{id: "facts", title: "Facts", list: (*query.Reader).Facts,
		description: "Every attribute of every thing, with its verdict. A thing with no position has no geometry."},
	{id: "things", title: "Things", list: (*query.Reader).Things, perThing: true,
		description: "One point for each thing that has a position, with its fact most in need of attention."},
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
		{"/collections/{collectionId}/items", "A page of features", export.GeoJSONType, itemParameters, items},
		{"/collections/{collectionId}/items/{featureId}", "One feature", export.GeoJSONType, []parameter{staleParameter}, item},
	}
}

// Mount adds /ogc to a store's API, for readers.
func Mount(s *api.Server) {
	reader := query.New(s.Store)
	for _, res := range resources() {
		h := tokenAsPassword(s.Guard(api.Readers, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, err := res.answer(call{Request: r, reader: reader, base: origin(r) + root})
			if err != nil {
				s.WriteError(w, err)
				return
			}
			w.Header().Set("Content-Type", res.mediaType)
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
		next.ServeHTTP(w, r)
	})
}

// origin is where the client found this store. Links are absolute, as GDAL needs.
func origin(r *http.Request) string {
	if r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https" {
		return "https://" + r.Host
	}
	return "http://" + r.Host
}

func (res resource) answer(c call) (any, error) {
	if id := c.PathValue("collectionId"); id != "" {
		i := slices.IndexFunc(collections, func(c collection) bool { return c.id == id })
		if i < 0 {
			return nil, notFound("collection", id)
		}
		c.collection = collections[i]
	}
	if err := checkQuery(c.URL.RawQuery, res.parameters); err != nil {
		return nil, fmt.Errorf("%w: %w", rpc.ErrRefused, err)
	}
	return res.get(c)
}

func notFound(what, id string) error {
	return &api.Problem{Status: http.StatusNotFound, Title: "Not Found", Detail: fmt.Sprintf("there is no %s %.100q", what, id)}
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
	var all []any
	for _, each := range collections {
		all = append(all, c.describe(each))
	}
	return map[string]any{"links": []link{{c.base + "/collections", "self", jsonType}}, "collections": all}, nil
}

func (c call) urlOf(of collection) string { return c.base + "/collections/" + of.id }

func (c call) describe(of collection) any {
	return map[string]any{
		"id": of.id, "title": of.title, "description": of.description, "itemType": "feature", "crs": []string{crs84},
		// A report may come from anywhere next. With no extent, clients read every feature to find one.
		"extent": map[string]any{"spatial": map[string]any{"bbox": [][]float64{world}, "crs": crs84}},
		"links":  []link{{c.urlOf(of), "self", jsonType}, {c.urlOf(of) + "/items", "items", export.GeoJSONType}},
	}
}
