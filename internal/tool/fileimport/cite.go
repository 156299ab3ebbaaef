package fileimport

import (
	"bytes"
	"fmt"
	"strconv"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// cite names a report's place in the file, after the manner of RFC 7111, the id that a crosswalk replaced, and the list.
func (f *File) cite(r *Report, list answer.List) []byte {
	items := r.original
	if until, stated := record.UntilOf(r.Until); stated { // a store would put it last, where readers look for the list
		items = bytes.TrimPrefix(fmt.Appendf(nil, "%s,%q", items, until.Cite()), []byte(","))
	}
	if !r.was.At.IsZero() {
		items = bytes.TrimPrefix(fmt.Appendf(nil, "%s,%s", items, r.was.Cite()), []byte(","))
	}
	if r.Row == 0 {
		return citesOf(f.Digest+"#missing", items, list)
	}
	return citesOf(f.Digest+"#row="+strconv.Itoa(r.Row), items, list)
}

// citesOf takes a place that needs no escapes, and any further items as JSON.
func citesOf(place string, items []byte, list answer.List) []byte {
	b := append(append(append(make([]byte, 0, 80), `["`...), place...), '"')
	if len(items) > 0 {
		b = append(append(b, ','), items...)
	}
	if !list.At.IsZero() {
		b = append(append(append(b, `,"`...), list.Cite()...), '"')
	}
	return append(b, ']')
}
