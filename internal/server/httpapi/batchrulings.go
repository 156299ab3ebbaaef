package httpapi

import (
	"context"

	"example.org/entente/internal/platform/trust"
)

// screenRulings notes a batch's rulings for the audit log, and refuses them under a token that can only report.
func (d *draft) screenRulings(ctx context.Context, source trust.Claims) {
	for i := range d.rows {
		row := &d.rows[i]
		if row.Err != nil || row.Extra == nil || row.Extra.Ruling == "" {
			continue
		}
		if source.ReportsOnly {
			row.Err = rejection{why: "ruling: " + reportsOnly}
		} else if t := trailOf(ctx); len(t.subjects) < mostSubjects {
			t.ruled, t.subjects = true, append(t.subjects, factSubject(row.Thing, row.Attribute))
		}
	}
}
