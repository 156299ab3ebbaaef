package fileimport_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/tool/fileimport"
)

// scheduled returns a row of A. Its note is its period's status.
func scheduled(status string, updated int, start, end, state string) string {
	return fmt.Sprintf("A,%s,,%s,%s,%s,%s", status, ago(updated), state, start, end)
}

var withStatus = []string{"[thing]", "[period]\nattributes = ['status']\nstart = 'start'\nend = 'end'\nstatus = 'note'\nin_force = { active = true }\n[thing]"}

func TestNoOtherRowEndsAHazardWithoutEvidence(t *testing.T) {
	t.Parallel()
	local := func(hours int) string { return strings.TrimSuffix(ago(hours), "Z") }
	day := func(hours int) string { return ago(hours)[:len(time.DateOnly)] }
	stories := map[string]func(feed){
		"a planned reopening and a crew": func(f feed) {
			f = f.roads().with(periodic...).with(timedRows...)
			f.saw(f.night, "closed", 4)
			f.load(f.day, ago(0), scheduled("open", 1, local(-8), "", ""))
			f.warns()
		},
		"a reopening that has begun": func(f feed) {
			for _, end := range []string{"", local(2), ago(2)} {
				f = f.elsewhere()
				f := f.roads().with(periodic...).with(timedRows...)
				closure := scheduled("closed", 9, ago(9), end, "")
				f.load(f.day, ago(8), closure)
				f.load(f.day, ago(0), closure, scheduled("open", 3, local(2), "", ""))
				f.shows("A,open,-")
			}
		},
		"a blank beside an older restriction": func(f feed) {
			f = f.roads().with(timedRows...)
			f.load(f.day, ago(6), "A,closed,,"+ago(8), "A,restricted,,"+ago(9))
			f.load(f.day, ago(4), "A,,,"+ago(8), "A,restricted,,"+ago(9))
			f.warns()
			f.load(f.day, ago(0), "A,,,"+ago(1), "A,restricted,,"+ago(2))
			f.shows("A,restricted,-")
		},
		"an unverified end beside lane works": func(f feed) {
			for _, updated := range []int{9, 7} {
				f = f.elsewhere()
				f := f.roads().with(periodic...).with(timedRows...)
				for _, asOf := range []int{6, 0} {
					f.load(f.day, ago(asOf), during("closed", 8, 8, 2, false), during("restricted", updated, updated, -90, false))
					f.warns()
				}
			}
		},
		"a blank beside another id's new restriction": func(f feed) {
			f = f.roads()
			ids := write(f, "ids.csv", fmt.Sprintf("id,thing\nnorth,%q\nsouth,%[1]q\n", f.thing("A")))
			f = f.with(`id = "id"`, fmt.Sprintf("id = 'id'\ncrosswalk = %q", ids)).with(timedRows...)
			f.load(f.day, ago(20), "north,closed,,"+ago(20), "south,open,,"+ago(21))
			f.saw(f.night, "open", 3)
			f.load(f.day, ago(0), "north,,,"+ago(2), "south,restricted,,"+ago(1))
			if shown := f.shown(f.here, "A", "status"); shown == "open" {
				f.Errorf("the list restricts the road, which shows as %s", shown)
			}
		},
		"one of two ids goes blank": func(f feed) {
			f = f.roads()
			ids := write(f, "ids.csv", fmt.Sprintf("id,thing\nnorth,%q\nsouth,%[1]q\n", f.thing("A")))
			f = f.with(`id = "id"`, fmt.Sprintf("id = 'id'\ncrosswalk = %q", ids)).with(timedRows...)
			f.load(f.day, ago(6), "north,closed,,"+ago(8), "south,restricted,,"+ago(9))
			f.load(f.day, ago(4), "north,,,"+ago(8), "south,restricted,,"+ago(5))
			f.warns()
			f.load(f.day, ago(0), "north,restricted,,"+ago(2), "south,,,"+ago(1))
			f.shows("A,restricted,-")
		},
		"other capitals": func(f feed) {
			f.load(f.day, monday, "A,Open")
			f.saw(f.night, "closed", 3)
			f.load(f.day, ago(1), "A,OPEN")
			f.warns()
			f.load(f.day, fileimport.Now, "A,open,,,a note")
			f.warns()
		},
		"a row whose cells cannot be told apart": func(f feed) {
			for _, wrong := range []string{`A,closed,,,12" of water`, "deep,A,closed,,,,,,x", "Y,open,,,\"wet\nA,closed"} {
				f = f.elsewhere()
				f := f.with(timedRows...)
				f.load(f.day, monday, "A,closed,,"+monday)
				f.load(f.day, thursday, "A,open,,"+tuesday, "Z,open,,"+tuesday, wrong)
				f.warns()
				f.shows("Z,open,-")
			}
		},
	}
	for name, rows := range map[string][]string{
		"a planned reopening":     {scheduled("closed", 5, ago(5), "", ""), scheduled("open", 1, local(-8), "", "")},
		"planned lane works":      {scheduled("closed", 5, ago(5), "", ""), scheduled("restricted", 1, local(-8), "", "")},
		"works within a closure":  {scheduled("closed", 5, ago(5), "", ""), scheduled("restricted", 1, ago(1), ago(-9), "")},
		"active past its end":     {scheduled("closed", 5, ago(5), ago(2), "active"), scheduled("restricted", 1, ago(1), "", "active")},
		"a day within the season": {scheduled("closed", 5, day(0), day(-1), ""), scheduled("open", 1, ago(100), ago(-400), "")},
	} {
		stories[name] = func(f feed) {
			f = f.roads().with(withStatus...).with(timedRows...)
			f.load(f.day, ago(0), rows...)
			f.warns()
		}
	}
	newRoomOf(t, 1).tell(t, stories)
}

// The model: a closure that has begun, and has an end to come, is a hazard beside any rows of other periods.
func TestAClosureInForceOutlastsRowsOfOtherPeriods(t *testing.T) {
	t.Parallel()
	f := newRoomOf(t, 1).feed(t, "self").roads().with(withStatus...).with(timedRows...)
	random := rand.New(rand.NewPCG(*firstSeed, 0))
	pick := func(among ...string) string { return among[random.IntN(len(among))] }
	spelt := func(hours int) string {
		return pick(ago(hours), strings.TrimSuffix(ago(hours), "Z"), ago(hours)[:len(time.DateOnly)])
	}
	const roads, each = 200, 3
	var rows []string
	for road := range roads {
		start := spelt(1 + random.IntN(30))
		for i, updated := range random.Perm(each) {
			row := scheduled("closed", 1+3*updated, start, spelt(-1-random.IntN(20)), pick("", "active"))
			if i > 0 {
				row = scheduled(pick("open", "restricted", ""), 1+3*updated, pick("", start, spelt(random.IntN(60)-20)), pick("", spelt(-100)), pick("", "active"))
			}
			rows = append(rows, fmt.Sprint("r", road, row[1:]))
		}
	}
	f.load(f.day, ago(0), rows...)
	for road := range roads {
		if shown := f.shown(f.here, fmt.Sprint("r", road), "status"); !strings.HasPrefix(shown, "closed") {
			t.Fatalf("%q shows %s", rows[each*road:][:each], shown)
		}
	}
}

func TestAWitnessEndsTheEchoOfItsClosure(t *testing.T) {
	t.Parallel()
	f := newRoomOf(t, 1).feed(t, "self")
	said := client.Observation{Seq: 1, Thing: f.thing("A"), Attribute: "status", Value: client.Text("closed"), Witness: "007"}
	f.report(f.night, "hub", false, said)
	f.loadSheet(f.export())
	f.Do("advance", "3h")
	said.Seq, said.Value = 2, client.Text("open")
	f.report(f.night, "hub", false, said)
	f.shows("A,open,-")
	f.queuesNothing("A")
}

func TestAFormulaThatShowsABlankCellAsBlankGivesNoZero(t *testing.T) {
	t.Parallel()
	sheet := sheetOf(sheetHead+"|count", `a|open|<c s="1"><f>D2</f><v>0</v></c>`, `b|open|<c s="1"><f>D3</f><v>0</v></c>|=0`)
	if got := reading(t, statusMapping, workbookOf(t, "0;-0;;@", sheet)); strings.Contains(got, "a beds") || !strings.Contains(got, "b beds=0") {
		t.Errorf("it gave %q", got)
	}
}

func TestAnExportWithABlankAttributeCanBeLoaded(t *testing.T) {
	t.Parallel()
	f := newRoomOf(t, 1).feed(t, "self")
	f.report(f.night, "radio", false, client.Observation{Seq: 1, Thing: f.thing("A"), Attribute: " ", Value: client.Text("closed")})
	if err := f.here.Observations(t.Context(), func(o *client.Saved) error {
		return intake.CheckName("attribute", o.Attribute, intake.MaxName)
	}, client.About(f.thing("A"))); err != nil {
		t.Errorf("it was saved under a name that no report can have: %v", err)
	}
	open(t, write(t, "earlier.csv", "thing,attribute,network,source,boot,seq,value,value_type\nroad/2,,n,s,b,1,closed,text\nroad/2,status,n,s,b,2,closed,text\n"), fileimport.Options{})
}
