package tabular

import (
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/record"
)

// CheckColumn is the column that holds a row's Check.
const CheckColumn = "row_check"

// Check returns a checksum of what a row says, by which an import tells that somebody
// has edited it. It is no signature. Its first letter names its format, and keeps a
// spreadsheet from taking it for a number.
func Check(thing, attribute string, v record.Value) string {
	text := ""
	if v.Kind < record.Withdrawn {
		text = v.String()
	}
	var sum uint64
	for _, part := range [...]string{thing, attribute, text} {
		sum = xxh3.HashStringSeed(lineEnds.Replace(part), sum)
	}
	return fmt.Sprintf("k%08x", uint32(sum))
}

// lineEnds undoes what saving and reading CSV does inside a cell, which is no edit.
var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")
