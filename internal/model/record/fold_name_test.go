package record_test

import (
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/knownissue"
)

func TestNamesFoldAlikeInEveryAlphabetsCapitals(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{
		{"bridge/Kızılırmak", "bridge/KIZILIRMAK"}, {"bridge/izmit", "bridge/İzmit"}, {"bridge/Ρίο", "bridge/ΡΙΟ"},
		{"road/a\u034f1", "road/a1\u3164"}, {"road/a\u20151", "road/a\u30fc1"}, {"road/o\u00b4hare", "road/o'hare"}, {"road/e\u034f\u0301", "road/é"},
	} {
		if a, b := record.FoldThing(pair[0]), record.FoldThing(pair[1]); a != b || record.IsOdd(a) {
			t.Errorf("%+q fold to %+q and %+q", pair, a, b)
		}
	}
}

func TestKindsFoldAlikeInTurkishCapitals(t *testing.T) {
	t.Parallel()
	small, capitals := record.FoldThing("sığınak/1"), record.FoldThing("SIĞINAK/1")
	knownissue.Shows(t, "kind-in-turkish-capitals-makes-no-twin", small != capitals, "%q and %q", small, capitals)
}
