package ingest_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
)

func TestAnAllClearThatRacesItsKeptClosureGetsANotice(t *testing.T) {
	withNetwork(t, func(n *network) {
		secret := n.report("scout", 2, "substation/4", "damaged")
		secret.HomeOnly = true
		n.save(secret)
		for i := range 40 {
			thing := fmt.Sprint("bridge/", i)
			open, closed := n.report("crew", 2, thing, "open"), n.report("crew", 2, thing, "closed")
			closed.Extra = &record.Extra{Cites: `"` + secret.ID().String() + `"`}
			if i == 0 { // the all-clear comes late, and its store dies before the second look
				n.write(2, closed)
				n.save(open)
				time.Sleep(time.Minute)
			} else {
				var both sync.WaitGroup
				both.Go(func() { time.Sleep(time.Duration(i) * 500 * time.Microsecond); n.write(1, open) })
				both.Go(func() { time.Sleep(5 * time.Millisecond); n.write(2, closed) })
				both.Wait()
			}
			shared := n.abroad(thing)
			if len(shared) != 2 || !slices.ContainsFunc(shared, func(r record.Record) bool { return r.Teller.Source == homeonly.NoticeSource }) {
				t.Errorf("of %s the partner gets %+v", thing, shared)
			}
		}
	})
}
