package fleet

import (
	"context"
	"fmt"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/timeline"
)

// A crossingNetwork gains a crossing just before some of its calls. Its policy version is the number that it has.
type crossingNetwork struct {
	evidence timeline.Evidence
	calls    int
	crosses  map[int]bool
}

func (n *crossingNetwork) call() {
	if n.calls++; n.crosses[n.calls] {
		at := int64(n.calls) * 1000
		n.evidence.Crossings = append(n.evidence.Crossings, timeline.Crossing{
			A: timeline.EraKey{Network: "a", Era: 1}, B: timeline.EraKey{Network: fmt.Sprint("b", n.calls), Era: 1}, Sent: at, Back: at + 10, Earliest: at, Latest: at + 10,
		})
	}
}

func (n *crossingNetwork) Fact(context.Context, string, string, ...client.ReadOption) (*answer.Fact, error) {
	n.call()
	var fact answer.Fact
	fact.PolicyVersion = fmt.Sprint(len(n.evidence.Crossings))
	return &fact, nil
}

func (n *crossingNetwork) Crossings(context.Context) (*timeline.Evidence, error) {
	n.call()
	return new(n.evidence), nil
}

func TestEachVerdictIsJudgedUnderTheOrderThatItWasGivenUnder(t *testing.T) {
	t.Parallel()
	for first := 1; first < 12; first++ {
		for second := first; second < 12; second++ {
			var known models
			network := &crossingNetwork{crosses: map[int]bool{first: true, second: true}}
			for range 10 {
				fact, err := known.ask(t.Context(), network, "bridge/1", "status")
				if err != nil {
					t.Fatal(err)
				}
				var had int
				if _, err := fmt.Sscan(fact.PolicyVersion, &had); err != nil {
					t.Fatal(err)
				}
				want := timeline.NewOrder(timeline.Evidence{Crossings: network.evidence.Crossings[:had]})
				if known.under(fact.PolicyVersion).Order.(Order).Of.Digest() != want.Digest() {
					t.Fatalf("with crossings at calls %d and %d, version %d has another order", first, second, had)
				}
			}
		}
	}
}
