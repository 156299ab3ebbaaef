package field

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"entente/client"
)

// ReadEnrolments reads a list of sources: CSV in UTF-8, whose header names the
// columns name, authority and level, in any order and letter case, among any others.
func ReadEnrolments(r io.Reader) (all []client.Enrolment, err error) {
	const byteOrderMark = '\ufeff' // spreadsheets write one
	text := bufio.NewReader(r)
	if first, _, err := text.ReadRune(); err == nil && first != byteOrderMark {
		_ = text.UnreadRune() // cannot fail right after ReadRune
	}
	rows := csv.NewReader(text)
	header, err := rows.Read()
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	var columns [3]int
	for i, want := range [...]string{"name", "authority", "level"} {
		columns[i] = slices.IndexFunc(header, func(h string) bool { return strings.EqualFold(strings.TrimSpace(h), want) })
		if columns[i] < 0 {
			return nil, fmt.Errorf("line 1 has no column %q; it must name the columns name, authority and level, with commas between", want)
		}
	}
	lineOf := map[string]int{}
	for {
		row, err := rows.Read()
		switch {
		case errors.Is(err, io.EOF) && len(all) > 0:
			return all, nil
		case errors.Is(err, io.EOF):
			return nil, errors.New("it lists no sources")
		case err != nil:
			return nil, err
		}
		line, _ := rows.FieldPos(0)
		cell := func(i int) string { return strings.TrimSpace(row[columns[i]]) }
		switch e := (client.Enrolment{Name: cell(0), Authority: cell(1), Level: cell(2)}); {
		case e == client.Enrolment{}:
		case !utf8.ValidString(e.Name + e.Authority + e.Level):
			return nil, fmt.Errorf("line %d is not UTF-8; save the file as CSV UTF-8", line)
		case lineOf[e.Name] != 0:
			return nil, fmt.Errorf("line %d: %q is on line %d too, and each device needs a name of its own", line, e.Name, lineOf[e.Name])
		default:
			all, lineOf[e.Name] = append(all, e), line
		}
	}
}
