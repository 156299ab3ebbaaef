package crosswalk

import (
	"context"
	"errors"
	"fmt"
	"net/http"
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

// A Saying is a word on some pairs.
type Saying struct {
	Word   string
	DryRun bool
	// Shown is what earlier dry runs of the word have shown. A pair that would now open anything else is not saved.
	Shown Shown
}

// Send says a word of each row's pair, and tells done of each row in order. A bad row holds up no other.
func Send(ctx context.Context, c *client.Client, say Saying, rows []Row, done func(Row, client.PairResult)) error {
	for some := range slices.Chunk(rows, pairsAtOnce*callsAtOnce) {
		results := make([]client.PairResult, len(some))
		var calls errgroup.Group
		for from := 0; from < len(some); from += pairsAtOnce {
			to := min(from+pairsAtOnce, len(some))
			calls.Go(func() error {
				return send(ctx, c, say, some[from:to], results[from:to])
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

func send(ctx context.Context, c *client.Client, say Saying, rows []Row, results []client.PairResult) error {
	var due []int
	for i, row := range rows {
		if row.Err != nil {
			results[i].Error = row.Err.Error()
		} else {
			due = append(due, i)
		}
	}
	for try := 0; len(due) > 0 && try < tries && host.Sleep(ctx, time.Duration(try)*time.Second); try++ {
		st := client.Statement{Say: say.Word, DryRun: say.DryRun}
		var err error
		if !say.DryRun && slices.ContainsFunc(due, func(i int) bool { return say.Shown.has(rows[i].Pair) }) {
			due, st.Seen, err = keepShown(ctx, c, say, rows, due, results)
		}
		if err == nil && len(due) > 0 {
			_, err = state(ctx, c, st, rows, due, results)
		}
		if refused, is := errors.AsType[*client.Error](err); is && refused.Status == http.StatusConflict && st.Seen != "" && try < tries-1 {
			continue // a report may have come between the two calls
		} else if err != nil {
			return err
		}
		due = slices.DeleteFunc(due, func(i int) bool { return !results[i].Retry })
	}
	return ctx.Err()
}

// keepShown fails each due row that would open what its dry run did not show. It returns the rest, and the digest with which to send them.
func keepShown(ctx context.Context, c *client.Client, say Saying, rows []Row, due []int, results []client.PairResult) (_ []int, seen string, err error) {
	for tried := 0; len(due) > 0 && len(due) != tried && err == nil; {
		tried = len(due)
		seen, err = state(ctx, c, client.Statement{Say: say.Word, DryRun: true}, rows, due, results)
		due = slices.DeleteFunc(due, func(i int) bool {
			if err != nil || say.Shown.covers(rows[i].Pair, results[i]) {
				return false
			}
			d := results[i].Opens[0]
			results[i] = client.PairResult{Error: fmt.Sprintf("not saved: it would open %s %s, and reports or links have changed since your dry run; read another", d.Thing, d.Attribute)}
			return true
		})
	}
	return due, seen, err
}

// state makes one call for the rows that are due, and fills in their results.
func state(ctx context.Context, c *client.Client, st client.Statement, rows []Row, due []int, results []client.PairResult) (seen string, _ error) {
	for _, i := range due {
		st.Pairs = append(st.Pairs, rows[i].Pair)
	}
	stated, err := c.Same(ctx, st)
	if err != nil {
		return "", err
	} else if len(stated.Results) != len(due) {
		return "", fmt.Errorf("the store gave %d results for %d pairs", len(stated.Results), len(due))
	}
	for n, i := range due {
		results[i] = stated.Results[n]
	}
	return stated.Seen, nil
}
