package crosswalk_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/tool/crosswalk"
)

func TestAFileThatPairsOneIDWithSeveralIsTakenAsItsLoaderMeans(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ pairs, means, want string }{
		{"r-1 2-r x-y", "", "asks asks x=y"},
		{"r-1 r-1 1-r", "", "r=1 r=1 1=r"},
		{"a-b b-c c-a", "", "a=b b=c c=a"},
		{"r-1 2-r x-y", crosswalk.MeansParts, "1<r 2<r x=y"},
		{"r-1 r-2 q-2 q-3", crosswalk.MeansParts, "1<r bad bad 3<q"},
		{"r-1 2-r x-y", crosswalk.MeansSame, "r=1 2=r x=y 1=2"},
	} {
		var rows []crosswalk.Row
		for pair := range strings.FieldsSeq(c.pairs) {
			rows = append(rows, crosswalk.Row{Pair: strings.Split(pair, "-")})
		}
		var got []string
		for _, row := range crosswalk.Resolve(rows, c.means) {
			switch {
			case row.Err != nil && strings.Contains(row.Err.Error(), "?"):
				got = append(got, "asks")
			case row.Err != nil:
				got = append(got, "bad")
			case row.Part:
				got = append(got, strings.Join(row.Pair, "<"))
			default:
				got = append(got, strings.Join(row.Pair, "="))
			}
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s, meaning %q, gives %v", c.pairs, c.means, got)
		}
	}
}

func TestAFileMayNameWholes(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]string{
		"thing,part_of\n1,R\n2,\n":                        "2 [b/1 b/R] part, 3 bad",
		"part_of,same_as,thing\nR,,1\n,T,2\nR,T,3\n,,4\n": "2 [b/1 b/R] part, 3 [b/2 b/T], 4 bad, 5 bad",
	} {
		if got := read(t, text, crosswalk.Layout{Kind: "b"}); got != want {
			t.Errorf("%q gives %s, want %s", text, got, want)
		}
	}
}

func TestThingsThatLieAlongALargerOneAreSuggestedAsItsParts(t *testing.T) {
	t.Parallel()
	thing := func(id, network string, from, to, lat float64) crosswalk.Thing {
		one := crosswalk.Thing{ID: id, At: answer.Point{Lon: (from + to) / 2, Lat: lat}, Networks: []string{network}}
		if from != to {
			one.Shape = geometry.PlaceOf(fmt.Sprintf(`{"type":"LineString","coordinates":[[%g,%g],[%g,%g]]}`, from, lat, to, lat)).Shape
		}
		return one
	}
	var file bytes.Buffer
	if err := crosswalk.Write(&file, crosswalk.Suggest([]crosswalk.Thing{
		thing("road/mill", "n", 10, 10.03, 60), thing("road/1", "t", 10, 10.01, 60.0001), thing("road/2", "t", 10.01, 10.02, 60), // the second has the road's middle
		thing("road/3", "t", 10.02, 10.04, 60), thing("road/4", "t", 10, 10.01, 60.002), thing("line/5", "t", 10, 10.01, 60),
		thing("road/a", "n", 20, 20.01, 0), thing("road/b", "t", 20, 20.01, 0),
		thing("road/c", "n", 30, 30.01, 0), thing("road/d", "t", 30.005, 30.005, 0),
		thing("road/e", "n", 40, 40.01, 0), thing("road/f", "t", 40.001, 40.001, 0), thing("road/g", "t", 40.005, 40.005, 0),
	}, 50)); err != nil {
		t.Fatal(err)
	}
	const want = "2 [road/a road/b], 3 [road/c road/d], 4 [road/1 road/mill] part, 5 [road/2 road/mill] part, 6 [road/f road/e] part, 7 [road/g road/e] part"
	if got := read(t, file.String(), crosswalk.Layout{}); got != want {
		t.Errorf("it suggests %s", got)
	}
}
