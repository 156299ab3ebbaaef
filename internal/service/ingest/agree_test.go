package ingest_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

// Callers start together or a moment apart, and some hang up part way. A store is killed meanwhile.
func TestAllWhoPutOneQuestionGetOneAnswer(t *testing.T) {
	withNetwork(t, func(n *network) {
		random, by := rand.New(rand.NewPCG(1, 0)), n.report("chief", 3, "", "").Teller
		for i := range 100 {
			thing, answers := fmt.Sprint("bridge/", i), [4]string{}
			ask := func(ctx context.Context, store int, proposal string) (string, error) {
				return n.at(store).Agree(ctx, thing, by, []byte(thing), proposal)
			}
			var all sync.WaitGroup
			for store := range 4 {
				delay, patience := time.Duration(i%4*random.IntN(3000))*time.Microsecond, time.Minute
				if store > 0 && random.IntN(3) == 0 {
					patience = time.Duration(random.IntN(12000)) * time.Microsecond
				}
				all.Go(func() {
					time.Sleep(delay)
					ctx, cancel := context.WithTimeout(n.Context(), patience)
					defer cancel()
					var err error
					if answers[store], err = ask(ctx, store, fmt.Sprint("of ", 9-store)); err != nil && patience == time.Minute && i != 50 {
						n.Error(err)
					}
				})
			}
			if i == 50 {
				time.Sleep(3 * time.Millisecond)
				n.Stores[4].Stop()
			}
			all.Wait()
			last, err := ask(n.Context(), i%4, "of a latecomer")
			n.Check(err)
			for _, answer := range answers {
				if answer != "" && answer != last {
					n.Errorf("of %s, callers were told %q, and a later one %q", thing, answers, last)
				}
			}
		}
	})
}
