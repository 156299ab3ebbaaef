package verdict_test

import (
	"testing"

	"example.org/entente/internal/testkit/knownissue"
)

// An inspector closes a bridge. Its name is enrolled anew at a lower level, under which it reopens the bridge. Others of that level agree for months.
func TestAClosureStandsAgainOnceItsReopeningAtAnotherLevelHasLapsed(t *testing.T) {
	t.Parallel()
	closure, reopening := timed("inspector", 4, "closed", 1, nil), timed("inspector", 2, "open", 60, nil)
	reopening.Seq = closure.Seq + 1
	if v := decideAfter(t, 20, closure, reopening); v.Hazard || v.Rank > 0 {
		t.Errorf("after 20 days it is %s", gist(v))
	}
	v := decideAfter(t, 60, closure, reopening)
	if v.Hazard && v.Rank == 0 {
		t.Errorf("after 60 days it is %s, and in no queue", gist(v))
	}
	knownissue.Shows(t, "old-report-may-have-been-replaced", v.Hazard, "after 60 days it is %s", gist(v))
}

// An officer closes a bridge, and an inspector opens it. No store can tell that none of those who follow was the inspector.
func TestAnAnsweredClosureIsQueuedOnceMonthsOfLesserReportsHaveLapsed(t *testing.T) {
	t.Parallel()
	v := decideAfter(t, 60, timed("officer", 3, "closed", 1, nil), timed("inspector", 4, "open", 60, nil))
	knownissue.Shows(t, "old-report-may-have-been-replaced", v.Rank > 0, "after 60 days it is %s", gist(v))
}
