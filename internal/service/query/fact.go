package query

import (
	"context"
	"fmt"
	"slices"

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
	verdicts, twins, fresh, err := r.verdicts(ctx, req.Stale, factAsk{
		Key: answer.Key{Thing: req.Thing, Attribute: req.Attribute}, Inputs: picture.Span{Offset: req.Offset, Limit: limit}, Treaty: req.Treaty, alone: req.Alone,
	})
	if err == nil && len(verdicts) == 0 {
		err = fmt.Errorf("%w on %.100q of %.100q", ErrNotFound, req.Attribute, req.Thing)
	}
	if err != nil {
		return answer.Fact{Freshness: fresh}, err
	}
	return answer.Fact{Verdict: verdicts[0], Twins: twins, Freshness: fresh}, nil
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
	verdicts, twins, fresh, err := r.verdicts(ctx, req.Stale, factAsk{
		Key: answer.Key{Thing: req.Thing, Attribute: req.After}, Following: n + 1, Inputs: picture.Span{Limit: limit}, Treaty: req.Treaty,
	})
	thing := answer.Thing{Thing: req.Thing, Facts: filled(verdicts), Twins: twins, Freshness: fresh}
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

func (r *Reader) verdicts(ctx context.Context, stale bool, ask factAsk) (_ []answer.Verdict, twins []answer.Key, _ answer.Freshness, _ error) {
	p := record.PartitionOf(ask.Key.Thing)
	// A new twin has no pointer until it has crossed, and may be bound for any partition. This store knows how far its own have come.
	indexed, crossed := r.Speller.Indexed(p), answer.Freshness{Imports: store.HeldImports(r.store)}
	replies, fresh, err := r.factQuery().Ask(ctx, r.store, []record.Partition{p}, stale, ask)
	if err != nil {
		return nil, nil, fresh, err
	}
	verdicts := replies[0].Verdicts
	if fresh.PolicyVersion = versionUnder(fresh.PolicyVersion, ask.Treaty); ask.alone || len(verdicts) == 0 {
		return verdicts, nil, fresh, nil
	}
	if slices.ContainsFunc(verdicts, func(v answer.Verdict) bool { return r.mayClear(v.Summary) }) {
		fresh, err = r.heed(fresh, crossed)
	}
	if err != nil || indexed && replies[0].Alone {
		return verdicts, nil, fresh, err
	}
	key := ask.Key
	if ask.Following > 0 {
		key.Attribute = ""
	}
	landings, _ := r.Speller.Land(ctx, nil, []answer.Key{key}, true) // a hazard is shown even if its twins cannot be named
	err = r.flagVerdicts(ctx, verdicts, stale, &fresh)
	return verdicts, landings[key].Twins, fresh, err
}

type factReply struct {
	Verdicts []answer.Verdict
	Alone    bool // see spelling.Speller.Alone
}

// ShowsHomeOnly implements store.Discreet.
func (reply factReply) ShowsHomeOnly() bool {
	return slices.ContainsFunc(reply.Verdicts, func(v answer.Verdict) bool { return v.HomeOnly })
}

func (r *Reader) factQuery() store.Query[factAsk, factReply] {
	return store.Query[factAsk, factReply]{
		Name: "fact",
		Run: func(ctx context.Context, shards []store.Shard, ask factAsk) (reply factReply, _ error) {
			p := shards[0].Picture
			policy, err := under(p.Policy(), ask.Treaty)
			if err != nil {
				return reply, err
			}
			if ask.Following > 0 {
				reply.Verdicts = cutInputs(p.Thing(policy, ask.Key.Thing, ask.Key.Attribute, ask.Following, ask.Inputs), 0)
			} else if v, ok := p.Fact(policy, ask.Key, ask.Inputs); ok {
				reply.Verdicts = cutInputs([]answer.Verdict{v}, ask.Inputs.Offset)
			}
			reply.Alone = r.Speller.Alone(ctx, shards[0], ask.Key.Thing)
			return reply, nil
		},
	}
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
