package record

import "example.org/entente/internal/base/freelist"

// A Room gives n zero records.
type Room func(n int) []Record

// Make is the Room of records that are kept.
func Make(n int) []Record { return make([]Record, n) }

var lender freelist.Lender[Record]

// Scratch is room for records that are only passing through, which is most of what a busy store would allocate.
// Their strings and Extras do not lie in it. The zero value is empty.
type Scratch struct{ loans []*freelist.Loan[Record] }

// Take is a Room, until Release.
func (s *Scratch) Take(n int) []Record {
	loan := lender.Lend(n)
	s.loans = append(s.loans, loan)
	return loan.Slice[:n:n]
}

// Release empties the scratch, and zeroes what was taken.
func (s *Scratch) Release() {
	for _, loan := range s.loans {
		loan.Return()
	}
	s.loans = nil
}
