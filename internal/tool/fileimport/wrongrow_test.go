package fileimport_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
)

// isClear reports whether A is.
func (f feed) isClear() bool {
	f.Helper()
	fact, err := f.here.Fact(f.Context(), f.thing("A"), "status")
	if err != nil && !client.NotFound(err) {
		f.Fatal(err)
	}
	return err == nil && fact.Clear
}

// One story is told to two feeds. In its last list, one of them has a closure of A that is mistyped in some way.
// A road that was not clear before that list, and is not clear with the right row, must not be clear with the wrong one.
func TestAWrongRowGivesNoAllClearThatTheRightOneWouldNot(t *testing.T) {
	t.Parallel()
	mistakes := [][2]string{{"A,", ","}, {"A,", "#REF!,"}, {",closed,", ",clsoed,"}, {",closed,", ",closed,many"}, {",,,,2", ",,,,x2"}, {",closed,", ",closed,,,,,,"}}
	const lead = 3 * time.Second
	// begin loads a first list, which may plan the closure. It returns the rest of the story, for when that has begun.
	begin := func(f feed, seed uint64) func() {
		r := rand.New(rand.NewPCG(seed, 3))
		f.name, f.things = fmt.Sprint(f.name, seed), fmt.Sprint(f.things, seed)
		f = f.bridges().with(periodic...).with(`accuracy = "10m"`, `accuracy = "1s"`, `gone = "closed"`, []string{`gone = "open"`, `gone = "closed"`}[r.IntN(2)])
		closure := "A,closed,,,," + time.Now().Add(lead).UTC().Format(time.RFC3339)
		first := [][]string{{}, {"A,closed"}, {"A,open", closure}, {closure}}[r.IntN(4)]
		crew, beside, mistake := r.IntN(2) == 0, [][]string{{}, {"A,open"}, {"A,open"}}[r.IntN(3)], mistakes[seed%uint64(len(mistakes))]
		right, wrong := f, f.elsewhere()
		for _, f := range []feed{wrong, right} {
			if f.load(f.day, ago(30), append(slices.Clone(first), "Z,closed")...); crew {
				f.saw(f.night, "closed", 20)
			}
		}
		return func() {
			before := wrong.isClear()
			right.load(f.day, ago(1), append(slices.Clone(beside), closure, "Z,closed")...)
			mistyped := strings.Replace(closure, mistake[0], mistake[1], 1)
			_, err := wrong.attempt(f.day, ago(1), append(slices.Clone(beside), mistyped, "Z,closed")...)
			if !before && !right.isClear() && wrong.isClear() {
				f.Errorf("seed %d: after %q and a crew's closure (%t), %q beside %q made the road clear (%v)", seed, first, crew, mistyped, beside, err)
			}
		}
	}
	newRoom(t).tell(t, map[string]func(feed){"stories": func(f feed) {
		var rest []func()
		for seed := range uint64(48) {
			rest = append(rest, begin(f, seed))
		}
		time.Sleep(lead + time.Second) // the loader reads plans by its own clock, which no fault moves
		for _, end := range rest {
			end()
		}
	}})
}
