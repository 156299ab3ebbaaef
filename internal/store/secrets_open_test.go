package store_test

import (
	"testing"

	"example.org/entente/internal/testkit/knownissue"
)

func TestARepeatThatItsSenderMarkedUnderAnEarlierReleaseIsNotOfferedForRelease(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		n.keptOnSuspicion("refuge/1", "crew") // those releases stored a marked repeat just so
		held, err := n.api().HeldBack(w.Context())
		w.must(err)
		knownissue.Shows(w.T, "old-marked-repeat-is-listed", len(held.Observations) > 0, "%d are listed", len(held.Observations))
	})
}
