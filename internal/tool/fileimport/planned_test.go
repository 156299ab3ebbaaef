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
				f = closures(f).elsewhere()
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
			f = closures(f.with(`"shelter/`, `"road/`))
			f.kind = "road" // which is fresh for 12 hours
			f.load(f.day, monday, "A,open", "B,closed")
			f.load(f.day, ago(5), "A,open", "B,closed")
			for i, plan := range []string{from(100), from(200), "C,closed"} {
				f.load(f.day, ago(3-i), plan, "B,closed")
				f.isDueBy(5, false)
				f.isDueBy(8, true)
			}
		},
		"a row that is not in force has a start with no offset": func(f feed) {
			f = f.bridges().with(`gone = "closed"`, `gone = "open"`, "[thing]", "[period]\nattributes = ['status']\nstart = 'start'\nstatus = 'ended'\nin_force = {no = false}\n[thing]")
			for hours, due := range map[int]bool{2: true, -1: true, -5: false} {
				f = f.elsewhere()
				f.load(f.day, monday, "A,open", "B,closed")
				f.load(f.day, ago(3), "A,closed,,,,"+hoursAgo(float64(-hours)).UTC().Format(time.DateTime)+",,no", "B,closed")
				f.isDueBy(float64(max(hours, 0)), due)
				f.isDueBy(1, due && hours < 1)
			}
		},
		"another row is wrong": func(f feed) {
			f = closures(f)
			f.load(f.day, monday, "A,open", "B,closed")
			for _, plan := range []string{from(2), from(5), "C,closed"} { // the wrong row may be what keeps the first plan
				f.load(f.day, ago(1), plan, "B,closed,many")
				f.isDueBy(2, true)
			}
		},
		"the plan's own row has lost its id": func(f feed) {
			f = closures(f)
			f.load(f.day, ago(2), "A,open", from(2))
			f.load(f.day, ago(1), "A,open", from(2)[1:])
			f.isDueBy(2, true)
		},
		"the plan is for what a thing that has gone would be": func(f feed) {
			f = f.bridges().with(periodic...)
			f.load(f.day, ago(1), "A,open", from(2))
			f.isDueBy(2, true)
		},
		"the plan has other capitals": func(f feed) {
			f = closures(f)
			f.load(f.day, ago(1), "A,open", "a"+from(2)[1:])
			f.isDueBy(2, true)
		},
		"a plan for a thing that had gone ends no crew's closure": func(f feed) {
			f = closures(f)
			f.load(f.day, monday, "A,closed", "B,closed")
			f.load(f.day, tuesday, "B,closed")
			f.saw(f.night, "closed", 25)
			f.load(f.day, thursday, from(2), "B,closed")
			f.isNotOpen()
		},
		"nor a row that returns after a milder gone and a plan": func(f feed) {
			f = f.bridges().with(periodic...).with(`gone = "closed"`, `gone = "restricted"`)
			f.load(f.day, monday, "A,open", "B,closed")
			f.saw(f.night, "closed", 5)
			f.load(f.day, ago(9), "B,closed")
			f.load(f.day, ago(7), from(100), "B,closed")
			f.load(f.day, ago(1), "A,open", "B,closed")
			f.isNotOpen()
		},
		"nor does calling a plan off, or a row that returns": func(f feed) {
			for _, gap := range [][]string{{from(100)}, {"A,", "C,closed"}} {
				f = closures(f).elsewhere()
				f.load(f.day, monday, "A,open", "B,closed")
				f.saw(f.night, "closed", 25)
				for i, row := range gap {
					f.load(f.day, ago(9-3*i), row, "B,closed")
				}
				f.load(f.day, thursday, "A,open", "B,closed")
				f.isNotOpen()
			}
		},
	})
}
