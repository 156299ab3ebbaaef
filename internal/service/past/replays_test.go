package past_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.org/entente/internal/service/past"
	"example.org/entente/internal/service/spelling"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memcluster"
)

func TestHistoriesAreReplayedInTurn(t *testing.T) {
	memcluster.Run(t, 1, func(c *memcluster.Cluster) {
		st := c.Stores[0].Store
		s := past.New(st, spelling.New(st))
		time.Sleep(time.Minute)
		now, _ := st.Keeper.Estimate()
		shard, _ := store.HeldShard(st, 0)
		replay := func() error {
			ctx, cancel := context.WithTimeout(c.Context(), 10*time.Second)
			defer cancel()
			_, _, err := s.Rebuild(ctx, shard, past.When{At: past.Time{Era: now.Era, MS: now.MS}, Policy: st.Policy().Version}, []string{"gauge/1"})
			return err
		}
		c.Check(replay())
		giveBack := s.TakeEveryReplay()
		if err := replay(); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("with no turn free, a replay gives %v", err)
		}
		giveBack()
		c.Check(replay())
	})
}
