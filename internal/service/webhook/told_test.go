package webhook

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/service/query"
)

func queueOf(n int) []query.OpenCase {
	rng, queue := rand.New(rand.NewPCG(1, 1)), make([]query.OpenCase, n)
	for i := range queue {
		queue[i] = query.OpenCase{ID: answer.CaseID(rng.Uint64()), Rank: 8001}
	}
	return queue
}

// news is a whole look.
func (t told) news(queue []query.OpenCase) news {
	l := t.look(0)
	l.take(queue)
	return l.end()
}

func (t told) tell(queue []query.OpenCase) news {
	n := t.news(queue)
	t.lower(pack(n.falls))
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

func TestACaseThatFallsAndRisesIsRaisedAgain(t *testing.T) {
	known, queue := told{}, queueOf(1)
	for i, rank := range []int{14_041, 2041, 14_041} {
		queue[0].Rank = rank
		if n := known.tell(queue); n.raised != 1-i%2 || len(n.changes) != n.raised {
			t.Errorf("at step %d, rank %d raised %d", i, rank, n.raised)
		}
	}
}

func TestACaseIsNamedOnceItIsNoLongerWithheld(t *testing.T) {
	known, queue := told{}, queueOf(1)
	for _, rank := range []int{8001, 12_001} { // the second time it has been named before
		queue[0].Rank, queue[0].Withheld = rank, true
		if n, again := known.tell(queue), known.tell(queue); n.withheld != 1 || again.raised != 0 {
			t.Errorf("withheld at rank %d: %+v, and then %+v", rank, n, again)
		}
		queue[0].Withheld = false
		if n, again := known.tell(queue), known.tell(queue); !n.describe[queue[0].ID] || again.raised != 0 {
			t.Errorf("no longer withheld at rank %d: %+v, and then %+v", rank, n, again)
		}
	}
}

func TestACaseThatFlapsWhileAMessageIsComposedIsStillNews(t *testing.T) {
	fact := answer.Summary{Key: answer.Key{Thing: "bridge/7", Attribute: "status"}, Rank: 2041}
	queue := []query.OpenCase{{ID: fact.CaseID(), Rank: 14_041}}
	for _, found := range [][]answer.Summary{nil, {fact}} {
		known := told{}
		n := known.news(queue)
		n.describedAs(found)
		if known.apply(pack(n.changes)); n.raised != len(found) || !known.tell(queue).describe[fact.CaseID()] {
			t.Errorf("after it was found as %v, and raised %d times, it is no news", found, n.raised)
		}
	}
}

func BenchmarkNoNews(b *testing.B) {
	known, queue := told{}, queueOf(250_000)
	known.tell(queue)
	for b.Loop() {
		known.news(queue)
	}
}

// Cases come, go, move and are withheld at random, and a sender may die before or after its message arrives.
func TestAReceiverEndsEqualToTheQueue(t *testing.T) {
	for seed := range uint64(2000) {
		rng, known, tickets := rand.New(rand.NewPCG(seed, 1)), told{}, map[string]standing{}
		var queue []query.OpenCase
		send := func(arrives, recorded bool) {
			n := known.news(queue)
			known.lower(pack(n.falls))
			known.apply(pack(known.doubts(n.changes)))
			for _, c := range queue {
				if arrives && n.describe[c.ID] {
					tickets[c.ID.String()] = tierOf(c.Rank)
				}
			}
			maps.DeleteFunc(tickets, func(id string, _ standing) bool { return arrives && slices.Contains(n.closedIDs, id) })
			if arrives && recorded {
				known.apply(pack(n.changes))
			}
		}
		for range 12 {
			queue = slices.DeleteFunc(queueOf(4), func(query.OpenCase) bool { return rng.IntN(3) == 0 })
			for i := range queue {
				queue[i].Rank, queue[i].Withheld = 2001+6000*rng.IntN(3), rng.IntN(3) == 0
			}
			send(rng.IntN(4) > 0, rng.IntN(4) > 0)
		}
		send(true, true)
		for _, c := range queue {
			if held := tickets[c.ID.String()]; !c.Withheld && held < tierOf(c.Rank) {
				t.Fatalf("seed %d: a case of rank %d is held at tier %d", seed, c.Rank, held)
			}
			delete(tickets, c.ID.String())
		}
		if len(tickets) > 0 {
			t.Fatalf("seed %d: %v have left the queue", seed, tickets)
		}
	}
}

func TestACaseThatGoesWhileAMessageIsComposedIsNotCountedAsOpen(t *testing.T) {
	n := told{}.news([]query.OpenCase{{ID: 1, Rank: 1}})
	if n.describedAs(nil); n.open != 0 {
		t.Errorf("%d are open, and no later message would correct that", n.open)
	}
}
