package query_test

import (
	"strings"
	"testing"

	"github.com/paulmach/orb"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/areafile"
)

func TestAnAreaWhoseNameHasACommaIsListedBesideOthers(t *testing.T) {
	withNetwork(t, func(n *network) {
		areas := n.reader(0).Areas
		for _, name := range []string{"Ash", "Elm", "Elm, City of"} {
			box := orb.MultiPolygon{orb.Point{1, 1}.Bound().Pad(1).ToPolygon()}
			n.Check(areas.Load(n.Context(), []areafile.Area{{Area: answer.Area{Name: name}, Polygons: box}}, false))
		}
		for list, want := range map[string]string{"elm,city of, Ash": "Ash|Elm, City of", "Elm,Elm, City of": "Elm|Elm, City of", "Ash,Elm": "Ash|Elm"} {
			if got := strings.Join(must(areas.Select(n.Context(), list, false))(n).Names, "|"); got != want {
				n.Errorf("%q gives %q, want %q", list, got, want)
			}
		}
		if _, err := areas.Select(n.Context(), "Ash, City of", false); err == nil {
			n.Error("half a name was taken")
		}
	})
}
