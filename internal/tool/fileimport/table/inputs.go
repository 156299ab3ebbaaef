package table

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/xuri/excelize/v2"

	"example.org/entente/internal/tool/fileimport/formula"
)

// inputs are what a workbook's formulas can read.
type inputs struct {
	book   *excelize.File
	texts  []richText                   // that cells share
	names  map[[2]string]string         // by sheet, or "workbook", and name, in lower case
	tables map[string]map[[2]string]int // columns by sheet, table and header
	sheets map[string]*worksheet        // without their cells
}

// A richText is one text, or several runs of it.
type richText struct {
	Text string   `xml:"t"`
	Runs []string `xml:"r>t"`
}

func (t richText) String() string { return t.Text + strings.Join(t.Runs, "") }

func newInputs(book *excelize.File) (*inputs, error) {
	in := &inputs{book: book, names: map[[2]string]string{}, tables: map[string]map[[2]string]int{}, sheets: map[string]*worksheet{}}
	for _, name := range book.GetDefinedName() {
		in.names[[2]string{strings.ToLower(name.Scope), strings.ToLower(name.Name)}] = name.RefersTo
	}
	if c := book.WorkBook.CalcPr; c != nil && is(c.FullPrecision, false) {
		return in, errors.New("the workbook rounds each result to what it shows")
	}
	part, _, err := openLinked(book, func(l link) bool { return strings.HasSuffix(l.Type, "/sharedStrings") })
	if errors.Is(err, errNoLink) {
		return in, nil
	}
	var shared struct {
		Texts []richText `xml:"si"`
	}
	if err == nil {
		err = part.Decode(&shared)
	}
	in.texts = shared.Texts
	return in, err
}

func (in *inputs) forFormulas(from1904 bool, zone *time.Location) *formula.Book {
	book := &formula.Book{Sheet: in.sheet, Name: in.meaning, TableColumn: in.tableColumn, DayZero: time.Date(1899, 12, 30, 0, 0, 0, 0, time.UTC)}
	if zone != nil {
		book.Now = time.Now().In(zone)
	}
	if from1904 {
		book.DayZero = time.Date(1904, 1, 1, 0, 0, 0, 0, time.UTC)
	}
	return book
}

func (a address) inFormulas() formula.Address {
	return formula.Address{Row: a.row, Column: a.column + 1}
}

// valueOf returns what a cell stores. For what it cannot read, that is a formula with no text, which nothing can be checked against.
func (in *inputs) valueOf(h held) any {
	switch n, err := strconv.ParseFloat(h.text(), 64); {
	case h.Inline != nil:
		return h.Inline.String()
	case h.Kind == "str" && h.Value != nil:
		return *h.Value
	case h.text() == "":
		return nil
	case h.Kind == "e":
		return formula.Fault(h.text())
	case err == nil && h.Kind == "b":
		return n != 0
	case err == nil && h.Kind == "s" && 0 <= n && n < float64(len(in.texts)):
		return in.texts[int(n)].String()
	case err == nil && h.isNumber():
		return n
	}
	return new(formula.Formula)
}

func (in *inputs) sheet(name string) (formula.Sheet, error) {
	i := slices.IndexFunc(in.book.GetSheetList(), func(listed string) bool { return strings.EqualFold(listed, name) })
	if i < 0 {
		return nil, errors.New("the workbook lacks it")
	}
	w, err := readWorksheet(in.book, in.book.WorkBook.Sheets.Sheet[i].ID, func(int) bool { return true }, true)
	if err != nil {
		return nil, err
	}
	cells, shared := make(formula.Sheet, len(w.cells)), map[int]*formula.Formula{}
	for at, h := range w.cells {
		if f := h.Formula; f != nil {
			own := &formula.Formula{Text: f.Text, Origin: at.inFormulas(), Array: f.Kind == "array"}
			if cells[own.Origin] = own; f.Kind == "shared" && f.Text != "" && f.Range != "" {
				shared[f.Group] = own
			}
		} else if v := in.valueOf(h); v != nil {
			cells[at.inFormulas()] = v
		}
	}
	for at, h := range w.cells {
		if f := h.Formula; h.array != (address{}) {
			cells[at.inFormulas()] = cells[h.array.inFormulas()]
		} else if f != nil && f.Kind == "shared" && f.Text == "" && shared[f.Group] != nil {
			cells[at.inFormulas()] = shared[f.Group]
		}
	}
	in.sheets[name], w.cells = w, nil
	return cells, nil
}

func (in *inputs) meaning(sheet, name string) (string, bool) {
	meaning, defined := in.names[[2]string{strings.ToLower(sheet), strings.ToLower(name)}]
	if !defined {
		meaning, defined = in.names[[2]string{"workbook", strings.ToLower(name)}]
	}
	return meaning, defined
}

// tableColumn places a column of one of a sheet's tables, by its header. It knows none that cannot be read.
func (in *inputs) tableColumn(sheet, table, header string) (int, bool) {
	if in.tables[sheet] == nil {
		in.tables[sheet] = map[[2]string]int{}
		for _, id := range in.sheets[sheet].tables {
			var t struct {
				Name    string `xml:"displayName,attr"`
				Range   string `xml:"ref,attr"`
				Columns []struct {
					Name string `xml:"name,attr"`
				} `xml:"tableColumns>tableColumn"`
			}
			name, _ := linked(in.book, in.sheets[sheet].part, func(l link) bool { return l.ID == id })
			if part, err := openPart(in.book, name); err != nil || part.Decode(&t) != nil {
				continue
			}
			covered, err := spanOf(t.Range)
			for i := 0; err == nil && i < len(t.Columns); i++ {
				in.tables[sheet][[2]string{t.Name, t.Columns[i].Name}] = covered.first.inFormulas().Column + i
			}
		}
	}
	column, known := in.tables[sheet][[2]string{table, header}]
	return column, known
}
