package record_test

import (
	"testing"

	"example.org/entente/internal/model/record"
)

func TestNamesFoldAlikeInEveryAlphabetsCapitals(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{
		{"bridge/Kızılırmak", "bridge/KIZILIRMAK"}, {"bridge/izmit", "bridge/İzmit"}, {"bridge/Ρίο", "bridge/ΡΙΟ"},
		{"sığınak/1", "SIĞINAK/1"}, {"istasyon/1", "İstasyon/1"}, {"γέφυρα/1", "ΓΕΦΥΡΑ/1"}, {"Ρίο", "ΡΙΟ"},
		{"road/a\u034f1", "road/a1\u3164"}, {"road/a\u20151", "road/a\u30fc1"}, {"road/o\u00b4hare", "road/o'hare"}, {"road/e\u034f\u0301", "road/é"},
	} {
		if a, b := record.FoldThing(pair[0]), record.FoldThing(pair[1]); a != b || record.IsOdd(a) {
			t.Errorf("%+q fold to %+q and %+q", pair, a, b)
		}
	}
}
