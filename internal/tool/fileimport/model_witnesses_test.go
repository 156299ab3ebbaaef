package fileimport_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/tool/fileimport"
)

var (
	seasonSeeds = flag.Uint64("seasons", 2, "runs of storms, each with "+strconv.Itoa(storiesPerSeason)+" stories of lists and other witnesses")
	firstSeason = flag.Uint64("first-season", 0, "the seed of the first")
)

const (
	storiesPerSeason = 25
	watches          = 9
	watchLength      = 3 * time.Hour // longer than any window, and than the doubt about a cut's start
)

// An account is what one witness says of one fact, and between which times it may have seen that.
type account struct {
	value    string // "-" for none
	from, to time.Time
}

// An act is a list, a crew's report or an edit, with the networks that can know of it.
type act struct {
	witness string           // "list", or a source
	at      time.Time        // a list's own time
	rows    map[string]cells // a list's
	fact    [2]string        // another witness's id and attribute
	account
	late    bool // its loader's network already knew of a newer list
	knownTo map[string]bool
}

type cells struct {
	values  map[string]string // by attribute; "-" if blank
	updated time.Time
}

// A saga is the story of one feed through a season, with the crews and the clerk who speak of its shelters.
type saga struct {
	*rand.Rand
	feed
	*season
	seed     uint64
	has      map[string]bool
	world    map[string]cells
	unloaded []act // lists that will be loaded late
	acts     []act
	sheet    sheet // exported, and not yet loaded back
	exported time.Time
	log      []string
	failed   bool
}

var (
	shelters   = []string{"A", "B"}
	attributes = []string{"status", "free_beds"}
	sides      = []string{"norvale", "tessaly"}
)

// caution orders one attribute's values from the most cautious.
func caution(value string) int {
	if beds, err := strconv.Atoi(value); err == nil {
		return beds
	}
	return slices.Index([]string{"closed", "full", "open"}, value)
}

func reassures(value string) bool {
	return value == "open" || value != "0" && value[0] >= '0' && value[0] <= '9'
}

func (s *saga) chance(habit string, percent int) bool { return s.has[habit] && s.IntN(100) < percent }

func (s *saga) value(attribute string) string {
	if attribute == "status" {
		return []string{"open", "open", "closed", "full"}[s.IntN(4)]
	}
	return []string{"0", "5", "20", "80"}[s.IntN(4)]
}

// publish changes the shelters, and returns the list that says so.
func (s *saga) publish(now time.Time) act {
	list := act{witness: "list", at: now.Add(-time.Minute).Truncate(time.Second), rows: map[string]cells{}}
	for _, id := range shelters {
		if old, known := s.world[id]; !known || s.IntN(3) == 0 {
			row := cells{map[string]string{"status": s.value("status"), "free_beds": s.value("free_beds")}, list.at.Add(-time.Hour)}
			if s.chance("blanks", 30) {
				row.values["free_beds"] = "-"
			}
			if known && s.chance("untouched", 60) {
				row.updated = old.updated
			}
			s.world[id] = row
		}
		if !s.chance("gaps", 25) {
			list.rows[id] = s.world[id]
		}
	}
	return list
}

func (s *saga) loadList(list act, now time.Time) {
	loaders := map[string]*client.Client{"day": s.day, "shifts": s.night, "ranks": s.junior, "partner": s.partner}
	name := []string{"day", "shifts", "ranks", "partner", "partner"}[s.IntN(5)]
	if !s.has[name] {
		name = "day"
	}
	rows := []string{"Z,open,9," + s.start.Add(-time.Hour).Format(time.RFC3339)}
	for id, row := range list.rows {
		rows = append(rows, fmt.Sprintf("%s,%s,%s,%s", id, row.values["status"], strings.Trim(row.values["free_beds"], "-"), row.updated.Format(time.RFC3339)))
	}
	slices.Sort(rows)
	_, err := s.attempt(loaders[name], list.at.Format(time.RFC3339), rows...)
	s.note(now, "%s loads the list of %s, %v: %v", name, s.clock(list.at), rows[:len(rows)-1], err)
	if err == nil {
		side := sides[btoi(name == "partner")]
		list.knownTo = map[string]bool{side: true}
		list.late = slices.ContainsFunc(s.acts, func(a act) bool { return a.at.After(list.at) && a.knownTo[side] })
		s.acts = append(s.acts, list)
	} else if !errors.Is(err, fileimport.ErrUnordered) || !s.has["late"] {
		s.fail("the import failed")
	}
}

func btoi(b bool) int { return map[bool]int{true: 1}[b] }

func (s *saga) radio(now time.Time) {
	side, id, attribute := sides[s.IntN(2)], shelters[s.IntN(2)], attributes[s.IntN(2)]
	said, crew := s.value(attribute), s.crews[side]
	value := client.Text(said)
	if beds, err := strconv.Atoi(said); err == nil {
		value = client.Number(int64(beds), 0)
	}
	held, err := crew.Time(s.Context())
	if err == nil {
		_, err = crew.Report(s.Context(), &client.Batch{Header: client.Header{Boot: "b", TimeToken: held.Token},
			Observations: []client.Observation{{Seq: uint64(len(s.acts)), Thing: s.thing(id), Attribute: attribute, Value: value}}})
	}
	if s.note(now, "%s's crew says %s %s is %s: %v", side, id, attribute, said, err); err != nil {
		s.fail("the report failed")
	}
	s.acts = append(s.acts, act{witness: side, fact: [2]string{id, attribute}, account: account{said, now, now}, knownTo: map[string]bool{side: true}})
}

// edit exports a sheet, or loads back the one in hand with a status changed.
func (s *saga) edit(now time.Time) {
	if s.sheet == nil {
		s.sheet, s.exported = s.export(), now
		s.note(now, "the clerk exports")
		return
	}
	id, said, edited := shelters[s.IntN(2)], s.value("status"), s.sheet
	if s.sheet = nil; edited[id]["attribute"] != "status" || edited[id]["value"] == said {
		return
	}
	_, err := s.openSheet(edited.with(id, said)).Send(s.Context(), s.clerk)
	if s.note(now, "the clerk changes %s from %s to %s: %v", id, edited[id]["value"], said, err); err != nil {
		s.fail("the sheet failed")
	}
	s.acts = append(s.acts, act{witness: "clerk", fact: [2]string{id, "status"}, account: account{said, s.exported, now}, knownTo: map[string]bool{"norvale": true}})
}

// live does one thing in a watch.
func (s *saga) live(now time.Time) {
	switch {
	case s.chance("crews", 30):
		s.radio(now)
	case s.chance("edits", 35):
		s.edit(now)
	case len(s.unloaded) > 0 && s.IntN(2) == 0:
		s.loadList(s.unloaded[0], now)
		s.unloaded = s.unloaded[1:]
	case s.chance("late", 30):
		s.unloaded = append(s.unloaded, s.publish(now))
	default:
		list := s.publish(now)
		if s.loadList(list, now); s.chance("twice", 50) {
			s.loadList(list, now)
		}
	}
}

// listed is the model of the feed: its newest list that speaks of a fact.
func (s *saga) listed(side, id, attribute string) (said account) {
	lists := slices.DeleteFunc(slices.Clone(s.acts), func(a act) bool { return a.witness != "list" || !a.knownTo[side] })
	slices.SortStableFunc(lists, func(a, b act) int { return a.at.Compare(b.at) })
	said.value = "-"
	seen := false
	for _, list := range lists {
		row, present := list.rows[id]
		if list.late && !s.has["partial"] && !slices.ContainsFunc(lists, func(a act) bool { _, has := a.rows[id]; return has && !a.late }) {
			continue // a thing that only late snapshots have had gone before anyone heard of it
		}
		last, value := said, row.values[attribute]
		switch {
		case s.has["partial"] && (!present || value == "-"):
		case !present && seen && attribute == "status" && !s.has["blanks"]:
			if said = (account{"closed", list.at, list.at}); last.value == "closed" {
				said.to = last.to // that it has gone is said once
			}
		case !present:
			said = account{"-", list.at, list.at} // a row that comes back under an older time may have changed since
		case !s.has["times"]:
			said = account{value, list.at, list.at}
		case value == last.value:
			said = account{value, row.updated, slices.MaxFunc([]time.Time{row.updated, last.to}, time.Time.Compare)}
			if !last.from.Equal(row.updated) {
				said.to = row.updated
			}
		case seen && !row.updated.After(last.from):
			said = account{value, row.updated, list.at} // it changed, and its time did not
		default:
			said = account{value, row.updated, row.updated}
		}
		seen = seen || present
	}
	return said
}

// words returns the last word of each witness that a network can know of.
func (s *saga) words(side, id, attribute string) (words []account, alone bool) {
	last := map[string]account{"list": s.listed(side, id, attribute)}
	for _, a := range s.acts {
		if a.knownTo[side] && a.fact == [2]string{id, attribute} {
			last[a.witness] = a.account
		}
	}
	for _, w := range last {
		if w.value != "-" {
			words = append(words, w)
		}
	}
	return words, len(last) == 1
}

// check holds one network's answers against the model. A fact that is queued may show anything.
func (s *saga) check(side string, everCut bool) {
	for _, id := range shelters {
		for _, attribute := range attributes {
			fact, err := map[string]*client.Client{"norvale": s.here, "tessaly": s.there}[side].Fact(s.Context(), s.thing(id), attribute)
			shown, queued := "-", false
			if err == nil {
				if queued = len(fact.Reasons) > 0; fact.Status != "unknown" {
					shown = fact.Value.String()
				}
			} else if !client.NotFound(err) {
				s.fail("%v", err)
				return
			}
			words, alone := s.words(side, id, attribute)
			inOrder := alone && !s.has["late"] && !s.has["edits"] && (!everCut || !s.has["partner"])
			if why := fault(shown, queued, words, inOrder); why != "" {
				s.fail("%s shows %s %s as %s, queued %v: %s. The witnesses say %s", side, id, attribute, shown, queued, why, s.describe(words))
				return
			}
			s.reads.Lock()
			s.reads.all, s.reads.queued = s.reads.all+1, s.reads.queued+btoi(queued)
			s.reads.Unlock()
		}
	}
}

// fault says what is wrong with an answer, if anything is. With inOrder, only lists have spoken, each after the last.
func fault(shown string, queued bool, words []account, inOrder bool) string {
	said := func(w account) bool { return w.value == shown }
	switch {
	case queued && inOrder:
		return "nobody contradicts the list"
	case queued:
		return ""
	case reassures(shown) && !slices.ContainsFunc(words, func(w account) bool { return caution(w.value) >= caution(shown) }):
		return "no witness says so any more"
	case inOrder && len(words) > 0 && !slices.ContainsFunc(words, said):
		return "the newest list says otherwise"
	}
	for _, w := range words {
		mayBeLatest := !slices.ContainsFunc(words, func(later account) bool { return later.from.After(w.to) })
		if mayBeLatest && (shown == "-" && !reassures(w.value) || shown != "-" && caution(w.value) < caution(shown)) {
			return "a more cautious word may be the latest"
		}
	}
	return ""
}

func (s *saga) describe(words []account) (text string) {
	for _, w := range words {
		text += fmt.Sprintf("[%s, %s to %s]", w.value, s.clock(w.from), s.clock(w.to))
	}
	return cmp.Or(text, "nothing")
}

func (s *saga) clock(at time.Time) string { return fmt.Sprintf("%.0fh", at.Sub(s.start).Hours()) }

func (s *saga) note(now time.Time, format string, args ...any) {
	s.log = append(s.log, s.clock(now)+": "+fmt.Sprintf(format, args...))
}

func (s *saga) fail(format string, args ...any) {
	s.failed = true
	s.Errorf("story %d, %v: %s\n%s", s.seed, s.has, fmt.Sprintf(format, args...), strings.Join(s.log, "\n"))
}

// A season is two networks whose link comes and goes.
type season struct {
	start time.Time
	crews map[string]*client.Client
	clerk *client.Client
	reads struct {
		sync.Mutex
		all, queued int
	}
}

func newSaga(t *testing.T, r *room, weather *season, seed uint64) *saga {
	s := &saga{Rand: rand.New(rand.NewPCG(seed, 1)), season: weather, seed: seed, has: map[string]bool{}, world: map[string]cells{}}
	for _, habit := range []string{"own", "partial", "times", "untouched", "blanks", "gaps", "late", "twice", "shifts", "ranks", "partner", "crews", "edits"} {
		if s.IntN(5) < 2 {
			s.has[habit] = true
		}
	}
	if s.has["untouched"] {
		s.has["times"] = true
	}
	if s.has["partner"] {
		delete(s.has, "own")
	}
	s.feed = r.feed(t, map[bool]string{true: "self", false: outside}[s.has["own"]])
	s.name, s.things = fmt.Sprint("story-", seed), fmt.Sprint("story-", seed)
	for habit, edits := range map[string][]string{"partial": partial, "times": timedRows, "blanks": noGoneValue} {
		if s.has[habit] {
			s.feed = s.with(edits...)
		}
	}
	return s
}

func runSeason(t *testing.T, seed uint64) {
	r, dice := newRoom(t), rand.New(rand.NewPCG(seed, 2))
	now := func() time.Time {
		held, err := r.here.Time(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		return held.Earliest.UTC()
	}
	weather := &season{start: now(), clerk: r.person(t, "norvale", "clerk", officer), crews: map[string]*client.Client{}}
	for _, side := range sides {
		weather.crews[side] = r.person(t, side, "crew", officer)
	}
	var stories []*saga
	for n := range uint64(storiesPerSeason) {
		stories = append(stories, newSaga(t, r, weather, seed*storiesPerSeason+n))
	}
	each := func(do func(*saga)) {
		var group sync.WaitGroup
		for _, s := range stories {
			if !s.failed {
				group.Go(func() { do(s) })
			}
		}
		group.Wait()
	}
	linked, everCut := true, false
	check := func() {
		if linked {
			if _, err := r.Agreement(t.Context(), r.Select("", lab.Store)); err != nil {
				t.Fatal(err)
			}
		}
		each(func(s *saga) {
			for _, a := range s.acts {
				for _, side := range sides {
					a.knownTo[side] = a.knownTo[side] || linked
				}
			}
			for _, side := range sides {
				s.check(side, everCut)
			}
		})
	}
	for watch := range watches + 1 {
		if was := linked; watch > 0 {
			if linked = watch == watches || dice.IntN(3) > 0 == was; linked != was {
				r.Do(map[bool]string{true: "heal", false: "cut"}[linked])
				at := now()
				each(func(s *saga) { s.note(at, "linked: %v", linked) })
			}
			if everCut = everCut || !linked; linked && !was {
				stories[0].hears("norvale", "tessaly")
				stories[0].hears("tessaly", "norvale")
				check()
			}
		}
		if watch < watches {
			r.Do("advance", watchLength.String())
			if linked {
				stories[0].hears("norvale", "tessaly")
				stories[0].hears("tessaly", "norvale")
			}
			at := now()
			each(func(s *saga) { s.live(at) })
			check()
		}
	}
	t.Logf("%d of %d answers were queued", weather.reads.queued, weather.reads.all)
}

// Through cuts, and beside crews and edited exports, no answer outside the queue is less cautious than a word that may be the latest.
func TestListsAndOtherWitnessesGiveNoWrongAnswerOutsideTheQueue(t *testing.T) {
	t.Parallel()
	for seed := *firstSeason; seed < *firstSeason+*seasonSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSeason(t, seed)
		})
	}
}
