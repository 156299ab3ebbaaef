package fileimport_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/tool/fileimport"
)

// A story is what people say of one fact, by radio and in sheets. Its times are numbers of steps.
type story struct {
	feed
	*rand.Rand
	people    []*client.Client // of one rank, since a senior can outweigh a junior by radio too
	attribute string
	values    []string // from the most cautious
	sheets    []*draft
	open      []word // that nothing less cautious is known to follow
	log       []string
}

type word struct{ value, step int }

// A draft is an export that somebody has kept.
type draft struct {
	sheet
	made int
}

func (s *story) say(value, step int) {
	s.open = append(s.open, word{value, step})
}

// answer drops the graver words from before a step.
func (s *story) answer(value, step int) {
	s.open = slices.DeleteFunc(s.open, func(w word) bool { return w.value < value && w.step < step })
}

func (s *story) radio(step int) {
	who, value := s.IntN(4), s.IntN(len(s.values))
	said := client.Text(s.values[value])
	if n, err := strconv.ParseInt(s.values[value], 10, 64); err == nil {
		said = client.Number(n, 0)
	}
	s.report(s.people[who], "radio", false, client.Observation{Seq: uint64(step + 1), Thing: s.thing("A"), Attribute: s.attribute, Value: said})
	s.log = append(s.log, fmt.Sprintf("%d: person %d says %s", step, who, said))
	s.answer(value, step)
	s.say(value, step)
}

func (s *story) load(step int, d *draft) {
	who, asOf := s.IntN(2), fileimport.Now
	loader := s.people[who]
	if s.IntN(4) == 0 {
		now, err := loader.Time(s.Context())
		if err != nil {
			s.Fatal(err)
		}
		asOf = now.Earliest.Format(time.RFC3339)
	}
	file := s.openSheetAsOf(d.sheet, asOf)
	sent, err := file.Send(s.Context(), loader)
	if err != nil && !errors.Is(err, fileimport.ErrUnordered) || file.Problems.Count() > 0 {
		s.Fatal(err, file.Problems.First)
	}
	value := slices.Index(s.values, d.sheet["A"]["value"])
	s.log = append(s.log, fmt.Sprintf("%d: person %d loads %s in the sheet of %d, as of %s: %d edited, %+v", step, who, s.values[value], d.made, asOf, file.Edited, sent))
	if file.Edited > 0 && sent.Reports() > 0 {
		s.answer(value, d.made)
	}
	if file.Edited > 0 && (sent.Reports() > 0 || err == nil && sent.Older == 0) { // a row that is loaded again is as of that load too
		s.say(value, step)
	}
}

// retype returns a copy of a sheet, with any value in the row or in one that is added in its place.
func (s *story) retype(d *draft) *draft {
	typed := &draft{d.with("A", s.values[s.IntN(len(s.values))]), d.made}
	switch row := typed.sheet["A"]; s.IntN(6) {
	case 0:
		typed.sheet["A"] = map[string]string{"thing": row["thing"], "attribute": row["attribute"], "value": row["value"]}
	case 1:
		row["time_token"], row["reported_by"] = "", ""
	}
	s.sheets = append(s.sheets, typed)
	return typed
}

func (s *story) act(step int) {
	switch n := s.IntN(10); {
	case step == 0 || n < 3:
		s.radio(step)
	case len(s.sheets) == 0 || n < 6:
		if d := s.retype(&draft{s.export(), step}); n > 3 {
			s.load(step, d)
		}
	case n < 7:
		s.load(step, s.retype(s.sheets[s.IntN(len(s.sheets))]))
	default:
		s.load(step, s.sheets[s.IntN(len(s.sheets))])
	}
}

func (s *story) check() {
	fact, err := s.here.Fact(s.Context(), s.thing("A"), s.attribute)
	if err != nil {
		s.Fatal(err)
	}
	shown := slices.Index(s.values, fact.Value.String())
	for _, w := range s.open {
		if len(fact.Reasons) == 0 && (shown < 0 || shown > w.value) {
			s.Fatalf("%s is %s, in no queue, and nothing answered the %s of step %d:\n%s", s.things, fact.Value, s.values[w.value], w.step, strings.Join(s.log, "\n"))
		}
	}
}

func TestNoSheetEndsWhatWasSaidAfterItsExport(t *testing.T) {
	t.Parallel()
	r := newRoom(t)
	people := []*client.Client{r.day, r.night, r.person(t, "norvale", "north", officer), r.person(t, "norvale", "south", officer)}
	var stories []*story
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		s := &story{feed: r.feed(t, "self"), Rand: rand.New(rand.NewPCG(seed, 0)), people: people, attribute: "status", values: []string{"closed", "flooded", "restricted", "open"}}
		if s.kind, s.things = "road", fmt.Sprint("seed", seed); seed%2 == 1 {
			s.kind, s.attribute, s.values = "bridge", "load_limit_t", []string{"5", "20", "40"}
		}
		stories = append(stories, s)
	}
	for step := range 14 {
		var all sync.WaitGroup
		for _, s := range stories {
			all.Go(func() {
				t.Run(s.things, func(t *testing.T) {
					s.T = t
					s.act(step)
					s.check()
				})
			})
		}
		if all.Wait(); t.Failed() {
			return
		}
		r.Do("advance", []string{"15m", "3h"}[step%2])
	}
}

func TestAnOldSheetLeavesItsLoaderAWholeVote(t *testing.T) {
	t.Parallel()
	f := newRoom(t).feed(t, "self")
	f.kind = "bridge"
	f.saw(f.junior, "restricted", 3)
	s := f.export().with("A", "open")
	f.Do("advance", "15m")
	f.report(f.day, "radio", false, client.Observation{Seq: 1, Thing: f.thing("A"), Attribute: "status", Value: client.Text("restricted")})
	if _, err := f.openSheet(s).Send(f.Context(), f.night); err != nil {
		t.Fatal(err)
	}
	f.shows("A,restricted?,-")
	f.loadSheet(s)
	f.shows("A,restricted?,-")
}
