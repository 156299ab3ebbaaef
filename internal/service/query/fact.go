package query

import (
	"context"
	"fmt"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
)

// A FactRequest asks for one fact and a page of its inputs.
type FactRequest struct {
	// Alone leaves out what its twins hold against it, for a caller that shows no verdict.
	Alone            bool
	Thing, Attribute string
	Offset           int // inputs to pass over
	Limit            int // inputs to return; DefaultInputs if zero
	// Treaty, if given, is the text of an earlier or a draft treaty to judge under,
	// with today's claims, revocations and crossings. The answer's PolicyVersion is
	// then the one in force, a plus sign, and that treaty's digest.
	Treaty []byte
	Stale  bool
}

// Fact returns a verdict and its inputs, or ErrNotFound. Pages of inputs fit
// together as long as InputsDigest stays the same.
func (r *Reader) Fact(ctx context.Context, req FactRequest) (answer.Fact, error) {
	limit, err := pageSize(req.Limit, DefaultInputs)
	if err != nil {
		return answer.Fact{}, err
	}
	if req.Offset < 0 {
		return answer.Fact{}, fmt.Errorf("%w: offset: must not be negative", rpc.ErrRefused)
	}
	verdicts, fresh, err := r.verdicts(ctx, req.Stale, factAsk{
		Key: answer.Key{Thing: req.Thing, Attribute: req.Attribute}, Inputs: picture.Span{Offset: req.Offset, Limit: limit}, Treaty: req.Treaty, alone: req.Alone,
	})
	if err == nil && len(verdicts) == 0 {
		err = fmt.Errorf("%w on %.100q of %.100q", ErrNotFound, req.Attribute, req.Thing)
	}
	if err != nil {
		return answer.Fact{Freshness: fresh}, err
	}
	return answer.Fact{Verdict: verdicts[0], Freshness: fresh}, nil
}

// A ThingRequest asks for a page of a thing's facts.
type ThingRequest struct {
	Thing  string
	After  string // an attribute: the Next of the page before
	Limit  int    // inputs to return of each fact; DefaultInputs if zero
	Treaty []byte // as in FactRequest
	Stale  bool
}

// Thing returns up to DefaultLimit of a thing's facts, each with its first page
// of inputs, or ErrNotFound. It returns fewer if their inputs are very many.
func (r *Reader) Thing(ctx context.Context, req ThingRequest) (answer.Thing, error) {
	limit, err := pageSize(req.Limit, DefaultInputs)
	if err != nil {
		return answer.Thing{}, err
	}
	n := min(DefaultLimit, 10*MaxLimit/limit)
	verdicts, fresh, err := r.verdicts(ctx, req.Stale, factAsk{
		Key: answer.Key{Thing: req.Thing, Attribute: req.After}, Following: n + 1, Inputs: picture.Span{Limit: limit}, Treaty: req.Treaty,
	})
	thing := answer.Thing{Thing: req.Thing, Facts: filled(verdicts), Freshness: fresh}
	switch {
	case err != nil:
		return thing, err
	case len(verdicts) > 0:
		thing.Position, thing.Geometry, verdicts[0].Geometry = verdicts[0].Position, verdicts[0].Geometry, ""
	case req.After == "":
		return thing, fmt.Errorf("%w on %.100q", ErrNotFound, req.Thing)
	}
	if len(verdicts) > n {
		thing.Facts, thing.Next = verdicts[:n], verdicts[n-1].Attribute
	}
	return thing, nil
}

type factAsk struct {
	Key       answer.Key
	Following int // if not zero, this many facts after Key, in place of Key itself
	Inputs    picture.Span
	Treaty    []byte
	alone     bool
}

func (r *Reader) verdicts(ctx context.Context, stale bool, ask factAsk) ([]answer.Verdict, answer.Freshness, error) {
	parts, fresh, err := factQuery.Ask(ctx, r.store, []record.Partition{record.PartitionOf(ask.Key.Thing)}, stale, ask)
	if err != nil {
		return nil, fresh, err
	}
	fresh.PolicyVersion = versionUnder(fresh.PolicyVersion, ask.Treaty)
	if !ask.alone {
		err = r.flagVerdicts(ctx, parts[0], stale, &fresh)
	}
	return parts[0], fresh, err
}

var factQuery = store.Query[factAsk, []answer.Verdict]{
	Name: "fact",
	Run: func(_ context.Context, shards []store.Shard, ask factAsk) ([]answer.Verdict, error) {
		p := shards[0].Picture
		policy, err := under(p.Policy(), ask.Treaty)
		if err != nil {
			return nil, err
		}
		if ask.Following > 0 {
			return cutInputs(p.Thing(policy, ask.Key.Thing, ask.Key.Attribute, ask.Following, ask.Inputs), 0), nil
		}
		if v, ok := p.Fact(policy, ask.Key, ask.Inputs); ok {
			return cutInputs([]answer.Verdict{v}, ask.Inputs.Offset), nil
		}
		return nil, nil
	},
}

func versionUnder(version string, text []byte) string {
	if len(text) == 0 {
		return version
	}
	return version + "+" + treaty.Digest(text)
}

// under returns a policy with another treaty, or as it is if text is empty.
func under(policy *verdict.Policy, text []byte) (*verdict.Policy, error) {
	if len(text) == 0 {
		return policy, nil
	}
	t, err := treaty.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%w: treaty: %w", rpc.ErrRefused, err)
	}
	return policy.WithTreaty(t, versionUnder(policy.Version, text)), nil
}
