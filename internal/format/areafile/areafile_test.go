package areafile

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

const square = `{"type":"Polygon","coordinates":[[[1,1],[2,1],[2,2],[1,2],[1,1]]]}`

func featureWith(properties, shape string) string {
	return `{"type":"Feature","properties":{` + properties + `},"geometry":` + shape + `}`
}

func collection(features ...string) string {
	return `{"type":"FeatureCollection","features":[` + strings.Join(features, ",\r\n") + `]}`
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	t.Parallel()
	kent := featureWith(`"name":"Kent"`, square)
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(collection(kent))
	metres := strings.NewReplacer("[1,", "[111319.49,", "[2,", "[222638.98,", "1]", "111325.14]", "2]", "222684.21]").Replace(kent)
	in := func(system string) string {
		return `{"features":[` + metres + `],"crs":{"type":"name","properties":{"name":"` + system + `"}}}`
	}
	const clean = "Kent [1 1 2 2] 5;"
	for _, c := range []struct {
		file string
		Options
		want string
	}{
		{file: collection(kent), want: clean},
		{file: "\ufeff" + collection(kent), want: clean},
		{file: utf16, want: clean},
		{file: kent, want: clean},
		{file: "[" + kent + "]", want: clean},
		{file: "\x1e" + kent + "\n\x1e" + featureWith(`"name":7`, square), want: clean + "7 [1 1 2 2] 5;"},
		{file: square, Options: Options{Name: "Kent"}, want: clean},
		{file: in("urn:ogc:def:crs:EPSG::3857"), want: clean},
		{file: featureWith(`"NAME":" Kent ","NAMELSAD":"Kent County"`, strings.ReplaceAll(square, "1]", "1,0]")), want: clean},
		{file: featureWith(`"name":"K","LAD23NM":"Kent"`, square), Options: Options{Property: "lad23nm"}, want: clean},
		{file: collection(featureWith(`"NAME_0":"UK","NAME_2":"Kent"`, square), featureWith(`"NAME_0":"UK","NAME_2":"Essex"`, square)), want: clean + "Essex [1 1 2 2] 5;"},
		{file: collection(kent, featureWith("", "null"), featureWith("", `{"type":"Point","coordinates":[1,1]}`)), want: clean + "left out for having no polygon: 2 of 3"},
		{file: collection(kent, featureWith(`"name":"KENT"`, square)), want: `Kent [1 1 2 2] 10;2 features are named "Kent"`},

		{file: "", want: "none of its 0 features"},
		{file: square, want: "its features have no properties"},
		{file: collection(kent)[:80], want: "it is not whole GeoJSON"},
		{file: metres, want: "feature 1: [111319.49, 111325.14] is not [longitude, latitude]"},
		{file: in("EPSG:2263"), want: "feature 1: the coordinates are in EPSG:2263"},
		{file: featureWith(`"LAD23NM":"Kent"`, square), want: `say which property has the names, by name_property (--name-property). It has LAD23NM ("Kent")`},
		{file: collection(kent, featureWith(`"name":null`, square)), want: `feature 2 has no "name"`},
		{file: featureWith("\"name\":\"Troms\xf8\"", square), want: "feature 1: the name \"Troms\ufffd\" has a broken letter"},
		{file: `{"type":"Topology","arcs":[]}`, want: "it is Esri JSON or TopoJSON"},
		{file: `{"properties":{"exceededTransferLimit":true},"features":[` + kent + `]}`, want: "it says exceededTransferLimit"},
	} {
		areas, warnings, err := Read([]byte(c.file), c.Options)
		got := ""
		for _, a := range areas {
			got += fmt.Sprintf("%s %v %d;", a.Name, a.BBox, a.Vertices)
		}
		if got += strings.Join(warnings, ";"); err != nil {
			got = err.Error()
		}
		if !strings.HasPrefix(got, c.want) || strings.HasSuffix(c.want, ";") && got != c.want {
			t.Errorf("%q\n gives %s\n want %s", c.file, got, c.want)
		}
	}
}
