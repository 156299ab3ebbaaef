package tabular

import (
	"encoding/base64"
	"encoding/json"
	"io"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"example.org/entente/internal/format/answer"
)

// GeoJSONType is the media type of features (RFC 7946).
const GeoJSONType = "application/geo+json"

var idEncoding = base64.RawURLEncoding.Strict()

// FeatureID names a fact by the base64url of its thing and of its attribute, with
// a point between. A name can be any text, and an id has to fit in a URL's path.
func FeatureID(k answer.Key) string {
	return idEncoding.EncodeToString([]byte(k.Thing)) + "." + idEncoding.EncodeToString([]byte(k.Attribute))
}

// ParseFeatureID is the reverse of FeatureID.
func ParseFeatureID(id string) (answer.Key, bool) {
	a, b, ok := strings.Cut(id, ".")
	thing, errThing := idEncoding.DecodeString(a)
	attribute, errAttribute := idEncoding.DecodeString(b)
	return answer.Key{Thing: string(thing), Attribute: string(attribute)}, ok && errThing == nil && errAttribute == nil
}

// Features makes the features of one answer.
type Features struct {
	row row
	// EmptyPoints gives a thing with no position a point with no coordinates, in place of null.
	EmptyPoints bool
}

// NewFeatures returns the Features of an answer with this freshness and time token.
func NewFeatures(f answer.Freshness, token string) *Features { return &Features{row: rowOf(f, token)} }

// Append appends a fact as a GeoJSON feature. Its geometry is null if the thing
// has no position. Links, if not nil, is the JSON of a member of that name.
func (f *Features) Append(dst []byte, id string, fact *answer.Summary, links []byte) []byte {
	dst = f.appendHead(dst, id, fact, links)
	return append(f.appendCells(dst, fact, columns), "}}"...)
}

// appendHead appends a feature up to its first property.
func (f *Features) appendHead(dst []byte, id string, fact *answer.Summary, links []byte) []byte {
	dst = appendString(append(dst, `{"type":"Feature","id":`...), id)
	if fact.Geometry != "" {
		shape, _ := fact.Geometry.MarshalJSON() // its numbers are all finite
		dst = append(append(dst, `,"geometry":`...), shape...)
	} else if at := fact.Position; at != nil {
		dst = append(append(dst, `,"geometry":{"type":"Point","coordinates":[`...), degrees(at.Lon)...)
		dst = append(append(append(dst, ','), degrees(at.Lat)...), "]}"...)
	} else if f.EmptyPoints {
		dst = append(dst, `,"geometry":{"type":"Point","coordinates":[]}`...)
	} else {
		dst = append(dst, `,"geometry":null`...)
	}
	if links != nil {
		dst = append(append(dst, `,"links":`...), links...)
	}
	return append(dst, `,"properties":{`...)
}

func (f *Features) appendCells(dst []byte, fact *answer.Summary, columns []column) []byte {
	f.row.Summary = fact
	for _, c := range columns {
		if c.kind == place {
			continue
		}
		dst = append(append(append(dst, '"'), c.name...), `":`...)
		switch cell := c.cell(&f.row); {
		case cell == "" && c.kind != list && (c.kind != value || !f.row.hasValue()):
			dst = append(dst, "null"...)
		case jsonTypes[c.kind] != "":
			dst = append(dst, cell...)
		default:
			dst = appendString(dst, cell)
		}
		dst = append(dst, ',')
	}
	return dst[:len(dst)-1]
}

func appendString(dst []byte, s string) []byte {
	dst, _ = jsontext.AppendQuote(dst, s) // it replaces broken UTF-8, and only tells of that
	return dst
}

type geoWriter struct {
	w        io.Writer
	features *Features
	buf      []byte
	gap      string
}

// NewGeoJSON starts a feature collection, with one feature on each line.
func NewGeoJSON(w io.Writer, f answer.Freshness, token string) Writer {
	fresh, _ := json.Marshal(f) // plain data always encodes
	head := append(append([]byte(`{"type":"FeatureCollection","entente":`), fresh...), `,"features":[`...)
	return &geoWriter{w: w, features: NewFeatures(f, token), buf: head, gap: "\n"}
}

func (g *geoWriter) Relabel(f answer.Freshness) { g.features.row = rowOf(f, g.features.row.token) }

func (g *geoWriter) Write(facts []answer.Summary) error {
	for i := range facts {
		g.buf, g.gap = g.features.Append(append(g.buf, g.gap...), FeatureID(facts[i].Key), &facts[i], nil), ",\n"
		if len(g.buf) >= 64<<10 {
			if _, err := g.w.Write(g.buf); err != nil {
				return err
			}
			g.buf = g.buf[:0]
		}
	}
	return nil
}

func (g *geoWriter) Close() error {
	_, err := g.w.Write(append(g.buf, "\n]}\n"...))
	return err
}
