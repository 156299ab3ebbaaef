package formula

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/xuri/excelize/v2"
)

var update = flag.Bool("update", false, "have LibreOffice work out testdata/formulas.txt, and write testdata/results.txt")

// awkward are the cells of column A. A formula's x and y stand for each of them in turn.
var awkward = []any{nil, 0.0, 1.0, 2.0, -2.5, 12.0, "12", "mill", "MILL", " a  b", "m*", true, &Formula{Text: `""`}, &Formula{Text: "NA()"}, &Formula{Text: "$Z$9"}}

// data has those, a power of two beside each, the same without formulas, and some tidy lists.
func data() Sheet {
	cells := Sheet{}
	for column, values := range [][]any{
		1: awkward, 3: awkward[:11], 5: {"mill", "weir", "Mill", "ford", nil, "dam"}, 6: {"scour", "ice", "cracks", nil, "ice", "ice"},
		7: {0.0, 1.0, 5.0, 12.0, 12.0, 40.0}, 8: {"a", "b", "c", "d", "e", "f"},
	} {
		for i, v := range values {
			if v != nil {
				cells[Address{i + 1, column}] = v
			}
			cells[Address{i + 1, 2}], cells[Address{i + 1, 4}] = math.Exp2(float64(i)), math.Exp2(float64(i))
		}
	}
	return cells
}

func instances(formula string) []string {
	all := []string{formula}
	for _, unknown := range []string{"{x}", "{y}"} {
		if strings.Contains(formula, unknown) {
			var more []string
			for _, f := range all {
				for i := range awkward {
					more = append(more, strings.ReplaceAll(f, unknown, fmt.Sprint("A", i+1)))
				}
			}
			all = more
		}
	}
	return all
}

// workOut gives a formula's result on the data. One that starts with ! is an array formula.
func workOut(formula string) (any, error) {
	cells, at := data(), Address{20, 10}
	text, array := strings.CutPrefix(formula, "!")
	cells[at] = &Formula{Text: text, Origin: at, Array: array}
	b := Book{
		Sheet: func(string) (Sheet, error) { return cells, nil }, DayZero: time.Date(1899, 12, 30, 0, 0, 0, 0, time.UTC), Now: time.Now(),
		Name: func(_, _ string) (string, bool) { return "", false }, TableColumn: func(_, _, _ string) (int, bool) { return 0, false },
	}
	return b.Result("Sheet1", at)
}

func lines(t testing.TB, name string) []string {
	text, err := os.ReadFile(filepath.Join("testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimSuffix(string(text), "\n"), "\n")
}

// askLibreOffice writes a line of results for each formula. Where it lacks a function, it is given what follows ≡.
func askLibreOffice(t *testing.T, formulas []string) {
	book, dir := excelize.NewFile(), t.TempDir()
	var err error
	for at, v := range data() {
		cell, _ := excelize.CoordinatesToCellName(at.Column, at.Row)
		if f, is := v.(*Formula); is {
			err = errors.Join(err, book.SetCellFormula("Sheet1", cell, f.Text))
		} else {
			err = errors.Join(err, book.SetCellValue("Sheet1", cell, v))
		}
	}
	cells, row := make([][]string, len(formulas)), 19
	for i, line := range formulas {
		spellings := strings.Split(line, " ≡ ")
		for _, f := range instances(spellings[len(spellings)-1]) {
			row++
			cell, options := fmt.Sprint("J", row), excelize.FormulaOpts{}
			if f[0] == '!' {
				f, options = f[1:], excelize.FormulaOpts{Type: new(excelize.STCellFormulaTypeArray), Ref: new(cell + ":" + cell)}
			}
			cells[i], err = append(cells[i], cell), errors.Join(err, book.SetCellFormula("Sheet1", cell, f, options))
		}
	}
	err = errors.Join(err, book.SaveAs(dir+"/book.xlsx"),
		exec.CommandContext(t.Context(), "soffice", "-env:UserInstallation=file://"+dir, "--convert-to", "xlsx", "--outdir", dir+"/out", dir+"/book.xlsx").Run())
	book, unopened := excelize.OpenFile(dir + "/out/book.xlsx")
	if err = errors.Join(err, unopened); err != nil {
		t.Fatal(err)
	}
	var results strings.Builder
	for _, line := range cells {
		for i, cell := range line {
			line[i], _ = book.GetCellValue("Sheet1", cell, excelize.Options{RawCellValue: true})
		}
		results.WriteString(strings.Join(line, "|") + "\n")
	}
	if err := os.WriteFile("testdata/results.txt", []byte(results.String()), 0o600); err != nil {
		t.Fatal(err)
	}
}

func agrees(got any, want string) bool {
	switch n, err := strconv.ParseFloat(want, 64); got.(type) {
	case nil:
		return want == "" || want == "0"
	case float64, bool:
		return err == nil && math.Abs(number(got)-n) <= 1e-12*math.Abs(n)
	case Fault:
		return strings.HasPrefix(want, "#") && (got == anyFault || isNotFound(got) == isNotFound(Fault(want)))
	}
	return got == want
}

func TestAFormulaGivesWhatASpreadsheetDoesOrNothing(t *testing.T) {
	formulas := lines(t, "formulas.txt")
	if *update {
		askLibreOffice(t, formulas)
	}
	results, all, known := lines(t, "results.txt"), 0, 0
	for i, line := range formulas {
		formula, _, _ := strings.Cut(line, " ≡ ")
		want, before := strings.Split(results[i], "|"), known
		for k, f := range instances(formula) {
			got, err := workOut(f)
			if all++; err != nil {
				continue
			} else if known++; !agrees(got, want[k]) {
				t.Errorf("%s gives %#v, and in the spreadsheet %q", f, got, want[k])
			}
		}
		if _, err := workOut(instances(formula)[0]); known == before {
			t.Errorf("%s is never worked out: %v", formula, err)
		}
	}
	t.Logf("%d of %d were worked out", known, all)
	for name := range functions {
		if !slices.ContainsFunc(formulas, func(f string) bool { return strings.HasPrefix(strings.TrimPrefix(f, "_xlfn."), name+"(") }) {
			t.Errorf("%s has not been compared with a spreadsheet", name)
		}
	}
}

func TestWhatIsNotKnownFailsWhateverIsAroundIt(t *testing.T) {
	for _, f := range []string{`OFFSET(A1,1,1)`, `J20`, `Nameless`, `A3=A12`, `VLOOKUP("mill",E1:F4,2)`, `"1,5"+1`, `COUNTIF(A1:A9,12)`, `SUMPRODUCT(IF(G1:G6>1,1,0))`, `A1 B1`,
		`SUBTOTAL(9,G1:G6)`, `SUBTOTAL(1,A4:H4)`, `CHAR(128)`, `FLOOR(-1,2)`, `TEXT(1,"mmm")`,
		`MATCH(1,INDEX((E1:E30="mill")*(F1:F30="scour"),0),0)`, `LOOKUP(2,1/(E1:E30="mill"),F1:F30)`, `MAX(INDEX(LEN(E1:E30),0))`, `SUM(IF(G1:G30>1,1,0))`} {
		for _, around := range []string{"%s", `IFERROR(%s,"open")`, "ISERROR(%s)"} {
			if got, err := workOut(fmt.Sprintf(around, f)); err == nil {
				t.Errorf(around+" gives %v", f, got)
			}
		}
	}
}

func FuzzFormula(f *testing.F) {
	for _, formula := range lines(f, "formulas.txt") {
		f.Add(instances(formula)[0])
	}
	f.Fuzz(func(t *testing.T, formula string) {
		if got, err := workOut(formula); got != nil && (err != nil || !is[float64](got) && !is[string](got) && !is[bool](got) && !is[Fault](got)) {
			t.Errorf("it gives %#v, %v", got, err)
		}
	})
}
