package ogc

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/entente/internal/format/tabular"
	"example.org/entente/internal/service/query"
)

type object = map[string]any

// A parameter is one that a query may have.
type parameter struct {
	name, description string
	schema            object
	set               func(req *query.ListRequest, text string) error
}

func (p parameter) described() object {
	return object{"name": p.name, "in": "query", "description": p.description, "required": false, "style": "form", "explode": false, "schema": p.schema}
}

// textParameter sets one field of a request.
func textParameter(name, description string, field func(*query.ListRequest) *string) parameter {
	return parameter{name, description, object{"type": "string"}, func(req *query.ListRequest, text string) error {
		*field(req) = text
		return nil
	}}
}

// formatParameter is taken everywhere, because clients send it by convention.
var formatParameter = parameter{name: "f", description: "JSON is the only format.", schema: object{"type": "string", "enum": formats}}

var formats = []string{"json", "geojson"}

// "stale" is taken too, but the definition leaves it out: GDAL would send a filter on that column here, and get every row.
var staleParameters = []parameter{
	{"allow_stale", "Accept an answer labelled stale when there is no majority.", object{"type": "boolean"}, setStale},
	{name: "stale", set: setStale},
}

func setStale(req *query.ListRequest, text string) (err error) {
	if req.Stale, err = strconv.ParseBool(text); err != nil {
		return errors.New("want true or false")
	}
	return nil
}

var limitParameter = parameter{"limit", "The most features on a page.",
	object{"type": "integer", "minimum": 1, "maximum": query.MaxLimit, "default": query.DefaultLimit}, setLimit}

// pageParameters are those of every collection's items.
var pageParameters = append([]parameter{
	limitParameter,
	{"bbox", "West, south, east and north in degrees. Features with no geometry always match.",
		object{"type": "array", "minItems": 4, "maxItems": 6, "items": object{"type": "number"}}, setBox},
	{"datetime", "Features show the present and have no temporal geometry, so all match.", object{"type": "string"}, checkDatetime},
	textParameter("cursor", "Where the page before ended. Follow the next link.", func(r *query.ListRequest) *string { return &r.Cursor }),
}, staleParameters...)

var itemParameters = slices.Concat(pageParameters, []parameter{
	textParameter("status", "Any of settled, contested, hearsay and unknown, with commas between.", func(r *query.ListRequest) *string { return &r.Status }),
	textParameter("thing", "Any of these things, with commas between.", func(r *query.ListRequest) *string { return &r.Thing }),
	textParameter("kind", "Any of these kinds of thing, with commas between.", func(r *query.ListRequest) *string { return &r.Kind }),
	textParameter("attribute", "Any of these attributes, with commas between.", func(r *query.ListRequest) *string { return &r.Attribute }),
	textParameter("value", "Any of these values, with commas between.", func(r *query.ListRequest) *string { return &r.Value }),
	// Not "authority": GDAL would send a filter on that column here, and get other rows too.
	textParameter("input_authority", "An input from any of these authorities, with commas between.", func(r *query.ListRequest) *string { return &r.Authority }),
})

// checkQuery refuses what the definition does not list, as the standard requires.
func checkQuery(raw string, known []parameter) error {
	q, err := url.ParseQuery(raw)
	if err != nil {
		return fmt.Errorf("query: %w", err)
	}
	for name, values := range q {
		switch {
		case len(values) > 1:
			return fmt.Errorf("%.40s: is given twice", name)
		case name == formatParameter.name:
			if !slices.Contains(formats, values[0]) {
				return errors.New("f: json is the only format")
			}
		case !slices.ContainsFunc(known, func(p parameter) bool { return p.name == name }):
			return fmt.Errorf("%.40s: no such parameter here; %s/api lists them", name, root)
		}
	}
	return nil
}

func listRequest(c collection, q url.Values) (query.ListRequest, error) {
	req := c.asks
	for _, p := range c.parameters() {
		if q.Has(p.name) && p.set != nil {
			if err := p.set(&req, q.Get(p.name)); err != nil {
				return req, fmt.Errorf("%s: %w", p.name, err)
			}
		}
	}
	return req, nil
}

// setLimit takes a limit above the maximum as the maximum, as the standard requires.
func setLimit(req *query.ListRequest, text string) error {
	n, _ := strconv.Atoi(text) // zero if malformed, and saturated if huge
	if n < 1 {
		return errors.New("want a whole number from 1")
	}
	req.Limit = min(n, query.MaxLimit)
	return nil
}

func setBox(req *query.ListRequest, text string) error {
	var box []float64
	for part := range strings.SplitSeq(text, ",") {
		n, err := strconv.ParseFloat(part, 64)
		if err != nil || math.IsNaN(n) {
			return fmt.Errorf("%.40q is not a number", part)
		}
		box = append(box, n)
	}
	if len(box) == 6 { // positions have no height
		box = []float64{box[0], box[1], box[3], box[4]}
	}
	if len(box) != 4 || max(math.Abs(box[0]), math.Abs(box[2])) > 180 || max(math.Abs(box[1]), math.Abs(box[3])) > 90 {
		return errors.New("want west,south,east,north, with longitudes within ±180 and latitudes within ±90")
	}
	req.BBox = box
	return nil
}

func checkDatetime(_ *query.ListRequest, text string) error {
	malformed := errors.New("want an RFC 3339 time, or START/END in order, with .. for one open end")
	ends := strings.Split(strings.ToUpper(text), "/")
	var times []time.Time
	for _, end := range ends {
		if t, err := time.Parse(time.RFC3339, end); err == nil {
			times = append(times, t)
		} else if end != "" && end != ".." {
			return malformed
		}
	}
	if len(ends) > 2 || len(times) == 0 || times[0].After(times[len(times)-1]) {
		return malformed
	}
	return nil
}

// definition is the OpenAPI 3.0 description, made from what the handlers check against.
func definition(c call) (any, error) {
	layers, err := c.catalog.all(c.Context())
	if err != nil {
		return nil, err
	}
	paths, all := object{}, resources()
	for _, layer := range layers[len(collections):] {
		all = append(all, resource{path: "/collections/" + url.PathEscape(layer.id) + "/items", summary: "A page of features", mediaType: tabular.GeoJSONType, parameters: layer.parameters()})
	}
	for _, res := range all {
		var parameters []object
		for _, name := range []string{"collectionId", "featureId"} {
			if strings.Contains(res.path, "{"+name+"}") {
				parameters = append(parameters, object{"name": name, "in": "path", "required": true, "schema": object{"type": "string"}})
			}
		}
		for _, p := range append([]parameter{formatParameter}, res.parameters...) {
			if p.schema != nil {
				parameters = append(parameters, p.described())
			}
		}
		paths["/"+strings.TrimPrefix(res.path, "/")] = object{"get": object{
			"summary": res.summary, "parameters": parameters,
			"responses": object{
				"200":     object{"description": res.summary, "content": object{res.mediaType: object{}}},
				"default": object{"description": "A failure, with its cause in detail.", "content": object{"application/problem+json": object{}}},
			},
		}}
	}
	return object{
		"openapi": "3.0.3", "info": object{"title": "Entente features", "version": "1"},
		"servers": []object{{"url": c.base}}, "paths": paths,
		"security": []object{{"token": []string{}}, {"password": []string{}}},
		// QGIS takes its page size from here.
		"components": object{"parameters": object{"limit": limitParameter.described()}, "securitySchemes": object{
			"token":    object{"type": "http", "scheme": "bearer"},
			"password": object{"type": "http", "scheme": "basic", "description": "Any user name, with the token as password."},
		}},
	}, nil
}
