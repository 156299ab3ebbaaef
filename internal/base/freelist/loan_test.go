package freelist

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"weak"
)

func TestLoansAreZeroAndShareNothing(t *testing.T) {
	var l Lender[int]
	random, held := rand.New(rand.NewPCG(1, 2)), map[int]*Loan[int]{}
	for step := range 5000 {
		holder := 1 + random.IntN(20)
		if loan := held[holder]; loan != nil && slices.ContainsFunc(loan.Slice, func(v int) bool { return v != holder }) {
			t.Fatalf("step %d: another wrote to a loan", step)
		} else if loan != nil {
			loan.Return()
		}
		if random.IntN(500) == 0 {
			runtime.GC()
		}
		n := random.IntN(600)
		loan := l.Lend(n)
		if held[holder] = loan; !slices.Equal(loan.Slice, make([]int, n)) {
			t.Fatalf("step %d: a loan of %d is %v", step, n, loan.Slice)
		}
		for i := range loan.Slice {
			loan.Slice[i] = holder
		}
	}
}

func TestAReturnedLoanIsCollected(t *testing.T) {
	var l Lender[int]
	loan := l.Lend(1000)
	gone := weak.Make(&loan.Slice[0])
	loan.Return()
	if runtime.GC(); gone.Value() != nil {
		t.Error("the lender kept it")
	}
	runtime.KeepAlive(&l)
}
