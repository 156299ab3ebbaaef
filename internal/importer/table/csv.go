package table

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
)

const (
	headBytes = 256 << 10 // in which the header must end
	maxRow    = 8 << 20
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
	if _, err := in.Discard(end); err != nil {
		return about, err
	}
	records, shape := newReader(in, separator), shapes[h.shape]
	row := Row{Shape: h.shape, Cells: make([]Cell, len(shape))}
	about.Absent = h.absent()
	usual := 0
	for {
		source.sinceRow = 0
		record, err := records.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			row.Number, row.Err = above+bad.StartLine, fmt.Errorf("%w: put the whole cell in quotes, and double any quote inside it", bad.Err)
		} else if errors.Is(err, io.EOF) {
			return about, nil
		} else if err != nil {
			return about, fmt.Errorf("after row %d: %w", max(row.Number, above), err)
		} else if h.skips(record) {
			continue
		} else if len(record) == 1 && h.width > 1 && remark.MatchString(record[0]) {
			about.Remarks++
			continue
		} else {
			line, _ := records.FieldPos(0)
			if row.Number, row.Err = above+line, nil; usual == 0 {
				usual = len(record)
			}
			// Only a separator that ends every row may make rows longer than the header.
			if len(record) < h.width || width(record) > len(h.names) || len(record) > len(h.names) && len(record) != usual {
				row.Err = fmt.Errorf("it has %d cells where the header has %d: is it cut short, or is there a %q in a cell without quotes?",
					len(record), len(h.names), separator)
			}
			_, more := in.Peek(1)
			unended := errors.Is(more, io.EOF) && source.last != '\n' && source.last != '"'
			for i, place := range h.places {
				if row.Cells[i] = (Cell{}); place >= 0 && place < len(record) {
					row.Cells[i].Text = shape[i].text(record[place])
				}
				if unended && place == len(record)-1 {
					row.Unended = &LastCell{shape[i].Name, row.Cells[i].Text}
				}
			}
			row.checkText(shape)
		}
		if err := yield(&row); err != nil {
			return about, err
		}
	}
}

// findHeader takes as the separator the one under which some row has the wanted
// columns, so nothing is guessed from the data. It returns where that row ends.
func findHeader(head []byte, shapes []Shape) (h *header, separator rune, end int, err error) {
	s := search{shapes: shapes}
	for _, separator := range ",;\t|" {
		records := newReader(bytes.NewReader(head), separator)
		for range headRows {
			record, err := records.Read()
			if err != nil {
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
	return len(out), err
}
