package fileimport

import (
	"archive/zip"
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/entente/internal/tool/fileimport/mapping"
)

var fuzzedFiles = []string{
	"Site,Status,Free beds,Updated,Latitude,Longitude,Remarks\n007,Open,\"1,200\",2026-10-02 14:30,38°54'N,-77.04,\nTotal,,3,,,,\"a\nb\"\n",
	"Site;Status;Free beds;Updated;Latitude;Longitude;Remarks\r\n012;Full;0;2 Oct 2026 2:05 PM;38.87;77 6 36 W;x",
	`[{"Site":"007","Status":"Open","Free beds":1e2,"Updated":"2026-10-02T14:30:00Z","Latitude":38.9,"Longitude":-77,"Remarks":null}]`,
	`{"type":"FeatureCollection","crs":{"properties":{"name":"EPSG:3857"}},"features":[{"id":"1","properties":{"Site":"007"},"geometry":{"type":"LineString","coordinates":[[1,2],[3,4]]}}]}`,
	"thing,attribute,value,value_type,status\nroad/1,status,closed,text,settled\n",
}

// importable reads a file as an import does, and fails if that gives neither rows nor an error.
func importable(t *testing.T, m *mapping.Mapping, file []byte) {
	f, err := read(t.Context(), bytes.NewReader(file), "list", Options{Mapping: m, AsOf: "2026-10-03T00:00:00Z"})
	if (f == nil) == (err == nil) {
		t.Fatalf("it gives %v and %v", f, err)
	} else if f != nil {
		f.Close()
	}
}

// FuzzMappedFile reads any CSV or JSON under any mapping.
func FuzzMappedFile(f *testing.F) {
	examples, _ := filepath.Glob("../../../examples/mappings/*.toml")
	for i, path := range examples {
		text, err := os.ReadFile(path)
		if err != nil {
			f.Fatal(err)
		}
		if !bytes.Contains(text, []byte("crosswalk")) {
			f.Add(string(text), []byte(fuzzedFiles[i%len(fuzzedFiles)]))
		}
	}
	for _, file := range fuzzedFiles {
		f.Add(shelterMapping, []byte(file))
	}
	path := filepath.Join(f.TempDir(), "mapping.toml")
	f.Fuzz(func(t *testing.T, text string, file []byte) {
		if strings.Contains(text, "crosswalk") {
			t.Skip("it would name a file of this machine")
		}
		if m, err := loadMapping(t, path, text); err == nil {
			importable(t, m, file)
		}
	})
}

const shelterMapping = `format = 1
feed = "shelters"
issuer = "self"
missing = "unchanged"
time = { column = "Updated", zone = "America/New_York", accuracy = "10m" }
thing = { id = "Site", prefix = "shelter/" }
location = { latitude = "Latitude", longitude = "Longitude" }
attribute = [{ name = "status", column = "Status", type = "text" }, { name = "free_beds", column = "Free beds", type = "count" }]
`

func loadMapping(t testing.TB, path, text string) (*mapping.Mapping, error) {
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return mapping.Load(path)
}

// FuzzWorkbook varies a workbook's parts, since nearly any change to its own bytes would only fail a checksum.
func FuzzWorkbook(f *testing.F) {
	m, err := loadMapping(f, filepath.Join(f.TempDir(), "mapping.toml"), shelterMapping)
	if err != nil {
		f.Fatal(err)
	}
	const base = "http://schemas.openxmlformats.org/"
	const main, kinds = ` xmlns="` + base + `spreadsheetml/2006/main"`, base + "officeDocument/2006/relationships"
	link := func(kind, to string) string {
		return `<Relationships xmlns="` + base + `package/2006/relationships"><Relationship Id="r1" Type="` + kinds + "/" + kind + `" Target="` + to + `"/></Relationships>`
	}
	header := `<row r="1">`
	for i, name := range []string{"Site", "Status", "Free beds", "Updated", "Latitude", "Longitude"} {
		header += `<c r="` + string(rune('A'+i)) + `1" t="inlineStr"><is><t>` + name + `</t></is></c>`
	}
	f.Add(`<cols><col min="7" max="8" hidden="1"/></cols>`,
		`<row r="2"><c r="A2"><v>7</v></c><c r="B2" t="s"><v>0</v></c><c r="C2"><f>1+A2</f><v>8</v></c><c r="D2" s="1"><v>46296.5</v></c><c r="E2"><v>38.9</v></c><c r="F2"><v>-77</v></c></row>`+
			`<row r="3"><c r="A3"><v>8</v></c><c r="C3" t="str"><f>IF(COUNTIF(A2:A3,1),"",2)</f><v></v></c></row>`,
		`<mergeCells><mergeCell ref="B2:B3"/></mergeCells>`,
		`<numFmts><numFmt numFmtId="164" formatCode="yyyy-mm-dd hh:mm"/></numFmts><cellXfs><xf numFmtId="0"/><xf numFmtId="164"/></cellXfs>`, `<si><t>open</t></si>`)
	f.Fuzz(func(t *testing.T, before, rows, after, styles, texts string) {
		var file bytes.Buffer
		archive := zip.NewWriter(&file)
		for _, part := range [][2]string{
			{"[Content_Types].xml", `<Types xmlns="` + base + `package/2006/content-types"><Default Extension="xml" ContentType="application/xml"/></Types>`},
			{"_rels/.rels", link("officeDocument", "xl/workbook.xml")},
			{"xl/_rels/workbook.xml.rels", link("worksheet", "worksheets/sheet1.xml")},
			{"xl/workbook.xml", `<workbook` + main + ` xmlns:r="` + kinds + `"><sheets><sheet name="List" sheetId="1" r:id="r1"/></sheets></workbook>`},
			{"xl/styles.xml", `<styleSheet` + main + `>` + styles + `</styleSheet>`},
			{"xl/sharedStrings.xml", `<sst` + main + `>` + texts + `</sst>`},
			{"xl/worksheets/sheet1.xml", `<worksheet` + main + `>` + before + `<sheetData>` + header + `</row>` + rows + `</sheetData>` + after + `</worksheet>`},
		} {
			w, _ := archive.CreateHeader(&zip.FileHeader{Name: part[0]})
			_, _ = w.Write([]byte(part[1])) // to memory
		}
		_ = archive.Close()
		importable(t, m, file.Bytes())
	})
}
