package picture

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// noteDepth has the third network report on another attribute.
func (s *saga) noteDepth(id string) *record.Record {
	return s.add(2, "gauge", 3, record.Record{Thing: id, Attribute: "water_depth_cm", Value: valueFor(5)})
}

func TestAMemberThatHasNotSignedLiftsNoClosureAndIsNamed(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.say(0, idA, "open")
	s.link("duty", "same", idA, idB, 0, 1)
	s.say(1, idB, "closed")
	s.noteDepth(idA)
	s.shows(idA, "closed", true)
	if v, pair := s.read(idA), s.group(idA).Pairs()[0]; !strings.Contains(v.Sentence, "signature of ormond") || !slices.Equal(pair.Awaited, []string{"ormond"}) || len(v.Inputs) != 2 {
		t.Errorf("the pair is %+v, and the fact %+v", pair, v)
	}
	s.say(2, idB, "open")
	s.shows(idA, "closed", true)
	s.shows(idB, "closed", true)
	s.link("duty", "same", idA, idB, 2)
	s.shows(idA, "open", false)
}

func TestNoReportOfAMemberThatHasNotSignedEasesAnID(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		of, random := sagaValues[seed%3], rand.New(rand.NewPCG(seed, 11))
		s, ids := randomSaga{saga: newSaga(t, of.attribute), values: of.values}, []string{idA, idB, idC}
		s.link("duty", "same", idA, idB, 0, 1)
		if random.IntN(2) == 0 {
			s.link("duty", "same", idA, idC, 0, 1)
			s.link("duty", "same", idB, idC, 0, 1)
		} else {
			s.part(idC, idB, 0)
		}
		for range 4 {
			s.say(random.IntN(2), pick(random, ids...), pick(random, of.values...))
		}
		before := map[string]record.Value{}
		for _, id := range ids[:2] {
			before[id] = s.read(id).Value
		}
		s.noteDepth(pick(random, ids[:2]...)).Attribute = "wind"
		for range 2 {
			for id, was := range before {
				if now := s.read(id); s.ease(now.Value) > s.ease(was) {
					t.Fatalf("seed %d: %s went from %v to %s", seed, id, was, now.Sentence)
				}
			}
			s.say(2, pick(random, ids[:2]...), of.values[2])
		}
	}
}

func TestARulingSuspendsNoLinkAndNorDoesAMemberThatCannotSign(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.link("duty", "same", idA, idB, 0, 1)
	s.say(1, idB, "closed")
	s.ruleAs(2, "chief", idA, "closed")
	if s.group(idA).SameAs() == nil {
		t.Error("a ruling has suspended the link")
	}
	s.treaties[0].Member("ormond").Levels = []treaty.Level{{Name: treaty.ExampleLevel("ormond", 3)}}
	if s.noteDepth(idA); s.group(idA).SameAs() == nil {
		t.Error("a member with no level that may sign has suspended the link")
	}
}

func TestTotalsHaveOneUnsettledThingForASuspendedLink(t *testing.T) {
	t.Parallel()
	s, b := newSaga(t, "free_beds"), takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	s.link("duty", "same", idA, idB, 0, 1)
	s.say(0, idA, 600)
	s.say(1, idB, 600)
	s.noteDepth(idB)
	first, second := s.group(idA).coverage(b), s.group(idB).coverage(b)
	if asked := []string{"free_beds"}; first == nil || !first.Counts(asked) || first.Settles("free_beds") || second.Counts(asked) {
		t.Errorf("the ids have %+v and %+v", first, second)
	}
}

func TestAHomeOnlyReportThatSuspendsALinkLeavesTheDigestAndIsMarked(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	totals := func() (sum Totals) {
		for _, id := range []string{idA, idB} {
			all := s.group(id).Amendments()
			sum = sum.Plus(all[slices.IndexFunc(all, func(a Amendment) bool { return a.Thing == id })].totals)
		}
		return sum
	}
	s.link("duty", "same", idA, idB, 0, 1)
	s.say(1, idB, "open")
	abroad := totals()
	s.noteDepth(idA).HomeOnly = true
	if s.shows(idA, "open", true); totals() != abroad || !s.read(idA).HomeOnly || !s.read(idB).HomeOnly {
		t.Errorf("the totals went from %+v to %+v, and the fact is %+v", abroad, totals(), s.read(idA).Summary)
	}
}

func TestTotalsCallOnlyOneIDOfAProposedPairSettled(t *testing.T) {
	t.Parallel()
	s, b := newSaga(t, "free_beds"), takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	settled := func() (n int) {
		for _, id := range []string{idA, idB} {
			n += count(s.group(id).coverage(b).Counts(nil) && s.group(id).coverage(b).Settles("free_beds"))
		}
		return n
	}
	s.say(0, idA, 600)
	s.say(1, idB, 600)
	if s.link("duty", "same", idA, idB, 0); settled() != 1 {
		t.Errorf("of a proposed pair %d are settled", settled())
	}
	if s.link("duty", "apart", idA, idB, 1); settled() != 2 {
		t.Errorf("of a disputed pair %d are settled", settled())
	}
}
