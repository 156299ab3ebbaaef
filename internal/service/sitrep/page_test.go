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
