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
		if s := string(r); isInert(r) {
			if all = append(all, r); !norm.NFKC.PropertiesString(s).BoundaryAfter() || r < 0x530 {
				joining = append(joining, r)
			}
		}
	}
	for name, want := range map[string]bool{"road/TG-山川市おおた町12": true, "É": false, "\xff": false, "e\u0301": false} {
		if plain, _ := scanInert(name); plain != want {
			t.Errorf("%+q is inert: %t", name, plain)
		}
	}
	r := rand.New(rand.NewPCG(1, 2))
	for i := range 2 * len(all) {
		var b strings.Builder
		for range 1 + r.IntN(3) {
			b.WriteRune(joining[r.IntN(len(joining))])
			b.WriteString([]string{"", "", "I", "K", "S"}[r.IntN(5)])
			b.WriteRune(all[(i+r.IntN(2))%len(all)])
		}
		if s, lower := b.String(), strings.ToLower(b.String()); foldID(s) != lower || FoldName(FoldKind(s)) != lower || norm.NFC.String(s) != s {
			t.Fatalf("%+q is changed by more than its capitals", s)
		}
	}
}
