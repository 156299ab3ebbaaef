package mapping

import (
	"testing"

	"github.com/paulmach/orb"

	"example.org/entente/internal/format/crs"
)

func TestCentreOfABox(t *testing.T) {
	for box, want := range map[string]orb.Point{
		"-82, 27, -81, 28":        {-81.5, 27.5},
		"100, 0, -100, 105, 1, 0": {102.5, 0.5},
		"177, -20, -178, -16":     {179.5, -18},
		"179, -20, -177, -16":     {-179, -18},
		"-81, 27, -82, 28":        {},
		"-82, 28, -81, 27":        {},
		"500, 27, 600, 28":        {},
		"-82, 27, -81":            {},
	} {
		if got, err := centre(box, crs.System{}); got != want || (err == nil) != (want != orb.Point{}) {
			t.Errorf("%s: got %v, %v; want %v", box, got, err, want)
		}
	}
}
