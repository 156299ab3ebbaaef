package store_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/memnet"
)

// keptAfterALoss has the desk's all-clear of road/1 cross and be lost at home. In the cut, a store keeps the desk's closure at home.
func (w *world) keptAfterALoss() (home, partner *network, closed time.Time) {
	home, partner = w.pair(3)
	s := newEarlyStory(home, 1)
	s.confide(1)
	file := home.backup()
	s.say(s.desk, client.Observation{Seq: 1, Thing: "road/1", Attribute: "status", Value: client.Text("open")})
	s.exchange(partner)
	w.cut(home, partner, memnet.Reset)
	home.loseEveryDisk()
	home.refusesAsLost("may have lost")
	home.restore(file)
	time.Sleep(5 * time.Second)
	s.say(s.desk, s.citing(2, "road/1", 1))
	closed = home.now()
	time.Sleep(5 * time.Second)
	return home, partner, closed
}

func (n *network) isNotClearAfter(origin *network, closed time.Time) {
	n.Helper()
	f := n.fact("road/1")
	if asOf := f.Imports[origin.name].AsOf; f.Clear && asOf != nil && asOf.After(closed) {
		n.Fatalf("beside an import point that has passed the closure, %s shows %+v", n.name, f.Summary)
	}
}

func TestAfterALossAPartnerHasTheNoticeBeforeItsImportPointPassesAKeptClosure(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner, closed := w.keptAfterALoss()
		w.cut(home, partner, memnet.Whole)
		w.await(2*time.Minute, func() error {
			partner.isNotClearAfter(home, closed)
			return partner.imported(home, closed)()
		})
		partner.isNotClearAfter(home, closed)
	})
}

func TestARestoreOffersNothingBeforeItHasBroughtEveryRecall(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner := w.pair(3)
		s := newEarlyStory(home, 1)
		s.exchange(partner)
		w.cut(home, partner, memnet.Reset)
		s.say(s.desk, s.citing(1, "road/1", 1))
		s.say(s.desk, closureOf(2, "road/2", nil))
		first := home.backup()
		s.confide(1)
		last := home.backup()
		home.loseEveryDisk()
		home.refusesAsLost("may have lost")
		w.cut(home, partner, memnet.Whole)
		_, err := home.api().RestoreBase(w.Context(), bytes.NewReader(first))
		w.must(err)
		time.Sleep(time.Minute)
		home.restore(last)
		s.exchange(partner)
		if w.must(partner.shows("road/2")()); strings.Contains(partner.shareableNotes(), "early report") {
			w.Error("the partner has the recalled report")
		}
	})
}
