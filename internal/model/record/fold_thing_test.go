package record_test

import (
	"testing"

	"example.org/entente/internal/model/record"
)

func TestTypesetMarksFoldToPlainOnes(t *testing.T) {
	for _, name := range []string{"road/o\u2019neil-7", "road/o'neil\u20117", "Road/O\u2018Neil\u20137"} {
		if got := record.FoldThing(name); got != "road/o'neil-7" {
			t.Errorf("%q folds to %q", name, got)
		}
	}
}
