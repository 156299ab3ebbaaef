package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// A policyStory changes what linked ids show by every means but a report on them: a crossing,
// a revocation and a treaty. Reads of one thing, which keep nothing, say what lists must show.
type policyStory struct {
	linkStory
	pairs   [][]string
	revoked int // crews of each network
}

const policyCrews = 4

func TestListsOfLinkedIDsFollowEveryChangeOfPolicy(t *testing.T) {
	t.Parallel()
	for seed := range *linkSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(3 + 2*int(seed%2))
				s := policyStory{linkStory: linkStory{
					world: w, Rand: rand.New(rand.NewPCG(seed, 48)), officers: []*client.Client{a.officer(), b.officer()}, followed: map[answer.Key]answer.Summary{},
				}}
				s.linkPairs()
				steps := []func(){
					s.reportTwice, s.crossLate, s.revoke, s.revoke, s.part,
					func() { w.agree(a.withLongerWindow(), a, b) },
					func() { a.restart(a.stores[s.IntN(len(a.stores))], asItIs) },
				}
				s.Shuffle(len(steps), func(i, k int) { steps[i], steps[k] = steps[k], steps[i] })
				for _, step := range slices.Insert(steps, 0, s.reportTwice) {
					step()
					s.checkAll()
				}
			})
		})
	}
}

// linkPairs links ids that do not sort alike. The last pairs are only proposed, and one of those makes a chain.
func (s *policyStory) linkPairs() {
	for n, other := range s.Perm(16) {
		s.pairs = append(s.pairs, []string{fmt.Sprint("bridge/a", n), fmt.Sprint("bridge/b", other)})
	}
	s.pairs = append(s.pairs, []string{s.pairs[0][0], s.pairs[1][1]})
	for who, n := range s.networks {
		_, err := s.officers[who].Same(s.Context(), client.Statement{Say: "same", Pairs: s.pairs[:len(s.pairs)-4*who]})
		s.must(err)
		for crew := range policyCrews {
			n.enrol(n.source(fmt.Sprint("crew-", crew)))
		}
	}
}

// reportOnSome has each network give a value to some of its ids, and a place to some of those.
func (s *policyStory) reportOnSome(value string) {
	for who, n := range s.networks {
		var records []record.Record
		for _, i := range s.Perm(len(s.pairs))[:len(s.pairs)/2] {
			r := n.report(fmt.Sprint("crew-", s.revoked+s.IntN(policyCrews-s.revoked)), 3, s.pairs[i][who], value)
			if r.Attribute = []string{"status", "status", "access"}[s.IntN(3)]; s.IntN(3) == 0 {
				r.Extra = &record.Extra{Location: fmt.Sprintf(`{"type":"Point","coordinates":[%d,1]}`, s.IntN(90))}
			}
			records = append(records, r)
		}
		n.save(records...)
	}
}

func (s *policyStory) reportTwice() {
	s.reportOnSome("closed")
	s.leap(20 * time.Minute)
	s.reportOnSome("open")
}

// crossLate carries reports over after so long a cut that only the next crossing can order them.
func (s *policyStory) crossLate() {
	s.toggleCut()
	s.leap(40 * 24 * time.Hour)
	s.reportTwice()
	s.networks[0].carryIn(s.networks[1].carryOut(s.networks[0], false))
	s.checkAll()
	s.toggleCut()
}

func (s *policyStory) revoke() {
	for _, n := range s.networks {
		s.must(n.api().Revoke(s.Context(), fmt.Sprint("crew-", s.revoked)))
	}
	s.revoked++
}

func (s *policyStory) part() {
	_, err := s.officers[s.IntN(2)].Same(s.Context(), client.Statement{Say: "undo", Pairs: s.pairs[2:5]})
	s.must(err)
}

func (s *policyStory) checkAll() {
	time.Sleep(10 * time.Second)
	home := s.networks[0]
	read, queue, facts := map[answer.Key]answer.Summary{}, map[answer.Key]answer.Summary{}, 0
	for _, id := range slices.Concat(s.pairs[:len(s.pairs)-1]...) {
		thing, err := home.api().Thing(s.Context(), id)
		if client.NotFound(err) {
			continue
		}
		s.must(err)
		for _, v := range thing.Facts {
			if read[v.Key] = v.Summary; v.SameAs != nil && id > v.SameAs[0] {
				continue
			}
			if facts++; v.Rank > 0 {
				queue[v.Key] = v.Summary
			}
		}
	}
	for _, at := range home.stores[:2] {
		s.checkLists(home.at(at), read, queue)
		status, err := home.at(at).Status(s.Context())
		if s.must(err); status.Facts != int64(facts) || status.Contested != int64(len(queue)) {
			s.Fatalf("the status counts %d facts and %d queued, and reads of one thing %d and %d", status.Facts, status.Contested, facts, len(queue))
		}
	}
}
