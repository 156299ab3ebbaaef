package fileimport_test

import (
	"strings"
	"testing"

	"example.org/entente/internal/tool/fileimport"
)

func TestARowCalledSumIsATotalOnlyIfItAddsUp(t *testing.T) {
	m := load(t, strings.NewReplacer("column = \"updated\"\n", "", "[location]\nlongitude = \"lon\"\nlatitude = \"lat\"\n", "").Replace(sheltersMapping))
	for row, want := range map[string]int{"SUM,140": 3, "Sum,12": 2} {
		if f := open(t, write(t, "a.csv", "id,free beds\nCUY,5\nSTA,7\n"+row+"\n"), fileimport.Options{Mapping: m, AsOf: fileimport.Now}); f.Rows != want {
			t.Errorf("with %s it has %d rows", row, f.Rows)
		}
	}
}
