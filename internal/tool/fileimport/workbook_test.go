package fileimport_test

import (
	"archive/zip"
	"errors"
	"fmt"
	"html"
	"runtime"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"
)

// workbookOf returns a workbook whose style 1 has a number format, with a visible sheet and then hidden ones.
func workbookOf(t *testing.T, format string, sheets ...string) string {
	t.Helper()
	return respeltWorkbookOf(t, nil, format, sheets...)
}

// respeltWorkbookOf takes pairs of texts, and writes the second of each for the first.
func respeltWorkbookOf(t *testing.T, pairs []string, format string, sheets ...string) string {
	t.Helper()
	const base, kinds = "http://schemas.openxmlformats.org/", "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
	const main = `xmlns="` + base + `spreadsheetml/2006/main"`
	links := func(all string) string {
		return `<Relationships xmlns="` + base + `package/2006/relationships">` + all + `</Relationships>`
	}
	parts := map[string]string{
		"_rels/.rels": links(`<Relationship Id="r" Type="` + kinds + `/officeDocument" Target="xl/workbook.xml"/>`),
		"xl/styles.xml": `<styleSheet ` + main + `><numFmts><numFmt numFmtId="164" formatCode="` + html.EscapeString(format) +
			`"/></numFmts><cellXfs><xf numFmtId="0"/><xf numFmtId="164"/></cellXfs></styleSheet>`,
	}
	listed, linked, state := "", "", "visible"
	for i, sheet := range sheets {
		parts[fmt.Sprintf("xl/worksheets/sheet%d.xml", i+1)] = `<worksheet ` + main + `>` + sheet + `</worksheet>`
		listed += fmt.Sprintf(`<sheet name="S%[1]d" sheetId="%[1]d" r:id="r%[1]d" state=%q/>`, i+1, state)
		linked += fmt.Sprintf(`<Relationship Id="r%[1]d" Type="%s/worksheet" Target="worksheets/sheet%[1]d.xml"/>`, i+1, kinds)
		state = "hidden"
	}
	parts["xl/workbook.xml"], parts["xl/_rels/workbook.xml.rels"] = `<workbook `+main+` xmlns:r="`+kinds+`"><sheets>`+listed+`</sheets></workbook>`, links(linked)
	var zipped strings.Builder
	w := zip.NewWriter(&zipped)
	for name, text := range parts {
		part, err := w.Create(name)
		if err == nil {
			_, err = part.Write([]byte(strings.NewReplacer(pairs...).Replace(text)))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return zipped.String()
}

// sheetOf takes rows of cells with bars between. A cell is XML, a number in style 1 after =, or text.
func sheetOf(rows ...string) string {
	var b strings.Builder
	for i, row := range rows {
		fmt.Fprintf(&b, `<row r="%d">`, i+1)
		for cell := range strings.SplitSeq(row, "|") {
			if number, ok := strings.CutPrefix(cell, "="); ok {
				cell = `<c s="1"><v>` + number + `</v></c>`
			} else if !strings.HasPrefix(cell, "<") {
				cell = `<c t="inlineStr"><is><t>` + cell + `</t></is></c>`
			}
			b.WriteString(cell)
		}
		b.WriteString("</row>")
	}
	return "<sheetData>" + b.String() + "</sheetData>"
}

const sheetHead = "id|status|beds"

func TestAWorkbookIsReadAsItIsSeen(t *testing.T) {
	t.Parallel()
	const never = "<c><f>B9</f><v/></c>"
	for name, c := range map[string]struct{ format, sheet, want string }{
		"a section for zero":   {`"open";;"closed"`, sheetOf(sheetHead, "a|=1", "b|=0"), "a status=open|b status=closed"},
		"conditions":           {`[=1]"open";[Red][>=2]"closed";General`, sheetOf(sheetHead, "a|=1", "b|=2"), "a status=open|b status=closed"},
		"hidden zeros":         {`[=0]"";0`, sheetOf(sheetHead, "a||=3", "b||=0"), "a beds=3|b beds=0"},
		"a dash for zero":      {`_(* #,##0_);_(* \(#,##0\);_(* "-"_);_(@_)`, sheetOf(sheetHead, "a||=-3", "b||=0"), "a beds=-3|b beds=0"},
		"all is hidden":        {`;;;`, sheetOf(sheetHead, "a||=0", "b||=40"), "row 3: beds: its number format hides what it holds"},
		"words for a number":   {`0;-0;"no data"`, sheetOf(sheetHead, "a||=0"), "row 2: beds: no data is not a number"},
		"a column of no width": {`0`, `<cols><col min="2" max="2" width="0"/></cols>` + sheetOf(sheetHead, "a|open"), "list: the column status is hidden"},
		"a percentage":         {`0%`, sheetOf(sheetHead, "a||=0.95"), "row 2: beds: 95% is not a number"},
		"a time of day":        {`h:mm`, sheetOf(sheetHead, "a||=0.5"), "row 2: beds: 12:00 is not a number"},
		"an id as a date":      {`d\.m\.`, sheetOf(sheetHead, "=46093|closed"), "row 2: id: 12.3. looks like an id that a spreadsheet has rewritten as a date"},
		"a rounded id":         {`0`, sheetOf(sheetHead, "=101.25|closed"), "row 2: id: it shows 101, but holds 101.25"},
		"above the header":     {`0`, sheetOf("a|closed", sheetHead, "b|open"), "row 1: it reads as a row of data"},
		"hashtags":             {`0`, sheetOf(sheetHead, "#loc|#status", "b|open"), "b status=open"},
		"only formulas":        {`0`, sheetOf(sheetHead, "a|open", never+"|"+never), "row 3: status: its formula has never been worked out"},
		"cut short":            {`0`, strings.TrimSuffix(sheetOf(sheetHead, "a|open"), "</sheetData>"), "list: sheet S1 cannot be read"},
		"a hidden column":      {`0`, `<cols><col min="2" max="2" hidden="1"/></cols>` + sheetOf(sheetHead+"|status now", "a|open||closed"), "list: the column status is hidden"},
		"a hidden id":          {`0`, `<cols><col min="1" max="1" hidden="true"/></cols>` + sheetOf(sheetHead, "a|open"), "a status=open"},
		"under a merged cell": {`0`, sheetOf(sheetHead, "a|closed", "b|open", "c|open") + `<mergeCells><mergeCell ref="B2:B3"/></mergeCells>`,
			"a status=closed|b status=closed|c status=open"},
	} {
		if got := reading(t, statusMapping, workbookOf(t, c.format, c.sheet)); !strings.HasPrefix(got, c.want) {
			t.Errorf("%s gave %q, want %q", name, got, c.want)
		}
	}
}

func TestAFormatCountsWhateverItsNumber(t *testing.T) {
	t.Parallel()
	for id := range 170 {
		pairs := []string{`numFmtId="164"`, fmt.Sprintf(`numFmtId="%d"`, id)}
		if got := reading(t, statusMapping, respeltWorkbookOf(t, pairs, `"open";;"closed"`, sheetOf(sheetHead, "a|=1", "b|=0"))); got != "a status=open|b status=closed" {
			t.Errorf("words under %d gave %q", id, got)
		}
		if got := reading(t, statusMapping, respeltWorkbookOf(t, pairs, `0.0%`, sheetOf(sheetHead, "a||=0.95"))); !strings.Contains(got, "95.0% is not a number") {
			t.Errorf("a percentage under %d gave %q", id, got)
		}
	}
	for _, id := range []int{9, 20, 32, 46, 67, 71, 75, 81} {
		pairs := []string{`<xf numFmtId="164"`, fmt.Sprintf(`<xf numFmtId="%d"`, id)}
		if got := reading(t, statusMapping, respeltWorkbookOf(t, pairs, "0", sheetOf(sheetHead, "a||=2"))); !strings.Contains(got, "not a number") {
			t.Errorf("the built-in format %d gave %q", id, got)
		}
	}
	first := respeltWorkbookOf(t, []string{`<xf numFmtId="0"/>`, `<xf numFmtId="164"/>`}, `"closed";;"open"`, sheetOf(sheetHead, "a|<c><v>1</v></c>"))
	if got := reading(t, statusMapping, first); got != "a status=closed" {
		t.Errorf("in the first style it gave %q", got)
	}
}

func TestANumberThatARuleMayRewordIsRefused(t *testing.T) {
	t.Parallel()
	styles := []string{"</styleSheet>", `<dxfs><dxf><font><b/></font></dxf><dxf><numFmt numFmtId="165" formatCode="&quot;full&quot;"/></dxf></dxfs></styleSheet>`}
	for rule, want := range map[string]string{
		`sqref="C2:C9"><cfRule dxfId="0"/>`:    "a beds=9",
		`sqref="C3:C9"><cfRule dxfId="1"/>`:    "a beds=9",
		`sqref="A1 C2:C9"><cfRule dxfId="1"/>`: "row 2: beds: conditional formatting",
		`sqref="C:C"><cfRule dxfId="1"/>`:      "row 2: beds: conditional formatting",
	} {
		book := respeltWorkbookOf(t, styles, "0", sheetOf(sheetHead, "a||=9")+"<conditionalFormatting "+rule+"</conditionalFormatting>")
		if got := reading(t, statusMapping, book); !strings.HasPrefix(got, want) {
			t.Errorf("%s gave %q, want %q", rule, got, want)
		}
	}
}

func TestAResultThatMayBeStaleIsRefused(t *testing.T) {
	t.Parallel()
	inBook := func(flags string) []string { return []string{"</sheets>", "</sheets><calcPr " + flags + "/>"} }
	for _, c := range []struct {
		pairs []string
		stale bool
	}{
		{inBook(`calcId="191029"`), false},
		{inBook(`fullCalcOnLoad="0" calcMode="auto"`), false},
		{inBook(`fullCalcOnLoad="1"`), true},
		{inBook(`forceFullCalc="true"`), true},
		{inBook(`calcCompleted="0"`), true},
		{inBook(`calcMode="manual" calcOnSave="0"`), true},
		{[]string{"</sheetData>", `</sheetData><sheetCalcPr fullCalcOnLoad="1"/>`}, true},
	} {
		for _, row := range []string{
			`a|<c t="str"><f>IF(D2>199,"closed","open")</f><v>open</v></c>`,
			`a|<c t="inlineStr"><f>D2</f><is><t>open</t></is></c>||open`,
			`a|open|<c><f t="shared" si="0" ref="C2:C3">D2</f><v>80</v></c>|=80`,
		} {
			got := reading(t, statusMapping, respeltWorkbookOf(t, c.pairs, "0", sheetOf(sheetHead, row)))
			if strings.Contains(got, "may be out of date") != c.stale || strings.Contains(got, "status=open") == c.stale {
				t.Errorf("with %s, %s gave %q", c.pairs[1], row, got)
			}
		}
		spilt := sheetOf("sum|"+sheetHead, `<c><f t="array" ref="A2:C2">F2:H2</f><v>1</v></c>|a|open|||=1|a|open`)
		if got := reading(t, statusMapping, respeltWorkbookOf(t, c.pairs, "0", spilt)); strings.Contains(got, "may be out of date") != c.stale {
			t.Errorf("with %s, a row that one formula fills gave %q", c.pairs[1], got)
		}
		unread := sheetOf(sheetHead+"|sum", `a|open||<c><f>C2</f><v>1</v></c>`)
		if got := reading(t, statusMapping, respeltWorkbookOf(t, c.pairs, "0", unread)); got != "a status=open" {
			t.Errorf("with %s, a formula that is not read gave %q", c.pairs[1], got)
		}
	}
}

// A program has changed D2 from 120 to 200, and left all else as a spreadsheet saved it.
func TestAResultIsComparedWithWhatItsFormulaGives(t *testing.T) {
	t.Parallel()
	names := []string{"</sheets>", `</sheets><definedNames><definedName name="Room">S2!$B$1</definedName></definedNames><calcPr calcId="191029"/>`}
	for _, cells := range []string{
		`open|<c><f>200-D2</f><v>80</v></c>`,
		`open|<c><f>(200-D2)/3*3</f><v>80.000000000000014</v></c>`,
		`open|<c><f>Room-$D$2</f><v>80</v></c>`,
		`open|<c><f>IF(H2&lt;> "",H2,200-D2)</f><v>80</v></c>`,
		`open|<c><f>E2</f><v>80</v></c>`,
		`open|<c><f>MAX(0,200-SUM(D:D))+H2</f><v>80</v></c>`,
		`open|<c><f>VLOOKUP(A2,'S2'!A:B,2,FALSE)-D2</f><v>80</v></c>`,
		`open|<c><f>IFERROR(INDEX(S2!B1:B9,MATCH(A2,S2!A1:A9,0)),0)-D2</f><v>80</v></c>`,
		`open|<c><f>_xlfn.XLOOKUP(A2,S2!A1:A2,S2!B1:B2)-D2</f><v>80</v></c>`,
		`open|<c><f>IF(D2="","",200-SUMIF(A:A,A2,D:D))</f><v>80</v></c>`,
		`<c t="str"><f>IF(AND(H2="",D2&lt;200),"open","closed")</f><v>open</v></c>|=80`,
		`<c t="str"><f>IF(D2-120,"closed","open")</f><v>open</v></c>|=80`,
		`<c t="str"><f>IF(COUNTIFS(D:D,200,H:H,"")>0,"closed","open")</f><v>open</v></c>|=80`,
		`<c t="str"><f>IF(SUMPRODUCT((A2:A3="a")*(D2:D3=200))>0,"closed","open")</f><v>open</v></c>|=80`,
		`<c t="str"><f>IF(200-D2,"open","closed")</f><v>open</v></c>|=80`,
		`open|<c t="str"><f>IF(D2>199,0,"")</f><v></v></c>`,
	} {
		for taken, want := range map[string]string{"120": "status=open", "200": "may be out of date, since its formula gives"} {
			list := sheetOf(sheetHead+"|taken|left", "a|"+cells+"|="+taken+"|<c><f>200-D2</f><v>80</v></c>")
			if got := reading(t, statusMapping, respeltWorkbookOf(t, names, "0", list, sheetOf("a|=200", "b|=9"))); !strings.Contains(got, want) {
				t.Errorf("with %s taken, %s gave %q", taken, cells, got)
			}
		}
	}
}

func TestAStaleResultIsFoundBelowTheCellThatHoldsItsFormula(t *testing.T) {
	t.Parallel()
	for _, cells := range [][2]string{
		{`<f t="shared" si="0" ref="C2:C3">IF(D2="","",200-D2)</f>`, `<f t="shared" si="0"/>`},
		{`<f t="shared" si="0" ref="C2:C3">200-VLOOKUP(A2,$A$2:$D$3,4,FALSE)</f>`, `<f t="shared" si="0"/>`},
		{`<f t="array" ref="C2:C3">IF(D2:D3="","",200-D2:D3)</f>`, ``},
	} {
		for taken, want := range map[string]string{"120": "b beds=80", "200": "C3 holds 80"} {
			list := sheetOf(sheetHead+"|taken", "a||<c>"+cells[0]+"<v>90</v></c>|=110", "b||<c>"+cells[1]+"<v>80</v></c>|="+taken)
			if got := reading(t, statusMapping, workbookOf(t, "0", list)); !strings.Contains(got, want) {
				t.Errorf("with %s taken, %s gave %q", taken, cells[0], got)
			}
		}
	}
	if got := reading(t, statusMapping, workbookOf(t, "0", sheetOf(sheetHead, `a||<c><f t="shared" si="0"/><v>80</v></c>`))); !strings.Contains(got, "cannot be checked") {
		t.Errorf("a formula with no text gave %q", got)
	}
}

// A program has given the last site a closure on the second sheet, and left its status blank.
func TestAStaleBlankIsRefusedInAWorkbookOfAnySize(t *testing.T) {
	t.Parallel()
	const last = 4000
	for formula, want := range map[string]string{
		`IFERROR(VLOOKUP(A%d,S2!A:B,2,FALSE),"")`:       "B4000 holds , which may be out of date, since its formula gives closed",
		`IFERROR(INDEX(S2!B:B,MATCH(A%d,S2!A:A,0)),"")`: "B4000 holds , which may be out of date, since its formula gives closed",
		`IF(COUNTIF(S2!A:A,"*"&amp;A%d)>0,"closed","")`: "formulas read too many cells): open the workbook in a spreadsheet, recalculate it, and save it as CSV",
	} {
		sites, closures := []string{sheetHead}, []string{fmt.Sprintf("site-%d|closed", last)}
		for row := 2; row <= last; row++ {
			sites = append(sites, fmt.Sprintf(`site-%d|<c t="str"><f>`+formula+`</f><v></v></c>|=5`, row, row))
			closures = append(closures, fmt.Sprintf("road-%d|closed", row))
		}
		if got := reading(t, statusMapping, workbookOf(t, "0", sheetOf(sites...), sheetOf(closures...))); !strings.Contains(got, want) {
			t.Errorf("%s gave %.300q", formula, got)
		}
	}
}

func TestVeryManySharedFormulasAreChecked(t *testing.T) {
	t.Parallel()
	const count = 12_800
	for _, each := range []int{64, 1} {
		rows := []string{sheetHead + "|taken"}
		for i := range count {
			formula := fmt.Sprintf(`<f t="shared" si="%d"/>`, i/each)
			if i%each == 0 {
				formula = fmt.Sprintf(`<f t="shared" si="%d" ref="C%d:C%d">IF(D%[2]d="","",200-D%[2]d)</f>`, i/each, i+2, i+1+each)
			}
			rows = append(rows, fmt.Sprintf("site-%d||<c>%s<v>80</v></c>|=120", i, formula))
		}
		if got := reading(t, statusMapping, workbookOf(t, "0", sheetOf(rows...))); strings.Count(got, "beds=80") != count {
			t.Errorf("in groups of %d, it gave %.200q", each, got)
		}
	}
}

func TestAResultThatCannotBeCheckedIsRefused(t *testing.T) {
	t.Parallel()
	for _, formula := range []string{`[1]Other!A1`, `IFERROR(OFFSET(D1,1,0),80)`, `IF(ISERROR(OWNMACRO()),80,0)`, `C2`, `OWNMACRO(D2)`, `INDIRECT("D"&amp;2)`, `SUM(D2:XFC1000000)`, `)(+`, `Loop`} {
		names := []string{"</sheets>", `</sheets><definedNames><definedName name="Loop">Loop+Loop</definedName></definedNames>`}
		book := respeltWorkbookOf(t, names, "0", sheetOf(sheetHead, "a|open|<c><f>"+formula+"</f><v>80</v></c>"))
		if got := reading(t, statusMapping, book); !strings.Contains(got, "C2") || !strings.Contains(got, "save it as CSV") {
			t.Errorf("%s gave %q", formula, got)
		}
	}
}

func TestACheckedFormulaKeepsItsFormat(t *testing.T) {
	t.Parallel()
	for _, formula := range []string{`IF(D2="","",D2)`, `VLOOKUP(B2,B:D,3,FALSE)`} {
		book := workbookOf(t, `"B-"000`, sheetOf(sheetHead+"|number", `<c s="1"><f>`+formula+`</f><v>17</v></c>|closed||=17`))
		if got := reading(t, statusMapping, book); got != "B-017 status=closed" {
			t.Errorf("%s gave %q", formula, got)
		}
	}
}

func TestAFormulaMayNameItsTablesColumns(t *testing.T) {
	t.Parallel()
	for taken, want := range map[int]string{120: "beds=80", 200: "C2 holds 80"} {
		book := excelize.NewFile()
		var saved strings.Builder
		if err := errors.Join(
			book.SetSheetRow("Sheet1", "A1", &[]any{"id", "status", "beds", "beds taken"}),
			book.SetSheetRow("Sheet1", "A2", &[]any{"a", "open", 80, taken}),
			book.AddTable("Sheet1", &excelize.Table{Name: "Sites", Range: "A1:D2"}),
			book.SetCellFormula("Sheet1", "C2", "200-Sites[[#This Row],[beds taken]]"),
			book.Write(&saved),
		); err != nil {
			t.Fatal(err)
		}
		if got := reading(t, statusMapping, saved.String()); !strings.Contains(got, want) {
			t.Errorf("with %d taken, it gave %q", taken, got)
		}
	}
}

func TestAHiddenSheetIsReadOnlyByName(t *testing.T) {
	book := workbookOf(t, "0", sheetOf("id|state|beds", "a|closed"), sheetOf(sheetHead, "a|open"))
	if got := reading(t, statusMapping, book); !strings.Contains(got, "has [status]") {
		t.Errorf("a visible sheet that lacks a column gave %q", got)
	}
	if got := reading(t, statusMapping+"[file]\nsheet = 'S2'\n", book); got != "a status=open" {
		t.Errorf("by name: %q", got)
	}
}

func TestAWorkbookCostsNoMoreThanItsCells(t *testing.T) {
	checkCost(t, 1000)
	checkCost(t, 3500)
}

func checkCost(t *testing.T, lastRow int) {
	for name, last := range map[string]string{
		"a far cell":     `=5|<c r="XFD%d" s="1"/>`,
		"blank formulas": `<c t="str"><f>IF(COUNTIF(A:A,A%d)=1,"",0)</f><v></v></c>`,
	} {
		rows := []string{sheetHead}
		for row := 2; row <= lastRow; row++ {
			rows = append(rows, fmt.Sprintf("site-%d|closed|"+last, row, row))
		}
		book := workbookOf(t, "0", sheetOf(rows...))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		got := reading(t, statusMapping, book)
		runtime.ReadMemStats(&after)
		if used := (after.TotalAlloc - before.TotalAlloc) >> 20; used > 100 || strings.Count(got, "status=closed") != len(rows)-1 {
			t.Errorf("%s took %d MiB, and gave %.100q", name, used, got)
		}
	}
}
