package store_test

import (
	"testing"

	"example.org/entente/internal/testkit/knownissue"
)

func TestTheFeedOfAlertsTakesAnUnlistedValueForNoHazard(t *testing.T) {
	inWorld(t, func(w *world) {
		a, _ := w.pair(1)
		f := alertFollower{network: a, cursors: map[string]string{}}
		a.save(a.report("crew", 2, "bridge/1", "closed"), a.report("crew", 2, "bridge/2", "open"))
		f.check("at first")
		a.save(a.report("crew", 2, "bridge/1", "collapsed"), a.report("crew", 2, "bridge/2", "collapsed"))
		began, cleared := f.poll("hazard"), f.poll("cleared")
		knownissue.Shows(w.T, "feed-clears-an-unlisted-value", len(began) == 0 && len(cleared) == 1, "of two collapsed bridges, %d began and %d cleared", len(began), len(cleared))
	})
}
