package store_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/platform/budget"
)

func TestAListDuringALongRoundShowsAllThatWasSavedBeforeIt(t *testing.T) {
	t.Parallel()
	const pairs, readers = 8000, 20 // several batches, in so little memory
	for seed := range *linkSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, rng := w.found("norvale", 3+int(seed%2)), rand.New(rand.NewPCG(seed, 47))
				var err error
				a.budget, err = budget.New(256 << 20)
				w.must(err)
				w.boot()
				others := rng.Perm(pairs)
				ours := func(n int) string { return fmt.Sprintf("road/a%04d", n) }
				theirs := func(n int) string { return fmt.Sprintf("road/b%04d", others[n]) }
				var statements []record.Record
				for n := range pairs {
					statements = append(statements, sameas.Record(ours(n), theirs(n), "same", 1), sameas.Record(theirs(n), ours(n), "same", 1))
				}
				stamped := a.report("chief", 4, "", "")
				for i := range statements {
					statements[i].Teller, statements[i].Stamp = stamped.Teller, stamped.Stamp
				}
				a.save(statements...)
				time.Sleep(5 * time.Second)

				reader := a.at(a.stores[1])
				var reading sync.WaitGroup
				for n := range readers { // the least ids, which a pass has soon left behind
					a.save(a.report("crew", 2, ours(n), "closed"))
					reading.Go(func() {
						page, err := reader.Facts(w.Context(), client.Param("thing", theirs(n)))
						if err != nil || len(page.Facts) != 1 || !page.Facts[0].Hazard {
							w.Errorf("after %s was closed, the list of %s is %+v, %v", ours(n), theirs(n), page, err)
						}
					})
					time.Sleep(time.Duration(rng.IntN(1000)) * time.Microsecond)
				}
				reading.Wait()
				status, err := reader.Status(w.Context())
				if w.must(err); status.Facts != readers {
					w.Errorf("the status counts %d facts, want %d", status.Facts, readers)
				}
			})
		})
	}
}
