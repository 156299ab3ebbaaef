package table

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFeaturesOwnMemberFillsInNoProperty(t *testing.T) {
	listed := Column{Name: "type", Fits: func(c Cell) bool { return c.Text == "Feature" }}
	for _, c := range []struct {
		column     Column
		properties []string // of the features whose own ids are 0, 1, ...
		want       string
	}{
		{Column{Name: "id"}, []string{`"id": "B7"`, ``}, `["B7" ""]`},
		{Column{Name: "ID"}, []string{`"id": null`, ``}, `["" ""]`},
		{Column{Name: "id"}, []string{``, `"id": "B7"`}, `row 1 has no property "id", and row 2 has one`},
		{Column{Name: "id"}, []string{``, ``}, `["0" "1"]`},
		{Column{Name: "id"}, []string{``, `"id": "1"`, ``}, `["0" "1" "2"]`},
		{Column{Name: "type"}, []string{``, `"type": "ford"`, ``}, `["" "ford" ""]`},
		{Column{Name: "type"}, []string{``}, `no row has the field "type"`},
		{listed, []string{``}, `["Feature"]`},
	} {
		var features, cells []string
		for i, p := range c.properties {
			features = append(features, fmt.Sprintf(`{"type": "Feature", "id": %d, "properties": {%s}}`, i, p))
		}
		file := `{"features": [` + strings.Join(features, ",") + `]}`
		_, err := ReadFrom(strings.NewReader(file), "a.geojson", Options{}, []Shape{{c.column}}, func(r *Row) error {
			cells = append(cells, r.Cells[0].Text)
			return nil
		})
		got := fmt.Sprintf("%q", cells)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s of %q gave %s, want %s", c.column.Name, c.properties, got, c.want)
		}
	}
}
