package doubts_test

import (
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestAnEarlierTreatyGivesWhatWasShownThen(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale"), t}
	s.Reporter("norvale", "crew", "Roads").Say(placed("bridge/1", "open"))
	operator := s.Operator("norvale")
	then, err := operator.Fact(t.Context(), "bridge/1", "status")
	s.must(err)
	terms, err := operator.Vocabulary(t.Context(), "")
	s.must(err)
	s.must(operator.Revoke(t.Context(), "crew"))
	replayed, err := operator.Fact(t.Context(), "bridge/1", "status", client.Under(terms.Digest))
	s.must(err)
	knownissue.Shows(t, "no-past-verdicts", replayed.Status != then.Status, "it was %s, and is replayed as %s", then.Status, replayed.Status)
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
