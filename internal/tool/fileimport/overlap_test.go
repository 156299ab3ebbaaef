package fileimport_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.org/entente/client"
)

// An older import is held up at a random batch while a newer list is loaded, and dies as that batch lands.
// The model is the newer list: outside the queue, nothing reassures more than it does.
func TestAnOlderImportThatDiesAtAnyBatchOpensNothing(t *testing.T) {
	t.Parallel()
	r, runs := newRoom(t), map[string]uint64{}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		runs[fmt.Sprint(seed)] = seed
	}
	together(t, runs, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 3))
		f := r.feed(t, []string{"self", outside}[random.IntN(2)])
		for _, edits := range [][]string{timedRows, noGoneValue} {
			if random.IntN(2) == 0 {
				f = f.with(edits...)
			}
		}
		var lists [3][]string
		for _, id := range "ABCD" {
			row := ""
			for i, at := range []string{monday, tuesday, wednesday} {
				if i == 0 || random.IntN(3) > 0 {
					row = fmt.Sprintf("%c,%s,%s", id, []string{"open,80", "open,5", "full,0", "closed,0"}[random.IntN(4)], at)
				}
				if random.IntN(4) > 0 {
					lists[i] = append(lists[i], row)
				}
			}
			if random.IntN(2) == 0 { // the newer list has it as the first did
				isIt := func(row string) bool { return strings.HasPrefix(row, string(id)) }
				if lists[2] = slices.DeleteFunc(lists[2], isIt); slices.ContainsFunc(lists[0], isIt) {
					lists[2] = append(lists[2], lists[0][slices.IndexFunc(lists[0], isIt)])
				}
			}
		}
		f.load(f.day, monday, append(lists[0], "Z,open,9,"+monday)...)
		ctx, die := context.WithCancel(t.Context())
		defer die()
		passing := random.IntN(3) // its notices, its reports, and its last report
		land := f.behind(ctx, &gate{die: die, holds: func([]byte) bool { passing--; return passing < 0 }}, tuesday, append(lists[1], "Y,open,9,"+monday, "Z,open,90,"+tuesday)...)
		loaders := []*client.Client{f.day, f.night, f.partner}
		if f.issuer == "self" {
			loaders = loaders[:2]
		}
		f.crossed("ABCDYZ")
		f.load(loaders[random.IntN(len(loaders))], wednesday, append(lists[2], "Z,open,9,"+monday)...)
		f.crossed("ABCDYZ")
		_ = land() // it has died
		for _, id := range "ABCDY" {
			says := []string{"", "-", "-"}
			if i := slices.IndexFunc(lists[2], func(row string) bool { return rune(row[0]) == id }); i >= 0 {
				says = strings.Split(lists[2][i], ",")
			}
			for i, attribute := range attributes {
				fact, err := f.here.Fact(t.Context(), f.thing(string(id)), attribute)
				if client.NotFound(err) || err == nil && (len(fact.Reasons) > 0 || fact.Status == "unknown") {
					continue
				} else if err != nil {
					t.Fatal(err)
				}
				if shown, want := fact.Value.String(), says[1+i]; reassures(shown) && (want == "-" || caution(shown) > caution(want)) {
					f.logInputs(fact)
					t.Errorf("lists %q: %c shows %s in no queue, and the newest has %s", lists, id, shown, want)
				}
			}
		}
	})
}
