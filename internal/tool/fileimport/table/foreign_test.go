package table

import (
	"strings"
	"testing"
)

func TestAFormatThatCannotBeReadIsNamed(t *testing.T) {
	zipped := "PK\x03\x04" + strings.Repeat("\xe9\x00", 13)
	for file, want := range map[string]string{
		"SQLite format 3\x00\x10": "GeoPackage", "\x00\x00\x27\x0a\x00": "Shapefile", zipped + "roads.shp": "zipped Shapefile", zipped + "doc.kml": "KMZ",
		"<?xml version=\"1.0\"?>\n<kml>": "KML", `<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2">`: "CAP", "<!DOCTYPE html>": "web page", "\x1f\x8b\x08": "gunzip",
	} {
		if _, err := ReadFrom(strings.NewReader(file), "list.csv", Options{}, []Shape{{{Name: "id"}}}, func(*Row) error { return nil }); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", file, err, want)
		}
	}
}

func TestAColumnsPlaceCountsFromWhereItsTableStarts(t *testing.T) {
	var got []string
	_, err := ReadFrom(strings.NewReader(",ours,theirs\n,a,b\n"), "pairs.csv", Options{}, []Shape{{{Name: "1", Place: 1}, {Name: "2", Place: 2}}}, func(r *Row) error {
		got = append(got, r.Cells[0].Text, r.Cells[1].Text)
		return r.Err
	})
	if err != nil || strings.Join(got, " ") != "a b" {
		t.Errorf("the cells are %q, %v", got, err)
	}
}
