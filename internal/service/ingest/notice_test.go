package ingest_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/service/ingest"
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
			if len(shared) != 2 || !slices.ContainsFunc(shared, func(r record.Record) bool { return r.IsNotice() }) {
				t.Errorf("of %s the partner gets %+v", thing, shared)
			}
		}
	})
}

// agreements stand for a partner's consent, which a lone network cannot have.
type agreements struct {
	ingest.Links // only Agreed is called
	sync.Map
}

func (a *agreements) Agreed(_ context.Context, _ bool, ids ...string) (groups [][]string, _ answer.Freshness, _ error) {
	for _, id := range ids {
		other, _ := a.LoadOrStore(id, id)
		groups = append(groups, slices.Compact([]string{other.(string), id}))
	}
	return groups, answer.Freshness{}, nil
}

// The all-clear, the kept closure and the link come in any order. The crew then reports again.
func TestAnAllClearUnderAnAgreedIDHasANoticeUntilItIsReplaced(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates twenty minutes of five stores")
	}
	withNetwork(t, func(n *network) {
		secret := n.report("scout", 2, "substation/4", "damaged")
		secret.HomeOnly = true
		n.save(secret)
		links := new(agreements)
		ctx, stop := context.WithCancel(n.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		for _, m := range n.Stores {
			running.Go(func() { ingest.New(m.Store, links).SendDebts(ctx) })
		}
		agree := func(a, b string) {
			statement := n.report("chief", 4, b, "same")
			statement.Attribute = sameas.Record(b, a, "same", 1).Attribute
			n.save(statement)
			links.Store(b, a)
		}
		var things []string
		for seed := range uint64(6) {
			a, b := fmt.Sprint("bridge/a", seed), fmt.Sprint("bridge/b", seed)
			open, closed := n.report("crew", 2, a, "open"), n.report("crew", 2, b, "closed")
			closed.Extra = &record.Extra{Cites: `"` + secret.ID().String() + `"`}
			steps := []func(){func() { n.write(1, open) }, func() { n.write(2, closed) }, func() { agree(a, b) }}
			for k := range steps {
				steps[(int(seed)+k*(1+int(seed)/3))%3]()
				time.Sleep(time.Minute)
			}
			things = append(things, a)
		}
		for want := 1; want <= 2; want++ { // a notice, and then its withdrawal too
			for _, thing := range things {
				notices := slices.DeleteFunc(n.abroad(thing), func(r record.Record) bool { return !r.IsNotice() })
				if len(notices) != want {
					t.Errorf("%s has the notices %+v, and should have %d", thing, notices, want)
				}
				n.write(3, n.report("crew", 2, thing, "closed"))
			}
			time.Sleep(time.Minute)
		}
	})
}
