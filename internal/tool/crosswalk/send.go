package crosswalk

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/client"
	"example.org/entente/internal/platform/host"
)

const (
	pairsAtOnce = 5000
	callsAtOnce = 4
	tries       = 6
)

// Send says a word of each row's pair, and tells done of each row in order. A bad row holds up no other.
func Send(ctx context.Context, c *client.Client, say string, dryRun bool, rows []Row, done func(Row, client.PairResult)) error {
	for some := range slices.Chunk(rows, pairsAtOnce*callsAtOnce) {
		results := make([]client.PairResult, len(some))
		var calls errgroup.Group
		for from := 0; from < len(some); from += pairsAtOnce {
			to := min(from+pairsAtOnce, len(some))
			calls.Go(func() error {
				return send(ctx, c, client.Statement{Say: say, DryRun: dryRun}, some[from:to], results[from:to])
			})
		}
		if err := calls.Wait(); err != nil {
			return err
		}
		for i, row := range some {
			done(row, results[i])
		}
	}
	return nil
}

func send(ctx context.Context, c *client.Client, st client.Statement, rows []Row, results []client.PairResult) error {
	var due []int
	for i, row := range rows {
		if row.Err != nil {
			results[i].Error = row.Err.Error()
		} else {
			due = append(due, i)
		}
	}
	for try := 0; len(due) > 0 && try < tries && host.Sleep(ctx, time.Duration(try)*time.Second); try++ {
		st.Pairs = make([][]string, len(due))
		for n, i := range due {
			st.Pairs[n] = rows[i].Pair
		}
		stated, err := c.Same(ctx, st)
		if err != nil {
			return err
		} else if len(stated.Results) != len(due) {
			return fmt.Errorf("the store gave %d results for %d pairs", len(stated.Results), len(due))
		}
		for n, i := range due {
			results[i] = stated.Results[n]
		}
		due = slices.DeleteFunc(due, func(i int) bool { return !results[i].Retry })
	}
	return ctx.Err()
}
