package doubts_test

import (
	"net/http"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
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

func TestAFileForNobodyInParticularLacksNoClosure(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale"), t}
	secret := placed("bridge/1", "closed")
	secret.HomeOnly = true
	s.Reporter("norvale", "crew", "Roads").Say(secret, placed("bridge/2", "open"))
	for query, want := range map[string]int{
		"": http.StatusConflict, "format=geojson&value=closed": http.StatusConflict, "value=open": http.StatusOK,
		"shareable=true": http.StatusOK, "home_only=true": http.StatusOK, "shareable=true&home_only=true": http.StatusBadRequest,
	} {
		if got := s.read(way{route: "/v1/export", query: query}, "", ""); got.status != want {
			t.Errorf("%q gives %d, want %d: %s", query, got.status, want, got.text)
		}
	}
}
