package ingest

import (
	"math/rand/v2"
	"testing"

	"example.org/entente/internal/model/frontier"
)

func TestAPileIsSeldomCountedAndNeverMissed(t *testing.T) {
	const allowed, asks = 400_000, 1000
	for seed, share := range []float64{0, 0.01, 0.3, 1} {
		r := rand.New(rand.NewPCG(uint64(seed), 0))
		var h headrooms
		var span frontier.Span
		surplus, counted := map[string]int64{}, 0
		for range asks {
			records := 1 + r.IntN(8000)
			span.Range.To += uint64(records)
			surplus[[]string{"loud", "loud", "other"}[r.IntN(3)]] += int64(share * float64(records))
			held, got := frontier.Frontier(nil).Plus(span), Pile{}
			if !h.suffice(pileAsk{}, held) {
				got, counted = h.note(pileAsk{}, held, surplus, allowed), counted+1
			}
			if want := surplus["loud"] >= allowed-surplus["loud"]-surplus["other"]; got.Full("loud") != want {
				t.Fatalf("with %v, full is not %v", surplus, want)
			}
		}
		if share <= 0.01 && counted > asks/15 {
			t.Errorf("a fact with a surplus of %v was read %d times", share, counted)
		}
	}
}
