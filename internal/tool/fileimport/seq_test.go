package fileimport

import (
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
)

// The numbers are those that release 0.1.0 gave. Were they to change, every stored row would be reported again.
func TestSeqsKeepTheirFormat(t *testing.T) {
	plain := intake.Observation{Thing: "shelter/9", Attribute: "free_beds"}
	full := intake.Observation{
		Thing: "shelter/14", Attribute: "status", Note: "Generator running, fuel until Sunday", HomeOnly: true,
		Location: []byte(`{"type":"Point","coordinates":[-77.11,38.87]}`),
	}
	for want, o := range map[seq]*intake.Observation{8009251256: &plain, 7859924454: &full} {
		first := nextSeq(0, o, time.Time{}, false)
		if first != want || record.Revision(uint64(first)) != 1 || !first.describes(o, time.Time{}) || first.gone() || first.check() != nil {
			t.Errorf("%s is numbered %d, want %d", o.Thing, first, want)
		}
		if gone := nextSeq(1, o, time.Time{}, true); gone != want+1<<32+1 || !gone.gone() || gone.describes(o, time.Time{}) {
			t.Errorf("%s goes as %d", o.Thing, gone)
		}
	}
	if err := seq(1 << 60).check(); err == nil || !strings.Contains(err.Error(), "format 1") {
		t.Errorf("a later format gave %v", err)
	}
}
