package record

import (
	"math/rand/v2"
	"strings"
	"testing"

	"golang.org/x/text/unicode/norm"
)

func TestInertCharactersStayAsTheyAreInAnyCompany(t *testing.T) {
	t.Parallel()
	var all, joining []rune
	for r := range rune(1 << 16) {
		if s := string(r); isInert(s) {
			if all = append(all, r); !norm.NFKC.PropertiesString(s).BoundaryAfter() || r < 0x530 {
				joining = append(joining, r)
			}
		}
	}
	if !isInert("road/山川市おおた町12") || isInert("Road") || isInert("\xff") || isInert("e\u0301") {
		t.Error("the usual names are not told apart")
	}
	r := rand.New(rand.NewPCG(1, 2))
	for i := range 2 * len(all) {
		var b strings.Builder
		for range 1 + r.IntN(3) {
			b.WriteRune(joining[r.IntN(len(joining))])
			b.WriteRune(all[(i+r.IntN(2))%len(all)])
		}
		if s := b.String(); foldID(s) != s || FoldName(FoldKind(s)) != s || norm.NFC.String(s) != s {
			t.Fatalf("%+q is not its own folded form", s)
		}
	}
}
