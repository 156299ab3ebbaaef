package incident

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

func TestAPartThatBreaksItsPromisesIsRefused(t *testing.T) {
	scope := &Scope{From: time.UnixMilli(100), To: time.UnixMilli(200)}
	good := checked{ID: "a", Thing: "road/1", Earliest: 100, Latest: 200, SurelyInPeriod: true}
	for says, change := range map[string]func(*checked){
		"":             func(*checked) {},
		"twice":        func(x *checked) { x.ID = "a" },
		"out of order": func(x *checked) { x.Thing = "road/2" },
		"home-only":    func(x *checked) { x.HomeOnly = true },
		"period":       func(x *checked) { x.Earliest = 0 },
		"as it says":   func(x *checked) { x.Earliest, x.Latest, x.SurelyInPeriod = 0, 99, false },
	} {
		seen, next := roll{scope: scope, part: partOf(record.PartitionOf(good.Thing))}, good
		next.ID = "b"
		change(&next)
		if err := errors.Join(seen.take(&good), seen.take(&next)); (err == nil) != (says == "") || err != nil && !strings.Contains(err.Error(), says) {
			t.Errorf("want %q, got %v", says, err)
		}
	}
}

func TestAPartnersReportWithNoCrossingMayBeOfAnyPeriod(t *testing.T) {
	r := record.Record{Teller: record.Intern("tessaly", "crew", "b", "Grid", "crew"), Stamp: record.Stamp{Era: record.NewEra(time.Now(), 1), Earliest: 4, Latest: 8}}
	scope := Scope{From: time.UnixMilli(100), To: time.UnixMilli(200)}
	if may, surely := scope.holds(newCalendar(timeline.NewOrder(timeline.Evidence{}), "norvale").place(&r)); !may || surely {
		t.Errorf("may %v, surely %v", may, surely)
	}
}
