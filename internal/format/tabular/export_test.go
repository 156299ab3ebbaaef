package tabular

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"io"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

var fresh = answer.Freshness{PolicyVersion: "ab12", Imports: map[string]answer.Import{
	"tessaly": {AsOf: new(time.Date(2027, 1, 2, 3, 10, 9, 0, time.UTC)), Link: "down"}, "orm": {Link: "up"},
}}

const wantImports = "orm as of never (link up) | tessaly as of 2027-01-02T03:10:09Z (link down)"

func fact(thing string, v record.Value) answer.Summary {
	return answer.Summary{
		Key: answer.Key{Thing: thing, Attribute: "status"}, Status: "settled", Value: v,
		Network: "norvale", Authority: "County Roads", Source: "crew-7", Boot: "b1", Seq: 1<<64 - 1,
	}
}

func written(t *testing.T, start func(io.Writer, answer.Freshness, string) Writer, facts ...answer.Summary) []byte {
	var out bytes.Buffer
	w := start(&out, fresh, "")
	if err := w.Write(facts); err != nil || w.Close() != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func rowOfCSV(t *testing.T, f answer.Summary) map[string]string {
	text, marked := bytes.CutPrefix(written(t, NewCSV, f), []byte("\uFEFF"))
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err != nil || len(rows) != 2 || !marked {
		t.Fatalf("%v: %q", err, text)
	}
	cells := map[string]string{}
	for i, name := range rows[0] {
		cells[name] = rows[1][i]
	}
	return cells
}

func TestTextStaysTextInASpreadsheet(t *testing.T) {
	for guarded, texts := range map[bool][]string{
		true:  {"=1+1", "+a", "-a", "@SUM(A1)", "\t=a", " \r=a", "＝a", "'quoted", "007", "1e5", "1-2", "3/4", "12:30", "Mar 3", "SEPT2", "3-dec-27", "4 pm", "5%", "$5", "TRUE", "false "},
		false: {"closed", "bridge/1207", "橋, \"北\"\n", "a=b", "e", ""},
	} {
		for _, text := range texts {
			f := fact(text, record.TextValue(text))
			f.Attribute, f.Authority, f.Source, f.Boot = text, text, text, text
			cells := rowOfCSV(t, f)
			for _, name := range []string{"thing", "attribute", "value", "authority", "source", "boot"} {
				if cell := cells[name]; strings.HasPrefix(cell, "'") != guarded || Unguard(cell) != text {
					t.Errorf("%s %q became %q", name, text, cell)
				}
			}
		}
	}
}

func TestARowStandsAlone(t *testing.T) {
	f := fact("gauge/1", record.NumberValue(-3, 0))
	f.Position, f.HomeOnly = &answer.Point{Lon: -77.04, Lat: 38.91}, true
	cells := rowOfCSV(t, f)
	for name, want := range map[string]string{
		"kind": "gauge", "value": "-3", "value_type": "number", "number": "-3.0", "status": "settled", "authority": "County Roads",
		"seq": "'18446744073709551615", "imports": wantImports, "stale": "false", Marker: Format, "longitude": "-77.04", "latitude": "38.91",
		"home_only": "true",
	} {
		if cells[name] != want {
			t.Errorf("%s is %q, want %q", name, cells[name], want)
		}
	}
}

func TestFeatures(t *testing.T) {
	facts := []answer.Summary{
		fact("a/\xff\"", record.TextValue("")), fact("b", record.BoolValue(true)), fact("c", record.Value{Kind: record.Withdrawn}),
	}
	facts[1].Position = &answer.Point{Lon: 10, Lat: 60}
	for n := range len(facts) + 1 {
		var file struct {
			Features []struct {
				ID         string
				Geometry   *struct{ Coordinates [2]float64 }
				Properties map[string]any
			}
		}
		if err := json.Unmarshal(written(t, NewGeoJSON, facts[:n]...), &file); err != nil || len(file.Features) != n {
			t.Fatalf("%d facts gave %d features: %v", n, len(file.Features), err)
		}
		for i, f := range file.Features {
			key, ok := ParseFeatureID(f.ID)
			if !ok || key != facts[i].Key || f.Properties["value"] != []any{"", "true", nil}[i] || f.Properties["imports"] != wantImports ||
				(f.Geometry != nil) != (i == 1) || i == 1 && f.Geometry.Coordinates != [2]float64{10, 60} {
				t.Errorf("feature %d is %+v", i, f)
			}
		}
	}
}
