package doubts_test

import (
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestAnEarlierTimeGivesWhatWasShownThen(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale"), t}
	s.Reporter("norvale", "crew", "Roads").Say(placed("bridge/1", "open"))
	operator := s.Operator("norvale")
	then, err := operator.Fact(t.Context(), "bridge/1", "status")
	s.must(err)
	var earlier client.ReadOption
	labtest.Await(t, "a checkpoint", func() bool {
		links, err := operator.Links(t.Context())
		if err != nil || links.Now == nil {
			return false
		}
		earlier = client.KnownAt(links.Now.Add(-time.Second))
		_, err = operator.Fact(t.Context(), "bridge/1", "status", earlier)
		return err == nil
	})
	s.must(operator.Revoke(t.Context(), "crew"))
	time.Sleep(2 * time.Second) // for the revocation to be noted
	replayed, err := operator.Fact(t.Context(), "bridge/1", "status", earlier)
	s.must(err)
	if replayed.State() != then.State() {
		t.Errorf("it was %+v, and is replayed as %+v", then.State(), replayed.State())
	}
}

func TestAMemberThatIsReachedByRelayIsShownAsRelayed(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale", "tessaly", "ormond"), t}
	s.Settle()
	s.Do("cut", "ormond", "norvale")
	s.Reporter("ormond", "crew", "Roads").Say(placed("bridge/1", "closed"))
	labtest.Await(t, "the closure to be relayed, and shown so", func() bool {
		f, err := s.Operator("norvale").Fact(t.Context(), "bridge/1", "status")
		return err == nil && f.Imports["ormond"].Relayed
	})
	if r := s.read(way{route: "/v1/export"}, "", ""); !strings.Contains(r.text, "link down but relayed") {
		t.Errorf("an export has %s", r.text)
	}
}
