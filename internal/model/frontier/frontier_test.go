package frontier

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRangesAgreeWithABitmap(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		var rs Ranges
		var model [64]bool
		for range 12 {
			from := r.Uint64N(56)
			change, add := Range{From: from, To: from + 1 + r.Uint64N(8)}, r.IntN(3) > 0
			if rs = rs.Minus(change); add {
				rs = rs.Plus(change)
			}
			for i := change.From; i < change.To; i++ {
				model[i] = add
			}
		}
		for i, held := range model {
			if lacks := len(rs.Lacks(Range{From: uint64(i), To: uint64(i + 1)})) > 0; lacks == held {
				t.Fatalf("%v is wrong at %d", rs, i)
			}
		}
		for i := 1; i < len(rs); i++ {
			if rs[i-1].To >= rs[i].From {
				t.Fatalf("%v has ranges that touch", rs)
			}
		}
	}
}

func history(lives int) (f Frontier) {
	for life := lives; life > 0; life-- {
		for _, lane := range []Lane{Urgent, Bulk} {
			f = append(f, NewEntry(Log{Origin: "a", Life: Life(life), Lane: lane}, Ranges{{To: 100}}))
		}
	}
	return f
}

func TestBeyondOffersAllThatIsLacking(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	spoil := func(f Frontier) Frontier {
		for range r.IntN(4) {
			if i := r.IntN(len(f)); r.IntN(2) == 0 {
				f = slices.Delete(f, i, i+1)
			} else {
				f[i] = NewEntry(f[i].Log, Ranges{{To: 1 + r.Uint64N(200)}})
			}
		}
		return f
	}
	for range 2000 {
		ours, theirs := spoil(history(2+r.IntN(20))), spoil(history(2+r.IntN(20)))
		offers := ours.Beyond(theirs.Summary())
		for _, lacking := range ours.Minus(theirs) {
			if !slices.ContainsFunc(offers, func(o Span) bool { return o.Log == lacking.Log && o.Range.Contains(lacking.Range) }) {
				t.Fatalf("%s is lacking but not offered", lacking)
			}
		}
		if same := ours.Beyond(ours.Summary()); len(same) > 0 {
			t.Fatalf("equal frontiers differ by %v", same)
		}
	}
}

func TestYearsOfRestartsCostLittleToCompare(t *testing.T) {
	theirs := history(1000).Summary()
	if offers := history(1001).Beyond(theirs); len(theirs) > 10*bucketSize || len(offers) > 4 {
		t.Fatalf("1,000 lives take a summary of %d bytes and %d offers", len(theirs), len(offers))
	}
}
