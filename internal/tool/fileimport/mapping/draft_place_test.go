package mapping_test

import (
	"strings"
	"testing"

	"example.org/entente/internal/tool/fileimport/mapping"
)

func TestADraftRemarksOnACoordinateThatItOnlyGuesses(t *testing.T) {
	for file, want := range map[string]string{
		"id,county_long,latitude,longitude\nR1,Kent County,60.1,10.1\n": "longitude = \"longitude\"\n",
		"id,how_long,lat,lon\nR1,3,60.1,10.1\n":                         "longitude = \"lon\"\n",
		"id,how_long,site_lat,site_lon\nR1,3,60.1,10.1\n":               "longitude = \"how_long\" #",
	} {
		if draft, err := mapping.Draft("roads.csv", []byte(file)); err != nil || !strings.Contains(draft, want) {
			t.Errorf("%q gives %s, %v", file, draft, err)
		}
	}
}
