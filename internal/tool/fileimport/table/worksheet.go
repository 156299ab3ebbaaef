package table

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/xuri/excelize/v2"
)

// A worksheet is what a sheet's cells hold, beside the text that they show. The library streams
// only that text. To tell more of one cell it loads the sheet, and fills every row out to its last cell.
type worksheet struct {
	cells  map[address]held // the numbers, the formulas and the formatted cells of the wanted columns
	merged map[int][]span   // the merged ranges, by their first row
	hidden []columns
	rules  []rule
	stale  bool // the results that its formulas hold are not known to be current

	part   string       // its name in the package
	tables []string     // the ids of its links to those
	filled map[int]span // by the last array formula in each wanted column
	whole  bool         // cells has the texts too
}

// A rule is conditional formatting, which gives a range another style.
type rule struct {
	span
	style int
}

// An address counts rows from 1, and columns from 0 as a header's places do.
type address struct{ row, column int }

func (a address) String() string {
	name, _ := excelize.CoordinatesToCellName(a.column+1, a.row) // it is empty outside a sheet
	return name
}

type span struct{ first, last address }

func spanOf(name string) (span, error) {
	from, to, _ := strings.Cut(name, ":")
	first, badFirst := addressOf(from)
	last, badLast := addressOf(cmp.Or(to, from))
	return span{first, last}, errors.Join(badFirst, badLast)
}

func (s span) has(at address) bool {
	return s.first.row <= at.row && at.row <= s.last.row && s.first.column <= at.column && at.column <= s.last.column
}

// columns are a run of a sheet's columns, counted from 1.
type columns struct {
	First  int      `xml:"min,attr"`
	Last   int      `xml:"max,attr"`
	Hidden bool     `xml:"hidden,attr"`
	Width  *float64 `xml:"width,attr"`
}

func (w *worksheet) hides(place int) bool {
	return slices.ContainsFunc(w.hidden, func(c columns) bool { return c.First <= place+1 && place+1 <= c.Last })
}

// held is a cell as ECMA-376 stores it.
type held struct {
	Style   int          `xml:"s,attr"`
	Kind    string       `xml:"t,attr"`
	Formula *heldFormula `xml:"f"`
	Inline  *richText    `xml:"is"`
	Value   *string      `xml:"v"`
	array   address      // the first cell of the array formula that fills it, if any
}

type heldFormula struct {
	Text  string `xml:",chardata"`
	Kind  string `xml:"t,attr"`
	Range string `xml:"ref,attr"`
	Group int    `xml:"si,attr"`
}

// readWorksheet reads the sheet to which the workbook links under an id.
func readWorksheet(book *excelize.File, id string, wanted func(column int) bool, whole bool) (*worksheet, error) {
	in, name, err := openLinked(book, func(l link) bool { return l.ID == id })
	if err != nil {
		return nil, err
	}
	w := &worksheet{cells: map[address]held{}, merged: map[int][]span{}, filled: map[int]span{}, part: name, whole: whole}
	var at address
	for {
		token, err := in.Token()
		if errors.Is(err, io.EOF) {
			return w, nil
		}
		if start, ok := token.(xml.StartElement); ok {
			err = w.take(in, start, &at, wanted)
		}
		if err != nil {
			return nil, fmt.Errorf("row %d: %w", at.row, err)
		}
	}
}

// take reads one element. A row or a cell that does not say where it is follows the last.
func (w *worksheet) take(in *xml.Decoder, start xml.StartElement, at *address, wanted func(int) bool) (err error) {
	var name string
	for _, a := range start.Attr {
		if a.Name.Local == "r" || a.Name.Local == "ref" || a.Name.Local == "id" {
			name = a.Value
		}
	}
	switch start.Name.Local {
	case "row":
		above := at.row
		if at.row++; name != "" {
			*at, err = addressOf("A" + name)
		}
		if at.column = -1; err == nil && at.row <= above {
			return errors.New("the rows are stored out of order")
		}
	case "c":
		left := *at
		if at.column++; name != "" {
			*at, err = addressOf(name)
		}
		if err == nil && (at.row != left.row || at.column <= left.column) {
			return errors.New("its cells are stored out of order")
		}
		var h held
		err = errors.Join(err, in.DecodeElement(&h, &start))
		if f := h.Formula; f != nil && f.Kind != "shared" && strings.Contains(f.Range, ":") {
			array, bad := spanOf(f.Range)
			for column := array.first.column; column <= array.last.column; column++ {
				if wanted(column) && array.last.row > w.filled[column].last.row {
					w.filled[column] = span{*at, array.last}
				}
			}
			err = errors.Join(err, bad)
		}
		if array := w.filled[at.column]; at.row <= array.last.row {
			h.array = array.first
		}
		if wanted(at.column) && (w.whole || h.Formula != nil || h.array != (address{}) || h.Style != 0 || h.isNumber()) {
			w.cells[*at] = h
		}
	case "tablePart":
		w.tables = append(w.tables, name)
	case "sheetCalcPr":
		var calculation struct {
			OnLoad bool `xml:"fullCalcOnLoad,attr"`
		}
		err = in.DecodeElement(&calculation, &start)
		w.stale = calculation.OnLoad
	case "conditionalFormatting":
		return w.takeRules(in, start)
	case "col":
		var c columns
		if err = in.DecodeElement(&c, &start); c.Hidden || c.Width != nil && *c.Width == 0 {
			w.hidden = append(w.hidden, c)
		}
	case "mergeCell":
		if strings.Contains(name, ":") {
			merged, bad := spanOf(name)
			w.merged[merged.first.row], err = append(w.merged[merged.first.row], merged), bad
		}
	}
	return err
}

func (w *worksheet) takeRules(in *xml.Decoder, start xml.StartElement) error {
	var all struct {
		Ranges string `xml:"sqref,attr"`
		Rules  []struct {
			Style *int `xml:"dxfId,attr"`
		} `xml:"cfRule"`
	}
	err := in.DecodeElement(&all, &start)
	for name := range strings.FieldsSeq(all.Ranges) {
		covered, bad := spanOf(name)
		if bad != nil { // whole rows or columns, as in B:B
			covered = span{last: address{excelize.TotalRows, excelize.MaxColumns}}
		}
		for _, r := range all.Rules {
			if r.Style != nil {
				w.rules = append(w.rules, rule{covered, *r.Style})
			}
		}
	}
	return err
}

func addressOf(name string) (address, error) {
	column, row, err := excelize.CellNameToCoordinates(name)
	return address{row, column - 1}, err
}

func (h held) text() string {
	if h.Value == nil {
		return ""
	}
	return strings.TrimSpace(*h.Value)
}

func (h held) isNumber() bool {
	return (h.Kind == "" || h.Kind == "n" || h.Kind == "d") && h.text() != ""
}

type link struct {
	ID     string `xml:"Id,attr"`
	Type   string `xml:"Type,attr"`
	Target string `xml:"Target,attr"`
}

var errNoLink = errors.New("the workbook has no link to it")

// openLinked opens a part to which the workbook links.
func openLinked(book *excelize.File, meant func(link) bool) (in *xml.Decoder, name string, err error) {
	name, err = linked(book, "", func(l link) bool { return strings.HasSuffix(l.Type, "/officeDocument") })
	if err == nil {
		name, err = linked(book, name, meant)
	}
	if err == nil {
		in, err = openPart(book, name)
	}
	return in, name, err
}

// linked returns the name of the part to which another links. The package itself is named "".
func linked(book *excelize.File, from string, meant func(link) bool) (string, error) {
	folder, file := path.Split(from)
	part, err := openPart(book, folder+"_rels/"+file+".rels")
	if err != nil {
		return "", err
	}
	var all struct {
		Links []link `xml:"Relationship"`
	}
	if err := part.Decode(&all); err != nil {
		return "", err
	}
	for _, l := range all.Links {
		if target := strings.ReplaceAll(l.Target, `\`, "/"); meant(l) && path.IsAbs(target) {
			return target[1:], nil
		} else if meant(l) {
			return path.Join(folder, target), nil
		}
	}
	return "", errNoLink
}

// openPart reads what the library has unzipped. It rewrites a sheet's part only once it has loaded that sheet.
func openPart(book *excelize.File, name string) (*xml.Decoder, error) {
	for stored, content := range book.Pkg.Range {
		if strings.EqualFold(stored.(string), name) {
			return xml.NewDecoder(bytes.NewReader(content.([]byte))), nil
		}
	}
	return nil, fmt.Errorf("the workbook lacks its part %q", name)
}
