package store_test

import (
	"errors"
	"fmt"
	"testing"
	"time"
)

// Only the first step of a revocation is taken, as while its caller waits for a lease to run out, and any store takes the second.
// Under an alias, partners would go on counting the source's reports with home's policy version.
func TestASourceWhoseReportHasJustCrossedIsNeverRevokedUnderAnAlias(t *testing.T) {
	for _, stores := range []int{3, 5} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(stores)
				board := a.stores[0].Board
				for i := range stores {
					source := fmt.Sprint("rogue-", i)
					a.save(a.report(source, 2, fmt.Sprint("road/", i), "open"))
					w.must(board.Publish(w.Context(), board.State().HomeRevocation(a.identity(), source, true)))
					w.await(time.Minute, func() error {
						if !b.stores[0].Board.State().SourceRevoked(a.name, source) {
							return errors.New("the partner has not been told")
						}
						return nil
					})
					if told := board.State().RevocationsOf(source); len(told) != 1 {
						w.Errorf("%s was revoked %d times", source, len(told))
					}
				}
			})
		})
	}
}
