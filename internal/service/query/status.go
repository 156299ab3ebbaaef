package query

import (
	"context"
	"iter"
	"math/rand/v2"
	"reflect"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A StatusRequest asks for the network's counts and digests.
type StatusRequest struct{ Stale bool }

// Status returns the counts and digests. The picture digest reflects exactly the
// observations that are counted, so Status first judges any facts that the
// background work has not reached. Otherwise it only adds up 256 totals.
func (r *Reader) Status(ctx context.Context, req StatusRequest) (answer.Status, error) {
	ctx, before, err := r.Links.Grouped(ctx, nil, req.Stale)
	if err != nil {
		return answer.Status{}, err
	}
	t, fresh, err := statusQuery.ask(ctx, r, nil, req.Stale, struct{}{})
	if err != nil {
		return answer.Status{}, err
	}
	moved := false
	if before.HasGroups() || t.Grouped { // or else each partition's rows rest on its own records alone
		if moved, err = r.Links.MovedSince(ctx, before, req.Stale); err != nil {
			return answer.Status{}, err
		}
	}
	if terms := r.store.Policy().Treaty; terms != nil {
		for _, m := range terms.Members {
			t.Observations[m.Name] += 0 // listed even if nothing has come from it
		}
	}
	status := answer.Status{
		Observations: t.Observations, HoldingsDigest: t.Holdings.String(), PictureDigest: t.Exact.String(),
		Facts: t.Picture.Facts, Contested: t.Picture.Contested, TwinsUnread: before.TwinsUnread, Freshness: fresh,
	}
	if !moved && !fresh.Stale {
		status.JointDigest = t.Picture.Digest.String()
	}
	return status, nil
}

type tally struct {
	Observations map[string]int64
	Holdings     record.Sum
	Picture      picture.Totals
	Exact        record.Sum // see store.Verdicts
	Grouped      bool       // some rows may be those of linked ids or twins
}

func (t *tally) add(u tally) {
	for origin, n := range u.Observations {
		t.Observations[origin] += n
	}
	t.Holdings, t.Picture, t.Exact = t.Holdings.Plus(u.Holdings), t.Picture.Plus(u.Picture), t.Exact.Plus(u.Exact)
	t.Grouped = t.Grouped || u.Grouped
}

// inAnyOrder has each call of a survey take the partitions in an order of its own. Calls that share
// the work on each partition then divide that work, where in one order they would wait for each other.
func inAnyOrder[Req, Part any](s survey[Req, Part]) survey[Req, Part] {
	run := s.Run
	s.Run = func(ctx context.Context, shards []store.Shard, req Req) (Part, error) {
		shards = slices.Clone(shards)
		rand.Shuffle(len(shards), reflect.Swapper(shards))
		return run(ctx, shards, req)
	}
	return s
}

var statusQuery = inAnyOrder(newSurvey("status",
	func(_ struct{}, shards iter.Seq[store.Shard]) (tally, error) {
		sum := tally{Observations: map[string]int64{}}
		for shard := range shards {
			counts, holdings, verdicts, err := shard.Totals()
			if err != nil {
				return sum, err
			}
			sum.add(tally{counts, holdings, verdicts.Totals, verdicts.Exact, shard.Picture.MayHaveGroups()})
		}
		return sum, nil
	},
	func(_ struct{}, parts []tally) tally {
		sum := tally{Observations: map[string]int64{}}
		for _, t := range parts {
			sum.add(t)
		}
		return sum
	}))
