package query_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/service/query"
)

// Each report races with a status from every store, and is followed by one at rest.
func TestEqualHoldingsGiveEqualDigestsWhileLinkedIDsAndTwinsAreReportedOn(t *testing.T) {
	withNetwork(t, func(n *network) {
		rng, ids := rand.New(rand.NewPCG(68, 4)), []string{"bridge/a", "bridge/b", "bridge/c", "bridge/C", "bridge/d", "bridge/B"}
		var statuses []answer.Status
		var mu sync.Mutex
		status := func(store int) answer.Status {
			s, err := n.Stores[store].API.Reader.Status(n.Context(), query.StatusRequest{})
			if err != nil {
				n.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			statuses = append(statuses, s)
			return s
		}
		last := status(0)
		for round := range 16 {
			r := n.report(fmt.Sprint("crew-", round), 2, ids[rng.IntN(len(ids))], [...]string{"open", "closed"}[rng.IntN(2)])
			if round < len(ids) {
				r.Thing = ids[round]
			}
			records := []record.Record{r}
			if round == 2 {
				records = sameas.Records([2]string{ids[0], ids[1]}, "same", 1, 0, n.report("chief", 4, "", "").Teller)
			}
			var racing sync.WaitGroup
			for store := range n.Stores {
				wait := time.Duration(rng.IntN(3000)) * time.Microsecond
				racing.Go(func() { time.Sleep(wait); status(store) })
			}
			time.Sleep(time.Duration(rng.IntN(3000)) * time.Microsecond)
			for _, r := range records {
				r.Stamp.Era = n.era
				n.save(r)
			}
			racing.Wait()
			now := status(rng.IntN(len(n.Stores)))
			if now.PictureDigest == last.PictureDigest || now.JointDigest == "" || round != 2 && now.JointDigest == last.JointDigest {
				n.Errorf("round %d: at rest the status is %+v, after %+v", round, now, last)
			}
			last = now
		}
		pictures, joints := map[string]string{}, map[string]string{}
		for _, s := range statuses {
			if other, seen := pictures[s.HoldingsDigest]; seen && other != s.PictureDigest {
				n.Errorf("the holdings %s have the pictures %s and %s", s.HoldingsDigest, other, s.PictureDigest)
			}
			if other := joints[s.HoldingsDigest]; other == "" {
				joints[s.HoldingsDigest] = s.JointDigest
			} else if s.JointDigest != "" && other != s.JointDigest {
				n.Errorf("the holdings %s have the joint digests %s and %s", s.HoldingsDigest, other, s.JointDigest)
			}
			pictures[s.HoldingsDigest] = s.PictureDigest
		}
	})
}
