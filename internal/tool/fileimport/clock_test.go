package fileimport_test

import (
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/fileimport"
)

func TestImportingFromAMachineWhoseClockIsSlow(t *testing.T) {
	l := labtest.Start(t, 3, 1, "norvale")
	d := newDesk(t, l, "norvale", "shelter", "self", `missing = "gone"`, `missing = "unchanged"`, `gone = "closed"`, "", "[time]", "[time]\ncolumn = 'at'")
	before := time.Now().Add(-5 * time.Minute)
	d.say(enrol(t, l, "norvale", "crew"), "1", "closed", false)
	l.Do("advance", "40m")
	var err error
	if d.options.Clock, err = fileimport.ReadClock(t.Context(), d.source); err != nil || d.options.Clock.Apart().Round(time.Minute) != 40*time.Minute {
		t.Fatalf("the clocks are %s apart: %v", d.options.Clock.Apart(), err)
	}
	// The second row is from the future only by this machine's clock.
	d.load("a.csv", "id,status,at\n1,open,"+before.Format(time.RFC3339)+"\n2,open,"+before.Add(40*time.Minute).Format(time.RFC3339)+"\n", "", 2)
	if o := d.saved("1")[0]; o.Earliest.After(before) {
		t.Errorf("a row of %s is stamped from %s", before, o.Earliest)
	}
	if f, err := d.reader.Fact(t.Context(), "shelter/1", "status"); err != nil || f.Value.String() != "closed" {
		t.Errorf("an older row opened the shelter: %+v, %v", f, err)
	}

	d.options.AsOf = fileimport.Now
	f := open(t, write(t, "b.csv", "id,status,at\n3,open,\n3,open,\n4,clsoed,\n"), d.options)
	s, err := f.Send(t.Context(), d.source)
	if warned := f.Warned.First; err != nil || s.New != 2 || s.Older != 0 || len(warned) != 1 || warned[0].Row != 4 || !strings.Contains(warned[0].Error, "closed") {
		t.Errorf("a doubled row and a misspelt one gave %+v, %v, %v", s, warned, err)
	}
}
