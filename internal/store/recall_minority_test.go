package store_test

import (
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memnet"
)

// One replica of five stores is away during a recall, and returns once the other two have died.
func TestAReplicaWithNoMajoritySendsNothingThatWasRecalled(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner := w.pair(5)
		s := newEarlyStory(home, 1)
		s.exchange(partner)
		w.cut(home, partner, memnet.Reset)
		s.say(s.desk, s.citing(1, "road/1", 1))
		replicas := home.replicasOf("road/1")
		time.Sleep(10 * time.Second)
		_, err := home.at(replicas[2]).Status(w.Context())
		w.must(err)
		home.isolate(replicas[2], memnet.Reset)
		time.Sleep(15 * time.Second)
		s.confide(1)
		if f, err := home.at(replicas[0]).Fact(w.Context(), "road/1", "status"); err != nil || !f.HomeOnly {
			w.Fatalf("the report is not recalled: %+v, %v", f, err)
		}
		home.kill(replicas[0].name, replicas[1].name)
		home.isolate(replicas[2], memnet.Whole)
		w.cut(home, partner, memnet.Whole)
		time.Sleep(2 * time.Minute)
		knownissue.Shows(w.T, "replica-with-no-majority-undoes-a-recall", strings.Contains(partner.shareableNotes(), "early report"), "the partner has the recalled report")
	})
}
