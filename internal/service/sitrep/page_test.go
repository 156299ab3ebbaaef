package sitrep

import (
	"strings"
	"testing"

	"example.org/entente/internal/format/answer"
)

func TestTheReportNamesTheKindsThatAPartnerWithholds(t *testing.T) {
	var r Report
	var page strings.Builder
	r.Imports = map[string]answer.Import{"tessaly": {Link: "up", Partial: []string{"viaduct", "weir"}}}
	if err := r.WriteHTML(&page); err != nil || !strings.Contains(page.String(), "viaduct") || !strings.Contains(page.String(), "weir") {
		t.Errorf("the page does not name them (%v)", err)
	}
}

func TestTheReportBlamesNoPartnerForAKindThatWasDeclined(t *testing.T) {
	var r Report
	var page strings.Builder
	r.Network, r.NotHeld, r.Imports = "kent", []string{"meter"}, map[string]answer.Import{"grid": {Link: "up", Partial: []string{"meter"}}}
	if err := r.WriteHTML(&page); err != nil || strings.Contains(page.String(), "withholds") || !strings.Contains(page.String(), "kent has declined") {
		t.Errorf("the page is %s (%v)", &page, err)
	}
}

func TestNoHeadingGivesAPartAsTheWhole(t *testing.T) {
	some, many := answer.Tally{Things: 2, Sum: 40}, answer.Tally{Things: 35, Sum: 1184619}
	unplaced := []answer.Group{{Place: answer.PlaceUnplaced, Settled: many}}
	for _, c := range []struct {
		area   string
		totals answer.Totals
		want   string
	}{
		{"", answer.Totals{All: answer.Group{Settled: some}}, "40"},
		{"", answer.Totals{All: answer.Group{Settled: answer.Tally{Things: 3}}}, "0"},
		{"", answer.Totals{All: answer.Group{Settled: many}, Groups: unplaced}, "1,184,619"},
		{"", answer.Totals{}, "not known"},
		{"", answer.Totals{All: answer.Group{Overdue: many}}, "not known (1,184,619 overdue)"},
		{"", answer.Totals{All: answer.Group{Settled: some, Contested: many, Unknown: answer.Tally{Things: 4}}}, "at least 40 (1,184,619 contested; unknown at 4)"},
		{"", answer.Totals{All: answer.Group{Settled: answer.Tally{Things: 1, Unsummed: 1}}}, "not known (unknown at 1)"},
		{"Lee", answer.Totals{Groups: unplaced}, "not known (1,184,619 with no place, which may be here)"},
	} {
		var page strings.Builder
		r := Report{Request: Request{Area: c.area}, Figures: []Figure{{Title: "Out", Totals: c.totals}}}
		if err := r.WriteHTML(&page); err != nil || !strings.Contains(page.String(), "<h2>Out: "+c.want+"</h2>") {
			t.Errorf("the heading is %q, and should be %q (%v)", r.Headline(c.totals), c.want, err)
		}
	}
}
