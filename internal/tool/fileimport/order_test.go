package fileimport_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/tool/fileimport"
)

var monday, tuesday, wednesday, thursday = ago(73), ago(49), ago(25), ago(1)

// stories each hold for an own feed and for an outside one.
var stories = map[string]func(f feed){
	"a junior ends what an officer loaded": func(f feed) {
		f.load(f.day, monday, "A,open,40", "B,open,9")
		f.load(f.junior, tuesday, "B,open")
		f.shows("A,closed,-", "B,open,-")
		f.load(f.junior, wednesday, "A,open,40", "B,open,9")
		f.load(f.day, thursday, "B,open,9")
		f.shows("A,closed,-", "B,open,9")
	},
	"an all-clear that has gone from the list of a loader who is not credible is queued": func(f feed) {
		f = f.with(noGoneValue...)
		helper := f.person(f.T, "norvale", "helper", volunteer)
		f.load(f.day, monday, "A,open", "B,open")
		f.load(helper, tuesday, "B,open")
		if fact := f.status(); len(fact.Reasons) == 0 {
			f.Errorf("the newest list lacks it, and it is %v in no queue", fact.Value)
		}
		if s := f.load(helper, wednesday, "B,open"); s.Reports() != 0 || s.Stranded != 1 {
			f.Errorf("the helper's next list gave %+v", s)
		}
		f.load(f.day, thursday, "A,open", "B,open")
		if fact := f.status(); fact.Value.String() != "open" || len(fact.Reasons) > 0 {
			f.Errorf("after the officer's next list it is %v, and queued for %v", fact.Value, fact.Reasons)
		}
	},
	"a loader who is not credible ends nothing of an officer's": func(f feed) {
		f.load(f.day, monday, "A,closed,0", "B,open,9")
		helper := f.person(f.T, "norvale", "helper", volunteer)
		if s := f.load(helper, wednesday, "A,open,40"); s.Stranded != 2 {
			f.Errorf("the helper's list gave %+v", s)
		}
		fact, err := f.here.Fact(f.Context(), f.thing("A"), "status")
		if err != nil {
			f.Fatal(err)
		}
		for _, in := range fact.Inputs {
			if in.Source == "day" && in.Role != "supports" && in.Role != "opposes" {
				f.Errorf("the officer's closure is %s", in.Role)
			}
		}
		if s := f.load(f.day, tuesday, "A,full,0", "B,open,9"); s.Late {
			f.Errorf("the helper's list made the officer's late")
		}
	},
	"a withdrawal uncovers no earlier shift's word": func(f feed) {
		f = f.with(noGoneValue...)
		f.load(f.day, monday, "A,open,40", "B,open,9", "C,open,5")
		f.load(f.night, tuesday, "A,closed,0", "B,open,9", "C,open,5")
		f.load(f.night, wednesday, "B,full")
		f.shows("A,-,-", "B,full,-", "C,-,-")
	},
	"one feed ends nothing of another's": func(f feed) {
		planned, floods := f.with(noGoneValue...), f.other()
		planned.load(f.day, ago(90), "A,closed", "B,closed")
		floods.load(f.day, monday, "A,closed")
		planned.load(f.day, tuesday, "B,closed")
		f.shows("A,closed,-")
	},
	"leaving one list is no all-clear while another has the hazard": func(f feed) {
		planned, floods := f.with(`gone = "closed"`, `gone = "open"`), f.other()
		planned.load(f.day, ago(90), "A,closed", "B,closed")
		floods.load(f.day, monday, "A,closed")
		planned.load(f.day, tuesday)
		f.shows("A,closed,-", "B,open,-")
	},
	"another loader's copy can end a row, but not a warning": func(f feed) {
		f = f.with(noGoneValue...)
		f.load(f.day, monday, "A,open,40", "B,closed,0")
		f.fails(fileimport.ErrUnordered, f.night, monday)
		f.shows("A,-,40?", "B,closed,0")
		f.load(f.night, tuesday)
		f.shows("A,-,-", "B,-,-")
	},
	"the next shift corrects a correction": func(f feed) {
		f.load(f.day, wednesday, "A,open,40")
		f.load(f.day, wednesday, "A,open,30")
		f.load(f.night, wednesday, "A,open,0")
		f.shows("A,open,0")
	},
	"what went at home goes abroad with the next shared list": func(f feed) {
		f.load(f.day, monday, "A,open,40", "B,open,9")
		f.with(homeOnly...).load(f.day, tuesday, "B,open,9")
		f.load(f.day, wednesday, "B,open,9")
		f.crossed("AB")
		f.showsAt(f.there, "A,closed,-", "B,open,9")
	},
	"a closure goes abroad although a later load kept it at home": func(f feed) {
		for _, f := range []feed{f, f.with(partial...).elsewhere()} {
			f.load(f.day, monday, "A,open,9", "B,closed,0", "C,open,9")
			f.with(homeOnly...).load(f.day, fileimport.Now, "A,closed,0", "B,closed,0", "C,open,9")
			f.load(f.day, thursday, "A,closed,0", "B,open,5", "C,closed,0")
			f.crossed("ABC")
			f.showsAt(f.there, "A,closed,0", "B,closed,0")
			f.shows("A,closed,0", "B,closed,0", "C,open,9")
		}
	},
	"a list tells its loader nothing of other witnesses": func(f feed) {
		f = f.with(partial...)
		helper := f.person(f.T, "norvale", "helper", volunteer)
		for _, loader := range []*client.Client{helper, f.day} {
			f = f.elsewhere()
			f.load(loader, monday, "A,open,5")
			alone := f.recalled(loader)
			f.saw(f.chief, "closed", 1)
			f.sawNumber(f.partner, "free_beds", 137, 1)
			f.crossed("A")
			if opposed := f.recalled(loader); opposed != alone {
				f.Errorf("its loader was told\n%s, and once others had spoken\n%s", alone, opposed)
			}
		}
	},
	"a wrong row uncovers no older one": func(f feed) {
		f = f.with(timedRows...)
		f.load(f.day, monday, "A,open,40,"+ago(99), "A,closed,0,"+ago(80), "B,open,5,"+ago(99))
		f.load(f.day, tuesday, "A,open,40,"+ago(99), "A,closed,none,"+ago(80), "B,full,0,"+ago(70))
		f.shows("A,closed,0", "B,full,0")
	},
	"a late list undoes no closure that a row with no time may have confirmed": func(f feed) {
		f = f.with(partial...).with(timedRows...)
		f.load(f.day, monday, "A,closed,0,"+monday)
		f.load(f.day, thursday, "A,closed,0")
		f.load(f.day, tuesday, "A,open,9,"+tuesday)
		f.shows("A,closed,0")
	},
	"a confirmed closure outlasts an older all-clear that comes late": func(f feed) {
		f.load(f.day, monday, "A,closed,0")
		f.load(f.day, thursday, "A,closed,0")
		f.saw(f.chief, "open", 25)
		f.shows("A,closed?,0")
	},
	"a confirmed number that is no warning": func(f feed) {
		f.load(f.day, monday, "A,,5")
		f.load(f.day, thursday, "A,,5")
		f.report(f.chief, "radio", true, client.Observation{Seq: 1, Thing: f.thing("A"), Attribute: "free_beds", Value: client.Number(90, 0), ObservedAt: hoursAgo(25)})
		f.shows("A,-,5?")
	},
	"a closure that is confirmed for days weighs as one, and its fact stays small": func(f feed) {
		f.load(f.day, ago(90), "A,closed")
		first := f.status()
		for hours := 89; hours > 65; hours-- {
			f.load([]*client.Client{f.day, f.night}[hours%2], ago(hours), "A,closed")
		}
		// Each loader leaves one doubt, and one trace.
		if last := f.status(); last.Support != first.Support || len(last.Inputs) > 5 || f.reports() != 1 {
			f.Errorf("its support went from %d to %d, with %d inputs of %d", first.Support, last.Support, len(last.Inputs), f.reports())
		}
	},
	"the repeat of a confirmation stays an echo": func(f feed) {
		f.load(f.day, monday, "A,closed")
		f.load(f.day, tuesday, "A,closed")
		for n, in := range f.status().Inputs {
			f.report(f.night, "desk", false, client.Observation{
				Seq: uint64(n), Thing: f.thing("A"), Attribute: "status", Value: client.Text("closed"), Repeats: &client.Reference{Network: in.Network, Source: in.Source, Boot: in.Boot, Seq: in.Seq},
			})
		}
		f.load(f.day, wednesday, "A,closed")
		f.load(f.day, thursday, "A,open")
		if fact := f.status(); fact.Value.String() != "open" || len(fact.Reasons) > 0 {
			f.Errorf("it is %v, and queued for %v", fact.Value, fact.Reasons)
		}
	},
	"a confirmed closure does not reopen a ruling": func(f feed) {
		f.load(f.day, monday, "A,closed")
		ruling := client.Decision{Thing: f.thing("A"), Attribute: "status", Value: new(client.Text("open")), Reason: "seen", Weighed: []record.ID{f.status().Inputs[0].ID}}
		for n, ruler := range []*client.Client{f.chief, f.partner} { // it takes both
			f.crossed("A")
			if _, err := ruler.Rule(f.Context(), ruling); err != nil {
				f.Fatal(err)
			}
			f.crossed("A")
			if s := f.load(f.day, ago(25-n), "A,closed"); s.Reports() != 0 {
				f.Errorf("it gave %+v", s)
			}
		}
		f.shows("A,open,-")
	},
	"an older row leaves the warning that it takes over no older": func(f feed) {
		f = f.with(partial...).with(timedRows...)
		f.load(f.day, fileimport.Now, "A,full,0,"+thursday)
		f.load(f.day, fileimport.Now, "A,closed,0,"+monday)
		f.saw(f.chief, "open", 25)
		f.shows("A,closed?,0")
	},
	"a closure whose row's time was left alone holds as of its list": func(f feed) {
		f = f.with(timedRows...)
		f.saw(f.chief, "open", 100)
		f.load(f.day, monday, "A,open,40,"+ago(160))
		f.load(f.day, thursday, "A,closed,0,"+ago(160))
		f.shows("A,closed?,0")
		if s := f.load(f.day, fileimport.Now, "A,closed,0,"+ago(160)); s.Reports() != 0 {
			f.Errorf("the same row gave %+v", s)
		}
		f.load(f.night, fileimport.Now, "A,closed,0,"+ago(160)+",flooded")
		f.shows("A,closed?,0")
	},
	"a row's time does not order lists": func(f feed) {
		f = f.with(timedRows...)
		f.load(f.day, ago(8), "A,open,40,"+ago(30))
		f.load(f.day, ago(7))
		f.load(f.night, ago(6), "A,open,40,"+ago(30))
		f.shows("A,open,40")
		f.load(f.day, ago(5), "A,closed,0,"+ago(40))
		f.shows("A,closed,0")
	},
	"a row that comes back keeps its age": func(f feed) {
		f = f.with(timedRows...)
		f.load(f.day, tuesday, "A,open,40,"+monday)
		f.saw(f.junior, "closed", 25)
		f.load(f.day, ago(2))
		f.load(f.day, ago(1), "A,open,40,"+monday)
		f.shows("A,closed,40")
	},
	"rows dated after their list make no list late": func(f feed) {
		f = f.with(timedRows...).with(`"10m"`, `"13h"`)
		f.load(f.day, ago(9), "A,open,40,"+ago(4), "B,open,9,"+ago(4))
		f.load(f.day, ago(7), "B,full,0,"+ago(4))
		f.load(f.day, ago(8), "A,open,40,"+ago(4), "B,open,9,"+ago(4))
		f.shows("A,closed,-", "B,full,0")
	},
	"an old file is no correction": func(f feed) {
		f = f.with(partial...).with(timedRows...)
		f.load(f.day, ago(8), "A,open,40,"+ago(9))
		f.load(f.day, ago(7), "A,full,0,"+ago(9))
		f.load(f.day, ago(8), "A,open,40,"+ago(9))
		f.shows("A,full,0")
	},
	"a later closure in an earlier file is taken": func(f feed) {
		f = f.with(partial...).with(timedRows...)
		f.load(f.day, fileimport.Now, "A,open,4,"+monday, "B,closed,0,"+monday, "C,closed,0,"+monday)
		f.load(f.day, wednesday, "A,closed,0,"+wednesday, "B,open,9,"+wednesday, "C,closed,0,"+wednesday)
		f.shows("A,closed,0", "B,closed,0", "C,closed,0")
		f.load(f.day, fileimport.Now, "A,open,4,"+monday, "C,open,5,"+tuesday)
		f.shows("A,closed,0", "C,closed,0")
	},
	"old rows do not step back to open": func(f feed) {
		f = f.with(partial...).with(timedRows...)
		f.load(f.day, fileimport.Now, "A,full,2,"+thursday)
		f.load(f.day, fileimport.Now, "A,closed,1,"+monday)
		f.load(f.night, fileimport.Now, "A,closed,0,"+tuesday)
		f.load(f.day, fileimport.Now, "A,open,8,"+ago(30), "A,open,9,"+wednesday)
		f.shows("A,closed,0")
		f.load(f.day, fileimport.Now, "A,full,2,"+thursday)
		f.shows("A,full,2")
		f.load(f.day, fileimport.Now, "A,open,9,"+ago(0))
		f.shows("A,open,9")
	},
	"nor past a row that was kept at home": func(f feed) {
		f = f.with(partial...).with(timedRows...)
		f.with(homeOnly...).load(f.day, fileimport.Now, "A,full,2,"+thursday)
		f.load(f.day, fileimport.Now, "A,closed,0,"+monday)
		f.load(f.day, fileimport.Now, "A,open,9,"+wednesday)
		f.shows("A,closed,0")
	},
	"nor past a closure with no time of its own": func(f feed) {
		f = f.with(partial...).with(timedRows...)
		f.load(f.day, fileimport.Now, "A,closed,0")
		f.load(f.day, fileimport.Now, "A,open,9,"+monday)
		f.shows("A,closed,0")
	},
	"a row's date in a later list is not after that day's hours": func(f feed) {
		f = dated(f).with(partial...).with(timedRows...)
		f.load(f.day, fileimport.Now, "A,closed,0,"+dateOf(72)+" 09:00", "B,closed,0,"+dateOf(72))
		f.load(f.day, fileimport.Now, "A,open,9,"+dateOf(72), "B,open,9,"+dateOf(72)+" 15:00")
		f.shows("A,closed,0", "B,closed,0")
	},
	"of a file's rows that nothing orders, the more cautious is taken": func(f feed) {
		f = dated(f).with(timedRows...)
		day := dateOf(72)
		for _, f := range []feed{f, f.with(partial...).elsewhere()} {
			f.load(f.day, wednesday, "C,open,4")
			s := f.load(f.day, fileimport.Now, "A,open,4,"+day, "A,closed,0,"+day+" 09:00", "B,closed,0,"+day, "B,open,4,"+day+" 15:00",
				"C,open,4", "C,closed,0,"+thursday, "D,closed,0,"+day+" 09:00", "D,open,4,"+day+" 15:00")
			if f.shows("A,closed,0", "B,closed,0", "C,closed,0", "D,open,4"); s.Rivalled != 6 {
				f.Errorf("it gave %+v", s)
			}
		}
	},
	"a date alone is neither before nor after that day's hours": func(f feed) {
		f = f.with(`"10m"`, `"13h"`)
		day := func(hours int) string { return ago(hours)[:len(time.DateOnly)] }
		f.load(f.day, day(120)+" 15:00", "A,open,4", "B,closed,0")
		f.load(f.day, day(120), "A,closed,0", "B,closed,0")
		f.shows("A,closed,0")
		f.load(f.day, day(96), "A,open,4", "B,closed,0")
		f.load(f.day, day(96)+" 09:00", "A,closed,0", "B,closed,0")
		f.fails(fileimport.ErrUnordered, f.day, day(96)+" 15:00", "A,closed,0", "B,open,9")
		f.shows("A,closed,0", "B,closed,0")
		f.load(f.day, day(72)+" 09:00", "A,closed,0", "B,closed,0")
		f.fails(fileimport.ErrUnordered, f.day, day(72), "A,open,4", "B,closed,0")
		f.shows("A,closed,0")
		f.load(f.day, day(48)+" 12:00", "A,full,0", "B,closed,0") // a noon that is stated is no date
		f.load(f.day, day(48)+" 13:00", "A,open,4", "B,closed,0")
		f.shows("A,open,4")
	},
	"nor is a row's date, where the file has no time": func(f feed) {
		f = f.with(partial...).with(timedRows...).with(`"10m"`, `"13h"`)
		day := monday[:len(time.DateOnly)]
		f.load(f.day, "", "A,open,4,"+day+" 15:00", "B,closed,0,"+day+" 09:00")
		f.fails(fileimport.ErrUnordered, f.day, "", "A,closed,0,"+day, "B,open,9,"+day)
		f.shows("A,closed,0", "B,closed,0")
		f.load(f.day, "", "B,open,9,"+wednesday[:len(time.DateOnly)])
		f.shows("B,open,9")
	},
	"another list is not taken for a late one": func(f feed) {
		f.load(f.day, wednesday, "A,open,4", "B,open,4", "C,open,4")
		f.unvouched = true
		f.fails(fileimport.ErrOtherList, f.night, tuesday, "X,closed,0", "Y,closed,0")
		if s := f.load(f.night, tuesday, "A,open,4", "Y,closed,0"); !s.Late {
			f.Errorf("the old list gave %+v", s)
		}
	},
	"a late list undoes no closure that a newer one may have confirmed": func(f feed) {
		f = f.with(partial...)
		f.load(f.day, monday, "A,closed,0", "B,open,9")
		f.load(f.day, wednesday, "A,closed,0")
		f.load(f.night, tuesday, "A,open,40", "B,closed,0", "C,open,5")
		f.shows("A,closed,0", "B,closed,0", "C,open,5")
	},
	"a list with a wrong row makes no list late, and lets none open anything": func(f feed) {
		f.load(f.day, monday, "A,open,40", "B,closed,0", "C,open,5")
		f.load(f.day, wednesday, "B,closed,0", "C,open,4", "D,open,five")
		f.load(f.day, tuesday, "B,open,9", "C,open,5")
		f.shows("A,closed,40?", "B,closed,0", "C,open,4")
	},
	"a senior's old list is late": func(f feed) {
		f.load(f.junior, wednesday, "B,open,9")
		if s := f.load(f.chief, monday, "A,open,40", "B,open,9"); !s.Late {
			f.Errorf("the old list gave %+v", s)
		}
		f.shows("A,-,-")
	},
	"a list that is empty from the first makes an older one late": func(f feed) {
		f.load(f.day, wednesday)
		f.load(f.day, tuesday, "A,open,40")
		f.shows("A,-,-")
	},
	"a stated time that a load of now overlaps closes, and does not open": func(f feed) {
		f.load(f.day, fileimport.Now, "A,open,40", "B,closed,0", "C,open,5")
		f.fails(fileimport.ErrUnordered, f.day, time.Now().Add(-time.Minute).Format(time.RFC3339), "A,closed,0", "B,open,9", "D,open,7")
		f.shows("A,closed,0", "B,closed,0", "C,closed,5?", "D,-,7?")
		f.load(f.day, fileimport.Now, "B,open,9")
		f.shows("B,open,9", "C,closed,-", "D,-,-")
		f.crossed("ABCD")
		f.queuesNothing("ABCD")
	},
	"a slow import that a newer list overtakes opens nothing": func(f feed) {
		f.load(f.day, monday, "A,closed,0", "B,open,9")
		land := f.slowly(tuesday, "A,open,40", "B,open,9", "C,open,70")
		f.load(f.night, wednesday, "A,closed,0", "B,open,9")
		if err := land(); err != nil {
			f.Errorf("the slow import gave %v", err)
		}
		f.shows("A,closed,0", "B,open,9", "C,-,-")
	},
	"nor if it dies as its reports land": func(f feed) {
		for _, f := range []feed{f, f.with(timedRows...).elsewhere(), f.with(noGoneValue...).elsewhere().elsewhere()} {
			f.load(f.day, monday, "A,closed,0,"+monday, "B,open,9,"+monday)
			land := f.dying(tuesday, "A,open,40,"+tuesday, "B,open,90,"+tuesday, "C,open,70,"+tuesday)
			f.load(f.night, wednesday, "A,closed,0,"+monday, "B,open,9,"+monday)
			if err := land(); !errors.Is(err, context.Canceled) {
				f.Errorf("the slow import gave %v", err)
			}
			f.shows("A,closed,0", "B,open,9")
			if shown := f.shown(f.here, "C", "status"); shown != "-" {
				f.Errorf("the newest list lacks C, and it shows %s", shown)
			}
		}
	},
	"and shares nothing of a home-only list that overtakes it": func(f feed) {
		f.load(f.day, ago(90), "A,full,0", "B,open,9")
		f.with(homeOnly...).load(f.day, monday, "A,closed,0", "B,closed,9")
		land := f.slowly(tuesday, "A,open,40", "B,open,8")
		f.with(homeOnly...).load(f.night, wednesday, "A,closed,0", "B,closed,9", "C,open,5")
		f.with(partial...).load(f.night, thursday, "C,open,4")
		if err := land(); err != nil {
			f.Errorf("the slow import gave %v", err)
		}
		f.crossed("AB")
		f.shows("A,closed,0", "B,closed,9")
		f.showsAt(f.there, "A,full,0", "B,open,9")
	},
	"a slow import of now that another overtakes opens nothing": func(f feed) {
		f.load(f.day, monday, "A,closed,0", "B,open,9")
		land := f.slowly(fileimport.Now, "A,open,40", "B,open,9", "C,open,70")
		tick(f, f.day)
		f.load(f.night, fileimport.Now, "A,closed,0", "B,open,9")
		if err := land(); !errors.Is(err, fileimport.ErrUnordered) {
			f.Errorf("the slow import gave %v", err)
		}
		f.shows("A,closed,0", "B,open,9", "C,-,70?")
	},
	"a slow import ends what an older list said meanwhile": func(f feed) {
		f.load(f.day, monday, "A,closed,0", "B,open,9")
		land := f.slowly(wednesday, "A,closed,0", "B,open,8")
		f.load(f.night, tuesday, "A,open,40", "B,open,9", "C,open,70")
		if err := land(); err != nil {
			f.Error(err)
		}
		f.shows("A,closed,0", "B,open,8", "C,closed,-")
	},
	"two reports of one revision hide no later closure": func(f feed) {
		all := func(rest string) (rows []string) {
			for i := range 10 {
				rows = append(rows, fmt.Sprint(i, ",", rest))
			}
			return rows
		}
		f.load(f.day, ago(90), all("closed,0")...)
		land := f.slowly(monday, all("full,0,,no room")...)
		f.load(f.day, tuesday, all("open,40")...)
		_ = land() // whatever it leaves, the next list is shown
		f.load(f.day, wednesday, all("full,0,,no room")...)
		f.shows(all("full,0")...)
	},
	"an unchanged list adds one trace, and the same list nothing": func(f feed) {
		f.load(f.day, monday, "A,closed,0", "B,open,9")
		held := len(f.shared(f.here, "AB"))
		for i, adds := range []int{1, 5} { // a day later, a confirmation of each cell too
			held += adds
			for _, source := range []*client.Client{f.day, f.day, f.night} {
				s := f.load(source, hoursAgo([]float64{72.9, 49}[i]).Format(time.RFC3339), "B,open,9", "A,closed,0")
				if now := len(f.shared(f.here, "AB")); s.Reports() != 0 || now != held {
					f.Errorf("it gave %+v, and %d observations are held, not %d", s, now, held)
				}
			}
		}
		f.shows("A,closed,0", "B,open,9")
	},
	"a closure that the verdict outweighs holds": func(f feed) {
		f.saw(f.chief, "open", 73.5)
		f.load(f.day, monday, "A,closed,0")
		f.load(f.day, wednesday, "A,closed,0")
		if got := f.shown(f.here, "A", "status"); !strings.HasPrefix(got, "closed") {
			f.Errorf("it is %s", got)
		}
	},
	"one change that two imports send at once weighs as one": func(f feed) {
		land := f.slowly(monday, "A,closed", "B,closed")
		f.load(f.day, monday, "B,closed", "A,closed")
		if err := land(); err != nil {
			f.Error(err)
		}
		f.shows("A,closed,-", "B,closed,-")
		held := f.reports()
		knownissue.Shows(f.T, "overlapping-imports-save-twins", held > 1, "one row is held as %d observations", held)
	},
	"a feed of an earlier release carries on": func(f feed) {
		f.loadAsBefore(f.day, 3, 73, "A", "open", false)
		f.loadAsBefore(f.day, 1, 73, "B", "closed", false)
		f.loadAsBefore(f.night, 1, 49, "A", "full", false)
		f.load(f.day, ago(60), "A,open", "B,open")
		f.shows("A,full,-", "B,closed,-")
		f.with(noGoneValue...).load(f.night, wednesday, "B,open")
		f.shows("A,-,-", "B,open,-")
		err := f.day.Reported(f.Context(), "import:"+f.name, 0, 255, func([]client.Record) error { return nil })
		if err == nil || !strings.Contains(err.Error(), "upgrade") {
			f.Errorf("an earlier importer was told %v", err)
		}
	},
}

// outsideStories are those that only an outside feed has.
var outsideStories = map[string]func(f feed){
	"nothing that is shared tells the time of a home-only list": func(f feed) {
		f.load(f.day, monday, "A,open,9")
		f.with(homeOnly...).load(f.day, tuesday, "A,closed,0")
		f.with(homeOnly...).load(f.day, thursday, "A,closed,0")
		var heard eavesdropper
		f.load(f.through(&heard), wednesday, "A,closed,0")
		for _, at := range []time.Time{hoursAgo(49), hoursAgo(1)} {
			if sent := heard.String(); strings.Contains(sent, at.Format(time.RFC3339)) || strings.Contains(sent, at.Format("20060102T150405Z")) {
				f.Errorf("%v is in %s", at, sent)
			}
		}
		f.crossed("A")
		f.showsAt(f.there, "A,closed,0")
	},
	"a partner's old list is late": func(f feed) {
		f.load(f.day, monday, "A,closed,0", "B,open,9")
		f.load(f.day, wednesday, "A,closed,0", "B,open,9")
		f.crossed("AB")
		if s := f.load(f.partner, tuesday, "A,open,40", "B,open,9", "C,open,70"); !s.Late {
			f.Errorf("the old list gave %+v", s)
		}
		f.showsAt(f.there, "A,closed,0", "C,-,-")
	},
	"a loader who is not credible outweighs no officer's closure": func(f feed) {
		f.load(f.day, ago(3), "A,closed,0")
		f.load(f.person(f.T, "norvale", "helper", volunteer), fileimport.Now, "A,open,3")
		if got := f.shown(f.here, "A", "status"); got != "closed" {
			f.Errorf("it shows %s", got)
		}
	},
	"a typed bulletin dates no list": func(f feed) {
		f.load(f.day, ago(90), "A,full,0")
		f.report(f.night, "radio", true, client.Observation{
			Seq: 1, Thing: f.thing("A"), Attribute: "status", Value: client.Text("closed"), ObservedAt: hoursAgo(73), Bulletin: f.issuer + "phone-17",
		})
		f.saw(f.junior, "closed", 4)
		f.load(f.day, hoursAgo(72.9).Format(time.RFC3339), "A,open,40")
		f.shows("A,closed,40")
	},
	"a change to what was dated by its import keeps its stated time": func(f feed) {
		f.loadAsBefore(f.day, 2, 73, "A", "open", true)
		f.load(f.day, tuesday, "A,full")
		f.shows("A,full,-")
		f.saw(f.junior, "closed", 4)
		f.load(f.day, wednesday, "A,open")
		f.shows("A,closed,-")
	},
}

// An eavesdropper keeps all that a source posts, which it must do one call at a time.
type eavesdropper struct{ bytes.Buffer }

func (e *eavesdropper) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := e.keep(r); err != nil {
		return nil, err
	}
	return http.DefaultTransport.RoundTrip(r)
}

func (e *eavesdropper) keep(r *http.Request) error {
	if r.Body == nil {
		return nil
	}
	body, err := io.ReadAll(r.Body)
	e.Write(body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	return err
}

// status returns the status of A.
func (f feed) status() *client.Fact {
	f.Helper()
	fact, err := f.here.Fact(f.Context(), f.thing("A"), "status")
	if err != nil {
		f.Fatal(err)
	}
	return fact
}

// queuesNothing checks that no fact of some things is in the queue, on either side.
func (f feed) queuesNothing(ids string) {
	f.Helper()
	for _, reader := range []*client.Client{f.here, f.there} {
		for _, id := range ids {
			for _, attribute := range []string{"status", "free_beds"} {
				if fact, err := reader.Fact(f.Context(), f.thing(string(id)), attribute); err == nil && len(fact.Reasons) > 0 {
					f.logInputs(fact)
					f.Fatalf("%c's %s is queued for %v", id, attribute, fact.Reasons)
				} else if err != nil && !client.NotFound(err) {
					f.Fatal(err)
				}
			}
		}
	}
}

func (f feed) logInputs(fact *client.Fact) {
	for _, in := range fact.Inputs {
		f.Logf("%s: %v of %v, from %s as %d %s %s", in.Role, in.Value, in.ObservedAt, in.Source, record.Revision(in.Seq), in.Bulletin, in.Cites)
	}
}

// recalled returns all that the network tells a loader of the feed.
func (f feed) recalled(source *client.Client) (told string) {
	f.Helper()
	if err := source.Listed(f.Context(), "import:2:"+f.name, f.issuer, 0, 255, func(page *client.FeedPage) error {
		text, err := json.Marshal(page.Facts)
		told += string(text)
		return err
	}); err != nil {
		f.Fatal(err)
	}
	return told
}

// loadAsBefore reports a status as earlier releases' imports did. The first dated some changes by their import.
func (f feed) loadAsBefore(source *client.Client, revision uint64, hours float64, id, status string, redated bool) {
	f.Helper()
	o := client.Observation{Seq: revision << 32, Thing: f.thing(id), Attribute: "status", Value: client.Text(status), ObservedAt: hoursAgo(hours)}
	if redated {
		o.Bulletin = fmt.Sprint(f.issuer, "loaded-0badcafe-", revision)
	} else if f.issuer != "self" {
		o.Bulletin = f.issuer + o.ObservedAt.Format("20060102T150405Z")
	}
	f.report(source, "import:"+f.name, !redated, o)
}

func TestTheNewestListWins(t *testing.T) {
	t.Parallel()
	r := newRoom(t)
	r.tell(t, stories)
	r.tell(t, outsideStories, outside)

	t.Run("apart", func(t *testing.T) { testListsThatWereKeptApart(r.feed(t, "self")) })
	t.Run("last-claim", func(t *testing.T) { testLastClaimOfAnEarlierRelease(r.feed(t, "self")) })
	t.Run("stall", func(t *testing.T) { testStalledImport(r.feed(t, "self")) })
	t.Run("clocks", func(t *testing.T) { testListsByClocksThatDiffer(r.feed(t, "self")) })
}

// Under earlier releases each source's list was its own, whatever its name.
func testListsThatWereKeptApart(f feed) {
	f.loadAsBefore(f.day, 1, 49, "A", "open", false)
	f.loadAsBefore(f.night, 1, 90, "X", "open", false)
	f.unvouched = true
	f.load(f.night, monday, "X,full")
	f.fails(fileimport.ErrOtherList, f.night, wednesday, "X,full")
	f.shows("A,open,-")
}

func testLastClaimOfAnEarlierRelease(f feed) {
	// With the seqs that an import gives, a row that has not changed is not reported again.
	if _, err := f.read(f.day, monday, "A,open", "X,open").Preview(f.Context(), f.day, func(r *fileimport.Report) error {
		f.report(f.day, "import:"+f.name, true, client.Observation{Seq: r.Seq, Thing: r.Thing, Attribute: r.Attribute, Value: r.Value, ObservedAt: r.ObservedAt})
		return nil
	}); err != nil {
		f.Fatal(err)
	}
	f.unvouched = true
	if s := f.load(f.night, tuesday, "A,full", "X,open"); s.Reports() != 1 {
		f.Errorf("one change gave %+v", s)
	}
	f.load(f.night, wednesday, "A,full")
	f.shows("A,full,-", "X,closed,-")
}

func testStalledImport(f feed) {
	file := f.read(f.day, fileimport.Now, "A,open,40")
	f.Do("advance", "2h")
	f.report(f.junior, "radio", false, client.Observation{Seq: 1, Thing: f.thing("A"), Attribute: "status", Value: client.Text("closed")})
	f.Do("advance", "1h")
	if _, err := file.Send(f.Context(), f.day); err != nil {
		f.Fatal(err)
	}
	f.shows("A,closed?,40")
}

// The network's clocks are by now hours ahead of this machine's.
func testListsByClocksThatDiffer(f feed) {
	soon := time.Now().Add(time.Hour).Format(time.RFC3339)
	f.load(f.day, fileimport.Now, "A,closed,0", "B,open,9")
	f.fails(fileimport.ErrUnordered, f.day, soon, "A,open,40", "B,closed,0")
	f.shows("A,closed,0", "B,closed,0")
	f.load(f.day, fileimport.Now, "A,open,40", "B,open,9")
	f.shows("A,open,40", "B,open,9")
}
