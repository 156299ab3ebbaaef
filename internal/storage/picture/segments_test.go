package picture

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
)

const theRoad = "road/mill-lane"

func segmentsOf(n int) (ids []string) {
	for i := range n {
		ids = append(ids, fmt.Sprint("road/sr-9:", i))
	}
	return ids
}

// The networks sign a road's pairs in any order, among reports. From the time that both have signed
// two of them, each id shows what its own reports say, and none is clear beside another's closure.
func TestNoSegmentClearsAnotherWhateverTheOrderOfSigning(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		s, random := newSaga(t, "status"), rand.New(rand.NewPCG(seed, 2))
		segments := segmentsOf(2 + random.IntN(3))
		ids, signatures, last := append([]string{theRoad}, segments...), map[string]int{}, map[string]string{}
		for _, turn := range append(random.Perm(2*len(segments)), -1, -1, -1) {
			if turn >= 0 {
				s.link("duty", "same", theRoad, segments[turn/2], turn%2)
				signatures[segments[turn/2]]++
			}
			at := random.IntN(len(ids))
			last[ids[at]] = pick(random, "open", "open", "closed")
			s.say(min(at, 1), ids[at], last[ids[at]])
			if len(slices.DeleteFunc(slices.Clone(segments), func(id string) bool { return signatures[id] < 2 })) < 2 {
				continue
			}
			linked := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return id != theRoad && signatures[id] == 0 || last[id] == "" })
			closed := slices.ContainsFunc(linked, func(id string) bool { return last[id] == "closed" })
			for _, id := range linked {
				if s.shows(id, last[id], closed && last[id] == "open"); t.Failed() {
					t.Fatalf("seed %d, with the signatures %v and the reports %v", seed, signatures, last)
				}
			}
		}
	}
}

func TestASecondSegmentPartsTheFirstFromItsRoad(t *testing.T) {
	t.Parallel()
	s, segments := newSaga(t, "status"), segmentsOf(2)
	s.say(0, theRoad, "open")
	s.say(1, segments[0], "closed")
	s.link("duty", "same", theRoad, segments[0], 0, 1)
	s.rule(segments[0], "open")
	s.shows(theRoad, "open", false)
	s.link("duty", "same", theRoad, segments[1], 0, 1)
	s.shows(segments[0], "open", true) // its ruling was made on both
	s.shows(theRoad, "open", true)
}

func TestAPreviewOfSegmentsListsWhatOneOfThemAloneWouldOpen(t *testing.T) {
	t.Parallel()
	s, segments := newSaga(t, "status"), segmentsOf(2)
	s.say(0, theRoad, "closed")
	for _, id := range segments {
		s.add(1, "patrol", 3, record.Record{Thing: id, Attribute: "status", Value: valueFor("open")})
	}
	pairs := [][2]string{{theRoad, segments[0]}, {theRoad, segments[1]}}
	for network, want := range []bool{true, false} { // the second to load the file leaves nobody who could accept only a part of it
		s.treaties = nil
		s.sign(threeNetworks[:2]...)
		before, saved := s.members(theRoad, segments[0], segments[1]), len(s.records)
		for _, id := range segments {
			s.link("duty", "same", theRoad, id, network)
		}
		if opened := before.Preview(before.Supposing(s.records[saved:]), pairs).Opened(pairs[0]); len(opened) > 0 != want {
			t.Errorf("the preview of network %d lists %+v", network, opened)
		}
	}
}
