package fileimport_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/fileimport"
)

// roads returns the feed as one of closures: what has left it is open.
func (f feed) roads() feed {
	f.kind = "road"
	return f.with("shelter/", "road/", `gone = "closed"`, `gone = "open"`)
}

// during returns a row of A, with its times in hours ago.
func during(status string, updated, start, end int, verified bool) string {
	return fmt.Sprintf("A,%s,,%s,,%s,%s,%v", status, ago(updated), ago(start), ago(end), verified)
}

// link has both networks say that A and B are one thing.
func (f feed) link() {
	f.Helper()
	for _, officer := range []*client.Client{f.chief, f.partner} {
		said, err := officer.Same(f.Context(), client.Statement{Say: "same", Pairs: [][]string{{f.thing("A"), f.thing("B")}}})
		if err != nil || said.Results[0].Error != "" {
			f.Fatal(said, err)
		}
	}
	f.crossed("AB")
}

// ruleOpen says that A is open, having weighed all its inputs.
func (f feed) ruleOpen() {
	f.Helper()
	if _, err := f.chief.Rule(f.Context(), client.Decision{
		Thing: f.thing("A"), Attribute: "status", Value: new(client.Text("open")), Reason: "inspected", Seen: f.status().InputsDigest,
	}); err != nil {
		f.Fatal(err)
	}
}

func (f feed) warns() {
	f.Helper()
	if fact := f.status(); !fact.Hazard {
		f.logInputs(fact)
		f.Errorf("it shows %s, queued for %v", fact.Value, fact.Reasons)
	}
}

func (f feed) liesAt(longitude float64) {
	f.Helper()
	if at := f.status().Position; at == nil || at.Lon != longitude {
		f.Errorf("it lies at %v", at)
	}
}

// closedAgain has an officer rule a closure to be over, after a list that had no reading for it.
func closedAgain(edits []string, first, between, second string) func(feed) {
	return func(f feed) {
		f = f.roads().with(edits...)
		f.load(f.day, monday, first, "Z,open")
		f.load(f.day, wednesday, between, "Z,open")
		held := len(f.shared(f.here, "A"))
		if f.load(f.night, wednesday, between, "Z,open"); len(f.shared(f.here, "A")) != held {
			f.Error("the same list added something")
		}
		f.warns()
		f.ruleOpen()
		f.shows("A,open,-")
		f.load(f.night, thursday, second, "Z,open")
		f.warns()
		f.ruleOpen()
		f.load(f.day, fileimport.Now, second, "Z,open")
		f.shows("A,open,-")
	}
}

func TestAListLeansToCaution(t *testing.T) {
	t.Parallel()
	placed := []string{`type = "count"`, "type = 'count'\n[location]\nlongitude = 'start'\nlatitude = 'end'"}
	local := strings.NewReplacer("Z", "").Replace
	newRoom(t).tell(t, map[string]func(feed){
		"closed again after a blank":         closedAgain(nil, "A,closed", "A,", "A,closed"),
		"closed again under its old time":    closedAgain(timedRows, "A,closed,,"+monday, "A,,,"+monday, "A,closed,,"+monday),
		"closed again after an unknown word": closedAgain(nil, "A,closed", "A,unknown", "A,closed"),
		"closed again after a wrong row":     closedAgain(nil, "A,closed", "A,open,five", "A,closed"),
		"closed again after its period":      closedAgain(periodic, during("closed", 80, 80, 60, false), during("closed", 80, 80, 60, false), during("closed", 80, 2, -9, false)),
		"closed again with new dates":        closedAgain(periodic, during("closed", 80, 80, 20, false), during("closed", 80, 80, 20, false), during("closed", 80, 2, -9, false)),
		"an untouched cell is no new sighting": func(f feed) {
			for row, first := range map[string]*client.Client{"A,open,,,a better note": f.day, "A,open": f.junior} {
				f = f.elsewhere()
				f.load(first, monday, "A,open")
				f.saw(f.night, "closed", 2)
				f.load(f.day, fileimport.Now, row)
				f.warns()
			}
		},
		"a later blank row beside a new closure": func(f feed) {
			f.with(timedRows...).load(f.day, fileimport.Now, "A,closed,,"+ago(3), "A,,,"+ago(1))
			f.shows("A,closed,-")
			f.queuesNothing("A")
		},
		"an older row beside a wrong one": func(f feed) {
			f = f.with(timedRows...)
			f.load(f.day, monday, "A,closed,,"+monday)
			f.load(f.day, thursday, "A,open,,"+tuesday, "A,closed,,just now")
			f.warns()
		},
		"the next shift withdraws what is partly home-only": func(f feed) {
			f = f.with(noGoneValue...)
			f.load(f.day, monday, "A,open", "Z,open")
			f.with(homeOnly...).load(f.day, tuesday, "A,closed", "Z,open")
			f.load(f.night, wednesday, "Z,open")
			f.crossed("A")
			f.bothShow("A,-,-")
		},
		"a junior corrects a place": func(f feed) {
			f = f.with(placed...).with(timedRows...)
			f.load(f.day, tuesday, "A,closed,,"+monday+",,12,60")
			f.load(f.junior, wednesday, "A,closed,,"+monday+",,10,60")
			f.liesAt(10)
		},
		"a thing leaves another list, and comes back to its own": func(f feed) {
			f = f.with(placed...).with(timedRows...).with(noGoneValue...)
			f.load(f.day, monday, "A,closed,,"+monday+",,10,60")
			f.other().load(f.day, monday, "A,closed,,"+monday+",,10,60")
			f.other().load(f.day, tuesday)
			f.liesAt(10)
			f.load(f.day, tuesday)
			f.load(f.night, wednesday, "A,closed,,"+monday+",,10,60")
			f.liesAt(10)
		},
		"a blank loosens no limit": func(f feed) {
			f = f.limits()
			f.sawLimit(40, 90)
			f.load(f.day, monday, "A,open,3")
			f.load(f.day, tuesday, "A,open,")
			f.showsLimit("3")
		},
		"a closure that began after its list": func(f feed) {
			f = f.roads().with(periodic...)
			f.saw(f.night, "open", 3)
			f.load(f.day, ago(6), during("closed", 6, 1, -9, false))
			f.warns()
			if s := f.load(f.day, ago(6), during("closed", 6, 1, -9, false)); s.Reports()+s.Confirmed > 0 {
				f.Errorf("the same list gave %+v", s)
			}
			f.saw(f.chief, "open", 0)
			f.shows("A,open,-")
		},
		"an end before its start": func(f feed) {
			for _, end := range []string{"0001-01-01T00:00:00", "1970-01-01T00:00:00Z", "1899-12-30", ago(24 * 358)} {
				f = f.elsewhere()
				f.roads().with(periodic...).load(f.day, thursday, "A,closed,,,,"+ago(2)+","+end+",yes", "Z,open")
				f.roads().shows("A,closed,-")
			}
		},
		"a finished row beside one in force": func(f feed) {
			f = f.roads().with(periodic...).with(timedRows...)
			f.load(f.day, thursday, during("closed", 30, 30, -140, false), during("closed", 21, 20, 12, false))
			f.shows("A,closed,-")
			f.queuesNothing("A")
			f.load(f.day, fileimport.Now, during("open", 30, 30, -140, false), during("closed", 21, 20, 12, false))
			f.warns()
		},
		"milder works beside a closure": func(f feed) {
			f = f.roads().with(periodic...).with(timedRows...)
			f.load(f.day, thursday, during("closed", 30, 30, -140, false), during("restricted", 21, 20, -12, false))
			f.warns()
		},
		"a shelter outside its period": func(f feed) {
			f = f.with(periodic...)
			for row, want := range map[string]string{
				during("open", 1, 72, 6, true): "closed", during("open", 1, -10, -72, false): "closed", during("open", 1, 72, 6, false): "-",
				during("open", 1, 2, -2, false): "open",
			} {
				f = f.elsewhere()
				f.load(f.day, monday, "A,open", "Z,open")
				f.load(f.day, ago(8), local(row), "Z,open")
				if f.shows("A," + want + ",-"); want == "open" && f.status().Due.After(hoursAgo(-2.1)) {
					f.Errorf("it is clear until %v", f.status().Due)
				}
			}
		},
		"all rows have ended": func(f feed) {
			f = f.with(periodic...)
			f.load(f.day, monday, "A,open")
			f.load(f.day, thursday, during("open", 1, 72, 24, true))
			f.shows("A,closed,-")
		},
		"an old row of a new list": func(f feed) {
			f.with(timedRows...).load(f.day, fileimport.Now, "A,open,40,"+ago(24*30), "B,open,40,1950-01-01T00:00:00Z", "C,open,40,"+thursday)
			for _, id := range []string{"A", "B", "C"} {
				if fact, err := f.here.Fact(f.Context(), f.thing(id), "free_beds"); err != nil || fact.Overdue == (id == "C") {
					f.Errorf("%s is %+v, %v", id, fact, err)
				}
			}
		},
		"a road has left a list before an older one closes it": func(f feed) {
			f = f.roads()
			f.load(f.day, monday, "A,closed", "Z,open")
			f.load(f.day, wednesday, "Z,open")
			f.other().load(f.day, tuesday, "A,closed")
			f.warns()
		},
		"a linked road leaves a list": func(f feed) {
			f = f.roads()
			f.load(f.day, monday, "B,closed", "Z,open")
			f.other().load(f.day, tuesday, "A,closed")
			f.link()
			f.load(f.day, wednesday, "Z,open")
			f.shows("A,closed,-", "B,closed,-")
		},
		"one of a road's two ids leaves its list": func(f feed) {
			f = f.roads().with(timedRows...)
			f.load(f.day, monday, "A,closed,,"+monday, "B,closed,,"+monday)
			f.link()
			f.load(f.day, wednesday, "A,closed,,"+monday)
			f.shows("A,closed,-", "B,closed,-")
		},
	})
}

func TestTimeBringsAListedClosureBack(t *testing.T) {
	t.Parallel()
	ruled := newRoom(t).feed(t, "self").roads().with(timedRows...)
	ruled.load(ruled.day, thursday, "B,closed,,"+thursday)
	ruled.link()
	if _, err := ruled.chief.Rule(t.Context(), client.Decision{
		Thing: ruled.thing("A"), Attribute: "status", Value: new(client.Text("open")), Reason: "one convoy", Seen: ruled.status().InputsDigest, Lasts: 3600,
	}); err != nil {
		t.Fatal(err)
	}
	ruled.shows("B,open,-")
	planned, row := ruled.elsewhere().with(periodic...), strings.ReplaceAll(during("closed", 45, -3, -12, false), "Z", "")
	planned.load(planned.day, fileimport.Now, row)
	ruled.Do("advance", "1h")
	planned.report(planned.night, "radio", false, client.Observation{Seq: 1, Thing: planned.thing("A"), Attribute: "status", Value: client.Text("open")})
	ruled.Do("advance", "3h")

	ruled.load(ruled.day, fileimport.Now, "B,closed,,"+thursday)
	ruled.warns()
	planned.load(planned.day, fileimport.Now, row)
	planned.warns()
}

func TestAPartnersListDoesNotSpeakForAKindThatItKeeps(t *testing.T) {
	t.Parallel()
	f := newRoom(t).feed(t, outside).with(`prefix = "shelter/THINGS-"`, "").with(noGoneValue...)
	share := exec.CommandContext(t.Context(), filepath.Join(labtest.Install(t), "entente"), "share", "set", filepath.Join(f.Dir, "networks", "tessaly"), "--kind", "line", "--with", "nobody")
	if out, err := share.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	f.Settle()
	f.load(f.partner, thursday, "line/5,down", "road/5,closed")
	labtest.Await(t, "the road has crossed", func() bool {
		_, err := f.here.Fact(t.Context(), "road/5", "status")
		return err == nil
	})
	f.load(f.day, wednesday, "line/5,down", "road/5,closed")
	if fact, err := f.here.Fact(t.Context(), "line/5", "status"); err != nil || !fact.Hazard {
		t.Errorf("the line is %+v, %v", fact, err)
	}
}

// afterALoss answers for a network that lost data two hours ago.
type afterALoss struct{}

func (afterALoss) RoundTrip(r *http.Request) (*http.Response, error) {
	reply, err := http.DefaultTransport.RoundTrip(r)
	if err != nil || r.URL.Path != "/v1/reported/feed" {
		return reply, err
	}
	pages, err := io.ReadAll(reply.Body)
	err = errors.Join(err, reply.Body.Close())
	reply.Body = io.NopCloser(strings.NewReader(strings.ReplaceAll(string(pages), `{"facts":`, `{"lost":"`+ago(2)+`","facts":`)))
	return reply, err
}

func TestAListAfterALossConfirmsWhatALostOneMayHaveLifted(t *testing.T) {
	t.Parallel()
	f := newRoomOf(t, 1).feed(t, "self").with(timedRows...)
	rows := []string{"A,closed,," + monday, "B,open,," + monday}
	f.load(f.day, monday, append(rows, "C,open,,"+monday)...)
	f.load(f.day, tuesday, rows...)
	for _, want := range []int{2, 0} { // A, and C's having gone
		if s := f.load(f.through(afterALoss{}), fileimport.Now, rows...); s.Confirmed != want || s.Reports() > 0 {
			t.Errorf("it gave %+v, want %d confirmed", s, want)
		}
	}
}

func TestOnlyThoseWhoCouldReplaceAHomeOnlyListRecallIt(t *testing.T) {
	t.Parallel()
	f := newRoomOf(t, 1).feed(t, "self").with(homeOnly...)
	f.load(f.day, monday, "A,closed")
	for reader, may := range map[*client.Client]bool{f.junior: true, f.person(t, "norvale", "gauge", 0): false} {
		if told := f.recalled(reader); strings.Contains(told, f.thing("A")) != may {
			t.Errorf("may it: %v; it is told %s", may, told)
		}
	}
}

func TestTheSameListContestsNoLaterReopening(t *testing.T) {
	t.Parallel()
	f := newRoomOf(t, 1).feed(t, "self").roads().with(periodic...)
	asOf, row := ago(1), strings.ReplaceAll(during("closed", 3, 3, -90, false), "Z", "")
	f.load(f.day, asOf, row)
	f.Do("advance", "1h")
	f.saw(f.night, "open", -1)
	f.Do("advance", "1h")
	f.shows("A,open,-")
	if s := f.load(f.day, asOf, row); s.Reports()+s.Confirmed > 0 {
		t.Errorf("the same list gave %+v", s)
	}
	f.shows("A,open,-")
}
