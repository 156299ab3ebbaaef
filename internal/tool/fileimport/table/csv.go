package table

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

const (
	headBytes = 1 << 20 // in which the header must end
	maxRow    = 8 << 20

	// Separators are those that may be between a CSV file's cells.
	Separators = ",;\t|"
)

// remark matches a line of one cell that is a comment, a footnote or a count of rows. Any
// other such line may be a row that was cut short.
var remark = regexp.MustCompile(`^([#*]|.+: |\(?\d+ (rows?|records?)\b|[-=_]{3,}\s*$)`)

func readCSV(text io.Reader, shapes []Shape, yield func(*Row) error) (about About, _ error) {
	source := &lines{r: text}
	in := bufio.NewReaderSize(source, headBytes)
	head, _ := in.Peek(headBytes) // a failure comes again when the rows are read
	h, separator, end, err := findHeader(head, shapes)
	if err != nil {
		return about, err
	}
	above := bytes.Count(head[:end], []byte("\n"))
	if err := refuseRowsAbove(head[:end], h, separator, yield); err != nil {
		return about, err
	}
	if _, err := in.Discard(end); err != nil {
		return about, err
	}
	source.upTo(int64(end))
	records, shape := newReader(in, separator), shapes[h.shape]
	row := Row{Shape: h.shape, Cells: make([]Cell, len(shape))}
	about.Absent, about.Header, about.HeaderRow = h.absent(), h.cleaned(), max(above, 1)
	var ends rowEnds
	rows := 0
	for {
		source.sinceRow = 0
		record, err := records.Read()
		raw := source.upTo(int64(end) + records.InputOffset())
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			row.Number, row.Err = above+bad.StartLine, fmt.Errorf("%w: put the whole cell in quotes, and double any quote inside it", bad.Err)
			row.Jumbled = string(raw)
			clear(row.Cells)
		} else if errors.Is(err, io.EOF) {
			return about, ends.check(h, separator)
		} else if err != nil {
			return about, fmt.Errorf("after row %d: %w", max(row.Number, above), err)
		} else if h.skips(record) {
			continue
		} else if h.isRemark(record) || isHashtags(record) {
			if about.Remarks++; showsCut(record[0], rows) {
				about.Page = fmt.Sprintf("remark %.60q", record[0])
			}
			continue
		} else {
			rows, about.Page = rows+1, ""
			line, _ := records.FieldPos(0)
			row.Number, row.Err, row.Jumbled = above+line, nil, ""
			if err := h.checkOrder(row.Number, record); err != nil {
				return about, err
			}
			if len(record) < h.width || width(record) > len(h.names) || !ends.allow(h, row.Number, record, separator) {
				row.Err = errCells(h, len(record), separator)
			} else if n := h.swallowed(record, separator); n > 0 {
				row.Err = fmt.Errorf(`a quote mark in it takes line %d, which reads as a row, into one cell: write a quote mark as "", in a cell that is in quotes`, row.Number+n)
			}
			if row.Err != nil {
				row.Jumbled = string(raw)
			}
			_, more := in.Peek(1)
			unended := errors.Is(more, io.EOF) && source.last != '\n' && source.last != '"'
			h.fill(row.Cells, record)
			if i := slices.Index(h.places, len(record)-1); unended && i >= 0 {
				row.Unended = &LastCell{shape[i].Name, row.Cells[i].Text}
			}
			row.checkText(shape)
		}
		if err := yield(&row); err != nil {
			return about, err
		}
	}
}

func errCells(h *header, cells int, separator rune) error {
	return fmt.Errorf("it has %d cells where the header has %d: is it cut short, or is there a %q in a cell without quotes?", cells, len(h.names), separator)
}

// refuseRowsAbove yields as wrong the rows of data in the text up to the header's end, as sorting may leave them.
func refuseRowsAbove(text []byte, h *header, separator rune, yield func(*Row) error) error {
	records := newReader(bytes.NewReader(text), separator)
	for records.InputOffset() < int64(len(text)) {
		record, err := records.Read()
		if err != nil || records.InputOffset() == int64(len(text)) || !h.readsAsData(record) || h.isPreamble(record) {
			continue
		}
		line, _ := records.FieldPos(0)
		if err := yield(&Row{Number: line, Shape: h.shape, Cells: h.fill(make([]Cell, len(h.places)), record), Err: errAboveHeader}); err != nil {
			return err
		}
	}
	return nil
}

// comment matches the start of a line of a preamble, and no id such as #12.
var comment = regexp.MustCompile(`^#(#|\s+[^\d\s]|\s*$)`)

// isPreamble reports whether a record is a title, with too few cells for a row and one that no row could have,
// or is marked as a comment, and has no cell that is known to be a value.
func (h *header) isPreamble(record []string) bool {
	_, fit, unfit := h.weigh(h.fill(make([]Cell, len(h.places)), record))
	return unfit && len(record) < h.width || !fit && comment.MatchString(record[0])
}

// isRemark reports whether a record is a remark, and no row that has other separators or is wholly in quotes.
func (h *header) isRemark(record []string) bool {
	if len(record) > 1 || h.width == 1 || !remark.MatchString(record[0]) {
		return false
	}
	return !strings.ContainsFunc(Separators, func(separator rune) bool {
		return h.readsAsData(strings.Split(strings.ReplaceAll(record[0], `"`, ""), string(separator)))
	})
}

// swallowed returns which later line of a record is a row of its own, or 0. Two stray quote
// marks, such as for ditto or inches, make one cell of all that is between them.
func (h *header) swallowed(record []string, separator rune) int {
	if !slices.ContainsFunc(record, func(cell string) bool { return strings.Contains(cell, "\n") }) {
		return 0
	}
	n, sep, oneDitto := 0, string(separator), false
	for _, cell := range record { // a ditto mark is all of its cell, so the quoted text begins or ends where a cell does
		if _, below, _ := strings.Cut(cell, "\n"); strings.Contains(below, sep) {
			text := strings.Trim(cell, " ")
			begins, ends := strings.IndexAny(text, "\n"+sep) == 0, strings.HasSuffix(text, sep)
			if begins && ends || strings.HasPrefix(text, sep) {
				return n + 1
			}
			oneDitto = oneDitto || begins || ends // as may a note or an address
		}
		n += strings.Count(cell, "\n")
	}
	n = 0
	for line := range strings.SplitSeq(strings.Join(record, sep), "\n") {
		cells := strings.Split(line, sep)
		switch whole := len(cells) >= h.width; {
		case n == 0 && !whole:
			return 0
		case n == 0:
		case whole && width(cells) <= len(h.names) && h.readsAsData(cells):
			return n
		case oneDitto && (whole || len(cells) >= max(3, h.width-1)) && strings.Count(line, sep+" ") < width(cells)-1: // an untidy row, and no prose
			return n
		}
		n++
	}
	return 0
}

// rowEnds tells a separator that ends every row from one that has split a cell, and pushed out a blank last one.
type rowEnds struct {
	first, cells int  // the first row, and its length
	others       bool // some later row has that length too
	shorter      bool // some row is no longer than the header
	unsplit      bool // some row has no two cells that could be one number's thousands
	decimal      bool // some row has two that could be one number's whole part and fraction
}

var (
	splitThousands = regexp.MustCompile(`(^|\n)-?[1-9]\d{0,2}\n\d{3}(\.\d+)?(\n|$)`)
	splitDecimal   = regexp.MustCompile(`(^|\n)-?\d+\n\d{1,2}(\n|$)`)
)

// allow reports whether a row's length is right, so far as the rows before it show.
func (e *rowEnds) allow(h *header, number int, record []string, separator rune) bool {
	if e.first == 0 {
		e.first, e.cells = number, len(record)
	}
	if len(record) <= len(h.names) {
		e.shorter = true
		return true
	}
	e.others = e.others || number != e.first && len(record) == e.cells
	if !e.others || !e.unsplit {
		cells := strings.Join(record, "\n")
		e.unsplit = e.unsplit || separator != ',' || !splitThousands.MatchString(cells)
		e.decimal = e.decimal || separator == ',' && splitDecimal.MatchString(cells)
	}
	return len(record) == e.cells
}

// check fails if the first row was longer than the header, and nothing has borne it out.
func (e *rowEnds) check(h *header, separator rune) error {
	switch {
	case e.cells <= len(h.names):
	case e.shorter:
		return fmt.Errorf("row %d: %w", e.first, errCells(h, e.cells, separator))
	case !e.unsplit || !e.others && (e.decimal || !h.showsAShift()):
		return fmt.Errorf("row %d: %w If each row only ends with one, end the header with one too", e.first, errCells(h, e.cells, separator))
	}
	return nil
}

// findHeader takes as the separator the one under which some row has the wanted
// columns, so nothing is guessed from the data. It returns where that row ends.
func findHeader(head []byte, shapes []Shape) (h *header, separator rune, end int, err error) {
	s := search{shapes: shapes}
	for _, separator := range Separators {
		records := newReader(bytes.NewReader(head), separator)
		for range headRows {
			record, err := records.Read()
			if errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				continue // a title may have any quotes
			}
			if h, err := s.try(record); h != nil {
				return h, separator, int(records.InputOffset()), err
			}
		}
	}
	return nil, 0, 0, s.failure()
}

func newReader(r io.Reader, separator rune) *csv.Reader {
	records := csv.NewReader(r)
	records.Comma, records.FieldsPerRecord, records.ReuseRecord = separator, -1, true
	records.TrimLeadingSpace = separator != '\t' // it would swallow empty cells
	return records
}

// lines ends every line with LF, since encoding/csv takes a lone CR for text. It
// also stops a quote that is never closed from reading a whole file into memory.
type lines struct {
	r        io.Reader
	afterCR  bool
	last     byte // that was passed on
	sinceRow int
	kept     []byte // what was passed on, from the offset keptFrom
	keptFrom int64
}

// upTo returns the text between the offset that it was last given and this one.
func (l *lines) upTo(offset int64) []byte {
	text := l.kept[:offset-l.keptFrom]
	l.kept, l.keptFrom = l.kept[len(text):], offset
	return text
}

func (l *lines) Read(p []byte) (int, error) {
	if l.sinceRow > maxRow {
		return 0, fmt.Errorf("a row is longer than %d MiB: is a quote left open?", maxRow>>20)
	}
	n, err := l.r.Read(p)
	out := p[:0]
	for _, b := range p[:n] {
		if b == '\r' {
			out = append(out, '\n')
		} else if b != '\n' || !l.afterCR {
			out = append(out, b)
		}
		l.afterCR = b == '\r'
	}
	if l.sinceRow += n; len(out) > 0 {
		l.last = out[len(out)-1]
	}
	l.kept = append(l.kept, out...)
	return len(out), err
}
