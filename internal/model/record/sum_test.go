package record

import (
	"strings"
	"testing"
)

func TestASummerGivesEachRecordsOwnSum(t *testing.T) {
	var s Summer
	for size := 200; size >= 0; size-- {
		fact := make([]Record, 1+size%19)
		var want Sum
		for i := range fact {
			fact[i] = Record{
				Thing: strings.Repeat("t", size), Attribute: "status", Teller: Intern("a", "s", "b", "x", "l"), Seq: uint64(i),
				Value: TextValue(strings.Repeat("v", (size+9*i)%70)), Extra: []*Extra{nil, nil, {Note: "!"}}[i%3],
			}
			want = want.Plus(fact[i].Sum())
		}
		if each, total := s.Sums(fact); total != want || each[len(fact)-1] != fact[len(fact)-1].Sum() {
			t.Fatalf("with a name of %d bytes the total is %s, not %s", size, total, want)
		}
	}
}
