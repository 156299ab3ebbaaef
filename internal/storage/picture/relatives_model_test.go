package picture

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/format/answer"
)

// sayPart has a network read a preview, and say that one id is a part of another. It licenses what the preview listed.
func (s *randomSaga) sayPart(part, whole string, network int) licence {
	s.tell(network, "says that", part, "is a part of", whole)
	before, saved := s.members(sagaIDs...), len(s.records)
	s.partAs(s.name(network, "officer"), part, whole, network)
	opened := before.Preview(before.Supposing(s.records[saved:]), nil).Opened([2]string{part, whole})
	return func(id string, _ answer.Verdict) bool {
		return slices.ContainsFunc(opened, func(d answer.Difference) bool { return d.Thing == id })
	}
}

// withParts also lets an id be eased if it showed a relative's hazard, and the step may ease that relative.
func (s *randomSaga) withParts(may licence, shown map[string]answer.Verdict) licence {
	return func(id string, now answer.Verdict) bool {
		was := shown[id]
		borrowed := strings.Contains(was.Sentence, "verdict on its part") || strings.Contains(was.Sentence, "A hazard has been reported of")
		return may(id, now) || borrowed && slices.ContainsFunc(was.Inputs, func(in answer.Input) bool {
			return in.Thing != id && may(in.Thing, s.read(in.Thing))
		})
	}
}

func TestNoRevocationTreatyOrSummaryEasesAPartOrAWhole(t *testing.T) {
	t.Parallel()
	seeds := []uint64{44, 47, 98, 107, 299, 908, 1144, 1961, 2267, 5028, 5086} // each of these has found a fault
	for n := uint64(0); n < *sagaSeeds && !testing.Short(); n++ {
		seeds = append(seeds, *firstSaga+n)
	}
	for _, seed := range seeds {
		of := sagaValues[seed%uint64(len(sagaValues))]
		s := randomSaga{saga: newSaga(t, of.attribute), Rand: rand.New(rand.NewPCG(seed, 67)), values: of.values, shown: map[string]answer.Verdict{}}
		for i := 0; i < 16 && s.faults == nil; i++ {
			shown := map[string]answer.Verdict{}
			for _, id := range sagaIDs {
				shown[id] = s.read(id)
				s.shown[id] = shown[id]
			}
			if order := s.Perm(3); s.IntN(5) == 0 || i == 0 {
				s.check(s.sayPart(sagaIDs[order[0]], sagaIDs[order[1]], s.IntN(2)))
			} else {
				s.check(s.withParts(s.step(), shown))
			}
		}
		if s.faults != nil {
			t.Errorf("seed %d: %s\nafter\n%s", seed, s.faults[0], strings.Join(s.told, ""))
		}
	}
}
