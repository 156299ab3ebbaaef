package tabular

import (
	"bufio"
	"encoding/csv"
	"io"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// CSVType is the media type of what NewCSV writes.
const CSVType = "text/csv; charset=utf-8"

// LongestNumber is the most characters of a number that every spreadsheet saves as it found them.
// A longer value or seq is written as text, since a rounded one would look edited, or name another report.
const LongestNumber = 11

type csvWriter struct {
	out   *csv.Writer
	row   row
	cells []string
}

// NewCSV starts a CSV file. It opens with a byte order mark, without which Excel
// reads UTF-8 as the local code page.
func NewCSV(w io.Writer, f answer.Freshness, token string) Writer {
	buffer := bufio.NewWriterSize(w, 64<<10)
	c := &csvWriter{out: csv.NewWriter(buffer), row: rowOf(f, token)}
	// Both fit in the buffer.
	_, _ = buffer.WriteString("\uFEFF")
	_ = c.out.Write(Columns())
	return c
}

func (c *csvWriter) Relabel(f answer.Freshness) { c.row = rowOf(f, c.row.token) }

func (c *csvWriter) Write(facts []answer.Summary) error {
	for i := range facts {
		c.row.Summary, c.cells = &facts[i], c.cells[:0]
		for _, column := range columns {
			cell := column.cell(&c.row)
			if column.kind == foreign || column.kind == value && facts[i].Value.Kind == record.Text {
				cell = Guard(cell)
			} else if len(cell) > LongestNumber && (column.kind == value || column.kind == digits) {
				cell = "'" + cell
			}
			c.cells = append(c.cells, cell)
		}
		if err := c.out.Write(c.cells); err != nil {
			return err
		}
	}
	return nil
}

func (c *csvWriter) Close() error {
	c.out.Flush()
	return c.out.Error()
}

// Guard puts an apostrophe before text that a spreadsheet would run as a formula,
// trim, or turn into a number, date or boolean. Text that starts with one gets another,
// so that Unguard is exact.
func Guard(text string) string {
	if !utf8.ValidString(text) {
		text = strings.ToValidUTF8(text, "\uFFFD")
	}
	bare := strings.TrimFunc(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) })
	first, _ := utf8.DecodeRuneInString(bare)
	if bare != "" && (strings.Trim(text, " ") != text || strings.ContainsRune(`=+-@'"＝＋－＠`, first) || numeric(bare) || datelike(bare) ||
		strings.EqualFold(bare, "true") || strings.EqualFold(bare, "false")) {
		return "'" + text
	}
	return text
}

// numeric reports whether text has a digit, and no letter but that of an exponent.
func numeric(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return unicode.IsLetter(r) && r != 'e' && r != 'E' }) &&
		strings.ContainsFunc(text, unicode.IsDigit)
}

// spelledDate matches digits and marks around English months' names, AM or PM.
var spelledDate = regexp.MustCompile(`(?i)^[^\pL]*(?:(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|` +
	`aug(?:ust)?|sep(?:t(?:ember)?)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?|[ap]m)[^\pL]*)+$`)

// datelike reports whether text is such as "Mar 3", "SEPT2" or "4 pm".
func datelike(text string) bool {
	const longest = len("September 30, 2027 12:00:00.000 PM")
	return len(text) <= longest && strings.ContainsAny(text, "0123456789") && spelledDate.MatchString(text)
}

// Guarded reports whether text is what a CSV file would have for something else.
func Guarded(text string) bool { return text != Unguard(text) && Guard(Unguard(text)) == text }

// Unguard returns the text that a cell of an exported CSV file stands for.
func Unguard(cell string) string { return strings.TrimPrefix(cell, "'") }
