package fileimport_test

import (
	"testing"
	"time"

	"example.org/entente/internal/tool/fileimport"
)

// isDueBy checks whether A falls due within some hours.
func (f feed) isDueBy(hours float64, want bool) {
	f.Helper()
	if fact := f.status(); fact.Value.String() != "open" || (fact.Due != nil && fact.Due.Before(hoursAgo(-hours).Add(time.Minute))) != want {
		f.Errorf("it is %v, due at %v; want due within %v hours: %v", fact.Value, fact.Due, hours, want)
	}
}

func TestAnAllClearFallsDueWhenItsListedClosureBegins(t *testing.T) {
	t.Parallel()
	closures := func(f feed) feed { return f.bridges().with(periodic...).with(`gone = "closed"`, `gone = "open"`) }
	from := func(hours int) string { return "A,closed,,,," + ago(-hours) }
	newRoom(t).tell(t, map[string]func(feed){
		"a closure is put off, moved and called off": func(f feed) {
			f = closures(f)
			f.load(f.day, ago(2), "A,closed", "B,closed")
			f.load(f.day, ago(1), from(2), "B,closed")
			f.isDueBy(2, true)
			if s := f.load(f.day, ago(1), from(2), "B,closed"); s.Reports() != 0 {
				f.Errorf("the same list gave %+v", s)
			}
			f.load(f.day, ago(0), from(5), "B,closed")
			f.isDueBy(2, false)
			f.isDueBy(5, true)
			f.load(f.day, fileimport.Now, "B,closed")
			f.isDueBy(5, false)
		},
		"an open row becomes a planned closure": func(f feed) {
			f = closures(f)
			f.load(f.day, ago(2), "A,open", "B,closed")
			f.load(f.day, ago(1), from(2), "B,closed")
			f.isDueBy(2, true)
		},
		"or is listed beside one": func(f feed) {
			f = closures(f)
			f.load(f.day, ago(1), "A,open", from(2))
			f.isDueBy(2, true)
		},
		"whatever a crew has seen before it begins": func(f feed) {
			for _, hours := range []float64{4, 0.5} {
				f := closures(f).elsewhere()
				f.load(f.day, monday, "A,closed", "B,closed")
				f.load(f.day, ago(7), "B,closed")
				f.saw(f.night, "open", hours)
				f.load(f.day, ago(2), from(2), "B,closed")
				f.isDueBy(2, true)
				f.load(f.day, ago(1), "B,closed")
				f.isDueBy(2, false)
			}
		},
		"a plan takes no confirmation away, and gives none": func(f feed) {
			f = closures(f).with(`"bridge/`, `"road/`)
			f.kind = "road" // which is fresh for 12 hours
			f.load(f.day, monday, "A,open", "B,closed")
			f.load(f.day, ago(5), "A,open", "B,closed")
			for i, plan := range []string{from(100), from(200), "C,closed"} {
				f.load(f.day, ago(3-i), plan, "B,closed")
				f.isDueBy(5, false)
				f.isDueBy(8, true)
			}
		},
		"a plan for a thing that had gone ends no crew's closure": func(f feed) {
			f = closures(f)
			f.load(f.day, monday, "A,closed", "B,closed")
			f.load(f.day, tuesday, "B,closed")
			f.saw(f.night, "closed", 25)
			f.load(f.day, thursday, from(2), "B,closed")
			f.isNotOpen()
		},
	})
}
