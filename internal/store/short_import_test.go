package store_test

import (
	"testing"
	"time"

	"example.org/entente/internal/platform/budget"
	"example.org/entente/internal/testkit/memnet"
)

const shortBudget = 2 << 30

// pairWithBudget boots two networks of one store, and returns the memory budget that only the first has.
func (w *world) pairWithBudget() (home, partner *network, memory *budget.Budget) {
	home, partner = w.found("norvale", 1), w.found("tessaly", 1)
	w.link(home, partner)
	w.boot()
	memory, err := budget.New(shortBudget)
	w.must(err)
	w.budget = memory
	home.restart(home.stores[0], asItIs)
	return home, partner, memory
}

// Memory is short for two seconds of every three, as when a merge keeps a store at its mark.
func TestAStoreThatIsOftenShortOfMemoryFetchesItsBacklogOnce(t *testing.T) {
	const reports, noteBytes = 2000, 1000
	inWorld(t, func(w *world) {
		w.between.BytesPerSecond = 200_000
		home, partner, memory := w.pairWithBudget()
		saved := counts{}
		merge := func(used int64) (sent int64) {
			w.cut(home, partner, memnet.Reset)
			partner.notes(reports, noteBytes, reports, "road/%d")
			saved[partner.name] += reports
			time.Sleep(time.Minute)
			before, began := w.sent(partner, home), time.Now()
			w.cut(home, partner, memnet.Whole)
			for ; home.holds(saved)() != nil && time.Since(began) < 10*time.Minute; time.Sleep(time.Second) {
				memory.NoteUsed(used)
				time.Sleep(2 * time.Second)
				memory.NoteUsed(0)
			}
			w.must(home.holds(saved)())
			w.Logf("with %d bytes in use, %d crossed in %v", used, w.sent(partner, home)-before, time.Since(began))
			return w.sent(partner, home) - before
		}
		if plain, short := merge(0), merge(shortBudget); short > plain*5/4 {
			w.Errorf("a backlog took %d bytes, and one like it %d while memory was often short", plain, short)
		}
	})
}

func TestAStoreThatStaysShortOfMemoryBeginsNoFetch(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner, memory := w.pairWithBudget()
		memory.NoteUsed(shortBudget)
		partner.populate(100)
		time.Sleep(time.Minute)
		w.must(home.holds(counts{})())
		memory.NoteUsed(0)
		w.await(15*time.Second, home.holds(counts{partner.name: 100}))
	})
}
