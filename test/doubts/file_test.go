package doubts_test

import (
	"testing"

	"entente/internal/lab/labtest"
)

// The label is there with no home-only report too, or it would give one away.
func TestAFileForAPartnerSaysWhatItMayLack(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale"), t}
	s.Reporter("norvale", "crew", "Roads").Say(placed("bridge/1", "open"))
	for _, w := range ways {
		if w.route == "/v1/export" && w.shows != labels {
			if got := s.read(w, "", ""); got.says("omits") != (w.shows == shareable) {
				t.Errorf("%s gives %s", w.query, got.text)
			}
		}
	}
}
