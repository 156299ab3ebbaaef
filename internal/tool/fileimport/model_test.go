package fileimport_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/client"
	"example.org/entente/internal/tool/fileimport"
)

var (
	seeds     = flag.Uint64("seeds", 48, "random runs of lists")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first")
)

// habits are the ways in which people make and load lists. A run has a few.
var habits = []string{
	"own",       // the list is the authority's own
	"partial",   // a row that is left out says nothing
	"times",     // rows have times
	"lag",       // which may be before the last list's
	"untouched", // and may stay as they were when a row changes
	"blanks",    // some cells are blank, and there is no gone value
	"late",      // lists are loaded out of order
	"corrected", // lists share a time
	"skipped",   // a wrong row is skipped
	"shifts", "ranks", "partner",
}

type shelter struct {
	status, beds string
	updated      float64 // hours ago
}

// An issue is one list, and how it is loaded.
type issue struct {
	loader string
	hours  float64 // ago
	rows   map[string]shelter
	skips  bool
}

func invent(r *rand.Rand) (has map[string]bool, issues []issue) {
	has = map[string]bool{}
	for _, i := range r.Perm(len(habits))[:1+r.IntN(5)] {
		has[habits[i]] = true
	}
	has["times"], has["partner"] = has["times"] || has["lag"] || has["untouched"], has["partner"] && !has["own"]
	loaders := slices.DeleteFunc([]string{"day", "shifts", "ranks", "partner"}, func(l string) bool { return l != "day" && !has[l] })
	now := func(habit string, percent int) bool { return has[habit] && r.IntN(100) < percent }
	world, hours := map[string]shelter{}, 200.0
	for n := range 3 + r.IntN(5) {
		corrects := n > 0 && now("corrected", 40)
		if !corrects {
			hours -= 6
		}
		next := issue{loaders[r.IntN(len(loaders))], hours, map[string]shelter{}, now("skipped", 30)}
		for _, id := range []string{"A", "B"} {
			if old, known := world[id]; !known || r.IntN(2) == 0 {
				s := shelter{[]string{"open", "open", "closed", "full"}[r.IntN(4)], "0", hours + 1}
				if now("blanks", 30) {
					s.beds = ""
				} else if s.status == "open" {
					s.beds = strconv.Itoa(20 << r.IntN(3))
				}
				if now("lag", 50) {
					s.updated += 6
				}
				if known && now("untouched", 50) {
					s.updated = old.updated
				} else if known && corrects {
					s.updated = min(s.updated, old.updated)
				} else if known {
					s.updated = min(s.updated, old.updated-0.5)
				}
				world[id] = s
			}
			if r.IntN(10) < 7 {
				next.rows[id] = world[id]
			}
		}
		issues = append(issues, next)
	}
	for range 2 {
		i := r.IntN(len(issues) - 1)
		moved := issues[i]
		if rest := slices.Delete(slices.Clone(issues), i, i+1); now("late", 75) && !slices.ContainsFunc(rest, func(o issue) bool { return o.hours == moved.hours }) {
			issues = slices.Insert(rest, i+1+r.IntN(len(rest)-i), moved)
		}
	}
	return has, issues
}

// truth is the model: the lists are sorted by their times, those of one time as they were loaded, and the last that speaks wins.
func truth(has map[string]bool, loaded []issue, id string) (status, beds string) {
	status, beds = "-", "-"
	for _, l := range slices.SortedStableFunc(slices.Values(loaded), func(a, b issue) int { return cmp.Compare(b.hours, a.hours) }) {
		switch row, listed := l.rows[id]; {
		case listed && (row.beds != "" || !has["partial"]):
			status, beds = row.status, cmp.Or(row.beds, "-")
		case listed:
			status = row.status
		case has["partial"] || l.skips:
		case has["blanks"] || status == "-":
			status, beds = "-", "-"
		default:
			status, beds = "closed", "-"
		}
	}
	return status, beds
}

func play(r *room, t *testing.T, seed uint64) {
	has, issues := invent(rand.New(rand.NewPCG(seed, 0)))
	f := r.feed(t, map[bool]string{true: "self", false: outside}[has["own"]])
	for habit, edits := range map[string][]string{"partial": partial, "times": timedRows, "blanks": noGoneValue} {
		if has[habit] {
			f = f.with(edits...)
		}
	}
	people := map[string]*client.Client{"day": r.day, "shifts": r.night, "ranks": r.junior, "partner": r.partner}
	// Where the order of lists is in no doubt, the picture must be the newest exactly, and not only as cautious.
	exact := !has["late"] && (!has["corrected"] || !has["shifts"] && !has["ranks"] && !has["partner"]) && (!has["partner"] || !has["times"])
	var loaded []issue
	for n, next := range issues {
		rows := []string{"Z,open,9," + ago(300)}
		for id, s := range next.rows {
			rows = append(rows, fmt.Sprintf("%s,%s,%s,%s", id, s.status, s.beds, hoursAgo(s.updated).Format(time.RFC3339)))
		}
		if slices.Sort(rows); next.skips {
			rows = append(rows, "Y,open,five")
		}
		if _, err := f.attempt(people[next.loader], hoursAgo(next.hours).Format(time.RFC3339), rows...); err == nil {
			loaded = append(loaded, next)
		} else if exact || !errors.Is(err, fileimport.ErrUnordered) {
			t.Fatalf("%v, lists %+v: %v", has, issues[:n+1], err)
		}
		if has["partner"] {
			f.crossed("ABZ")
		}
		for _, id := range []string{"A", "B"} {
			status, beds := truth(has, loaded, id)
			gotStatus, gotBeds := f.shown(r.here, id, "status"), f.shown(r.here, id, "free_beds")
			most, _ := strconv.Atoi(beds)    // none is 0
			room, _ := strconv.Atoi(gotBeds) // and so is what is contested
			if gotStatus == "open" && status != "open" || room > most || exact && (gotStatus != status || gotBeds != beds) {
				t.Fatalf("%v, lists %+v: %s shows %s with %s beds, and the newest list gives %s with %s", has, issues[:n+1], id, gotStatus, gotBeds, status, beds)
			}
		}
	}
}

// No run of lists leaves an all-clear that the newest does not give. A list that is refused is left out.
func TestRandomListsEndAsTheNewest(t *testing.T) {
	r := newRoom(t)
	var group errgroup.Group
	group.SetLimit(4)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		group.Go(func() error {
			t.Run(fmt.Sprint(seed), func(t *testing.T) { play(r, t, seed) })
			return nil
		})
	}
	_ = group.Wait() // the tests report for themselves
}
