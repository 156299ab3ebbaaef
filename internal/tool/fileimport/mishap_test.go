package fileimport_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/tool/fileimport"
)

// mishaps are what other people's mappings, and spreadsheets, do to a feed.
var mishaps = map[string]func(f feed){
	"another body's feed of the same name makes no list late": func(f feed) {
		theirs := f
		theirs.things, theirs.issuer = f.things+"-theirs", "urn:bulletin:redcross:"
		f.load(f.day, monday, "A,open,40")
		theirs.load(f.night, wednesday, "X,open,1")
		theirs.load(f.night, thursday, "X,open,1")
		f.load(f.day, tuesday, "A,closed,0")
		f.shows("A,closed,0")
		f.load(f.day, ago(48), "A,open,7")
		f.shows("A,open,7")
	},
	"a mapping that reads fewer columns ends no closure, and makes no list late": func(f feed) {
		f.unvouched = true
		narrow := f.with("name = \"status\"\ncolumn = \"status\"\ntype = \"text\"\ngone = \"closed\"\n[[attribute]]\n", "")
		f.load(f.day, monday, "A,closed,0", "B,open,9")
		narrow.load(f.night, wednesday, "A,closed,0", "B,closed,9")
		f.shows("A,closed,0")
		f.load(f.day, tuesday, "A,closed,0", "B,closed,9")
		f.shows("A,closed,0", "B,closed,9")
	},
	"nor does another loader's that lacks the crosswalk": func(f feed) {
		f = f.with(`gone = "closed"`, `gone = "open"`)
		f.unvouched = true
		renaming := f.with("[time]", fmt.Sprintf("crosswalk = %q\n[time]", write(f, "names.csv", "id,thing\nA,"+f.thing("E6")+"\n")))
		renaming.load(f.day, monday, "A,closed", "B,closed", "C,closed")
		f.load(f.night, wednesday, "A,closed", "B,closed", "C,closed")
		f.shows("E6,closed,-")
		renaming.load(f.day, thursday, "A,closed", "B,closed", "C,closed")
		f.shows("A,closed,-")
	},
	"a crosswalk's edit by the next shift leaves no shelter open": func(f feed) {
		f.unvouched = true
		walking := func(id, name string) feed {
			return f.with("[time]", fmt.Sprintf("crosswalk = %q\n[time]", write(f, id+".csv", "id,thing\n"+id+","+f.thing(name)+"\n")))
		}
		walking("A", "G").load(f.day, monday, "A,open,40", "B,open,9", "C,open,5")
		walking("B", "H").load(f.night, tuesday, "B,closed,0", "C,open,5")
		f.shows("G,closed?,40?", "B,closed?,0?", "H,closed,0", "C,open,5")
	},
	"a partner that lacks the crosswalk neither closes a thing nor leaves it open": func(f feed) {
		if f.issuer == "self" {
			return // no partner loads it
		}
		f.unvouched = true
		names := write(f, "names.csv", "id,thing\nA,"+f.thing("G")+"\nB,"+f.thing("H")+"\n")
		f.with("[time]", fmt.Sprintf("crosswalk = %q\n[time]", names)).load(f.day, monday, "A,open,40", "B,full", "C,open,5")
		f.crossed("GHC")
		if s := f.load(f.partner, tuesday, "A,open,2", "B,open", "C,open,5"); s.Beyond != 3 || s.Doubted != 2 {
			f.Errorf("it gave %+v", s)
		}
		f.showsAt(f.there, "G,open,2?", "H,full,-")
	},
	"a blank in a list that may be the older ends no limit": func(f feed) {
		f = f.limits()
		f.load(f.day, fileimport.Now, "A,open,3", "B,open,9")
		f.load(f.day, time.Now().Add(-time.Minute).Format(time.RFC3339), "A,open,", "B,open,9")
		f.showsLimit("3")
		f.isNot("load_limit_t", "3")
	},
	"and leaves no beds free in a shelter that it closes": func(f feed) {
		f.load(f.day, fileimport.Now, "A,open,30", "B,open,9")
		f.load(f.day, time.Now().Add(-time.Minute).Format(time.RFC3339), "A,closed,", "B,open,9")
		f.shows("A,closed,30?")
		f.load(f.day, fileimport.Now, "A,open,30", "B,open,9")
		f.shows("A,open,30")
	},
	"the less cautious of two ids with one name is the newer": func(f feed) {
		f = f.bridges().with(timedRows...)
		f = f.walking("N," + f.thing("A") + "\nS," + f.thing("A") + "\n")
		f.load(f.day, thursday, "N,closed,,"+monday, "S,restricted,,"+ago(2))
		f.crossed("A")
		f.queuesNothing("A")
		f.saw(f.chief, "open", 25)
		f.isNotOpen()
	},
	"a list that may be the older lacks a limit's row": func(f feed) {
		f = f.limits().with(noGoneValue...)
		f.sawLimit(40, 150)
		f.load(f.day, fileimport.Now, "A,open,3", "B,open,9")
		f.load(f.day, time.Now().Add(-time.Minute).Format(time.RFC3339), "B,open,9")
		f.isNot("load_limit_t", "40")
	},
	"a blank row with a date alone stands beside a timed one": func(f feed) {
		f = dated(f.limits().with(timedRows...))
		f.sawLimit(40, 150)
		f.load(f.day, ago(20), "A,open,,"+dateOf(96), "A,open,3,"+dateOf(96)+" 18:00", "B,open,9,"+dateOf(96))
		f.isNot("load_limit_t", "40")
	},
	"a loader that lacks the crosswalk lifts no restriction or limit": func(f feed) {
		if f.issuer == "self" {
			return // no partner loads it
		}
		f.unvouched, f.kind = true, "bridge"
		f = f.with(`"shelter/`, `"bridge/`, `full = "full"`, `restricted = "restricted"`, `"free_beds"`, `"load_limit_t"`)
		silent := f.with(`gone = "closed"`, "")
		for loader, f := range map[*client.Client]feed{f.partner: f, f.night: silent.elsewhere()} {
			names := write(f, "names.csv", "id,thing\nB,"+f.thing("A")+"\n")
			f.with("[time]", fmt.Sprintf("crosswalk = %q\n[time]", names)).load(f.day, monday, "B,restricted,5", "C,open,40")
			f.crossed("AC")
			s, at := f.load(loader, tuesday, "B,restricted,5", "C,open,40"), f.here
			if loader == f.partner {
				at = f.there
			}
			doubted := map[bool]string{true: "?"}[loader != f.partner] // a partner's crosswalk is its own
			if status, limit := f.shown(at, "A", "status"), f.shown(at, "A", "load_limit_t"); status != "restricted"+doubted || limit != "5"+doubted || s.Beyond != 2 {
				f.Errorf("it shows %s and %s, and gave %+v", status, limit, s)
			}
		}
	},
	"a number under a name that the crosswalk has lost is doubted by its row": func(f feed) {
		f = f.with(`gone = "closed"`, "")
		f.unvouched = true
		names := write(f, "names.csv", "id,thing\nA,"+f.thing("G")+"\n")
		f.with("[time]", fmt.Sprintf("crosswalk = %q\n[time]", names)).load(f.day, monday, "A,open,40", "C,open,5")
		for i, beds := range []string{"20 20", "20 20", "90 20", "9 9"} {
			listed, shown, _ := strings.Cut(beds, " ")
			f.load(f.night, ago(60-i), "A,open,"+listed, "C,open,5")
			f.shows("G,open?,"+shown+"?", "A,open,"+listed)
		}
		f.load(f.night, tuesday, "C,open,5")
		f.shows("G,open?,9?", "A,-,-")
		f.unvouched = false
		f.load(f.night, wednesday, "C,open,5")
		f.shows("G,-,-")
	},
	"the crosswalk's owner ends what another loader has doubted": func(f feed) {
		f = f.with(`gone = "closed"`, "")
		f.unvouched = true
		owner := f.with("[time]", fmt.Sprintf("crosswalk = %q\n[time]", write(f, "names.csv", "id,thing\nA,"+f.thing("G")+"\n")))
		owner.load(f.day, monday, "A,open,40", "C,open,5")
		f.load(f.night, tuesday, "A,full,0", "C,open,5")
		f.shows("G,full?,0?")
		owner.load(f.day, wednesday, "C,open,5")
		f.shows("G,-,-")
	},
	"a colleague who closes a thing for want of the crosswalk lifts no limit": func(f feed) {
		f.unvouched, f.kind = true, "bridge"
		f = f.with(`"shelter/`, `"bridge/`, `"free_beds"`, `"load_limit_t"`)
		names := write(f, "names.csv", "id,thing\nB,"+f.thing("A")+"\n")
		f.with("[time]", fmt.Sprintf("crosswalk = %q\n[time]", names)).load(f.day, monday, "B,open,5", "C,open,40")
		f.load(f.night, tuesday, "B,open,5", "C,open,40")
		if limit := f.shown(f.here, "A", "load_limit_t"); limit != "5?" {
			f.Errorf("every list says 5 t, and it shows %s", limit)
		}
	},
	"a cell that is corrected to a warning softens no graver one that is newer than its row": func(f feed) {
		f = f.with(timedRows...)
		for _, f := range []feed{f, f.with(partial...).elsewhere()} {
			f.load(f.day, monday, "A,open,,"+monday)
			f.saw(f.night, "closed", 25)
			for _, note := range []string{"", "crowded"} {
				f.load(f.day, thursday, "A,full,,"+monday+","+note)
				if shown := f.shown(f.here, "A", "status"); !strings.HasPrefix(shown, "closed") {
					f.Errorf("a crew found it closed after the row's time, and it shows %s", shown)
				}
			}
		}
	},
	"nor does it lose to an all-clear from before its list": func(f feed) {
		f = f.with(timedRows...)
		f.load(f.day, monday, "A,open,,"+monday)
		f.saw(f.chief, "open", 25)
		f.load(f.day, thursday, "A,full,,"+monday)
		if fact := f.status(); f.issuer == "self" && fact.Value.String() != "full" || fact.Value.String() == "open" && len(fact.Reasons) == 0 {
			f.Errorf("it is %v, and queued for %v", fact.Value, fact.Reasons)
		}
	},
	"a partner's old closure does not come back over the newest list": func(f feed) {
		if f.issuer == "self" {
			return // no partner loads it
		}
		f = f.with(timedRows...)
		old := ago(100)
		for _, statuses := range []string{"open closed closed open", "open closed open closed open"} {
			f = f.elsewhere()
			for i, status := range strings.Fields(statuses) {
				loader := f.day
				if i == 1 {
					loader = f.partner
				}
				f.load(loader, ago(60-10*i), "A,"+status+",,"+old)
				f.crossed("A")
			}
			f.shows("A,open,-")
		}
	},
	"a corrected cell that is no warning ends no newer hazard": func(f feed) {
		f = f.with(timedRows...)
		for _, f := range []feed{f, f.with(partial...).elsewhere()} {
			f.load(f.day, monday, "A,open,40,"+monday)
			f.report(f.night, "radio", true, client.Observation{Seq: 1, Thing: f.thing("A"), Attribute: "free_beds", Value: client.Number(0, 0), ObservedAt: hoursAgo(25)})
			f.load(f.day, thursday, "A,open,30,"+monday)
			f.shows("A,open,0")
		}
	},
	"a partner's newer list ends a closure that was dated by its list, and no crew's": func(f feed) {
		if f.issuer == "self" {
			return // no partner loads it
		}
		f = f.with(timedRows...)
		old := ago(100)
		for _, f := range []feed{f, f.with(partial...).elsewhere()} {
			f.load(f.day, monday, "A,open,9,"+old, "B,open,9,"+old)
			f.load(f.day, tuesday, "A,closed,0,"+old, "B,closed,0,"+old)
			f.saw(f.chief, "closed", 80)
			f.crossed("AB")
			for i, note := range []string{"", "dry"} {
				f.load(f.partner, ago(25-i), "A,open,9,"+old+","+note, "B,open,9,"+old+","+note)
				if f.showsAt(f.there, "B,open,9"); !strings.HasPrefix(f.shown(f.there, "A", "status"), "closed") {
					f.Errorf("the crew's closure, which is newer than the row, was ended")
				}
			}
			if s := f.load(f.partner, thursday, "A,open,9,"+old+",dry", "B,open,9,"+old+",dry"); s.Reports() != 0 {
				f.Errorf("the same rows gave %+v", s)
			}
		}
	},
	"names and times are not confirmed": func(f feed) {
		f = f.with(`type = "count"`, "type = 'count'\n[[attribute]]\nname = 'name'\ncolumn = 'note'\ntype = 'text'\n[[attribute]]\nname = 'began'\ncolumn = 'updated'\ntype = 'time'", `note = "note"`, "")
		rows := []string{"A,open,9," + monday + ",School", "B,evacuated"}
		f.load(f.day, monday, rows...)
		if s := f.load(f.day, tuesday, rows...); s.Reports() != 0 || s.Confirmed != 3 {
			f.Errorf("two statuses and one number gave %+v", s)
		}
	},
	"a row that has lost its seconds can close, and not open": func(f feed) {
		f = f.with(partial...).with(timedRows...)
		minute := monday[:len("2027-01-31T14:30")]
		f.load(f.day, "", "A,open,40,"+minute+":42", "B,closed,0,"+minute+":42")
		f.load(f.day, "", "A,closed,0,"+minute, "B,open,9,"+minute)
		f.shows("A,closed,0", "B,closed,0")
	},
	"a thing that moves to the body's list of closures is closed": func(f feed) {
		planned, floods := f.with(timedRows...).with(`gone = "closed"`, `gone = "open"`), f.with(timedRows...).other()
		planned.load(f.day, monday, "A,closed,,"+monday, "B,closed,,"+monday)
		planned.load(f.day, thursday, "B,closed,,"+monday)
		floods.load(f.day, fileimport.Now, "A,closed,,"+ago(5))
		if got := f.shown(f.here, "A", "status"); !strings.HasPrefix(got, "closed") {
			f.Errorf("it is %s", got)
		}
		if s := floods.load(f.day, fileimport.Now, "A,closed,,"+ago(5)); s.Reports() != 0 {
			f.Errorf("the next list gave %+v", s)
		}
	},
	"a volunteer who is credible for depths holds no officer's list back": func(f feed) {
		f = f.with(`"free_beds"`, `"water_depth_cm"`, "shelter/", "road/")
		f.load(f.day, monday, "A,open,4")
		f.load(f.person(f.T, "norvale", "helper", volunteer), fileimport.Now, "A,open,5")
		if s := f.load(f.day, thursday, "A,closed,5"); s.Late || s.Changed == 0 {
			f.Errorf("the officer's list gave %+v", s)
		}
	},
	"a list that is dated ahead of the clocks here may be the newest": func(f feed) {
		f.load(f.day, monday, "A,open,4")
		soon := time.Now().Add(40 * time.Minute).Truncate(time.Second)
		o := client.Observation{Seq: 9 << 32, Thing: f.thing("A"), Attribute: "status", Value: client.Text("closed")}
		o.Cites = fmt.Appendf(nil, `["sha256:0#row=2",%q]`, answer.List{At: soon}.Cite())
		if f.issuer != "self" {
			o.Bulletin = record.FeedEdition(record.FeedSeries(f.issuer, f.name), soon).Name()
		}
		f.report(f.night, record.ListBoot+f.name, false, o)
		f.fails(fileimport.ErrUnordered, f.day, thursday, "A,open,4")
		f.shows("A,closed,4")
	},
	"a list outnumbers an unmapped colleague's, which a treaty may wake": func(f feed) {
		token, err := f.here.Enrol(f.Context(), client.Enrolment{Name: "newcomer", Authority: "County", Level: "warden", Unmapped: true})
		if err != nil {
			f.Fatal(err)
		}
		f.load(f.here.As(token), monday, "A,full")
		f.load(f.here.As(token), tuesday, "A,open")
		f.load(f.day, thursday, "A,closed")
		for _, in := range f.status().Inputs {
			if f.issuer == "self" && in.Source == "newcomer" && in.Repeats == nil && in.Role != "replaced" {
				f.Errorf("its %v is %s", in.Value, in.Role)
			}
		}
		f.shows("A,closed,-")
	},
	"a list that fails for its time opens nothing": func(f feed) {
		f = f.with(partial...).with(timedRows...)
		f.load(f.day, tuesday, "B,closed,0,"+monday)
		f.load(f.night, wednesday, "A,closed,0,"+monday)
		f.fails(fileimport.ErrUnordered, f.day, wednesday, "A,open,20,"+ago(74), "B,open,20,"+ago(26))
		f.shows("B,closed,0")
	},
	"ids that have lost their zeros are refused": func(f feed) {
		f.unvouched = true
		for _, f := range []feed{f, f.with(partial...).elsewhere()} {
			f.load(f.day, monday, "007,open", "012,closed", "100,open")
			f.fails(fileimport.ErrLostZeros, f.day, tuesday, "7,closed", "12,closed", "100,open")
			f.load(f.day, tuesday, "007,closed", "012,closed", "7,open", "100,open")
			f.shows("007,closed,-", "012,closed,-", "7,open,-")
		}
	},
}

func TestNoMishapDropsAClosure(t *testing.T) {
	t.Parallel()
	newRoom(t).tell(t, mishaps)
}
