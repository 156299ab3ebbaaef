// Package query answers reads for a whole network. A Reader sends each read to
// one up-to-date replica of every partition concerned, and joins their parts.
//
// Every answer carries its answer.Freshness and is wholly under the policy that
// it names, as is each page of an export. One that says unconfirmed vouches for nothing.
// A read reflects everything saved at home before it began; without a
// majority it fails with rpc.ErrUnavailable, unless its request sets Stale and
// so accepts an answer labelled stale. An error that wraps rpc.ErrRefused names
// the field of the request that is wrong. Cursors are opaque, safe in a URL, and
// good on any store of the network.
package query

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/coalesce"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/progress"
	"example.org/entente/internal/service/areas"
	"example.org/entente/internal/service/assignments"
	"example.org/entente/internal/service/linking"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/service/past/differences"
	"example.org/entente/internal/service/spelling"
	"example.org/entente/internal/store"
)

// Sizes of pages. A Limit of zero in a request means the default.
const (
	MaxLimit      = 10_000
	DefaultLimit  = 100 // facts
	DefaultInputs = 100 // inputs of a fact
)

// ErrNotFound means that nothing was reported on a thing or fact. The answer
// that comes with it still has its Freshness.
var ErrNotFound = errors.New("nothing has been reported")

// A Reader reads through one store. It is safe for concurrent use.
type Reader struct {
	Speller     *spelling.Speller // knows which names have twins
	Links       *linking.Service
	Areas       *areas.Service
	Assignments *assignments.Service
	Past        *past.Service
	Differences *differences.Service
	store       *store.Store
	coalescer   coalesce.Group[groupQuestion, thingRead]
}

// New returns a Reader. Every store of the network must have had its own Reader's Register called.
func New(s *store.Store) *Reader {
	r := &Reader{Speller: spelling.New(s), Areas: areas.New(s), Assignments: assignments.New(s), store: s}
	r.Links = linking.New(s, r.Speller)
	r.Past = past.New(s, r.Speller)
	r.Differences = differences.New(s, r.Past)
	return r
}

// Register lets other stores ask this one for its parts of answers.
func (r *Reader) Register(home *http.ServeMux) {
	r.Speller.Register(home)
	r.Links.Register(home)
	r.Areas.Register(home)
	r.Past.Register(home)
	r.Differences.Register(home)
	r.Assignments.Register(home)
	for _, q := range []interface {
		Register(*store.Store, *http.ServeMux)
	}{
		withAreas(r, listQuery), withAreas(r, tileQuery), withAreas(r, leftOutQuery), withAreas(r, queueQuery), withAreas(r, totalsQuery),
		withAreas(r, tableQuery), kindsQuery, placesQuery,
		r.factQuery(), statusQuery, replicasQuery, r.previewQuery(), r.changesQuery(), historyQuery, newestQuery, reportedQuery, saidQuery, listedQuery, pingQuery,
		receiptsQuery, openCasesQuery, casesQuery, matchedQuery, pairsQuery,
		closedQuery, r.pastListQuery(), r.laterQuery(), r.pastLeftOutQuery(), r.pastMatchedQuery(), r.pastRecordsQuery(), r.mergeQuery(), withAreas(r, watchedQuery), withAreas(r, watchedFactsQuery),
	} {
		q.Register(r.store, home)
	}
}

// A survey is a read of many partitions. Workers each scan some partitions, and
// one function joins the parts, first of a store's workers and then of the stores.
type survey[Req, Part any] struct {
	store.Query[Req, Part]
	join func(Req, []Part) Part
}

// surveyors counts the workers of all surveys. While they are too many, each survey keeps only its first.
// That one never waits for memory.
var surveyors atomic.Int64

func newSurvey[Req, Part any](name string, scan func(Req, iter.Seq[store.Shard]) (Part, error), join func(Req, []Part) Part) survey[Req, Part] {
	run := func(ctx context.Context, shards []store.Shard, req Req) (Part, error) {
		var taken atomic.Int64
		unfinished, finish := context.WithCancel(ctx)
		defer finish()
		// Half the cores, and no more than 8, so that writes and short reads go on.
		cores := max(1, min(runtime.GOMAXPROCS(0)/2, 8))
		parts := make([]Part, max(1, min(cores, len(shards))))
		var workers errgroup.Group
		for worker := range parts {
			untaken := func(yield func(store.Shard) bool) {
				next := func() bool {
					if worker > 0 {
						defer shards[0].Reserve(unfinished)()
					}
					defer progress.Of(ctx).Step()
					i := taken.Add(1)
					return i <= int64(len(shards)) && ctx.Err() == nil && yield(shards[i-1])
				}
				for more := len(shards) > 0; more && (worker == 0 || surveyors.Load() <= int64(cores)); {
					if more = next(); !more {
						finish()
					}
				}
			}
			workers.Go(host.Contained(func() (err error) {
				surveyors.Add(1)
				defer surveyors.Add(-1)
				parts[worker], err = scan(req, untaken)
				return err
			}))
		}
		err := cmp.Or(workers.Wait(), ctx.Err())
		return join(req, parts), err
	}
	return survey[Req, Part]{store.Query[Req, Part]{Name: name, Run: run}, join}
}

// ask runs the survey on views that show linked ids and twins as reads of one thing do.
func (s survey[Req, Part]) ask(ctx context.Context, r *Reader, parts []record.Partition, stale bool, req Req) (Part, answer.Freshness, error) {
	var prefer func(record.Partition) string
	if scan, ok := any(req).(spreadable); ok && scan.spreads() && !r.Links.Due() {
		prefer = r.firstReplicas()
	}
	replies, fresh, err := askGrouped(ctx, r, s.Query, prefer, distinct(parts), stale, req)
	return s.join(req, replies), fresh, err
}

// A spreadable request may be one that goes through every fact while a person waits. A store that
// holds every partition would scan them all itself, and leave the other replicas' cores idle.
// While groups are due that is the lesser cost, since each replica would first make a whole round.
type spreadable interface{ spreads() bool }

func (queueAsk) spreads() bool    { return true }
func (totalsAsk) spreads() bool   { return true }
func (ask listAsk) spreads() bool { return ask.Filter.Text != "" }

func (r *Reader) firstReplicas() func(record.Partition) string {
	m := r.store.Board.State().Map(r.store.Identity.Network)
	if m == nil {
		return nil
	}
	return func(p record.Partition) string { return m.Replicas(p)[0] }
}

// askGrouped is store.Query.AskWith on such views.
func askGrouped[Req, Resp any](ctx context.Context, r *Reader, q store.Query[Req, Resp], prefer func(record.Partition) string,
	parts []record.Partition, stale bool, req Req,
) ([]Resp, answer.Freshness, error) {
	ctx, before, err := r.Links.Grouped(ctx, parts, stale)
	if err != nil {
		return nil, answer.Freshness{}, err
	}
	replies, fresh, err := q.AskWith(ctx, r.store, parts, store.ReadOptions{Prefer: prefer, Stale: stale, Unconfirmed: before.Unconfirmed}, req)
	if err == nil {
		fresh, err = r.Links.Heed(fresh, before.Freshness)
	}
	return replies, fresh, err
}

// Together returns a context for several reads that make one answer. If the network is unconfirmed now, all of them will be.
func (r *Reader) Together(ctx context.Context, stale bool) (context.Context, error) {
	ctx, _, err := r.Links.Grouped(ctx, nil, stale)
	return ctx, err
}

// distinct returns partitions in order and once each, or nil, meaning all, for none.
func distinct(parts []record.Partition) []record.Partition {
	return slices.Compact(slices.Sorted(slices.Values(parts)))
}

// eachPartition returns the partitions that a request names, which is all of them if it names none.
func eachPartition(parts []record.Partition) []record.Partition {
	if len(parts) > 0 {
		return distinct(parts)
	}
	all := make([]record.Partition, record.Partitions)
	for i := range all {
		all[i] = record.Partition(i)
	}
	return all
}

// pingQuery asks nothing, for the sake of the Freshness with which an export begins.
var pingQuery = store.Query[struct{}, struct{}]{
	Name: "ping",
	Run:  func(context.Context, []store.Shard, struct{}) (struct{}, error) { return struct{}{}, nil },
}
