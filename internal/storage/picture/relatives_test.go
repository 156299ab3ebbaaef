package picture

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/verdict"
)

// part has some networks say that one id is a part of another.
func (s *saga) part(part, whole string, networks ...int) { s.partAs("duty", part, whole, networks...) }

func (s *saga) partAs(author, part, whole string, networks ...int) {
	for _, network := range networks {
		next := s.members(part).Node(part).Of(whole, threeNetworks[network]).Next()
		for _, r := range sameas.Records([2]string{part, whole}, "part", next, 0, record.Intern("", "", sameas.Boot, "", "")) {
			boot, saved := r.Teller.Boot, s.add(network, author, 4, r)
			saved.Teller = record.Intern(saved.Teller.Network, author, boot, saved.Teller.Authority, saved.Teller.Level)
		}
	}
}

// A partStory's model is each id's last report, and the wholes of each.
type partStory struct {
	*saga
	last   map[string]string
	wholes map[string][]string
}

func (s *partStory) isPartOf(part, whole string) bool {
	return slices.ContainsFunc(s.wholes[part], func(id string) bool { return id == whole || s.isPartOf(id, whole) })
}

// want returns what an id must show, and whether it is queued.
func (s *partStory) want(id string) (value any, queued bool) {
	below, above := map[string]bool{}, map[string]bool{}
	for other, said := range s.last {
		below[said], above[said] = below[said] || s.isPartOf(other, id), above[said] || s.isPartOf(id, other)
		for part := range s.wholes { // what passes down to one of its parts passes up once
			warned := s.isPartOf(part, id) && s.isPartOf(part, other) && (said == "closed" || s.last[part] == "open")
			above[said] = above[said] || warned && other != id && !s.isPartOf(other, id)
		}
	}
	switch own := s.last[id]; {
	case own == "closed" || below["closed"]:
		return "closed", false
	case own != "": // "restricted" is no hazard, so it only warns
		return own, above["closed"] || own == "open" && (above["restricted"] || below["restricted"])
	case above["closed"]:
		return "closed", true
	}
	return nil, false
}

func TestHazardsPassBetweenPartsAndWholesAndNothingElseDoes(t *testing.T) {
	t.Parallel()
	ids, seeds := segmentsOf(6), uint64(40)
	if testing.Short() {
		seeds = 4
	}
	for seed := range seeds {
		s, random := partStory{newSaga(t, "status"), map[string]string{}, map[string][]string{}}, rand.New(rand.NewPCG(seed, 3))
		random.Shuffle(len(ids), func(i, k int) { ids[i], ids[k] = ids[k], ids[i] })
		for range 16 {
			at := 1 + random.IntN(len(ids)-1)
			switch id, whole := ids[at], ids[random.IntN(at)]; random.IntN(8) {
			case 0, 1, 2:
				s.part(id, whole, random.Perm(3)[:1+random.IntN(2)]...)
				s.wholes[id] = append(s.wholes[id], whole)
			case 3:
				s.link("duty", "undo", id, whole, 0, 1, 2)
				s.wholes[id] = slices.DeleteFunc(s.wholes[id], func(id string) bool { return id == whole })
			default:
				at = random.IntN(len(ids))
				s.last[ids[at]] = pick(random, "open", "open", "open", "closed", "restricted")
				s.say(at%2, ids[at], s.last[ids[at]])
			}
			if s.check(ids); t.Failed() {
				t.Fatalf("seed %d, with the wholes %v and the reports %v", seed, s.wholes, s.last)
			}
		}
	}
}

func (s *partStory) check(ids []string) {
	b, counted, summarised := takeFrom(&poolingWorkspaces), map[string]bool{}, s.summarised(1, ids...)
	defer poolingWorkspaces.GiveBack(b)
	for _, id := range ids {
		value, queued := s.want(id)
		if v := s.read(id); value == nil && v.Status != "" {
			s.Errorf("%s has the fact %q", id, v.Sentence)
		} else if value != nil {
			s.shows(id, value, queued)
		}
		if v := s.readIn(summarised.Group(id, false)); v.Value != valueFor(value) || v.Rank > 0 != queued {
			s.Errorf("on a summary %s is %q", id, v.Sentence)
		}
		counted[id] = value != nil && s.group(id).coverage(b).Counts([]string{"status"})
	}
	for id, isCounted := range counted {
		inParts := slices.ContainsFunc(slices.Collect(maps.Keys(s.last)), func(part string) bool { return s.isPartOf(part, id) })
		closedInParts := slices.ContainsFunc(slices.Collect(maps.Keys(s.last)), func(part string) bool { return s.isPartOf(part, id) && s.last[part] == "closed" })
		if isCounted != (s.last[id] != "" && !inParts || s.last[id] == "closed" && !closedInParts) {
			s.Errorf("totals count %s: %t", id, isCounted)
		}
	}
}

func TestARoadMayHaveManySegmentsButNotTooMany(t *testing.T) {
	t.Parallel()
	s, segments := newSaga(t, "status"), segmentsOf(sameas.MaxRelatives+1)
	add := func(ids []string) {
		for _, id := range ids {
			for _, r := range sameas.Records([2]string{id, theRoad}, "part", 1, 0, record.Intern("", "", "", "", ""))[2:] {
				s.add(1, "duty", 4, r)
			}
			s.say(1, id, "open")
		}
	}
	s.say(0, theRoad, "open")
	add(segments[1:])
	s.shows(theRoad, "open", false)
	s.say(1, segments[99], "closed")
	s.shows(theRoad, "closed", false)
	s.shows(segments[1], "open", false)
	s.say(1, segments[99], "open")
	add(segments[:1])
	s.shows(theRoad, "open", true)
	s.shows(segments[99], "open", false)
}

func TestARulingHidesNoPartsHazardButCanAnswerTheWholes(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.part(idB, idA, 0)
	s.say(1, idB, "closed")
	s.rule(idA, "open")
	s.shows(idB, "closed", false)
	if s.shows(idA, "closed", false); !strings.Contains(s.read(idA).Sentence, `its part "bridge/b"`) || s.read(idA).Inputs[0].Thing != idB {
		t.Errorf("the whole is %+v", s.read(idA))
	}
	s.say(1, idB, "open")
	s.rule(idA, "closed")
	s.rule(idB, "open")
	s.shows(idB, "open", true)
	var named []record.ID
	for _, in := range slices.Concat(s.read(idB).Inputs, s.group(idB).RivalInputs("status", 100)) {
		named = append(named, in.ID)
	}
	s.add(0, "chief", 4, record.Record{Thing: idB, Attribute: "status", Value: valueFor("open"), Extra: &record.Extra{Ruling: record.NewRuling(named)}})
	s.shows(idB, "open", false)
	s.shows(idA, "closed", false)
}

func TestALimitWarnsARelativeAndACountOfBedsDoesNot(t *testing.T) {
	t.Parallel()
	for attribute, queued := range map[string]bool{"load_limit_t": true, "free_beds": false} {
		s := newSaga(t, attribute)
		s.part(idB, idA, 0)
		s.say(0, idA, 100)
		s.say(1, idB, 40)
		s.shows(idA, 100, queued)
		s.shows(idB, 40, false)
	}
}

func TestARevocationTakesNoPartsHazardFromItsWhole(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.part(idB, idA, 0)
	s.say(1, idB, "closed")
	s.revoked = []verdict.Source{{Network: "norvale", Name: "duty"}}
	s.shows(idA, "closed", false)
}

func TestAPartsHazardShowsUnderEachAgreedIDAndWarnsTheProposed(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.say(0, idA, "open")
	s.say(1, idB, "closed")
	s.say(0, idC, "open")
	s.part(idB, idA, 0, 1)
	s.link("duty", "same", idA, idC, 0)
	s.shows(idC, "open", true)
	s.link("duty", "same", idA, idC, 1)
	if s.shows(idC, "closed", false); !slices.Equal(s.read(idC).SameAs, []string{idA}) {
		t.Errorf("it is one thing with %v", s.read(idC).SameAs)
	}
}

func TestSegmentsThatWerePairedBecomePartsAndJoinNothingMeanwhile(t *testing.T) {
	t.Parallel()
	s, segments := newSaga(t, "status"), segmentsOf(2)
	s.say(0, theRoad, "open")
	s.say(1, segments[0], "closed")
	s.say(1, segments[1], "open")
	for _, id := range segments {
		s.link("duty", "same", theRoad, id, 0, 1)
	}
	for _, id := range segments {
		s.part(id, theRoad, 0)
		s.shows(theRoad, "closed", false)
		s.shows(segments[1], "open", true)
		if pair := s.group(id).Pairs()[0]; pair.State != sameas.Disputed || !pair.Awaits("tessaly") || pair.Awaits("norvale") {
			t.Errorf("the pair is %+v", pair)
		}
	}
	for _, id := range segments {
		s.part(id, theRoad, 1)
	}
	s.shows(theRoad, "closed", false)
	s.shows(segments[1], "open", false)
}

func TestIDsThatArePartsOfEachOtherAreCountedOnce(t *testing.T) {
	t.Parallel()
	s, b, ids, counted := newSaga(t, "status"), takeFrom(&poolingWorkspaces), segmentsOf(3), 0
	defer poolingWorkspaces.GiveBack(b)
	for i, id := range ids {
		s.say(0, id, []string{"open", "closed", "open"}[i])
		s.part(id, ids[(i+1)%len(ids)], 0)
	}
	for _, id := range ids {
		s.shows(id, "closed", false)
		counted += count(s.group(id).coverage(b).Counts(nil))
	}
	if counted != 1 {
		t.Errorf("totals count %d", counted)
	}
}

func TestAWholeIsHomeOnlyIfAPartsHomeOnlyReportChangesIt(t *testing.T) {
	t.Parallel()
	for _, said := range [][2]string{{"open", "closed"}, {"closed", "open"}} {
		s := newSaga(t, "status")
		s.part(idB, idA, 0)
		s.say(0, idA, "open")
		s.say(0, idB, said[0])
		s.say(0, idB, said[1]).HomeOnly = true
		rows, err := s.members(idA).Rows(idA)
		if err != nil {
			t.Fatal(err)
		}
		var home, abroad answer.Summary
		rows.Read(func(v View) {
			for row := range v.Facts(Filter{}) {
				home = row.Summary()
				abroad, _, _ = row.WithoutHomeOnly()
			}
		})
		if v := s.read(idA); !v.HomeOnly || !home.HomeOnly || fmt.Sprint(abroad.Value.Text, v.Value.Text) != fmt.Sprint(said[0], said[1]) {
			t.Errorf("after %v a read is %+v, a list %+v, and a partner's %+v", said, v.Summary, home, abroad)
		}
	}
}
