package record

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestASummerGivesEachRecordsOwnSum(t *testing.T) {
	var s Summer
	random := rand.New(rand.NewPCG(1, 1))
	for size := 200; size >= 0; size-- {
		fact := make([]Record, 1+size%19)
		var want Sum
		for i := range fact {
			fact[i] = Record{
				Thing: strings.Repeat("t", size), Attribute: "status", Teller: Intern("a", "s", "b", "x", "l"), Seq: uint64(i),
				Value: TextValue(strings.Repeat("v", (size+9*i)%70)), Extra: []*Extra{nil, nil, {Note: "!"}}[i%3],
			}
			if r := &fact[i]; size%2 == 0 {
				r.Value = Value{Text: strings.Repeat("wx", 20)[:random.IntN(40)], Mant: -random.Int64(), Exp: int16(random.Int()), Kind: Kind(random.Int())}
				r.Stamp = Stamp{Era: Era(random.Uint64()), Earliest: int32(random.Uint32()), Latest: int32(random.Uint32())}
				r.Seq, r.ObservedAt, r.Confidence, r.HomeOnly, r.Extra = random.Uint64(), random.Int64(), uint8(random.Int()), i%2 == 0, nil
			}
			want = want.Plus(fact[i].Sum())
		}
		if each, total := s.Sums(fact); total != want || each[len(fact)-1] != fact[len(fact)-1].Sum() {
			t.Fatalf("with a name of %d bytes the total is %s, not %s", size, total, want)
		}
	}
}
