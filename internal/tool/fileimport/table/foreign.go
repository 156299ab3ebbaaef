package table

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
)

// sniffBytes is as much of a file as refuseForeign needs.
const sniffBytes = 2048

const viaOGR = "convert it with: ogr2ogr -f GeoJSON -t_srs EPSG:4326 list.geojson FILE"

var foreign = []struct {
	start        *regexp.Regexp
	kind, advice string
}{
	{regexp.MustCompile(`^SQLite format 3\x00`), "a GeoPackage or other SQLite database", viaOGR},
	{regexp.MustCompile(`^\x00\x00'\n`), "a Shapefile", viaOGR},
	{regexp.MustCompile(`(?is)^PK\x03\x04.{26}[^\x00]{0,200}?\.(shp|shx|dbf|prj|cpg)`), "a zipped Shapefile", "unzip it, and " + viaOGR},
	{regexp.MustCompile(`(?is)^PK\x03\x04.{26}[^\x00]{0,200}?\.kml`), "KMZ", viaOGR},
	{regexp.MustCompile(`^fgb\x03`), "FlatGeobuf", viaOGR},
	{regexp.MustCompile(`^PAR1\x15`), "Parquet", "save it as CSV"},
	{regexp.MustCompile(`^%PDF-`), "a PDF", "ask its publisher for the table as CSV"},
	{regexp.MustCompile(`(?is)^\s*<.*urn:oasis:names:tc:emergency:cap`), "a CAP alert", "import it with no mapping"},
	{regexp.MustCompile(`(?is)^\s*(<[?!].*?>\s*)*<(\w+:)?(kml|gpx|FeatureCollection)\b`), "KML, GPX or GML", viaOGR},
	{regexp.MustCompile(`(?is)^\s*(<[?!].*?>\s*)*<(!doctype\s+html|html)\b`), "a web page", "download the list itself, or save its table as CSV"},
	{regexp.MustCompile(`^\s*<\?xml`), "XML", "convert it to CSV or JSON"},
}

// refuseForeign names a format that cannot be read, by the start of a file.
func refuseForeign(start []byte) error {
	if bytes.HasPrefix(start, []byte("\x1f\x8b")) {
		return errors.New("this is compressed: unpack it with gunzip")
	}
	ascii := bytes.Clone(bytes.TrimPrefix(start, []byte("\ufeff")))
	for i := range ascii { // so that a dot matches one byte
		ascii[i] = min(ascii[i], 0x7f)
	}
	for _, f := range foreign {
		if f.start.Match(ascii) {
			return fmt.Errorf("this is %s, and no table that can be read: %s", f.kind, f.advice)
		}
	}
	return nil
}
