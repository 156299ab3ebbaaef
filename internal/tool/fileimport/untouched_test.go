package fileimport_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/tool/fileimport"
	"example.org/entente/internal/tool/fileimport/mapping"
)

func (f feed) bridges() feed {
	f.kind = "bridge"
	return f.with(`"shelter/`, `"bridge/`)
}

// limits makes the column of beds a bridge's load limit.
func (f feed) limits() feed {
	f.kind = "bridge"
	return f.with(`"shelter/`, `"bridge/`, `"free_beds"`, `"load_limit_t"`)
}

// sawLimit reports the load limit of A at first hand.
func (f feed) sawLimit(tonnes int64, hours float64) {
	f.Helper()
	f.sawNumber(f.night, "load_limit_t", tonnes, hours)
}

func (f feed) sawNumber(source *client.Client, attribute string, n int64, hours float64) {
	f.Helper()
	f.report(source, "radio", true, client.Observation{Seq: 1, Thing: f.thing("A"), Attribute: attribute, Value: client.Number(n, 0), ObservedAt: hoursAgo(hours)})
}

// unqueued returns a value of A, or "" if the fact is in the queue.
func (f feed) unqueued(attribute string) string {
	f.Helper()
	fact, err := f.here.Fact(f.Context(), f.thing("A"), attribute)
	if err != nil {
		f.Fatal(err)
	} else if len(fact.Reasons) > 0 {
		return ""
	}
	return fact.Value.String()
}

// isNot checks that A is in the queue, or has some other value. To have none will not do.
func (f feed) isNot(attribute, wrong string) {
	f.Helper()
	if shown := f.unqueued(attribute); shown == wrong || shown != "" && f.shown(f.here, "A", attribute) == "-" {
		f.Errorf("its %s is %s, in no queue", attribute, shown)
	}
}

// hasLimit checks that A has a load limit, or is in the queue.
func (f feed) hasLimit(tonnes string) {
	f.Helper()
	if shown := f.unqueued("load_limit_t"); shown != tonnes && shown != "" {
		f.Errorf("its limit is %s and not %s, in no queue", shown, tonnes)
	}
}

// showsLimit checks the load limit of A, whether or not it is contested.
func (f feed) showsLimit(tonnes string) {
	f.Helper()
	if shown := f.shown(f.here, "A", "load_limit_t"); strings.TrimSuffix(shown, "?") != tonnes {
		f.Errorf("its limit is %s and not %s", shown, tonnes)
	}
}

// isNotOpen checks that A is not open, or is in the queue.
func (f feed) isNotOpen() {
	f.Helper()
	f.isNot("status", "open")
}

func (f feed) walking(lines string) feed {
	return f.with(`id = "id"`, fmt.Sprintf("id = 'id'\ncrosswalk = %q", write(f, "names.csv", "id,thing\n"+lines)))
}

// rule says that A is open.
func (f feed) rule(d client.Decision) {
	f.Helper()
	d.Thing, d.Attribute, d.Value, d.Reason, d.Weighed = f.thing("A"), "status", new(client.Text("open")), "seen", []record.ID{f.status().Inputs[0].ID}
	if _, err := f.chief.Rule(f.Context(), d); err != nil {
		f.Fatal(err)
	}
}

// untouched are lists in which some part was left as it had been: a row's time, a crosswalk, or a warning.
var untouched = map[string]func(f feed){
	"a closure is typed into a row of a file that has no time": func(f feed) {
		f = f.with(partial...).with(timedRows...)
		f.load(f.day, "", "A,open,40,"+monday)
		f.saw(f.night, "open", 25)
		for _, note := range []string{"", "roof"} {
			f.load(f.day, "", "A,closed,40,"+monday+","+note)
			f.isNotOpen()
		}
		f.fails(fileimport.ErrUnordered, f.day, "", "A,open,40,"+monday)
		f.isNotOpen()
		f.load(f.day, "", "A,open,40,"+thursday)
		f.shows("A,open,40")
	},
	"it outweighs a senior's all-clear from before its row": func(f feed) {
		f = f.with(partial...).with(timedRows...)
		f.saw(f.chief, "open", 240)
		f.load(f.day, "", "A,open,40,"+monday)
		f.load(f.day, "", "A,full,0,"+monday)
		if shown := f.shown(f.here, "A", "status"); !strings.HasPrefix(shown, "full") {
			f.Errorf("it shows %s", shown)
		}
	},
	"and is shown beside one from before its list": func(f feed) {
		f = f.with(timedRows...)
		f.load(f.day, monday, "A,open,40,"+monday)
		f.saw(f.chief, "open", 49)
		f.load(f.day, wednesday, "A,full,0,"+monday)
		if shown := f.shown(f.here, "A", "status"); !strings.HasPrefix(shown, "full") {
			f.Errorf("it shows %s", shown)
		}
	},
	"a number stands whose row is not found by its id": func(f feed) {
		f = f.with(noGoneValue...)
		f.unvouched = true
		f.walking("X,"+f.thing("G")+"\n").load(f.day, monday, "X,open,5", "C,open,5")
		f.load(f.night, tuesday, "A,open,2", "C,open,5")
		f.shows("G,open?,5?") // X may be A, and no list has its row
	},
	"a row of years ago turns to a warning": func(f feed) {
		f = f.with(timedRows...)
		f.load(f.day, monday, "A,open,40,"+ago(30000), "B,open,40,"+ago(8500))
		f.load(f.day, thursday, "A,full,0,"+ago(30000), "B,full,0,"+ago(8500))
		f.shows("A,full,0", "B,full,0")
	},
	"and when it is held there, other rows still open": func(f feed) {
		f = f.with(partial...).with(timedRows...)
		f.load(f.day, "", "A,open,40,"+monday, "B,closed,0,"+monday)
		f.load(f.day, "", "A,closed,40,"+monday, "B,closed,0,"+monday)
		f.fails(fileimport.ErrUnordered, f.day, "", "A,open,40,"+monday, "B,open,9,"+tuesday)
		f.shows("A,closed,40", "B,open,9")
	},
	"or into a blank cell": func(f feed) {
		f = f.with(timedRows...)
		f.load(f.day, monday, "A,,40,"+monday)
		f.saw(f.night, "open", 25)
		f.load(f.day, thursday, "A,closed,40,"+monday)
		f.isNotOpen()
	},
	"or into a corrected list": func(f feed) {
		f = f.with(timedRows...)
		f.saw(f.night, "open", 25)
		f.load(f.day, thursday, "A,open,40,"+monday)
		f.load(f.day, thursday, "A,closed,40,"+monday)
		f.isNotOpen()
	},
	"a row of the feed's first file may have changed under its time": func(f feed) {
		f = f.with(partial...).with(timedRows...)
		for _, asOf := range []string{thursday, fileimport.Now, ""} {
			f = f.elsewhere()
			f.saw(f.night, "open", 25)
			f.load(f.day, asOf, "A,closed,0,"+ago(900))
			f.shows("A,closed?,0")
		}
	},
	"an old survey keeps its age if its list is as old": func(f feed) {
		f = f.with(partial...).with(timedRows...)
		f.saw(f.night, "open", 25)
		f.load(f.day, ago(900), "A,closed,0,"+ago(900))
		f.shows("A,open,0")
	},
	"in a later one it may have been typed into a blank row": func(f feed) {
		f = f.with(partial...).with(timedRows...)
		f.saw(f.night, "open", 25)
		f.load(f.day, tuesday, "A,,,"+ago(900), "B,open,40,"+monday)
		f.load(f.day, thursday, "A,closed,0,"+ago(900))
		f.shows("A,closed?,0")
	},
	"a row turns to a restriction": func(f feed) {
		f = f.bridges().with(timedRows...)
		for seen, f := range map[string]feed{"open": f, "closed": f.elsewhere()} {
			f.load(f.day, monday, "A,open,,"+monday)
			f.saw(f.night, seen, 25)
			f.load(f.day, thursday, "A,restricted,,"+monday)
			if f.isNotOpen(); seen == "closed" && f.status().Value.String() != "closed" {
				f.Errorf("the crew's closure was ended")
			}
		}
	},
	"a row's limit is lowered": func(f feed) {
		f = f.limits().with(timedRows...)
		for _, f := range []feed{f, f.with(partial...).elsewhere()} {
			f.load(f.day, monday, "A,open,40,"+monday)
			f.sawLimit(40, 49)
			for _, cells := range []string{"5," + monday, "5," + monday + ",cracked", "10," + monday} {
				f.load(f.day, thursday, "A,open,"+cells)
				f.isNot("load_limit_t", "40")
			}
		}
	},
	"and when its row changes again, no older limit returns": func(f feed) {
		f = f.limits().with(timedRows...)
		for _, cells := range []string{"5," + monday + ",cracked", "6," + monday} {
			f = f.elsewhere()
			f.sawNumber(f.chief, "load_limit_t", 40, 720)
			f.load(f.day, monday, "A,,20,"+monday)
			f.load(f.day, ago(2), "A,,5,"+monday)
			f.load(f.day, thursday, "A,,"+cells)
			f.showsLimit(strings.Split(cells, ",")[0])
		}
	},
	"and that ends no lower one that a crew has seen since": func(f feed) {
		f = f.limits().with(timedRows...)
		f.load(f.day, monday, "A,open,40,"+monday)
		f.sawLimit(3, 49)
		f.load(f.day, thursday, "A,open,30,"+monday)
		f.showsLimit("3")
	},
	"nor outweighs one that a passer-by has seen since its row or its list": func(f feed) {
		f = f.limits().with(timedRows...)
		for _, hours := range []float64{25, 0.3} {
			f = f.elsewhere()
			f.load(f.day, monday, "A,open,60,"+monday)
			f.sawNumber(f.passerBy, "load_limit_t", 5, hours)
			f.crossed("A")
			f.load(f.day, ago(4), "A,open,40,"+monday)
			f.showsLimit("5")
		}
	},
	"a snapshot gains an old warning, and a graver one is seen": func(f feed) {
		f = f.with(timedRows...)
		f.load(f.day, tuesday, "B,open,9,"+monday)
		f.load(f.day, thursday, "A,full,,"+monday, "B,open,9,"+monday)
		f.saw(f.passerBy, "closed", 0.3)
		f.crossed("A")
		f.shows("A,closed,-")
	},
	"or gains a closure that is newer than an all-clear": func(f feed) {
		f = f.with(timedRows...)
		f.saw(f.chief, "open", 62)
		f.load(f.day, ago(2), "B,open,9,"+monday)
		f.load(f.day, thursday, "A,closed,,"+ago(53), "B,open,9,"+monday)
		f.shows("A,closed,-")
	},
	"a row that had no value is closed": func(f feed) {
		f = f.with(timedRows...)
		f.load(f.day, monday, "A,,,"+monday, "B,open,9,"+monday)
		f.saw(f.night, "open", 25)
		f.load(f.day, thursday, "A,closed,,"+monday, "B,open,9,"+monday)
		f.isNot("status", "open")
	},
	"and a chief has seen it open since the row's time": func(f feed) {
		f = f.with(timedRows...)
		f.load(f.day, monday, "A,,,"+monday, "B,open,9,"+monday)
		f.saw(f.chief, "open", 25)
		f.load(f.day, thursday, "A,closed,,"+monday, "B,open,9,"+monday)
		f.isNot("status", "open")
	},
	"a row that had no value is given a limit": func(f feed) {
		f = f.limits().with(timedRows...)
		f.load(f.day, monday, "A,,,"+monday, "B,open,9,"+monday)
		f.sawLimit(40, 49)
		f.load(f.day, thursday, "A,,5,"+monday, "B,open,9,"+monday)
		f.isNot("load_limit_t", "40")
	},
	"a row's beds are lowered": func(f feed) {
		f = f.with(timedRows...)
		f.load(f.day, monday, "A,open,80,"+monday)
		f.sawNumber(f.night, "free_beds", 80, 49)
		f.load(f.day, thursday, "A,open,3,"+monday)
		f.isNot("free_beds", "80")
	},
	"a crosswalk that named the wrong thing is corrected": func(f feed) {
		f = f.limits().with(noGoneValue...)
		f.unvouched = true
		f.saw(f.night, "closed", 100)
		f.sawLimit(5, 100)
		f.walking("X,"+f.thing("A")+"\n").load(f.day, monday, "X,restricted,40", "C,open,40")
		f.walking("X,"+f.thing("G")+"\n").load(f.day, thursday, "X,restricted,40", "C,open,40")
		f.shows("A,closed,-", "G,restricted,-")
		f.showsLimit("5")
	},
	"or has that line taken out": func(f feed) {
		f = f.limits().with(noGoneValue...)
		f.unvouched = true
		f.sawLimit(5, 100)
		f.walking("X,"+f.thing("A")+"\n").load(f.day, monday, "X,open,40", "C,open,40")
		f.load(f.day, tuesday, "X,open,40", "C,open,40")
		f.isNot("load_limit_t", "40")
		f.unvouched = false
		f.load(f.day, thursday, "X,open,40", "C,open,40")
		f.showsLimit("5")
	},
	"and the row is restricted afterwards": func(f feed) {
		f = f.bridges().with(noGoneValue...)
		f.unvouched = true
		f.saw(f.passerBy, "closed", 100)
		f.crossed("A")
		f.walking("X,"+f.thing("A")+"\n").load(f.day, monday, "X,open", "C,open")
		f.load(f.day, tuesday, "X,open", "C,open")
		f.isNotOpen()
		f.load(f.day, thursday, "X,restricted", "C,open")
		f.isNot("status", "restricted")
	},
	"a colleague corrects the crosswalk": func(f feed) {
		f = f.limits().with(noGoneValue...)
		f.unvouched = true
		f.sawNumber(f.junior, "load_limit_t", 5, 100)
		f.walking("X,"+f.thing("A")+"\n").load(f.day, monday, "X,open,40", "C,open,40")
		f = f.walking("X," + f.thing("G") + "\n")
		f.load(f.night, tuesday, "X,open,40", "C,open,40")
		f.isNot("load_limit_t", "40")
		f.unvouched = false
		f.load(f.night, thursday, "X,open,40", "C,open,40")
		f.showsLimit("5")
	},
	"a row is blank in the first list with no crosswalk": func(f feed) {
		f = f.bridges().with(noGoneValue...)
		f.unvouched = true
		f.saw(f.junior, "open", 100)
		owner := f.walking("X," + f.thing("A") + "\n")
		owner.load(f.day, monday, "X,open", "C,open")
		f.load(f.day, tuesday, "X,", "C,open")
		f.load(f.day, wednesday, "X,closed", "C,open")
		f.isNot("status", "open")
		owner.load(f.day, thursday, "X,closed", "C,open")
		f.shows("A,closed,-")
	},
	"a list with no crosswalk says open at first": func(f feed) {
		f = f.bridges().with(noGoneValue...)
		f.unvouched = true
		for _, loader := range []*client.Client{f.day, f.night} {
			for _, status := range []string{"closed", "restricted"} {
				f = f.elsewhere()
				f.saw(f.junior, "open", 100)
				f.walking("X,"+f.thing("A")+"\n").load(f.day, monday, "X,open", "C,open")
				f.load(loader, tuesday, "X,open", "C,open")
				if s := f.load(loader, wednesday, "X,open", "C,open"); s.Reports() != 0 {
					f.Errorf("the same rows gave %+v", s)
				}
				f.load(loader, thursday, "X,"+status, "C,open")
				f.shows("A," + status + "?,-")
			}
		}
	},
	"a corrected crosswalk unties the wrong thing from its row": func(f feed) {
		f = f.with(noGoneValue...)
		f.unvouched = true
		f.walking("X,"+f.thing("A")+"\n").load(f.day, monday, "X,open", "C,open")
		f = f.walking("X," + f.thing("G") + "\n")
		f.load(f.day, tuesday, "X,open", "C,open")
		f.load(f.day, thursday, "X,closed", "C,open")
		f.shows("A,-,-", "G,closed,-")
	},
	"a loader's crosswalk loses the row of a limit and a restriction": func(f feed) {
		f = f.limits().with(noGoneValue...)
		f.unvouched = true
		f.saw(f.night, "open", 100)
		f.sawLimit(40, 100)
		f.walking("X,"+f.thing("A")+"\n").load(f.day, monday, "X,restricted,5", "C,open,40")
		f.load(f.day, thursday, "X,restricted,5", "C,open,40")
		f.isNotOpen()
		f.hasLimit("5")
	},
	"a colleague with no crosswalk closes what was open": func(f feed) {
		f = f.with(noGoneValue...)
		f.unvouched = true
		f.saw(f.junior, "open", 100)
		f.walking("X,"+f.thing("A")+"\n").load(f.day, monday, "X,open", "C,open")
		f.load(f.night, thursday, "X,closed", "C,open")
		f.shows("A,closed?,-")
	},
	"an all-clear comes back after lists that had no reading": func(f feed) {
		f = f.bridges().with(noGoneValue...)
		for _, gap := range [][]string{{"A,"}, {"C,open"}, {"A,tbc"}, {"A,", "C,open", "A,tbc", "A,"}} {
			f = f.elsewhere()
			f.load(f.day, monday, "A,open", "B,open")
			f.saw(f.night, "closed", 60)
			for i, row := range gap {
				f.load(f.day, ago(40-3*i), row, "B,open")
			}
			f.load(f.day, thursday, "A,Open", "B,open")
			f.isNotOpen()
		}
	},
	"or after lists that lacked it, where to go is to close": func(f feed) {
		f = f.bridges()
		for _, hours := range []float64{60, 20} {
			f = f.elsewhere()
			f.load(f.day, monday, "A,open", "B,open")
			f.load(f.day, ago(40), "B,open")
			f.saw(f.night, "closed", hours)
			f.load(f.day, thursday, "A,open", "B,open")
			f.isNotOpen()
		}
		f = f.elsewhere()
		f.load(f.day, monday, "A,open", "B,open")
		f.load(f.day, ago(40), "B,open")
		f.load(f.day, ago(1), "A,open", "B,open")
		f.shows("A,open,-")
		f.isDueBy(6*24, false)
	},
	"and shows again if nobody has said otherwise": func(f feed) {
		f = f.bridges().with(noGoneValue...)
		f.load(f.day, monday, "A,open", "B,open")
		f.load(f.day, tuesday, "A,", "B,open")
		f.load(f.day, thursday, "A,open", "B,open")
		f.shows("A,open,-")
	},
	"though a partner loaded the blank": func(f feed) {
		f = f.bridges().with(noGoneValue...)
		f.load(f.day, monday, "A,open", "B,open")
		f.crossed("AB")
		f.load(f.partner, tuesday, "A,", "B,open")
		f.crossed("AB")
		f.load(f.day, thursday, "A,open", "B,open")
		f.shows("A,open,-")
	},
	"or its row goes after a blank": func(f feed) {
		f = f.bridges().with(`gone = "closed"`, `gone = "open"`)
		f.load(f.day, monday, "A,open", "B,open")
		f.saw(f.night, "closed", 60)
		f.load(f.day, ago(40), "A,", "B,open")
		f.load(f.day, thursday, "B,open")
		f.isNotOpen()
	},
	"a confirmed restriction outlasts an older all-clear": func(f feed) {
		f = f.bridges()
		f.load(f.day, monday, "A,restricted")
		f.load(f.day, thursday, "A,restricted")
		f.saw(f.chief, "open", 25)
		f.isNotOpen()
	},
	"and its age is no reason to end a closure": func(f feed) {
		f = f.bridges()
		f.load(f.day, monday, "A,restricted")
		f.saw(f.chief, "closed", 73)
		f.load(f.day, ago(72), "A,restricted")
		if s := f.load(f.day, thursday, "A,restricted"); s.Reports() != 0 || f.status().Value.String() != "closed" {
			f.Errorf("it gave %+v, and is %v", s, f.status().Value)
		}
	},
	"a loader's former name for a closed thing is not opened": func(f feed) {
		f = f.with(`gone = "closed"`, `gone = "open"`)
		f.unvouched = true
		f.load(f.day, monday, "A,closed", "B,open", "C,open")
		renaming := f.walking("A," + f.thing("G") + "\nB," + f.thing("H") + "\n")
		renaming.load(f.day, tuesday, "A,closed", "B,closed", "C,open")
		f.shows("A,closed,-", "B,closed?,-", "G,closed,-")
		renaming.load(f.day, wednesday, "A,open", "C,open")
		f.shows("A,open,-", "B,open,-", "G,open,-")
	},
	"two ids of one name give the more cautious": func(f feed) {
		f = f.with(timedRows...).walking("N," + f.thing("A") + "\nS," + f.thing("A") + "\n")
		f.load(f.day, ago(9), "N,open,,"+monday, "S,open,,"+tuesday)
		f.load(f.day, ago(8), "N,closed,,"+wednesday, "S,open,,"+ago(10))
		f.shows("A,closed,-")
		f.load(f.day, ago(7), "N,closed,,"+wednesday, "N,open,,"+ago(11), "S,open,,"+ago(10))
		f.shows("A,open,-")
	},
	"a home-only ruling keeps no closure from the partner": func(f feed) {
		f = f.bridges()
		f.load(f.day, monday, "A,closed")
		f.rule(client.Decision{HomeOnly: new(true)})
		f.load(f.day, thursday, "A,closed")
		f.saw(f.partner, "open", 25)
		f.crossed("A")
		if shown := f.shown(f.there, "A", "status"); shown == "open" {
			f.Errorf("the partner shows %s", shown)
		}
	},
	"a ruling that waits for the other network quiets no list": func(f feed) {
		f.load(f.day, monday, "A,closed")
		f.rule(client.Decision{})
		f.load(f.day, thursday, "A,closed")
		f.saw(f.night, "open", 25)
		f.shows("A,closed?,-")
	},
}

func TestWhatIsLeftUntouchedOpensNothing(t *testing.T) {
	t.Parallel()
	newRoom(t).tell(t, untouched)
}

func TestARulingForATimeEndsAlthoughOnlyTheListSpeaks(t *testing.T) {
	t.Parallel()
	t.Run("as of now", func(t *testing.T) { testARulingForATime(t, "closed", fileimport.Now, fileimport.Now) })
	t.Run("as of before the ruling", func(t *testing.T) { testARulingForATime(t, "closed", wednesday, thursday) })
	t.Run("over a restriction", func(t *testing.T) { testARulingForATime(t, "restricted", wednesday, thursday) })
}

// testARulingForATime loads a list of one time while the ruling lasts, and of another after its end.
func testARulingForATime(t *testing.T, status, during, after string) {
	t.Parallel()
	r := newRoom(t)
	row := "A," + status + ",," + monday
	var feeds []feed
	for _, f := range []feed{r.feed(t, "self").bridges(), r.feed(t, outside).bridges().elsewhere().elsewhere()} {
		feeds = append(feeds, f, f.with(timedRows...).elsewhere())
	}
	for _, f := range feeds {
		f.load(f.day, monday, row)
		f.rule(client.Decision{Lasts: 3600})
		f.load(f.day, during, row)
		f.shows("A,open,-")
	}
	r.Do("advance", "2h")
	for _, f := range feeds {
		f.load(f.day, after, row)
		f.isNotOpen()
	}
}

func TestALaterListOfTheSameDateConfirms(t *testing.T) {
	t.Parallel()
	r := newRoom(t)
	sameDay, today := dated(r.feed(t, "self")).elsewhere(), time.Now().UTC()
	// The date is the one that has hours left, in a zone of the test's choosing.
	zone := fmt.Sprintf("Etc/GMT%+d", today.Hour()-9)
	if today.Hour() > 21 {
		zone, today = fmt.Sprintf("Etc/GMT%+d", today.Hour()-33), today.AddDate(0, 0, 1)
	}
	sameDay = sameDay.with(`"UTC"`, `"`+zone+`"`)
	sameDay.load(r.day, today.Format(time.DateOnly), "A,closed", "B,open,40")
	r.Do("advance", "2h")
	for _, want := range []int{2, 0} {
		if s := sameDay.load(r.day, today.Format(time.DateOnly), "A,closed", fmt.Sprint("B,open,1", want)); s.Confirmed != want {
			t.Errorf("a later list of the same date gave %+v, want %d confirmed", s, want)
		}
	}
}

func TestACrosswalkJoinsNoIDsOfAListThatLeavesRowsOut(t *testing.T) {
	names := fmt.Sprintf("crosswalk = %q\n[time]", write(t, "names.csv", "id,thing\nN,road/E6\nS,road/E6\n"))
	text := strings.NewReplacer(append([]string{"[time]", names, "ISSUER", "self"}, partial...)...).Replace(feedMapping)
	if _, err := mapping.Load(write(t, "mapping.toml", text)); err == nil || !strings.Contains(err.Error(), `"N" and "S" are both`) {
		t.Errorf("it gave %v", err)
	}
}
