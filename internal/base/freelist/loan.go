package freelist

import (
	"math/bits"
	"sync"
	"weak"
)

// A Lender lends slices of any length. It keeps none through a collection, so what is not on loan
// takes no share of a budget. It is safe for concurrent use, and its zero value is empty.
type Lender[T any] struct {
	mu    sync.Mutex
	spare map[int][]weak.Pointer[Loan[T]] // by capacity
}

// A Loan is a slice of zero values.
type Loan[T any] struct {
	Slice []T
	from  *Lender[T]
}

// Lend returns a slice of length n. One that is never returned is only collected.
func (l *Lender[T]) Lend(n int) *Loan[T] {
	const worthKeeping = 64
	if n < worthKeeping {
		return &Loan[T]{Slice: make([]T, n)}
	}
	step := 1 << (bits.Len(uint(n)) - 2)
	capacity := (n + step - 1) / step * step
	for spare, found := l.pop(capacity); found; spare, found = l.pop(capacity) {
		if loan := spare.Value(); loan != nil {
			loan.Slice = loan.Slice[:n]
			return loan
		}
	}
	return &Loan[T]{make([]T, n, capacity), l}
}

func (l *Lender[T]) pop(capacity int) (last weak.Pointer[Loan[T]], _ bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := l.spare[capacity]
	if len(all) > 0 {
		last, l.spare[capacity] = all[len(all)-1], all[:len(all)-1]
	}
	return last, len(all) > 0
}

// Return ends a loan. It zeroes even a short slice, so that small tests show a use that comes too late.
func (loan *Loan[T]) Return() {
	if clear(loan.Slice); loan.from == nil {
		return
	}
	l, spare := loan.from, weak.Make(loan)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.spare == nil {
		l.spare = map[int][]weak.Pointer[Loan[T]]{}
	}
	l.spare[cap(loan.Slice)] = append(l.spare[cap(loan.Slice)], spare)
}
