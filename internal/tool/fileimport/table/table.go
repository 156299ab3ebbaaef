// Package table reads the wanted columns of a CSV, XLSX, JSON or GeoJSON file,
// a row at a time. It knows nothing of what the cells mean.
package table

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// ErrColumns means that a file has none of the shapes wanted.
var ErrColumns = errors.New("columns not found")

// Options say where in a file the rows are.
type Options struct {
	Encoding encoding.Encoding // of CSV and JSON with no byte order mark; nil is UTF-8
	Sheet    string            // of a workbook; "" is the only visible one that has the columns
	Rows     string            // the path of a JSON file's list; "" is the top, or "features"
	Fields   []string          // the paths of values outside a JSON file's list, to return
	Zone     *time.Location    // in which a workbook's formulas read the clock; with nil they cannot
}

// A Column is a header, or a path in a JSON row. Letter case and spacing do not
// matter. In a header, a final * stands for any ending.
type Column struct {
	Name     string
	Place    int // if not zero, a grid has it there under any header, counting from 1 at the header's first name
	Optional bool
	Paired   bool // though optional, a grid must have it if it has the shape's column before it
	Sparse   bool // a grid must have it, but JSON rows may all leave it out
	Verbatim bool // a program wrote it, so its spaces and accents are meant
	Visible  bool // a workbook may not hide it

	// Fits, unless any text will do, reports whether a cell that is not blank is a value
	// of the column. That tells a row which is out of its place from a title or a remark.
	Fits func(Cell) bool
}

func (c Column) text(s string) string {
	if c.Verbatim {
		return s
	}
	return Clean(s)
}

// A Shape is the columns that one kind of file has.
type Shape []Column

// A Cell is one value. The zero Cell is blank.
type Cell struct {
	Text   string    // as a person sees it, trimmed
	Number string    // if the file itself types it as a number, that number as JSON spells it
	Date   time.Time // if a workbook shows it as a date, that reading of a clock, labelled UTC
	Truth  bool      // it is JSON's true or false
	list   string    // of a JSON list, its Text with a blank for each item that is absent
}

// Items returns those of a JSON list of words or times, or else the cell itself. It leaves out the blank.
func (c Cell) Items() []Cell {
	return slices.DeleteFunc(c.Places(), func(item Cell) bool { return item.Text == "" })
}

// Places is Items with a list's blank ones, so that two lists of the same items can be paired.
func (c Cell) Places() (items []Cell) {
	if c.Text == "" {
		return nil
	} else if c.list == "" {
		return []Cell{c}
	}
	for text := range strings.SplitSeq(c.list, itemMark) {
		items = append(items, Cell{Text: text})
	}
	return items
}

const itemMark = ", "

// A Row is valid until the function that it was passed to returns.
type Row struct {
	Number int    // the line of a CSV file, the row of a sheet, or the place in a JSON list, from 1
	Shape  int    // which shape the file has
	JSON   bool   // whether the file is JSON
	Cells  []Cell // one for each column of that shape
	Err    error  // why the cells cannot be trusted

	Jumbled string    // all its text, if that could not be divided into the header's cells
	Unended *LastCell // if the file ends in one of the cells, with no line end or quote to close it
}

// A LastCell is the name of a column, and the text with which a file ends in it.
type LastCell struct{ Name, Text string }

// About is what a file says besides its rows.
type About struct {
	Fields    []Cell   // all that Options.Fields lead to
	Ends      bool     // its format marks the end of its rows
	Page      string   // the member or closing remark that shows it to be a part of a longer list
	CRS       string   // the coordinate system that it names
	Absent    []int    // the columns of its shape that it lacks
	Header    []string // of a grid
	HeaderRow int
	Remarks   int // lines among its rows that are comments or footnotes
}

// Read yields each row that is not empty, under the first of the shapes that the
// file has, until yield fails. If it has none, the error is about the last.
func Read(path string, o Options, shapes []Shape, yield func(*Row) error) (About, error) {
	f, err := os.Open(path)
	if err != nil {
		return About{}, err
	}
	defer f.Close()
	return ReadFrom(f, path, o, shapes, yield)
}

// ReadFrom is Read for a file that is already open. Only the extension of its name counts.
func ReadFrom(r io.Reader, name string, o Options, shapes []Shape, yield func(*Row) error) (About, error) {
	raw := bufio.NewReader(r)
	start, err := raw.Peek(sniffBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return About{}, err
	}
	if err := refuseForeign(start); err != nil {
		return About{}, err
	}
	start = bytes.Clone(start[:min(len(start), 4)])
	extension := strings.ToLower(filepath.Ext(name))
	switch {
	case len(start) == 0:
		return About{}, errors.New("the file is empty")
	case string(start) == "\xd0\xcf\x11\xe0":
		return About{}, errors.New("this is an old or password-protected workbook: save it as .xlsx with no password, or as CSV")
	case string(start) == "PK\x03\x04":
		return readWorkbook(raw, o, shapes, yield)
	}
	if o.Encoding == nil {
		o.Encoding = unicode.UTF8
	}
	text := bufio.NewReaderSize(transform.NewReader(raw, unicode.BOMOverride(o.Encoding.NewDecoder())), headBytes)
	head, _ := text.Peek(headBytes) // a failure comes again when the rows are read
	if bytes.IndexByte(head[:min(2, len(head))], 0) >= 0 {
		return About{}, errors.New("it looks like UTF-16 with no byte order mark: " + encodingAdvice)
	}
	if table, ok := o.Encoding.(*charmap.Charmap); ok && !bytes.HasPrefix(start, []byte("\ufeff")) {
		yield = refusingUTF8(table, yield)
	}
	head = bytes.TrimSpace(head)
	looksLikeJSON := len(head) > 0 && (head[0] == '{' || head[0] == '[')
	if strings.Contains(extension, "json") || looksLikeJSON && !slices.Contains([]string{".csv", ".tsv"}, extension) {
		return readJSON(text, o, shapes, yield)
	}
	return readCSV(text, shapes, yield)
}

// Clean returns text in one Unicode form, with plain spaces and none around it.
func Clean(s string) string {
	if strings.ContainsFunc(s, func(r rune) bool { return r >= 0x80 }) {
		s = oddSpaces.Replace(norm.NFC.String(s))
	}
	return strings.TrimSpace(strings.TrimRight(s, "\x00"))
}

var oddSpaces = strings.NewReplacer("\u00a0", " ", "\u202f", " ", "\u200b", "", "\ufeff", "")

const encodingAdvice = `save the file as UTF-8, or name its encoding under [file], such as encoding = "windows-1252"`

// garbled reports whether the decoder met bytes that are not text in its encoding.
// After UTF-8's byte order mark it passes them on as they are, which ContainsRune finds too.
func garbled(s string) bool { return strings.ContainsRune(s, utf8.RuneError) }

// refusingUTF8 makes a row wrong if it is UTF-8 that has been read in an encoding of single bytes, in which any bytes are text.
func refusingUTF8(table *charmap.Charmap, yield func(*Row) error) func(*Row) error {
	return func(r *Row) error {
		for _, c := range r.Cells {
			if r.Err != nil || utf8.RuneCountInString(c.Text) == len(c.Text) {
				continue
			}
			if raw, err := table.NewEncoder().String(c.Text); err == nil && utf8.ValidString(raw) && !byChance(table, raw) {
				r.Err = fmt.Errorf("%.40q is UTF-8, and not in the mapping's encoding: take that out of [file], or save the file as before", raw)
			}
		}
		return yield(r)
	}
}

// byChance reports whether bytes are valid UTF-8 only as a letter and a mark can be, like those of É’ in windows-1252.
// They then make one character that the encoding lacks, and that is no Latin letter, accent or symbol in common use.
func byChance(table *charmap.Charmap, raw string) bool {
	odd := []rune(strings.Map(func(r rune) rune {
		if r < utf8.RuneSelf {
			return -1
		}
		return r
	}, raw))
	if len(slices.Compact(odd)) != 1 {
		return false
	}
	r := odd[0]
	_, has := table.EncodeRune(r)
	return !has && (0x250 <= r && r < 0x300 || 0x334 <= r && r < 0x800)
}

func (r *Row) checkText(shape Shape) {
	for i, c := range r.Cells {
		if r.Err == nil && !shape[i].Verbatim && garbled(c.Text) {
			r.Err = fmt.Errorf("%s: %.40q has bytes that are not text: %s", shape[i].Name, c.Text, encodingAdvice)
		}
	}
}
