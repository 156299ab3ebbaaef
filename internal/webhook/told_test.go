package webhook

import (
	"math/rand/v2"
	"slices"
	"testing"

	"entente/internal/answer"
	"entente/internal/query"
)

func queueOf(n int) []query.OpenCase {
	rng, queue := rand.New(rand.NewPCG(1, 1)), make([]query.OpenCase, n)
	for i := range queue {
		queue[i] = query.OpenCase{ID: answer.CaseID(rng.Uint64()), Rank: 8001}
	}
	return queue
}

func (t told) tell(queue []query.OpenCase) news {
	n := t.news(queue)
	t.apply(pack(n.changes))
	return n
}

func TestAMergeIsOneMessage(t *testing.T) {
	known, queue := told{}, queueOf(250_000)
	worst := &queue[123_456]
	worst.Rank = 14_051
	if n := known.tell(queue); n.raised != len(queue) || len(n.describe) != maxCases || !n.describe[worst.ID] {
		t.Fatalf("raised %d and described %d", n.raised, len(n.describe))
	}
	queue[7].Rank, worst.Rank = 8051, 8001
	if n := known.tell(queue); len(n.changes) != 0 {
		t.Fatalf("%d changes, though no case became more dangerous", len(n.changes))
	}
	queue[7].Rank = 12_001
	if n := known.tell(queue); n.raised != 1 || !n.describe[queue[7].ID] {
		t.Fatalf("a case that became a hazard raised %d", n.raised)
	}
}

func TestEveryNamedCaseIsClosedByName(t *testing.T) {
	known, queue, tickets := told{}, queueOf(5000), map[string]bool{}
	for end := 200; end <= len(queue); end += 200 {
		for id := range known.tell(queue[:end]).describe {
			tickets[id.String()] = true
		}
	}
	closed := 0
	for range 3 {
		n := known.tell(nil)
		for _, id := range n.closedIDs {
			delete(tickets, id)
		}
		if closed += n.closed; len(n.closedIDs) > maxClosed {
			t.Fatalf("one message lists %d", len(n.closedIDs))
		}
	}
	if len(tickets) != 0 || len(known) != 0 || closed != len(queue) {
		t.Errorf("%d tickets and %d cases are left, and %d were closed", len(tickets), len(known), closed)
	}
}

// The sender dies after it has posted, or just before, and the next knows only what it meant to say.
func TestAnUnconfirmedMessageLeavesNoCaseUntold(t *testing.T) {
	for _, open := range [][]query.OpenCase{queueOf(1), queueOf(3 * maxCases)} {
		for _, c := range []struct{ before, meant []query.OpenCase }{{nil, open}, {open, nil}} {
			known := told{}
			known.tell(c.before)
			meant := known.news(c.meant)
			known.apply(pack(known.doubts(meant.changes)))
			if again := known.news(c.meant); !slices.Equal(again.changes, meant.changes) {
				t.Errorf("with no change since, %d changes became %d others", len(meant.changes), len(again.changes))
			}
			back := known.tell(c.before)
			if back.raised != meant.closed || back.closed != meant.raised || len(back.closedIDs) != len(meant.describe) {
				t.Errorf("after %d were raised and %d closed and all changed back, %d are raised and %d closed, %d by name",
					meant.raised, meant.closed, back.raised, back.closed, len(back.closedIDs))
			}
			if n := known.news(c.before); len(n.changes) > 0 {
				t.Errorf("%d cases stay in doubt", len(n.changes))
			}
		}
	}
}

func TestAMessageThatMayHaveComeLateIsCorrected(t *testing.T) {
	known, queue := told{}, queueOf(2)
	known.tell(queue)
	late := known.news(nil)
	known.tell(queue[:1])
	known.apply(pack(known.doubts(known.contradicted(late.changes))))
	if n := known.tell(queue[:1]); n.raised != 1 || !n.describe[queue[0].ID] || n.closed != 0 {
		t.Errorf("after both cases were closed late, and one is open: %+v", n)
	}
}

func BenchmarkNoNews(b *testing.B) {
	known, queue := told{}, queueOf(250_000)
	known.tell(queue)
	for b.Loop() {
		known.news(queue)
	}
}
