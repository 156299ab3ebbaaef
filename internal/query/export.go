package query

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/rpc"
)

// An ExportRequest asks for every fact that passes a filter.
type ExportRequest struct {
	Filter
	Partitions []record.Partition // all if empty
	Stale      bool
}

// Export streams facts in bounded memory, by partition and then by name, which is
// far cheaper than paging through Facts. It calls begin once, before any yield,
// and stops at yield's first error. If the policy changes on the way it fails
// with rpc.ErrOutdated, rather than mix two.
func (r *Reader) Export(ctx context.Context, req ExportRequest, begin func(answer.Freshness), yield func([]answer.Summary) error) error {
	filter, err := req.check()
	if err != nil {
		return err
	}
	parts := eachPartition(req.Partitions)
	_, began, err := pingQuery.Ask(ctx, r.store, parts, req.Stale, struct{}{})
	if err != nil {
		return err
	}
	begin(began)
	return ahead(ctx, parts, yield, func(ctx context.Context, p record.Partition, emit func([]answer.Summary) error) error {
		for ask := (listAsk{Filter: filter, Limit: 2 * MaxLimit}); ; {
			pages, fresh, err := listQuery.Continue(ctx, r.store, began, []record.Partition{p}, ask)
			if err != nil {
				return err
			}
			if fresh.PolicyVersion != began.PolicyVersion {
				return fmt.Errorf("%w: the policy changed during the export; start it again", rpc.ErrOutdated)
			}
			part := listQuery.join(ask, pages)
			ask.After = ask.cut(&part.Facts)
			if err := emit(part.Facts); err != nil || ask.After == nil {
				return err
			}
		}
	})
}

// ahead yields the pages of each partition in turn, while it fetches a page of
// the next few.
func ahead[Page any](ctx context.Context, parts []record.Partition, yield func(Page) error,
	fetch func(ctx context.Context, p record.Partition, emit func(Page) error) error,
) (err error) {
	const lookahead = 2
	ended := false // by a fetch that failed, or by the caller's context
	ctx, cancel := context.WithCancel(ctx)
	group, ctx := errgroup.WithContext(ctx)
	queue := make(chan chan Page, lookahead)
	group.Go(func() error {
		defer close(queue)
		for _, p := range parts {
			pages := make(chan Page)
			if err := send(ctx, queue, pages); err != nil {
				return err
			}
			group.Go(func() error {
				err := fetch(ctx, p, func(page Page) error { return send(ctx, pages, page) })
				if err == nil {
					close(pages) // only then, so that nothing is yielded past a gap
				}
				return err
			})
		}
		return nil
	})
	// yield runs on the caller's goroutine, where an HTTP handler may panic to abort.
	defer func() {
		cancel()
		if cause := group.Wait(); ended {
			err = cmp.Or(cause, err)
		}
	}()
	for pages := range queue {
		for open := true; open; {
			var page Page
			select {
			case <-ctx.Done():
			case page, open = <-pages:
			}
			if ended = ctx.Err() != nil; ended {
				return ctx.Err()
			}
			if open {
				if err := yield(page); err != nil {
					return err
				}
			}
		}
	}
	return group.Wait()
}

func send[T any](ctx context.Context, to chan<- T, v T) error {
	select {
	case to <- v:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
