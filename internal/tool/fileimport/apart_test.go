package fileimport_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/fileimport"
)

// A cut is a story in three acts. Each has a feed of its own, and all share one cut of the link.
type cut struct{ before, during, after func(f feed) }

func dateOf(hours int) string { return ago(hours)[:len(time.DateOnly)] }

func dated(f feed) feed { return f.with(`"10m"`, `"13h"`) }

// queued checks, on both sides, whether the status of some things is in the queue.
func (f feed) queued(want bool, ids string) {
	f.Helper()
	for _, reader := range []*client.Client{f.here, f.there} {
		for _, id := range ids {
			if fact, err := reader.Fact(f.Context(), f.thing(string(id)), "status"); err != nil || want != (len(fact.Reasons) > 0) {
				f.Errorf("%c: want queued to be %v, and got %+v, %v", id, want, fact, err)
			}
		}
	}
}

func (f feed) bothShow(rows ...string) {
	f.Helper()
	f.showsAt(f.here, rows...)
	f.showsAt(f.there, rows...)
}

// stillHeard answers for a store that heard its partner until the list had been saved.
type stillHeard struct{}

func (stillHeard) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/v1/loads" {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
	}
	return http.DefaultTransport.RoundTrip(r)
}

// hears waits until no store of a network would take a list for loaded apart.
func (f feed) hears(network, partner string) {
	f.Helper()
	for _, url := range f.Networks[network].URLs {
		access := f.Networks[network].Access()
		access.URLs = []string{url}
		store, err := client.New(access)
		if err != nil {
			f.Fatal(err)
		}
		f.Cleanup(store.Close)
		labtest.Await(f, "the link is up and idle", func() bool {
			links, err := store.Links(f.Context())
			return err == nil && links.Partners[partner].LinkedAt != nil && !links.Partners[partner].Merging
		})
	}
}

func loadMonday(f feed) { f.load(f.day, monday, "A,closed,0", "B,open,9") }

// unreadInACut has the partner load a later list with no reading for what the other side's has made more cautious.
func unreadInACut(status, cell string, queued bool) cut {
	return cut{func(f feed) {
		f.roads().saw(f.night, "open", 90)
		f.roads().load(f.day, monday, "A,open", "Z,open")
	}, func(f feed) {
		f.roads().load(f.day, tuesday, "A,"+status, "Z,open")
		f.roads().load(f.partner, thursday, "A,"+cell, "Z,open")
	}, func(f feed) {
		f = f.roads()
		f.bothShow("A," + status + ",-")
		f.queued(queued, "A")
		f.load(f.partner, fileimport.Now, "A,open", "Z,open")
		f.crossed("A")
		f.bothShow("A,open,-")
		f.queued(false, "A")
	}}
}

var cuts = map[string]cut{
	"a blank ends no closure":  unreadInACut("closed", "", false),
	"nor a restriction":        unreadInACut("restricted", "", true),
	"nor does an unknown word": unreadInACut("closed", "unknown", true),
	"a value that the other side has listed is no new sighting": {func(feed) {}, func(f feed) {
		f.roads().load(f.partner, monday, "A,open")
		f.roads().other().load(f.day, tuesday, "A,closed")
		f.roads().load(f.day, thursday, "A,open")
	}, func(f feed) {
		f.roads().bothShow("A,closed,-")
		f.roads().queued(true, "A")
	}},
	"leaving one list opens no road of another": {func(f feed) { f.roads().load(f.partner, monday, "A,closed", "Z,open") }, func(f feed) {
		f.roads().other().load(f.day, tuesday, "A,flooded", "Z,open")
		f.roads().load(f.partner, wednesday, "Z,open")
	}, func(f feed) {
		f = f.roads()
		f.bothShow("A,flooded,-")
		f.other().load(f.day, thursday, "Z,open")
		f.crossed("A")
		f.bothShow("A,open,-")
	}},
	"a list that both sides poll again stays as it is": {loadMonday, func(f feed) {
		loadMonday(f)
		f.load(f.partner, monday, "A,closed,0", "B,open,9")
	}, func(f feed) {
		f.bothShow("A,closed,0", "B,open,9")
		f.queued(false, "AB")
	}},
	"a row changes twice under one time": {func(f feed) {
		f.with(timedRows...).load(f.day, monday, "A,open,,"+monday)
	}, func(f feed) {
		f = f.with(timedRows...)
		f.load(f.partner, tuesday, "A,full,,"+tuesday)
		f.saw(f.night, "open", 25)
		f.load(f.day, thursday, "A,closed,,"+tuesday)
	}, func(f feed) {
		f.isNot("status", "open")
	}},
	"an older list opens nothing that a newer one confirms or lacks": {loadMonday, func(f feed) {
		f.load(f.day, wednesday, "A,closed,0", "B,open,8")
		f.load(f.partner, tuesday, "A,open,40", "B,open,7", "C,open,70")
		f.showsAt(f.there, "A,open,40", "C,open,70")
	}, func(f feed) {
		f.bothShow("A,closed,0", "B,open,8", "C,-,-")
		f.queued(true, "AC")
		f.queued(false, "B")
		f.load(f.day, wednesday, "A,closed,0", "B,open,8")
		f.Settle()
		f.bothShow("A,closed,0", "B,open,8", "C,closed,-")
		f.queued(false, "ABC")
	}},
	"nor if the newer changes nothing, and is its side's first": {loadMonday, func(f feed) {
		f.load(f.day, tuesday, "A,open,40", "B,open,9", "C,open,70")
		f.load(f.partner, wednesday, "A,closed,0", "B,open,9")
	}, func(f feed) {
		f.bothShow("A,closed,0", "B,open,9", "C,-,-")
		f.load(f.day, thursday, "A,open,40", "B,open,9", "C,open,70")
		f.Settle()
		f.bothShow("A,open,40", "B,open,9", "C,open,70")
		f.queued(false, "ABC")
	}},
	"an older list softens no closure, and lifts no limit, that a newer one leaves as it was": {func(f feed) {
		f.with(timedRows...).load(f.day, monday, "A,closed,,"+monday, "B,open,9,"+monday)
	}, func(f feed) {
		f = f.with(timedRows...)
		f.load(f.day, wednesday, "A,closed,,"+monday, "B,open,9,"+monday)
		f.load(f.partner, tuesday, "A,full,,"+tuesday, "B,open,,"+tuesday)
	}, func(f feed) {
		f.bothShow("A,closed,-", "B,open,9")
		f.queued(true, "A")
	}},
	"a list that is the newer by far opens": {loadMonday, func(f feed) {
		f.load(f.day, tuesday, "A,closed,0", "B,open,9")
		f.load(f.partner, wednesday, "A,open,40", "B,open,9", "C,open,70")
	}, func(f feed) {
		f.bothShow("A,open,40", "B,open,9", "C,open,70")
		f.queued(false, "ABC")
	}},
	"so does one that the other side's agrees with": {loadMonday, func(f feed) {
		f.load(f.partner, tuesday, "A,open,40", "B,open,9", "C,open,70")
		f.load(f.day, hoursAgo(48.9).Format(time.RFC3339), "A,open,40", "B,open,9", "C,open,70")
	}, func(f feed) {
		f.bothShow("A,open,40", "B,open,9", "C,open,70")
		f.queued(false, "ABC")
	}},
	"and one that only one side loads": {loadMonday, func(f feed) {
		f.load(f.partner, tuesday, "A,open,40", "B,open,9", "C,open,70")
	}, func(f feed) {
		f.bothShow("A,open,40", "B,open,9", "C,open,70")
		f.queued(false, "ABC")
	}},
	"the next poll ends the doubt": {loadMonday, func(f feed) {
		f.load(f.day, fileimport.Now, "A,closed,0", "B,open,9")
		f.load(f.partner, fileimport.Now, "A,open,40", "B,open,9", "C,open,70")
	}, func(f feed) {
		f.bothShow("A,closed,0", "C,-,-")
		labtest.Await(f, "the partner's stores have caught up", func() bool {
			f.load(f.partner, fileimport.Now, "A,open,40", "B,open,9", "C,open,70")
			return f.shown(f.there, "A", "status") == "open"
		})
		f.load(f.partner, fileimport.Now, "A,open,41", "B,open,9", "C,open,70", "D,open,5")
		f.Settle()
		f.bothShow("A,open,41", "B,open,9", "C,open,70", "D,open,5")
		f.queued(false, "ABCD")
	}},
	"a list that leaves things out says nothing of them": {func(f feed) { loadMonday(f.with(partial...)) }, func(f feed) {
		f = f.with(partial...)
		f.load(f.day, wednesday, "A,closed,0")
		f.load(f.partner, tuesday, "A,open,40", "C,open,70")
	}, func(f feed) { f.bothShow("A,closed,0", "B,open,9", "C,open,70") }},
	"a date alone outranks no closure of that day": {func(f feed) {
		dated(f).load(f.day, dateOf(120), "A,full,0", "B,full,0")
	}, func(f feed) {
		dated(f).load(f.day, dateOf(72)+" 09:00", "A,closed,0", "B,open,9")
		dated(f).load(f.partner, dateOf(72), "A,open,40", "B,closed,0")
	}, func(f feed) { f.bothShow("A,closed,0", "B,closed,0") }},
	"nor does a row's date": {func(feed) {}, func(f feed) {
		f = dated(f).with(partial...).with(timedRows...)
		f.load(f.day, "", "A,closed,0,"+dateOf(72)+" 09:00", "B,open,9,"+dateOf(72)+" 15:00")
		f.load(f.partner, "", "A,open,40,"+dateOf(72), "B,closed,0,"+dateOf(72))
	}, func(f feed) { f.bothShow("A,closed,0", "B,closed,0") }},
	"a closure that a list confirms outlasts what the partner saw before it": {loadMonday, func(f feed) {
		f.saw(f.partner, "open", 25)
		f.load(f.day, thursday, "A,closed,0", "B,open,9")
	}, func(f feed) { f.bothShow("A,closed?,0") }},
	"a corrected older list": {func(f feed) { f.load(f.partner, monday, "A,closed,0", "B,open,9") }, func(f feed) {
		f.load(f.day, wednesday, "A,closed,0", "B,open,9")
		f.load(f.partner, monday, "A,open,40", "B,open,9", "C,open,70")
	}, func(f feed) {
		f.bothShow("A,closed,0", "B,open,9", "C,-,-")
		f.queued(true, "AC")
		f.queued(false, "B")
	}},
	"a correction from before the cut stands": {func(f feed) {
		f.load(f.partner, monday, "A,closed,0")
		f.load(f.partner, monday, "A,open,40")
	}, func(f feed) {
		f.load(f.day, wednesday, "A,open,40")
		f.load(f.partner, monday, "A,open,40")
	}, func(f feed) {
		f.bothShow("A,open,40")
		f.queued(false, "A")
	}},
	"a loader that is not credible holds no list back": {loadMonday, func(f feed) {
		f.load(f.day, tuesday, "A,closed,0", "B,open,9", "C,open,70")
		f.load(f.passerBy, wednesday, "A,closed,0", "B,open,9")
	}, func(f feed) { f.bothShow("C,open,70") }},
	"an older list of a loader that is not credible": {loadMonday, func(f feed) {
		f.load(f.day, wednesday, "A,closed,0", "B,open,9")
		f.load(f.passerBy, tuesday, "A,open,40", "B,open,9", "C,open,70")
	}, func(f feed) {
		f.bothShow("A,closed,0", "B,open,9", "C,-,-")
	}},
	"a home-only list is told to nobody": {loadMonday, func(f feed) {
		f.with(homeOnly...).load(f.day, wednesday, "A,closed,0", "B,open,9")
		f.load(f.partner, tuesday, "A,open,40", "B,open,9", "C,open,70")
	}, func(f feed) {
		f.shows("A,closed,0", "C,-,-")
		f.showsAt(f.there, "A,open,40", "C,open,70")
		here, err := f.here.Fact(f.Context(), f.thing("C"), "status")
		there, err2 := f.there.Fact(f.Context(), f.thing("C"), "status")
		if err != nil || err2 != nil || here.PolicyVersion != there.PolicyVersion {
			f.Errorf("at home it is %+v, %v, and abroad %+v, %v", here, err, there, err2)
		}
	}},
}

func TestListsThatAreLoadedInACut(t *testing.T) {
	t.Parallel()
	r := newRoom(t)
	act := func(name string, of func(cut) func(feed)) {
		for _, story := range slices.Sorted(maps.Keys(cuts)) {
			t.Run(name+"/"+story, func(t *testing.T) {
				f := r.feed(t, outside)
				f.name = strings.ReplaceAll(story, " ", "-")
				f.things = f.name
				of(cuts[story])(f)
			})
		}
	}
	act("before", func(c cut) func(feed) { return c.before })
	r.Settle()
	r.Do("cut")
	act("during", func(c cut) func(feed) { return c.during })
	r.Do("heal")
	r.Settle()
	act("after", func(c cut) func(feed) { return c.after })
}

// asTheLinkFails has the partner load an older list in a cut, which has a thing C that the newest lacks, and ends the cut.
func asTheLinkFails(t *testing.T, fail func(r *room)) feed {
	t.Parallel()
	f := newRoom(t).feed(t, outside)
	source, access := f.through(stillHeard{}), f.Networks["norvale"].Access()
	access.URLs = access.URLs[:1]
	first, err := client.New(access)
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	// The store notes the list before the fault and saves it after, so that none of it can have crossed.
	// One that it takes for loaded apart is not the case in hand, and spoils its feed.
	for try, apart := 0, true; apart; try++ {
		f = f.elsewhere()
		loadMonday(f)
		f.Settle()
		f.hears("norvale", "tessaly")
		noted, err := first.As(f.tokenOf(t, "norvale", "day", officer)).Loading(t.Context(), client.Load{Feed: f.name, Issuer: outside, After: hoursAgo(73), From: hoursAgo(25), To: hoursAgo(25), Whole: true, Newest: true})
		if err != nil || noted.Apart && try == 2 {
			t.Fatal(noted, err)
		}
		apart = noted.Apart
	}
	fail(f.room)
	f.load(source, wednesday, "A,closed,0", "B,open,9")
	f.load(f.partner, tuesday, "A,open,40", "B,open,9", "C,open,70")
	f.healOnceNoted()
	return f
}

func (f feed) healOnceNoted() {
	f.Helper()
	labtest.Await(f, "some store has said that Wednesday's list may not have crossed", func() bool {
		docs, err := f.here.Documents(f.Context())
		return err == nil && slices.ContainsFunc(docs, func(doc []byte) bool {
			var statement struct{ Body []byte }
			contents, err := trust.Document(doc).Open()
			return err == nil && json.Unmarshal(contents.Body, &statement) == nil &&
				bytes.Contains(statement.Body, []byte(record.FeedSeries(outside, f.name))) && bytes.Contains(statement.Body, wire.MustMarshal(hoursAgo(25).UnixMicro()))
		})
	})
	f.Do("heal")
}

func (f feed) holdsTheOlderListBack() {
	f.Helper()
	f.Settle()
	f.bothShow("A,closed,0", "B,open,9", "C,-,-")
	f.queued(true, "C")
}

func TestAListThatIsSavedAsTheLinkFailsHoldsAnOlderOneBack(t *testing.T) {
	asTheLinkFails(t, func(r *room) { r.Do("cut") }).holdsTheOlderListBack()
}

func TestAListThatIsSavedAsTheLinkAndItsStoreFail(t *testing.T) {
	asTheLinkFails(t, func(r *room) {
		stores := r.Select("norvale", lab.Store)
		for _, store := range stores {
			r.Do("kill", store.Name)
		}
		r.Do("cut")
		for _, store := range stores {
			r.Do("start", store.Name)
		}
	}).holdsTheOlderListBack()
}

func TestAListWhoseStoreNeverComesBack(t *testing.T) {
	f := asTheLinkFails(t, func(r *room) {
		r.Do("kill", r.Select("norvale", lab.Store)[0].Name)
		r.Do("cut")
	})
	f.crossed("AC")
	labtest.Await(t, "the partner has the statement", func() bool { return f.shown(f.there, "C", "status") != "open" })
	f.bothShow("A,closed,0", "B,open,9", "C,-,-")
	f.queued(true, "C")
}

func TestAListThatTheReleaseBeforeWasFollowingHoldsAnOlderOneBack(t *testing.T) {
	t.Parallel()
	f := newRoom(t).feed(t, outside)
	loadMonday(f)
	f.Settle()
	f.Do("cut")
	f.load(f.through(stillHeard{}), wednesday, "A,closed,0", "B,open,9")
	f.load(f.partner, tuesday, "A,open,40", "B,open,9", "C,open,70")
	store := f.Select("norvale", lab.Store)[0].Name
	f.Do("kill", store)
	file := filepath.Join(f.Dir, "data", store, "lists-1.json")
	text := fmt.Appendf(nil, `{"tessaly":[{"Series":%q,"After":%q,"From":%[3]q,"To":%[3]q,"Whole":true,"Newest":true,"By":0}]}`, record.FeedSeries(outside, f.name), monday, wednesday)
	if err := os.WriteFile(file, text, 0o600); err != nil {
		t.Fatal(err)
	}
	f.Do("start", store)
	f.healOnceNoted()
	f.holdsTheOlderListBack()
	if _, err := os.Stat(file); err == nil {
		t.Error("the file is still there")
	}
}

// It holds back nothing that is loaded after it, or a break just after a poll would queue the partner's news.
func TestAListThatHasCrossedHoldsNoNewerOneBack(t *testing.T) {
	t.Parallel()
	f := newRoom(t).feed(t, outside)
	f.hears("norvale", "tessaly")
	f.load(f.day, fileimport.Now, "A,closed,0")
	f.crossed("A")
	f.Do("cut")
	tick(t, f.partner)
	f.load(f.partner, fileimport.Now, "A,open,40", "C,open,70")
	f.Do("heal")
	f.Settle()
	f.bothShow("A,open,40", "C,open,70")
	f.queued(false, "AC")
}

const correction = "a correction from before the cut stands"

// inASecondCut has the partner correct a list in one cut, and then runs during in the next.
// The correction is named just after its list, where the next cut's overlap begins.
func inASecondCut(t *testing.T, during func(feed)) feed {
	t.Parallel()
	f := newRoom(t).feed(t, outside)
	f.Do("cut")
	cuts[correction].before(f)
	f.Do("heal")
	f.Settle()
	f.hears("tessaly", "norvale")
	f.load(f.partner, monday, "A,open,40")
	f.Settle()
	f.Do("cut")
	during(f)
	f.Do("heal")
	f.Settle()
	return f
}

func TestACorrectionFromAnEarlierCutStands(t *testing.T) {
	cuts[correction].after(inASecondCut(t, cuts[correction].during))
}

func TestACorrectionWhoseOwnNetworkHasTheNewerList(t *testing.T) {
	cuts[correction].after(inASecondCut(t, func(f feed) {
		f.load(f.day, monday, "A,open,40")
		f.load(f.partner, wednesday, "A,open,40")
	}))
}
