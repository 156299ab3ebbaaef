package fileimport_test

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/tabular"
	"example.org/entente/internal/tool/fileimport"
)

// A sheet is an export's rows by thing, and then by column.
type sheet map[string]map[string]string

func (f feed) export() sheet {
	f.Helper()
	return f.exportOf(f.here)
}

func (f feed) exportOf(reader *client.Client) sheet {
	f.Helper()
	var out bytes.Buffer
	_, err := reader.Export(f.Context(), &out, "csv", client.Param("kind", cmp.Or(f.kind, "shelter")), client.Param("home_only", "true"))
	rows, failure := csv.NewReader(&out).ReadAll()
	if err := errors.Join(err, failure); err != nil {
		f.Fatal(err)
	}
	s := sheet{}
	for _, cells := range rows[1:] {
		row := map[string]string{}
		for i, name := range tabular.Columns() {
			row[name] = cells[i]
		}
		if id, ours := strings.CutPrefix(row["thing"], f.thing("")); ours {
			s[id] = row
		}
	}
	return s
}

func (f feed) openSheet(s sheet) *fileimport.File {
	f.Helper()
	return f.openSheetAsOf(s, fileimport.Now)
}

func (f feed) openSheetAsOf(s sheet, asOf string) *fileimport.File {
	f.Helper()
	rows := [][]string{tabular.Columns()}
	for _, row := range s {
		var cells []string
		for _, name := range rows[0] {
			cells = append(cells, row[name])
		}
		rows = append(rows, cells)
	}
	var text strings.Builder
	_ = csv.NewWriter(&text).WriteAll(rows) // a Builder never fails
	return f.openExportAsOf("sheet.csv", text.String(), asOf)
}

// openFeatures opens a sheet as a GIS converts it, with each cell as a property.
func (f feed) openFeatures(s sheet) *fileimport.File {
	f.Helper()
	var features []any
	for _, row := range s {
		features = append(features, map[string]any{"type": "Feature", "properties": row, "geometry": nil})
	}
	text, _ := json.Marshal(map[string]any{"type": "FeatureCollection", "features": features}) // plain data always encodes
	return f.openExport("sheet.geojson", string(text))
}

func (f feed) openExport(name, text string) *fileimport.File {
	f.Helper()
	return f.openExportAsOf(name, text, fileimport.Now)
}

func (f feed) openExportAsOf(name, text, asOf string) *fileimport.File {
	f.Helper()
	clock, err := fileimport.ReadClock(f.Context(), f.day)
	if err != nil {
		f.Fatal(err)
	}
	file, err := fileimport.Open(f.Context(), write(f, name, text), fileimport.Options{AsOf: asOf, Clock: clock})
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(file.Close)
	return file
}

// loadSheet loads a sheet as the day shift, as of now.
func (f feed) loadSheet(s sheet) *fileimport.File {
	f.Helper()
	file := f.openSheet(s)
	if _, err := file.Send(f.Context(), f.day); err != nil || file.Problems.Count() > 0 {
		f.Fatal(err, file.Problems.First)
	}
	return file
}

func (s sheet) with(id, value string) sheet {
	edited := maps.Clone(s)
	edited[id] = maps.Clone(s[id])
	edited[id]["value"] = value
	return edited
}

func TestEditsOfExports(t *testing.T) {
	t.Parallel()
	r := newRoom(t)
	t.Run("an all-clear with a stated time", func(t *testing.T) { // first, while the clocks agree
		f := r.feed(t, "self")
		for hours, want := range map[int]string{1: "open", 5: "closed"} {
			f = f.elsewhere()
			f.saw(f.night, "closed", 3)
			if _, err := f.openSheetAsOf(f.export().with("A", "open"), ago(hours)).Send(f.Context(), f.day); err != nil {
				f.Fatal(err)
			}
			f.shows("A," + want + ",-")
		}
	})
	for name, story := range map[string]func(feed){
		"put back": func(f feed) {
			f.saw(f.junior, "closed", 1)
			s := f.export()
			f.loadSheet(s.with("A", "open"))
			f.shows("A,open,-")
			f.loadSheet(s)
			f.shows("A,closed,-")
		},
		"put back to an all-clear": func(f feed) {
			f.saw(f.junior, "open", 1)
			s := f.export()
			f.loadSheet(s.with("A", "closed"))
			if _, err := f.openSheet(s).Send(f.Context(), f.day); !errors.Is(err, fileimport.ErrUnordered) {
				f.Errorf("it gave %v", err)
			}
			f.shows("A,closed,-")
		},
		"saved again, whatever time its row has": func(f feed) {
			for name, at := range map[string]string{"none": "", "a partner's that is ahead": time.Now().Add(40 * time.Minute).UTC().Format(time.RFC3339)} {
				f.things += "-next"
				f.saw(f.junior, "closed", 1)
				s := f.export().with("A", "open")
				s["A"]["reported_by"] = at
				f.loadSheet(s)
				f.report(f.night, "radio", false, client.Observation{Seq: 1, Thing: f.thing("A"), Attribute: "status", Value: client.Text("closed")})
				s["A"]["authority"] = "saved again"
				if sent, err := f.openSheet(s).Send(f.Context(), f.day); err != nil || sent.Reports() != 0 {
					f.Errorf("with a time that is %s it gave %+v, %v", name, sent, err)
				}
			}
		},
		"in a sheet from before the last edit's": func(f feed) {
			f.saw(f.junior, "closed", 2)
			old := f.export().with("A", "open")
			f.loadSheet(old)
			fresh := f.export()
			f.loadSheet(fresh.with("A", "closed"))
			ageless := old.with("A", "open")
			ageless["A"]["time_token"] = ""
			for name, s := range map[string]sheet{"the old sheet": old, "one with no time": ageless, "a copy of the fresh one": fresh.with("A", "full")} {
				if _, err := f.openSheet(s).Send(f.Context(), f.day); !errors.Is(err, fileimport.ErrUnordered) {
					f.Errorf("%s gave %v", name, err)
				}
			}
			f.shows("A,closed,-")
			f.loadSheet(f.export().with("A", "full"))
			f.shows("A,full,-")
		},
		"in a fresh sheet, after an edit of a row whose clock was ahead": func(f feed) {
			f.saw(f.junior, "open", 2)
			s := f.export().with("A", "closed")
			s["A"]["reported_by"] = time.Now().Add(40 * time.Minute).UTC().Format(time.RFC3339)
			f.loadSheet(s)
			f.loadSheet(f.export().with("A", "open"))
			f.shows("A,open,-")
		},
		"loaded again by the next shift": func(f feed) {
			f.saw(f.junior, "closed", 3)
			s := f.export().with("A", "open")
			if _, err := f.openSheet(s).Send(f.Context(), f.day); err != nil {
				f.Fatal(err)
			}
			f.Do("advance", "15m")
			f.report(f.chief, "radio", false, client.Observation{Seq: 1, Thing: f.thing("A"), Attribute: "status", Value: client.Text("closed")})
			f.Do("advance", "15m")
			if _, err := f.openSheet(s).Send(f.Context(), f.night); err != nil {
				f.Fatal(err)
			}
			f.shows("A,closed?,-")
		},
		"a senior's old sheet, beside a junior's newer limit": func(f feed) {
			f.kind = "bridge"
			limit := func(seq uint64, tonnes int64) {
				f.report(f.junior, "radio", false, client.Observation{Seq: seq, Thing: f.thing("A"), Attribute: "load_limit_t", Value: client.Number(tonnes, 0)})
			}
			limit(1, 20)
			s := f.export().with("A", "40")
			f.Do("advance", "3h")
			limit(2, 5)
			f.Do("advance", "1h")
			if _, err := f.openSheet(s).Send(f.Context(), f.chief); err != nil {
				f.Fatal(err)
			}
			if fact, err := f.here.Fact(f.Context(), f.thing("A"), "load_limit_t"); err != nil || len(fact.Reasons) == 0 {
				f.Errorf("it is %+v, %v", fact, err)
			}
		},
		"an all-clear, by what its sheet says of its making": func(f feed) {
			theirs, err := f.partner.Time(f.Context())
			if err != nil {
				f.Fatal(err)
			}
			for token, want := range map[string]string{"its own": "open", "": "closed?", "damaged": "closed?", theirs.Token: "closed?"} {
				f = f.elsewhere()
				f.saw(f.junior, "closed", 3)
				s := f.export().with("A", "open")
				if token != "its own" {
					s["A"]["time_token"] = token
				}
				f.loadSheet(s)
				f.shows("A," + want + ",-")
			}
		},
		"a restriction that is added again": func(f feed) {
			f.kind = "bridge"
			f.report(f.junior, "radio", false, client.Observation{Seq: 1, Thing: f.thing("B"), Attribute: "status", Value: client.Text("open")})
			add := func(s sheet) {
				s["A"] = map[string]string{"thing": f.thing("A"), "attribute": "status", "value": "restricted"}
				f.loadSheet(s)
			}
			for i, want := range []string{"restricted", "restricted?"} {
				add(f.export())
				f.Do("advance", "1h")
				f.report(f.night, "radio", false, client.Observation{Seq: uint64(i + 1), Thing: f.thing("A"), Attribute: "status", Value: client.Text("open")})
				f.Do("advance", "1h")
				f.shows("A,open,-")
				add([]sheet{f.export(), {}}[i])
				f.shows("A," + want + ",-")
			}
		},
		"from a summary": func(f feed) {
			f.saw(f.junior, "closed", 1)
			s := f.export()
			s["A"]["boot"], s["A"]["seq"] = "", "0"
			if file := f.loadSheet(s); file.Unnamed != 1 || f.reports() != 1 {
				f.Errorf("%d rows were passed over", file.Unnamed)
			}
		},
		"rounded by a spreadsheet": func(f feed) {
			f.report(f.junior, "gauge", false,
				client.Observation{Seq: 1, Thing: f.thing("A"), Attribute: "depth", Value: client.Number(12300000190734863, -15)},
				client.Observation{Seq: 1, Thing: f.thing("B"), Attribute: "name", Value: client.Text(" hall")})
			s := f.export()
			for _, row := range s {
				for name, cell := range row {
					if n, err := strconv.ParseFloat(cell, 64); err == nil && len(cell) > tabular.LongestNumber {
						cell = fmt.Sprintf("%.9g", n)
					}
					row[name] = strings.TrimSpace(cell)
				}
			}
			if file := f.loadSheet(s); file.Edited > 0 {
				f.Errorf("%d untouched rows were taken for edits", file.Edited)
			}
		},
		"a long seq in a spreadsheet": func(f feed) {
			f.report(f.junior, "radio", false, client.Observation{Seq: 1798000000123456, Thing: f.thing("A"), Attribute: "status", Value: client.Text("closed")})
			s := f.export()
			if n, err := strconv.ParseFloat(s["A"]["seq"], 64); err == nil {
				s["A"]["seq"] = fmt.Sprintf("%.5E", n)
			}
			f.loadSheet(s)
		},
		"converted to GeoJSON": func(f feed) {
			f.report(f.junior, "007", false, client.Observation{Seq: 1798000000123456, Thing: f.thing("A"), Attribute: "lanes", Value: client.Text("1-2")},
				client.Observation{Seq: 1798000000123457, Thing: f.thing("B"), Attribute: "depth", Value: client.Number(12300000190734863, -15)},
				client.Observation{Seq: 1798000000123458, Thing: f.thing("C"), Attribute: "name", Value: client.Text("'tis")})
			s := f.export()
			if file := f.openFeatures(s); file.Edited+file.Problems.Count() > 0 {
				f.Errorf("%d untouched rows were taken for edits, and these for wrong: %v", file.Edited, file.Problems.First)
			}
			if _, err := f.openFeatures(s.with("A", "'3-4")).Send(f.Context(), f.day); err != nil {
				f.Fatal(err)
			}
			if fact, err := f.here.Fact(f.Context(), f.thing("A"), "lanes"); err != nil || !slices.ContainsFunc(fact.Inputs, func(in client.Input) bool { return *in.Value == client.Text("3-4") }) {
				f.Errorf("the edit gave %+v, %v", fact, err)
			}
		},
		"exported as GeoJSON, with an apostrophe of its own": func(f feed) {
			f.report(f.junior, "radio", false, client.Observation{Seq: 1, Thing: f.thing("A"), Attribute: "built", Value: client.Text("'07")})
			if file := f.openFeatures(f.export().with("A", "'07")); file.Edited+file.Problems.Count() > 0 {
				f.Errorf("%d untouched rows were taken for edits, and these for wrong: %v", file.Edited, file.Problems.First)
			}
		},
		"saved in an older encoding": func(f feed) {
			f.report(f.junior, "radio", false, client.Observation{Seq: 1, Thing: f.thing("Ås"), Attribute: "status", Value: client.Text("open")},
				client.Observation{Seq: 2, Thing: f.thing("Łaz"), Attribute: "status", Value: client.Text("open")})
			s := f.export().with("Ås", "closed")
			s["Ås"]["thing"], s["Łaz"]["thing"] = f.thing("\xc5s"), f.thing("?az")
			if file := f.openSheet(s); file.Problems.Count() != 2 {
				f.Errorf("it has %d edits, and the wrong rows %v", file.Edited, file.Problems.First)
			}
		},
		"a number that cannot be read": func(f feed) {
			f.report(f.junior, "gauge", false, client.Observation{Seq: 1, Thing: f.thing("A"), Attribute: "depth", Value: client.Number(125, -1)})
			s := f.export()
			for number, wrong := range map[string]int{"85,5": 1, "12,5": 0, "high": 1} {
				s["A"]["number"] = number
				if file := f.openSheet(s); file.Problems.Count() != wrong || file.Edited > 0 {
					f.Errorf("%s gave %d edits, and the wrong rows %v", number, file.Edited, file.Problems.First)
				}
			}
		},
		"added": func(f feed) {
			f.loadSheet(sheet{
				"A": {"thing": f.thing("A"), "attribute": "status", "value": "closed", "longitude": "10.2", "latitude": "60.2"},
				"B": {"thing": f.thing("B"), "attribute": "status", "value": "closed", "home_only": "true"},
			})
			if s := f.export(); s["A"]["longitude"] != "10.2" || s["A"]["home_only"] == "true" || s["B"]["home_only"] != "true" {
				f.Errorf("they were saved as %v", s)
			}
		},
		"a closure that another witness saw a little earlier": func(f feed) {
			row := func(source, value string, hours int) map[string]string {
				return map[string]string{
					"thing": f.thing("A"), "attribute": "status", "value": value, "value_type": "text",
					"network": "ostia", "source": source, "boot": "radio", "seq": "1", "reported_by": ago(hours),
				}
			}
			f.saw(f.junior, "open", 9)
			f.loadSheet(sheet{"1": row("a", "open", 2)})
			f.loadSheet(sheet{"1": row("b", "closed", 3)})
			queued := func() {
				if fact := f.status(); len(fact.Reasons) == 0 {
					f.Errorf("it is %v, in no queue", fact.Value)
				}
			}
			queued()
			f = f.elsewhere()
			f.saw(f.junior, "open", 9)
			f.loadSheet(sheet{"1": row("a", "open", 2), "2": row("b", "closed", 3)})
			queued()
		},
		"a closure by another witness of the same source": func(f feed) {
			f.saw(f.junior, "open", 9)
			var lines string
			for i, value := range []string{"closed", "open"} {
				lines += fmt.Sprintf(`{"thing":%q,"attribute":"status","value":%q,"network":"ostia","source":"agent","witness":"s%d","boot":"b","seq":%[3]d,"latest":%q}`+"\n",
					f.thing("A"), value, i+1, ago(3-i))
			}
			if _, err := f.openExport("all.ndjson", lines).Send(f.Context(), f.day); err != nil {
				f.Fatal(err)
			}
			if fact := f.status(); len(fact.Reasons) == 0 {
				f.Errorf("it is %v, in no queue", fact.Value)
			}
		},
		"a closure that its source's later bulletin does not end": func(f feed) {
			for _, c := range []struct {
				closed, open string
				ends         bool
			}{
				{"county:flood-7", "other:works-1", false},
				{"county:flood-7", "county:works-8", false},
				{"county:flood-7", "county:flood-6", false},
				{"", "county:works-1", false},
				{"county:flood-7", "", false},
				{"county:flood-7", "county:flood-8", true},
				{"county:list@20270101T000000Z", "county:list@20270102T000000Z", true},
			} {
				f = f.elsewhere()
				f.saw(f.junior, "open", 9)
				var lines string
				for i, said := range [][2]string{{"closed", c.closed}, {"open", c.open}} {
					lines += fmt.Sprintf(`{"thing":%q,"attribute":"status","value":%q,"bulletin":%q,"network":"ostia","source":"desk","boot":"b","seq":%d,"latest":%q}`+"\n",
						f.thing("A"), said[0], said[1], i+1, ago(3-i))
				}
				if _, err := f.openExport("all.ndjson", lines).Send(f.Context(), f.day); err != nil {
					f.Fatal(err)
				}
				if fact := f.status(); len(fact.Reasons) == 0 != c.ends {
					f.Errorf("%+v: it is %v, with the reasons %v", c, fact.Value, fact.Reasons)
				}
			}
		},
		"added twice": func(f feed) {
			row := map[string]string{"thing": f.thing("A"), "attribute": "status"}
			if file := f.openSheet(sheet{"1": row, "2": row}.with("1", "open").with("2", "closed")); file.Problems.Count() != 2 {
				f.Errorf("two rows that disagree gave %v", file.Problems.First)
			}
		},
		"after a round of edits": func(f feed) {
			f.saw(f.junior, "open", 1)
			f.loadSheet(f.export())
			file := f.loadSheet(f.export().with("A", "closed"))
			if file.AtHome != 0 {
				f.Errorf("nobody reported anything as home-only, and %d edits stay at home", file.AtHome)
			}
			f.report(f.night, "radio", false, client.Observation{Seq: 1, Thing: f.thing("A"), Attribute: "status", Value: client.Text("closed"), HomeOnly: true})
			if row := f.export()["A"]; row["home_only"] != "true" {
				f.Errorf("with a home-only report it is exported as %v", row)
			}
		},
	} {
		t.Run(name, func(t *testing.T) { story(r.feed(t, "self")) })
	}
	t.Run("again", func(t *testing.T) {
		f := r.feed(t, "self")
		for seq := range uint64(2) {
			f.report(f.night, "radio", false, client.Observation{Seq: seq + 1, Thing: f.thing("A"), Attribute: "status", Value: client.Text("open")})
			f.Do("advance", "1h")
			f.shows("A,open,-")
			f.loadSheet(f.export().with("A", "closed"))
			f.Do("advance", "1h")
			f.shows("A,closed,-")
		}
	})
}
