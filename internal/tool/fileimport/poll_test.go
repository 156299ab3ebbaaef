package fileimport_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/tool/download"
	"example.org/entente/internal/tool/fileimport"
)

// An answered is what a publisher gives to one poll.
type answered struct {
	query, header, body string
	dated               bool // or it is as of now
	whole               bool
}

func listOf(rows []string) string { return "[" + strings.Join(rows, ",") + "]" }

func rowOf(id, status, start string) string {
	return fmt.Sprintf(`{"id":%q,"status":%q,"beds":null,"note":null,"start":%q}`, id, status, start)
}

// poll loads an answer, as a watcher does.
func (f feed) poll(a answered) error {
	f.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if name, value, given := strings.Cut(a.header, ": "); given {
			w.Header().Set(name, value)
		}
		fmt.Fprint(w, a.body)
	}))
	defer server.Close()
	clock, err := fileimport.ReadClock(f.Context(), f.day)
	list, unfetched := download.Fetcher{MaxBytes: 1 << 20, Patience: time.Minute}.Whole(f.Context(), server.URL+a.query)
	if err != nil || unfetched != nil {
		f.Fatal(err, unfetched)
	}
	m := load(f, strings.NewReplacer(append(f.edits[:len(f.edits):len(f.edits)], "NAME", f.name, "THINGS", f.things, "ISSUER", f.issuer)...).Replace(feedMapping))
	file, err := fileimport.Read(f.Context(), bytes.NewReader(list.Body), "list", fileimport.Options{Mapping: m, AsOf: map[bool]string{false: fileimport.Now}[a.dated], Whole: a.whole, Poll: &list, Clock: clock})
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err = file.Send(f.Context(), f.day); errors.Is(err, fileimport.ErrCutShort) || errors.Is(err, fileimport.ErrOtherList) {
		if _, err := file.SendDoubts(f.Context(), f.day); err != nil {
			f.Fatal(err)
		}
	}
	return err
}

func (f feed) factOf(id string) client.Fact {
	f.Helper()
	fact, err := f.here.Fact(f.Context(), f.thing(id), "status")
	if client.NotFound(err) {
		return client.Fact{}
	} else if err != nil {
		f.Fatal(err)
	}
	return *fact
}

// A publisher pages, caps, caches and cuts its list, and always gives some sign of that.
func TestNoPollLiftsWhatTheTrueListHas(t *testing.T) {
	t.Parallel()
	stories := map[string]func(feed){}
	for seed := range uint64(6) {
		stories[fmt.Sprint("seed ", seed)] = func(f feed) {
			f = f.works()
			f.saw(f.chief, "open", 0.5)
			random, closed, loaded := rand.New(rand.NewPCG(seed, 1)), map[string]bool{}, map[string]bool{}
			first := listOf([]string{rowOf("B", "closed", "")})
			for step := range 10 {
				id := string(rune('C' + random.IntN(5)))
				closed[id], loaded[id] = !closed[id], false
				rows := []string{rowOf("B", "closed", "")}
				for _, id := range slices.Sorted(maps.Keys(closed)) {
					if closed[id] {
						rows = append(rows, rowOf(id, "closed", ""))
					}
				}
				rows = append(rows, rowOf("A", "closed", ago(-2)))
				some, way := rows[:1+random.IntN(len(rows)-1)], random.IntN(8)*min(step, 1)
				a := []answered{
					{body: listOf(rows)}, {body: listOf(rows), header: "Age: 0"},
					{body: `{"pagination":{"next_url":"/2"},"features":` + listOf(some) + `}`},
					{body: listOf(some), header: "Link: </2>; rel=next"},
					{body: listOf(some), query: fmt.Sprint("?$limit=", len(some))},
					{body: listOf(some), header: fmt.Sprint("X-Total-Count: ", len(rows))},
					{body: strings.Join(some, "\n") + "\n"},
					{body: first, header: "Age: 7200"},
				}[way]
				err := f.poll(a)
				if healthy := way < 2; healthy && err != nil || !healthy && way < 7 && err == nil {
					f.Fatalf("step %d: %+v gives %v", step, a, err)
				}
				for id, is := range closed {
					loaded[id] = loaded[id] || is && strings.Contains(a.body, fmt.Sprintf("%q", id))
					if fact := f.factOf(id); loaded[id] && !fact.Hazard || !is && way < 2 && fact.Hazard {
						f.Fatalf("step %d: after %+v, %s is %s %v", step, a, id, fact.Status, fact.Value)
					}
				}
				f.isDueBy(2, true)
			}
		}
	}
	newRoomOf(t, 1).tell(t, stories)
}

func TestNoWarningOfAPollIsDroppedInSilence(t *testing.T) {
	t.Parallel()
	closures := func(prefix string, n int) (rows []string) {
		for i := range n {
			rows = append(rows, rowOf(fmt.Sprint(prefix, i), "closed", ""))
		}
		return rows
	}
	// A has reopened, and then comes an answer that should leave it in doubt, and the feed's first closure standing.
	story := func(before int, a answered) func(feed) {
		return func(f feed) {
			f = f.bridges().with(`gone = "closed"`, `gone = "open"`, `type = "text"`, "values = ['closed', 'open']")
			if err := cmp.Or(f.poll(answered{body: listOf(append(closures("old", before), rowOf("A", "closed", "")))}), f.poll(answered{body: listOf(closures("old", before))})); err != nil {
				f.Fatal(err)
			}
			for range 2 {
				if err := f.poll(a); err == nil || f.factOf("A").Clear || !f.factOf("old0").Hazard {
					f.Fatalf("the poll gives %v, A is %+v, and the first closure is %v", err, f.factOf("A").Summary, f.factOf("old0").Value)
				}
			}
			if err := f.poll(answered{body: listOf(closures("old", before))}); err != nil || f.factOf("A").Hazard || f.factOf("A").Rank > 0 {
				f.Errorf("after a whole list, A is %+v, %v", f.factOf("A").Summary, err)
			}
		}
	}
	again := rowOf("A", "closed", "")
	newRoomOf(t, 1).tell(t, map[string]func(feed){
		"a word that the mapping lacks": story(1, answered{body: listOf(append(closures("old", 1), rowOf("A", "Flooded", "")))}),
		"two rows that disagree":        story(1, answered{body: listOf(append(closures("old", 1), again, rowOf("A", "open", "")))}),
		"another list":                  story(20, answered{body: listOf(append(closures("new", 25), again))}),
		"a round number of rows":        story(110, answered{body: listOf(append(closures("old", 110)[11:], again))}),
	})
}

func TestAPollsWarningCountsWhateverItsPublishersDateDoes(t *testing.T) {
	t.Parallel()
	story := func(first, second float64) func(feed) {
		return func(f feed) {
			f = f.works()
			dated := func(hours float64, rows ...string) answered {
				return answered{dated: true, header: "Last-Modified: " + hoursAgo(hours).Format(http.TimeFormat), body: listOf(rows)}
			}
			err := f.poll(dated(first, rowOf("B", "closed", "")))
			if first == second {
				f.saw(f.night, "open", 1)
			}
			if err = cmp.Or(err, f.poll(dated(second, rowOf("B", "closed", ""), rowOf("A", "closed", "")))); err != nil || !f.factOf("A").Hazard {
				f.Errorf("it is %+v, %v", f.factOf("A").Summary, err)
			}
		}
	}
	newRoomOf(t, 1).tell(t, map[string]func(feed){"it stands still": story(6, 6), "it goes back": story(1, 2)})
}

func TestAPollsWrongRowHoldsBackOnlyWhatItMayConcern(t *testing.T) {
	t.Parallel()
	story := func(wrong string, reopens bool) func(feed) {
		return func(f feed) {
			f = f.bridges().with(`gone = "closed"`, `gone = "open"`, `type = "text"`, "values = ['closed', 'open']")
			if err := f.poll(answered{body: listOf([]string{rowOf("A", "closed", ""), rowOf("B", "closed", ""), rowOf("C", "closed", "")})}); err != nil {
				f.Fatal(err)
			}
			err := f.poll(answered{body: listOf([]string{rowOf("C", "closed", ""), wrong})})
			if !errors.Is(err, fileimport.ErrIncomplete) || f.factOf("A").Hazard == reopens || !f.factOf("B").Hazard {
				f.Errorf("the poll gives %v, A is %v, and B is %v", err, f.factOf("A").Value, f.factOf("B").Value)
			}
		}
	}
	newRoomOf(t, 1).tell(t, map[string]func(feed){
		"a wrong word": story(rowOf("B", "Flooded", ""), true), "no id": story(rowOf("", "closed", ""), false), "no cells": story(`"B"`, false),
	})
}
