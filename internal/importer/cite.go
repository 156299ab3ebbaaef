package importer

import (
	"slices"
	"strconv"

	"entente/internal/answer"
)

// cite names a report's place in the file, after the manner of RFC 7111, the id that a crosswalk replaced,
// the row's time if the report has another, and the list.
func (f *File) cite(r *Report, list answer.List) []byte {
	if r.Row == 0 {
		return citesOf(f.Digest+"#missing", r.original, list)
	}
	items := r.original
	if !r.rowTime.IsZero() {
		if items = slices.Clone(items); len(items) > 0 {
			items = append(items, ',')
		}
		items = strconv.AppendQuote(items, answer.CiteRowTime(r.rowTime))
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
