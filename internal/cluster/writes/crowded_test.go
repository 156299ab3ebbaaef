package writes

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestRecentBoundsEverySessionsNumbersInAFixedMemory(t *testing.T) {
	const most = 1000
	random, r, highest := rand.New(rand.NewPCG(1, 2)), NewRecent(most, most), map[uint64]uint32{}
	for range 20 * most {
		session, seq := random.Uint64N(5*most), []uint32{0, random.Uint32N(100), math.MaxUint32}[random.IntN(201)/100]
		r.Raise(session, seq)
		highest[session] = max(highest[session], seq)
	}
	doubted := 0
	for session, seq := range highest {
		if !r.mayHaveForgotten(session, seq) {
			t.Fatalf("number %d of session %d is taken for new", seq, session)
		}
		if r.mayHaveForgotten(session, 100) {
			doubted++
		}
	}
	if len(r.highest) > most || doubted > len(highest)/10 {
		t.Errorf("it keeps %d sessions, and doubts a new number of %d", len(r.highest), doubted)
	}
}
