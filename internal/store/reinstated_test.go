package store_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/memnet"
)

// citing returns the desk's closure of a thing, which cites one of the scout's reports.
func (s *earlyStory) citing(seq uint64, thing string, cited uint64) client.Observation {
	o := closureOf(seq, thing, nil)
	o.Cites, _ = json.Marshal(client.Reference{Network: s.home.name, Source: "scout", Boot: "b", Seq: cited})
	o.Note = fmt.Sprintf("early report %d.", seq)
	return o
}

func (s *earlyStory) confide(seq uint64) {
	s.Helper()
	s.say(s.scout, client.Observation{Seq: seq, Thing: "substation/1", Attribute: "status", Value: client.Text("closed"), HomeOnly: true})
}

func (s *earlyStory) exchange(partner *network) {
	s.Helper()
	s.await(2*time.Minute, partner.imported(s.home, s.home.now()))
}

// recalledThoughCrossed has a closure of road/1 cross, and then be recalled in a cut.
func (w *world) recalledThoughCrossed() (s *earlyStory, partner *network) {
	home, partner := w.pair(3)
	s = newEarlyStory(home, 1)
	s.say(s.desk, s.citing(1, "road/1", 1))
	s.exchange(partner)
	w.cut(home, partner, memnet.Reset)
	time.Sleep(5 * time.Second)
	s.confide(1)
	w.must(home.holds(counts{})())
	return s, partner
}

func TestANoticeIsGivenAgainWhenWhatEndedItIsRecalled(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner := w.pair(3)
		s := newEarlyStory(home, 1)
		for i, thing := range []string{"road/1", "road/2"} {
			s.say(s.desk, client.Observation{Seq: uint64(i + 1), Thing: thing, Attribute: "status", Value: client.Text("open")})
		}
		s.exchange(partner)
		w.cut(home, partner, memnet.Reset)
		s.confide(1)
		time.Sleep(90 * time.Second)
		s.say(s.desk, s.citing(11, "road/1", 1))
		s.say(s.desk, s.citing(12, "road/2", 1))
		time.Sleep(time.Second)
		aged := s.citing(13, "road/2", 2)
		aged.Age = 60
		s.say(s.desk, s.citing(10, "road/1", 2))
		s.say(s.desk, aged)
		time.Sleep(time.Minute)
		s.confide(2)
		w.cut(home, partner, memnet.Whole)
		isNotice := func(in client.Input) bool { return in.Doubt && in.Role != "replaced" }
		for range 2 {
			s.exchange(partner)
			for _, thing := range []string{"road/1", "road/2"} {
				if f := partner.fact(thing); f.Clear || f.Rank == 0 || f.Value != client.Text("open") || !slices.ContainsFunc(f.Inputs, isNotice) {
					w.Errorf("the partner shows %+v", f)
				}
			}
			time.Sleep(time.Minute)
		}
		s.say(s.desk, client.Observation{Seq: 14, Thing: "road/2", Attribute: "status", Value: client.Text("open")})
		time.Sleep(time.Minute)
		if f := partner.fact("road/2"); !f.Clear {
			w.Errorf("after a new all-clear, the partner shows %+v", f)
		}
	})
}

func TestAReinstatementIsAChangeAndLeavesThePastAlone(t *testing.T) {
	inWorld(t, func(w *world) {
		s, partner := w.recalledThoughCrossed()
		home := s.home
		home.ruleAs("chief", "road/1", "open")
		time.Sleep(time.Minute)
		before, cursor := home.now(), ""
		follow := func() (facts []answer.Summary) {
			for more := true; more; {
				page, err := home.api().Changes(w.Context(), client.Cursor(cursor))
				w.must(err)
				facts, cursor, more = append(facts, page.Facts...), page.Cursor, page.More
			}
			return facts
		}
		follow()
		time.Sleep(time.Minute)
		w.cut(home, partner, memnet.Whole)
		w.await(time.Minute, home.holds(counts{home.name: 1}))
		time.Sleep(time.Minute)
		home.halt()
		home.start()
		w.await(time.Minute, home.allReady)
		time.Sleep(20 * time.Second)
		isClosed := func(f answer.Summary) bool { return f.Thing == "road/1" && f.Hazard }
		if now, told := home.fact("road/1"), follow(); !isClosed(now.Summary) || !slices.ContainsFunc(told, isClosed) {
			w.Errorf("the road is %+v, and a follower is told of %+v", now.Summary, told)
		}
		if then := home.knewAt(before, "road/1"); then.Value != client.Text("open") {
			w.Errorf("for a time at which the road was open, the past gives %+v", then.Summary)
		}
	})
}

func TestAWithdrawalFollowsItsReinstatedClosure(t *testing.T) {
	inWorld(t, func(w *world) {
		s, partner := w.recalledThoughCrossed()
		s.say(s.desk, client.Observation{Seq: 2, Thing: "road/1", Attribute: "status", Withdrawn: true})
		w.cut(s.home, partner, memnet.Whole)
		w.await(2*time.Minute, func() error {
			if f := partner.fact("road/1"); f.Hazard {
				return fmt.Errorf("the partner shows %+v", f.Summary)
			}
			return nil
		})
	})
}

func TestAReinstatementAfterALongCutRaisesTheAlarm(t *testing.T) {
	inWorld(t, func(w *world) {
		s, partner := w.recalledThoughCrossed()
		w.leap(2 * time.Hour)
		w.must(s.home.raised("secret_exposed", false)())
		w.cut(s.home, partner, memnet.Whole)
		time.Sleep(2 * time.Minute)
		w.must(s.home.raised("secret_exposed", true)())
	})
}

func TestAReportThatARulingWeighsIsNotRecalled(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner := w.pair(3)
		s := newEarlyStory(home, 1)
		w.cut(home, partner, memnet.Reset)
		s.say(s.desk, s.citing(1, "road/1", 1))
		home.ruleAs("chief", "road/1", "open")
		time.Sleep(time.Minute)
		before := home.now()
		time.Sleep(time.Minute)
		s.confide(1)
		w.await(30*time.Second, home.raised("secret_exposed", true))
		if now, then := home.fact("road/1"), home.knewAt(before, "road/1"); now.Hazard || then.Hazard {
			w.Errorf("the ruling is reopened: %+v, and in the past %+v", now.Summary, then.Summary)
		}
	})
}

func TestWhatCitesTheReceiptOfARecalledReportStaysAtHome(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner := w.pair(3)
		s := newEarlyStory(home, 1)
		w.cut(home, partner, memnet.Reset)
		id := s.say(s.desk, s.citing(1, "road/1", 1)).ID
		followUp := func(seq uint64, thing string) {
			o := closureOf(seq, thing, nil)
			o.Note = fmt.Sprintf("as in %s", id)
			s.say(s.desk, o)
		}
		followUp(2, "road/1")
		s.confide(1)
		followUp(3, "road/1")
		followUp(4, "road/2")
		home.halt()
		home.start()
		w.await(time.Minute, home.allReady)
		time.Sleep(20 * time.Second)
		followUp(5, "road/3")
		w.must(errors.Join(home.holds(counts{})(), home.shows("road/3")()))
	})
}
