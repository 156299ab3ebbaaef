package httpapi

import (
	"context"
	"fmt"
	"slices"

	"example.org/entente/internal/model/record"
)

// warnOfUnlisted tells the senders of saved reports whose ids look mistaken.
func (d *draft) warnOfUnlisted(ctx context.Context) {
	var rows []int
	var ids []string
	for i := range d.rows {
		if row := &d.rows[i]; row.Err == nil && d.speller.ShouldBeListed(&row.Record) {
			rows, ids = append(rows, i), append(ids, row.Thing)
		}
	}
	unlisted := d.speller.Unlisted(ctx, ids)
	for _, i := range rows {
		row := &d.rows[i]
		if _, is := slices.BinarySearch(unlisted, row.Thing); is {
			warn(row, fmt.Sprintf("thing: no loaded list of kind %+.100q has this id; check it, or link it to one that a list has", record.KindOf(row.Thing)))
		}
	}
}
