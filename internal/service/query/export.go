package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// maxWarnings bounds those on the filter of an export. Each is a header, and a proxy refuses an answer with very many.
const maxWarnings = 10

// An ExportRequest asks for every fact that passes a filter.
type ExportRequest struct {
	Filter
	Partitions []record.Partition // all if empty
	HomeOnly   bool               // include what rests on home-only reports
	Shareable  bool               // the file is known to be for another network
	Stale      bool
	KnownAt    time.Time // as in FactRequest

	things bool
}

// ErrWhoseFile means that an export cannot be made without knowing who will read it.
var ErrWhoseFile = errors.New("a file for your own crews needs them, so ask for home_only (--home-only); one for another network must lack them, so ask for shareable (--shareable)")

// ShareableThings streams one fact for each thing, as Things chooses it, out of those that another network may have.
// It is clear only if the thing is so here too. Unlike Export it gives no warning, since those speak of home-only reports.
func (r *Reader) ShareableThings(ctx context.Context, f Filter, begin func(answer.Freshness), yield func(answer.Page) error) error {
	return r.Export(ctx, ExportRequest{Filter: f, Shareable: true, things: true}, func(fresh answer.Freshness, _ []string) { begin(fresh) }, yield)
}

// Export streams facts in bounded memory, by partition and then by name, which is
// far cheaper than paging through Facts. It calls begin once, before any yield,
// and stops at yield's first error. Each page is judged under the policy in force when it is read,
// since an older one cannot place newer reports. So each has its own Freshness, which bears out the first's import points.
//
// Without HomeOnly the facts are fit for another network. Each is as it would be
// without home-only reports, and the filter is applied to that. It is left out
// if that is no hazard, and not what readers here see.
// The warnings say so, and are not for the other network. Only under Shareable is a hazard left out.
func (r *Reader) Export(ctx context.Context, req ExportRequest, begin func(f answer.Freshness, warnings []string), yield func(answer.Page) error) error {
	filter, err := r.compile(ctx, req.Filter, req.Stale)
	if err != nil {
		return err
	}
	if req.HomeOnly && req.Shareable {
		return fmt.Errorf("%w: shareable: give either it or home_only", rpc.ErrRefused)
	}
	parts := eachPartition(req.Partitions)
	first := listAsk{Filter: filter, Limit: 2 * MaxLimit, Shapes: true, Shareable: !req.HomeOnly}
	if first.Filter.Shareable = first.Shareable; req.things {
		first.Kind, first.Names, first.Filter.SharedNames = listOfThings, true, true
	}
	if !req.KnownAt.IsZero() {
		if first.Shareable {
			first.Guards = r.store.Policy().Sharing
		}
		return r.exportKnownAt(ctx, req, first, begin, func(page answer.Page) error {
			page.Facts = slices.DeleteFunc(page.Facts, func(s answer.Summary) bool { return first.Guards.Of(s.Thing).Guarded })
			return yield(page)
		})
	}
	if ctx, _, err = r.Links.Grouped(ctx, parts, req.Stale); err != nil {
		return err
	}
	count, began, err := leftOutQuery.ask(ctx, r, parts, req.Stale, first)
	if err != nil {
		return err
	}
	if err := count.refusal(req); err != nil {
		return err
	}
	warnings, err := r.warnings(ctx, filter, count.Facts > 0 && filter.Box == nil, req.Stale)
	if err != nil {
		return err
	}
	began.Shareable = first.Shareable
	begin(began, count.warnings(warnings))
	least, partial := began, partialIn(began.Imports)
	least.PolicyVersion = ""
	return ahead(ctx, parts, yield, func(ctx context.Context, p record.Partition, emit func(answer.Page) error) error {
		for ask := first; ; {
			pages, fresh, err := listQuery.Continue(ctx, r.store, least, []record.Partition{p}, ask)
			if err != nil {
				return err
			}
			part := listQuery.join(ask, pages)
			for i := range part.Facts { // a kind that is shared again meanwhile is no clearer than the first label says
				if partial.Of(part.Facts[i].Thing).Partial {
					part.Facts[i].Qualify(answer.Partial)
				}
			}
			ask.After = part.End
			if err := emit(answer.Page{Facts: part.Facts, Freshness: labelOfPage(began, fresh)}); err != nil || ask.After == nil {
				return err
			}
		}
	})
}

// labelOfPage returns the Freshness of a page that was read with some. Its import points stay those that the export began with,
// unless they would hide that it rests on a summary. They leave out the kinds that either does.
func labelOfPage(began, read answer.Freshness) answer.Freshness {
	label := began
	label.PolicyVersion, label.Loss, label.Unconfirmed = read.PolicyVersion, read.Loss, began.Unconfirmed || read.Unconfirmed
	label.NotHeld = slices.Compact(slices.Sorted(slices.Values(slices.Concat(began.NotHeld, read.NotHeld))))
	label.Imports = make(map[string]answer.Import, len(read.Imports))
	maps.Copy(label.Imports, read.Imports)
	for network, first := range began.Imports {
		now := read.Imports[network]
		point := first
		if now.Summary && !first.Summary {
			point = now
		}
		point.Partial = slices.Compact(slices.Sorted(slices.Values(slices.Concat(first.Partial, now.Partial))))
		label.Imports[network] = point
	}
	return label
}

// partialIn marks the kinds that some import points leave out.
func partialIn(imports map[string]answer.Import) sharing.Marks {
	marks := sharing.Marks{}
	for _, point := range imports {
		for _, kind := range point.Partial {
			marks[record.FoldName(kind)] = sharing.Mark{Partial: true}
		}
	}
	return marks
}

// A census counts the facts of an export, and those that home-only reports change.
type census struct{ Facts, LeftOut, Hazards, Moved, Otherwise, HomeOnly int64 }

func (n census) refusal(req ExportRequest) error {
	if n.Hazards > 0 && !req.Shareable {
		return fmt.Errorf("hazards that rest on home-only reports: %d; %w", n.Hazards, ErrWhoseFile)
	}
	return nil
}

// warnings adds to those about the filter.
func (n census) warnings(warnings []string) []string {
	if more := len(warnings) - maxWarnings; more > 0 {
		warnings = append(warnings[:maxWarnings], fmt.Sprintf("and no fact passes %d more parts of the filter", more))
	}
	if n.LeftOut > 0 {
		warnings = append(warnings, fmt.Sprintf("left out for resting on home-only reports: %d of %d facts, %d of them hazards; ask for home-only data to include them", n.LeftOut, n.Facts, n.Hazards))
	}
	if n.Moved > 0 {
		warnings = append(warnings, fmt.Sprintf("given without their home-only places: %d of %d facts", n.Moved, n.Facts))
	}
	if n.Otherwise > 0 {
		warnings = append(warnings, fmt.Sprintf("given as hazards, though home-only reports give them another verdict here: %d of %d facts", n.Otherwise, n.Facts))
	}
	return warnings
}

var leftOutQuery = newSurvey("left-out",
	func(ask listAsk, shards iter.Seq[store.Shard]) (n census, _ error) {
		for shard := range shards {
			shard.Picture.Read(func(v picture.View) {
				for row := range v.Facts(ask.Filter) {
					guarded := ask.Guards.Of(row.Key().Thing).Guarded
					if row.Shared() && !guarded {
						n.Facts++
						continue
					}
					s, kept := ask.summary(row)
					if kept = kept && !guarded; !kept && !row.Passes() {
						continue
					}
					switch n.Facts++; {
					case !ask.Shareable:
						n.HomeOnly++
					case !kept && row.Hazard():
						n.LeftOut, n.Hazards = n.LeftOut+1, n.Hazards+1
					case !kept:
						n.LeftOut++
					case s.Hazard && (s.Status != row.Status().String() || s.Value != row.Summary().Value || (s.Rank > 0) != (row.Rank() > 0)):
						n.Otherwise++
					case s.Place() != row.Place():
						n.Moved++
					}
				}
			})
		}
		return n, nil
	},
	func(_ listAsk, parts []census) (n census) {
		for _, p := range parts {
			n = census{n.Facts + p.Facts, n.LeftOut + p.LeftOut, n.Hazards + p.Hazards, n.Moved + p.Moved, n.Otherwise + p.Otherwise, n.HomeOnly + p.HomeOnly}
		}
		return n
	})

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
			group.Go(host.Contained(func() error {
				err := fetch(ctx, p, func(page Page) error { return send(ctx, pages, page) })
				if err == nil {
					close(pages) // only then, so that nothing is yielded past a gap
				}
				return err
			}))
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
