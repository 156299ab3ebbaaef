// Package areafile reads named areas from GeoJSON, as GIS programs and open-data portals save it.
package areafile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/paulmach/orb"
	"github.com/tidwall/gjson"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/crs"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
)

// Limits on a file, and on all of a network's areas together.
const (
	MaxBytes    = 32 << 20
	MaxAreas    = 4096
	MaxVertices = 1_000_000

	maxName     = 256
	maxWarnings = 20
)

// CheckSize says why a network cannot have so many areas, or so many points in their boundaries.
func CheckSize(areas, vertices int) error {
	switch {
	case areas > MaxAreas:
		return fmt.Errorf("a network may have %d areas", MaxAreas)
	case vertices > MaxVertices:
		return fmt.Errorf("a network's boundaries may have %d points: simplify them, as ogr2ogr -simplify 0.0001 does", MaxVertices)
	}
	return nil
}

// An Area is a name and a boundary.
type Area struct {
	answer.Area
	Polygons orb.MultiPolygon
}

// Options say where names come from. With neither, it is the one property that is called a name.
type Options struct {
	Property string
	Name     string // the whole file is one area
}

// A feature is one with an area.
type feature struct {
	number     int               // in the file, from 1
	properties map[string]string // those that are text or numbers
	polygons   orb.MultiPolygon
}

type reader struct {
	features       []feature
	seen, vertices int
}

// Read returns a file's areas. Features whose names are spelt alike are parts of one.
// It takes a collection, a feature, a bare geometry, or a list or sequence of those.
func Read(file []byte, o Options) (areas []Area, warnings []string, _ error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), file)
	if err != nil {
		return nil, nil, err
	}
	var r reader
	const recordSeparator = "\x1e" // of RFC 8142
	in := jsontext.NewDecoder(bytes.NewBuffer(bytes.ReplaceAll(text, []byte(recordSeparator), []byte(" "))), jsontext.AllowDuplicateNames(true))
	for {
		value, err := in.ReadValue()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, nil, fmt.Errorf("it is not whole GeoJSON; ogr2ogr -f GeoJSON converts other formats: %w", err)
		}
		if err := r.add(gjson.ParseBytes(value), crs.System{}, 0); err != nil {
			return nil, nil, err
		}
	}
	if len(r.features) == 0 {
		return nil, nil, fmt.Errorf("none of its %d features has a Polygon or MultiPolygon", r.seen)
	}
	if skipped := r.seen - len(r.features); skipped > 0 {
		warnings = append(warnings, fmt.Sprintf("left out for having no polygon: %d of %d features", skipped, r.seen))
	}
	areas, joined, err := r.named(o)
	return areas, append(warnings, joined...), err
}

func (r *reader) add(v gjson.Result, system crs.System, depth int) (err error) {
	if depth > 2 {
		return errors.New("it has collections within collections")
	}
	members := v
	if v.IsObject() {
		if members = v.Get("features"); v.Get("spatialReference").Exists() || v.Get("arcs").Exists() {
			return errors.New("it is Esri JSON or TopoJSON: save it as GeoJSON, as ogr2ogr -f GeoJSON does")
		} else if depth == 0 && (v.Get("exceededTransferLimit").Bool() || v.Get("properties.exceededTransferLimit").Bool()) {
			return errors.New("it says exceededTransferLimit, so it is only one page of its layer: download the whole")
		} else if named := v.Get("crs"); named.Exists() {
			system = crs.Named(cmp.Or(crs.NameIn([]byte(`{"crs":`+named.Raw+"}")), system.Name))
		}
	}
	if !members.IsArray() {
		return r.addFeature(v, system)
	}
	members.ForEach(func(_, member gjson.Result) bool {
		err = r.add(member, system, depth+1)
		return err == nil
	})
	return err
}

func (r *reader) addFeature(v gjson.Result, system crs.System) (err error) {
	r.seen++
	f, shape := feature{number: r.seen, properties: map[string]string{}}, v.Get("geometry")
	if !shape.Exists() && v.Get("type").String() != "Feature" {
		shape = v
	}
	if shape.Type == gjson.Null {
		return nil
	}
	// Each point opens a list, and so may its ring and polygon. This refuses too many before they take memory.
	if err := CheckSize(0, r.vertices+strings.Count(shape.Raw, "[")*2/3); err != nil {
		return err
	}
	if f.polygons, err = polygonsOf(shape.Raw, system); err != nil {
		return fmt.Errorf("feature %d: %w", r.seen, err)
	} else if f.polygons == nil {
		return nil
	}
	note := func(key, value gjson.Result) bool {
		if text := strings.TrimSpace(value.String()); text != "" && (value.Type == gjson.String || value.Type == gjson.Number) {
			f.properties[key.Str] = text
		}
		return true
	}
	note(gjson.Result{Str: "id"}, v.Get("id"))
	v.Get("properties").ForEach(note)
	r.features, r.vertices = append(r.features, f), r.vertices+verticesOf(f.polygons)
	return CheckSize(0, r.vertices)
}

func polygonsOf(text string, system crs.System) (orb.MultiPolygon, error) {
	if strings.Contains(text, `"crs"`) { // as PostGIS writes it
		system = crs.Named(cmp.Or(crs.NameIn([]byte(text)), system.Name))
	}
	if projected := new(crs.Geometry); system.Name != "" && json.Unmarshal([]byte(text), projected) == nil {
		if err := projected.Convert(system); err != nil {
			return nil, err
		}
		converted, _ := json.Marshal(projected) // it was read from JSON
		text = string(converted)
	}
	g, err := geometry.Parse(text)
	return geometry.PolygonsOf(g), err
}

func verticesOf(polygons orb.MultiPolygon) (n int) {
	for _, polygon := range polygons {
		for _, ring := range polygon {
			n += len(ring)
		}
	}
	return n
}

// property returns the one that has the names.
func (r *reader) property(asked string) (string, error) {
	examples := map[string]string{}
	for _, f := range slices.Backward(r.features) {
		maps.Copy(examples, f.properties)
	}
	keys := slices.Sorted(maps.Keys(examples))
	wanted := cmp.Or(asked, "name")
	for _, fits := range []func(string) bool{
		func(key string) bool { return key == wanted },
		func(key string) bool { return strings.EqualFold(key, wanted) },
		func(key string) bool {
			return asked == "" && strings.Contains(strings.ToLower(key), wanted) && r.tellsApart(key)
		},
	} {
		if found := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !fits(key) }); len(found) == 1 {
			return found[0], nil
		}
	}
	if len(keys) == 0 {
		return "", errors.New("its features have no properties, so give a name (--name) for the whole")
	}
	keys = keys[:min(len(keys), 30)]
	for i, key := range keys {
		keys[i] = fmt.Sprintf("%.40s (%.30q)", key, examples[key])
	}
	return "", fmt.Errorf("say which property has the names, by name_property (--name-property). It has %s", strings.Join(keys, ", "))
}

// tellsApart reports whether every feature has a value of its own for a property, as it would not for its state's name.
func (r *reader) tellsApart(property string) bool {
	seen := map[string]bool{"": true}
	for _, f := range r.features {
		if seen[f.properties[property]] {
			return false
		}
		seen[f.properties[property]] = true
	}
	return true
}

func (r *reader) named(o Options) (areas []Area, warnings []string, err error) {
	if o.Name == "" {
		if o.Property, err = r.property(o.Property); err != nil {
			return nil, nil, err
		}
	}
	places, features := map[string]int{}, map[int]int{}
	for _, f := range r.features {
		words := strings.FieldsFunc(cmp.Or(o.Name, f.properties[o.Property]), func(c rune) bool { return c <= ' ' })
		name := record.Tidy(strings.Join(words, " "))
		switch {
		case record.Fold(name) == "":
			return nil, nil, fmt.Errorf("feature %d has no %.40q", f.number, cmp.Or(o.Property, "name"))
		case len(name) > maxName:
			return nil, nil, fmt.Errorf("feature %d: a name may have %d bytes", f.number, maxName)
		case strings.ContainsRune(name, utf8.RuneError):
			return nil, nil, fmt.Errorf("feature %d: the name %q has a broken letter: save the file as UTF-8", f.number, name)
		}
		i, known := places[record.Fold(name)]
		if !known {
			i, places[record.Fold(name)], areas = len(areas), len(areas), append(areas, Area{Area: answer.Area{Name: strings.Clone(name)}})
		}
		areas[i].Polygons = append(areas[i].Polygons, f.polygons...)
		features[i]++
	}
	for i := range areas {
		a, b := &areas[i], geometry.BoundOf(areas[i].Polygons)
		a.BBox, a.Vertices = [4]float64{b.Left(), b.Bottom(), b.Right(), b.Top()}, verticesOf(a.Polygons)
		if features[i] > 1 && o.Name == "" {
			warnings = append(warnings, fmt.Sprintf("%d features are named %q, and are taken as parts of one area", features[i], a.Name))
		}
	}
	if more := len(warnings) - maxWarnings; more > 0 {
		warnings = append(warnings[:maxWarnings], fmt.Sprintf("and so are those of %d more names", more))
	}
	return areas, warnings, CheckSize(len(areas), 0)
}
