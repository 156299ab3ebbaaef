package fileimport_test

import (
	"fmt"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/tool/fileimport"
)

func (f feed) works() feed {
	return f.bridges().with(periodic...).with(`gone = "closed"`, `gone = "open"`)
}

// night returns a row that closes a bridge for an hour.
func night(id string, hours int) string {
	return fmt.Sprintf("%s,closed,,,,%s,%s", id, ago(-hours), ago(-hours-1))
}

// loadText imports a file as it is, with no flag.
func (f feed) loadText(name, text, asOf string) error {
	m := load(f, strings.NewReplacer(append(f.edits[:len(f.edits):len(f.edits)], "NAME", f.name, "THINGS", f.things, "ISSUER", f.issuer)...).Replace(feedMapping))
	_, err := open(f, write(f, name, text), fileimport.Options{Mapping: m, AsOf: asOf}).Send(f.Context(), f.day)
	return err
}

func TestAPlanIsCalledOffOnlyByAFileThatCouldLiftItsClosure(t *testing.T) {
	t.Parallel()
	const header = "id,status,beds,updated,note,start,end,ended\n"
	planned := func(story func(feed)) func(feed) {
		return func(f feed) {
			f = f.works()
			f.saw(f.chief, "open", 0.5)
			rows := []string{"B,closed", night("A", 2)}
			for i := range 12 {
				rows = append(rows, night(fmt.Sprint("P", i), 3))
			}
			f.load(f.day, ago(3), rows...)
			story(f)
			f.isDueBy(2, true)
		}
	}
	twice := func(rows ...string) func(feed) {
		return planned(func(f feed) {
			f.unvouched = true
			for _, age := range []int{2, 1} {
				if _, err := f.attempt(f.day, ago(age), rows...); err == nil {
					f.Error("the import has worked")
				}
			}
		})
	}
	newRoomOf(t, 1).tell(t, map[string]func(feed){
		"a blank cell": planned(func(f feed) { f.load(f.day, ago(1), "B,closed", strings.Replace(night("A", 2), "closed", "", 1)) }),
		"a cut file":   planned(func(f feed) { _ = f.loadText("cut.csv", header+"B,closed,,,,,,\n", ago(1)) }),
		"a first page": planned(func(f feed) {
			_ = f.loadText("page.json", `{"next":"/2","features":[{"id":"B","status":"closed","beds":null,"note":null}]}`, ago(1))
		}),
		"a filtered file": planned(func(f feed) {
			_ = f.loadText("few.json", `[{"id":"B","status":"closed","beds":null,"note":null}]`, ago(1))
		}),
		"lost zeros": func(f feed) {
			f = f.works()
			f.load(f.day, ago(3), "B,closed", night("007", 2))
			f.unvouched = true
			f.fails(fileimport.ErrLostZeros, f.day, ago(1), "B,closed", night("7", 2))
		},
		"another list": twice(night("X", 4), night("Y", 4), night("Z", 4)),
	})
}

func TestEveryStartOfAPlanIsSent(t *testing.T) {
	t.Parallel()
	l := newRoomOf(t, 1)
	f := l.feed(t, outside).works()
	f.load(f.day, ago(3), "B,closed", night("A", 2), night("A", 26), night("A", 50))
	if s := f.load(f.day, ago(2), "B,closed", night("A", 2), night("A", 26), night("A", 50)); s.Planned > 0 {
		t.Errorf("the same plans gave %+v", s)
	}
	for step := range 3 {
		l.Do("advance", []string{"1h", "24h", "24h"}[step])
		f.report(f.chief, "radio", false, client.Observation{Seq: uint64(step + 1), Thing: f.thing("A"), Attribute: "status", Value: client.Text("open")})
		f.isDueBy(float64(2+24*step), true)
		f.isDueBy(float64(1+24*step), false)
	}
}

func TestAPlanIsSharedOrNotAsItsOwnListIs(t *testing.T) {
	t.Parallel()
	atHome := func(f feed) feed { return f.with("note =", "home_only = true\nnote =") }
	newRoomOf(t, 1).tell(t, map[string]func(feed){
		"beside a home-only list": func(f feed) {
			atHome(f.bridges().other()).load(f.day, ago(3), "A,open")
			f.works().load(f.day, ago(3), "B,closed", night("A", 2))
			if f = f.bridges(); len(f.shared(f.here, "A")) == 0 {
				f.Error("the plan has stayed at home")
			}
		},
		"in turns with a home-only edition": func(f feed) {
			f = f.works()
			f.saw(f.chief, "open", 0.5)
			for age := 9; age > 3; age -= 2 {
				atHome(f).load(f.day, ago(age), "B,closed")
				f.isDueBy(2, false)
				f.load(f.day, ago(age-1), "B,closed", night("A", 2))
				f.isDueBy(2, true)
			}
			boots := map[string]bool{}
			if err := f.here.Observations(f.Context(), func(o *client.Saved) error { boots[o.Boot] = true; return nil }, client.About(f.thing("A"))); err != nil || len(boots) != 2 {
				f.Errorf("the crew and the plan have the boots %v, %v", boots, err)
			}
		},
		"after a home-only edition": func(f feed) {
			f = f.works()
			f.saw(f.chief, "open", 0.5)
			atHome(f).load(f.day, ago(3), "B,closed", night("A", 2))
			f.load(f.day, ago(1), "B,closed", night("A", 6), "C,open,many")
			f.crossed("A")
			if due, _ := f.isDueWithin(f.there, 5); due {
				f.Error("the partner has the home-only start")
			} else if due, _ = f.isDueWithin(f.there, 6); !due {
				f.Error("the partner lacks the shared start")
			}
			f.isDueBy(2, true)
		},
	})
}

func TestAThingThatLeavesItsListKeepsItsName(t *testing.T) {
	t.Parallel()
	newRoomOf(t, 1).tell(t, map[string]func(feed){"shelter": func(f feed) {
		f = f.with("name = \"free_beds\"\ncolumn = \"beds\"\ntype = \"count\"", "name = \"name\"\ncolumn = \"beds\"\ntype = \"text\"")
		f.unvouched = true
		f.load(f.day, ago(3), "A,open,Town Hall", "B,open,School")
		f.load(f.day, ago(2), "B,open,School")
		if name := f.shown(f.here, "A", "name"); name != "Town Hall" || f.shown(f.here, "A", "status") != "closed" {
			f.Errorf("it is called %s", name)
		}
		f.load(f.day, ago(1), "B,open,Town Hall") // that is no renumbering
	}})
}

func TestAPlanCountsFromALoaderWhoIsNotCredible(t *testing.T) {
	t.Parallel()
	newRoomOf(t, 1).tell(t, map[string]func(feed){"plan": func(f feed) {
		f = f.works()
		f.saw(f.chief, "open", 0.5)
		f.load(f.person(f.T, "norvale", "v"+f.issuer[:1], volunteer), ago(3), "B,closed", night("A", 2))
		f.isDueBy(2, true)
	}})
}
