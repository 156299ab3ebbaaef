package picture

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

var sagaSeeds = flag.Uint64("sagas", 40, "histories of linked ids among three networks")

var sagaIDs = []string{idA, idB, idC}

// A randomSaga knows nothing of the rule but the order of some values, the most cautious first.
type randomSaga struct {
	*saga
	*rand.Rand
	values []any
	told   []string
}

// step reports whether it gave evidence or a signature, by which a fact may be eased.
func (s *randomSaga) step() (mayEase bool) {
	order, network, value := s.Perm(len(sagaIDs)), s.IntN(3), pick(s.Rand, s.values...)
	a, b, officer := sagaIDs[order[0]], sagaIDs[order[1]], fmt.Sprint("officer-", len(s.revoked))
	tell := func(words ...any) { s.told = append(s.told, fmt.Sprintln(words...)) }
	switch choice := s.IntN(20); {
	case choice < 6:
		tell(network, "reports", a, value)
		s.say(network, a, value)
	case choice < 11:
		signers := pick(s.Rand, []int{0, 1}, []int{0, 1, 2})
		tell(signers, "link", a, b)
		s.link(officer, "same", a, b, signers...)
	case choice < 14:
		value = pick(s.Rand, value, value, nil)
		tell("ruling on", a, value)
		s.rule(a, value)
	case choice < 16:
		word := pick(s.Rand, "undo", "apart")
		tell(network, "says", word, a, b)
		s.link(officer, word, a, b, network)
	case choice < 18:
		tell(network, "revokes", officer)
		s.revoked = append(s.revoked, verdict.Source{Network: threeNetworks[network], Name: officer})
		return false
	case choice < 19:
		tell("the third leaves")
		s.sign(threeNetworks[:2]...)
		return false
	default:
		if v := s.read(a); v.Source == "crew" {
			tell(network, "echoes", a)
			repeats := fmt.Sprintf(`{"network":%q,"source":"crew","boot":"b","seq":%d}`, v.Network, v.Seq)
			s.add(network, "relay", 0, record.Record{Thing: a, Attribute: s.attribute, Value: v.Value, Extra: &record.Extra{Repeats: repeats}})
		}
		return false
	}
	return true
}

// easedUnseen reports whether a fact has become less cautious, and is in no queue.
func (s *randomSaga) easedUnseen(before, after answer.Verdict) bool {
	ease := func(v answer.Verdict) int {
		at := slices.IndexFunc(s.values, func(value any) bool { return valueFor(value) == v.Value })
		return (at + len(s.values)) % len(s.values)
	}
	return ease(after) > ease(before) && after.Rank == 0
}

func TestOnlyEvidenceOrASignatureEasesALinkedID(t *testing.T) {
	t.Parallel()
	for seed := range *sagaSeeds {
		s := randomSaga{saga: newSaga(t, "status"), Rand: rand.New(rand.NewPCG(seed, 58)), values: []any{"closed", "restricted", "open"}}
		if seed%2 == 0 {
			s.attribute, s.values = "load_limit_t", []any{3, 10, 40}
		}
		shown := map[string]answer.Verdict{}
	history:
		for range 14 {
			mayEase := s.step()
			for _, id := range sagaIDs {
				now := s.read(id)
				if !mayEase && s.easedUnseen(shown[id], now) {
					t.Errorf("seed %d: %s went from %q to %q after\n%s", seed, id, shown[id].Sentence, now.Sentence, s.told)
					break history
				} else if abroad := s.readIn(s.summarised(id)); s.easedUnseen(now, abroad) {
					t.Errorf("seed %d: %s is %q, and on a summary %q, after\n%s", seed, id, now.Sentence, abroad.Sentence, s.told)
					break history
				}
				shown[id] = now
			}
		}
	}
}

func TestAPlaceOfALowerClassUnderTheFirstIDMovesNothing(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.say(1, idB, "closed").Extra = &record.Extra{Location: `{"type":"Point","coordinates":[10,50]}`}
	s.add(0, "passer-by", 0, record.Record{Thing: idA, Attribute: "status", Value: valueFor("closed"), Extra: &record.Extra{Location: `{"type":"Point","coordinates":[40,50]}`}})
	s.link("duty", "same", idA, idB, 0, 1)
	if at := s.read(idB).Position; at.Lon != 10 {
		t.Errorf("it is at %v", at)
	}
}
