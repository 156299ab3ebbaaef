package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A FactRequest asks for one fact and a page of its inputs.
type FactRequest struct {
	// Alone leaves out what twins and links hold against it, for a caller that shows no verdict.
	Alone            bool
	Thing, Attribute string
	Offset           int // inputs to pass over
	Limit            int // inputs to return; DefaultInputs if zero
	// Treaty, if given, is the text of an earlier or a draft treaty to judge under,
	// with today's claims, revocations and crossings. The answer's PolicyVersion is
	// then the one in force, a plus sign, and that treaty's digest.
	Treaty  []byte
	Stale   bool
	KnownAt time.Time // if given, the answer is from what the network held then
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
	read, err := r.readThing(ctx, req.Stale, factAsk{
		Key: answer.Key{Thing: req.Thing, Attribute: req.Attribute}, Inputs: picture.Span{Offset: req.Offset, Limit: limit}, Treaty: req.Treaty, knownAt: req.KnownAt, alone: req.Alone,
	})
	if err == nil && len(read.verdicts) == 0 {
		err = read.notFound(req.Thing, fmt.Errorf("%w on %.100q of %.100q", ErrNotFound, req.Attribute, req.Thing))
	}
	if err != nil {
		return answer.Fact{Freshness: read.Freshness}, err
	}
	return answer.Fact{Verdict: read.verdicts[0], Twins: read.twins, Links: read.links, Freshness: read.Freshness}, nil
}

// A ThingRequest asks for a page of a thing's facts.
type ThingRequest struct {
	Thing   string
	After   string // an attribute: the Next of the page before
	Limit   int    // inputs to return of each fact; DefaultInputs if zero
	Treaty  []byte // as in FactRequest
	Stale   bool
	KnownAt time.Time // likewise
}

// Thing returns up to DefaultLimit of a thing's facts, each with its first page
// of inputs, or ErrNotFound. It returns fewer if their inputs are very many.
func (r *Reader) Thing(ctx context.Context, req ThingRequest) (answer.Thing, error) {
	limit, err := pageSize(req.Limit, DefaultInputs)
	if err != nil {
		return answer.Thing{}, err
	}
	n := min(DefaultLimit, 10*MaxLimit/limit)
	read, err := r.readThing(ctx, req.Stale, factAsk{
		Key: answer.Key{Thing: req.Thing, Attribute: req.After}, Following: n + 1, Inputs: picture.Span{Limit: limit}, Treaty: req.Treaty, knownAt: req.KnownAt,
	})
	verdicts := read.verdicts
	thing := answer.Thing{Thing: req.Thing, Facts: filled(verdicts), Twins: read.twins, Links: read.links, Freshness: read.Freshness}
	switch {
	case err != nil:
		return thing, err
	case len(verdicts) > 0:
		thing.Position, thing.Geometry, verdicts[0].Geometry = verdicts[0].Position, verdicts[0].Geometry, ""
	case req.After == "":
		return thing, read.notFound(req.Thing, fmt.Errorf("%w on %.100q", ErrNotFound, req.Thing))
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
	Live      *picture.Live `cbor:",omitempty"`
	Pace      picture.Pace  `cbor:",omitempty"`
	alone     bool
	knownAt   time.Time
}

func (ask factAsk) wanted() picture.Wanted {
	if ask.Following > 0 {
		return picture.Wanted{Live: ask.Live, Pace: ask.Pace}
	}
	return picture.Wanted{Attribute: ask.Key.Attribute, Live: ask.Live, Pace: ask.Pace}
}

// A thingRead is some verdicts on one thing.
type thingRead struct {
	verdicts []answer.Verdict
	twins    []answer.Key
	links    []answer.Pair
	answer.Freshness
}

// notFound adds to an error the ids under which the reader may find what it lacks.
func (read *thingRead) notFound(thing string, err error) error {
	if sharing.Among(read.NotHeld, thing) >= 0 {
		err = fmt.Errorf("%w here, but %s", err, answer.NotHeldNote)
	}
	for _, p := range read.links[:min(len(read.links), sameas.MaxIDs)] {
		if p.State == sameas.PartOf.String() {
			err = fmt.Errorf("%w; also read %+.200q, which is its part or its whole", err, p.Things[1])
		} else if p.State != sameas.Agreed.String() && p.State != sameas.KeptApart.String() {
			err = fmt.Errorf("%w; also read %+.200q, which may be the same thing", err, p.Things[1])
		}
	}
	if read.Unconfirmed {
		err = fmt.Errorf("%w; that is unconfirmed: %s", err, answer.UnconfirmedNote)
	}
	return err
}

// readThing takes one call for a thing with a plain name, no twins and no links.
func (r *Reader) readThing(ctx context.Context, stale bool, ask factAsk) (thingRead, error) {
	if !ask.knownAt.IsZero() {
		return r.readKnownAt(ctx, stale, ask)
	} else if len(ask.Treaty) == 0 {
		ask.Live = picture.LiveFor(ask.Inputs)
	}
	ask.Pace = picture.AtOnce
	read, err := r.readNow(ctx, stale, ask)
	if errors.Is(err, picture.ErrLarge) {
		return r.readCoalesced(ctx, stale, ask)
	}
	return read, err
}

// readNow fails with picture.ErrLarge for a large group that is asked for at once.
func (r *Reader) readNow(ctx context.Context, stale bool, ask factAsk) (thingRead, error) {
	thing, p := ask.Key.Thing, record.PartitionOf(ask.Key.Thing)
	// A new twin has no pointer until it has crossed, and may be bound for any partition.
	crossed, heard := store.WholeImports(r.store)
	indexed := r.Speller.Indexed(p)
	replies, fresh, err := r.factQuery().Ask(ctx, r.store, []record.Partition{p}, stale, ask)
	if err != nil {
		return thingRead{Freshness: fresh}, err
	}
	read, member := thingRead{verdicts: replies[0].Verdicts, Freshness: fresh}, replies[0].Member
	if member != nil && member.Large {
		return read, picture.ErrLarge
	}
	read.PolicyVersion = versionUnder(fresh.PolicyVersion, ask.Treaty)
	grouped := member != nil
	if !grouped && !ask.alone && len(read.verdicts) > 0 && (!indexed || record.IsOdd(thing)) {
		grouped, err = r.lookForTwins(ctx, thing, stale, &read)
	}
	if !indexed {
		member = nil // it may lack some twins
	}
	if grouped && err == nil {
		fresh.Stale = read.Stale
		read, err = r.judgeGroup(ctx, ask, member, stale, fresh)
	}
	// A stale answer promises nothing of twins, and keeps its last points.
	if err == nil && !ask.alone && (heard || !read.Stale) && slices.ContainsFunc(read.verdicts, r.mayClear) {
		read.Freshness, err = r.Links.Heed(read.Freshness, answer.Freshness{Imports: crossed})
	}
	for i := range read.verdicts {
		read.verdicts[i].Explain(read.Caveats())
	}
	return read, err
}

// lookForTwins asks the partition of a thing's folded name. Hazards do not wait for that to have a majority.
func (r *Reader) lookForTwins(ctx context.Context, thing string, stale bool, read *thingRead) (twinned bool, err error) {
	hazards := !slices.ContainsFunc(read.verdicts, func(v answer.Verdict) bool { return !v.Hazard })
	twinned, theirs, missed := r.Speller.Twinned(ctx, thing, stale || hazards)
	switch {
	case hazards:
	case missed != nil:
		err = r.excuse(missed, read.verdicts, stale, &read.Freshness)
	default:
		read.Freshness, err = r.Links.Heed(read.Freshness, theirs)
	}
	return twinned, err
}

// A factReply has the verdicts of a thing that its own partition knows to be alone, and otherwise its claims.
type factReply struct {
	Verdicts []answer.Verdict
	Member   *picture.Member `cbor:",omitempty"`
}

// ShowsHomeOnly implements store.Discreet.
func (reply factReply) ShowsHomeOnly() bool {
	return reply.Member != nil && reply.Member.HomeOnly || slices.ContainsFunc(reply.Verdicts, func(v answer.Verdict) bool { return v.HomeOnly })
}

func (r *Reader) factQuery() store.Query[factAsk, factReply] {
	return store.Query[factAsk, factReply]{
		Name: "fact",
		Run: func(ctx context.Context, shards []store.Shard, ask factAsk) (reply factReply, _ error) {
			p := shards[0].Picture
			p.For(ctx)
			policy, err := under(p.Policy(), ask.Treaty)
			if err != nil {
				return reply, err
			}
			twins, err := r.Speller.Twins(ctx, shards[0])
			if _, twinned := twins.Of(ask.Key.Thing); err != nil || twinned || p.HasLinks(ask.Key.Thing) {
				members, err := r.Links.Members(ctx, shards[0], []string{ask.Key.Thing}, ask.wanted(), 1)
				return factReply{Member: cmp.Or(members...)}, err
			}
			if ask.Following > 0 {
				reply.Verdicts = cutInputs(p.Thing(policy, ask.Key.Thing, ask.Key.Attribute, ask.Following, ask.Inputs), 0)
			} else if v, ok := p.Fact(policy, ask.Key, ask.Inputs); ok {
				reply.Verdicts = cutInputs([]answer.Verdict{v}, ask.Inputs.Offset)
			}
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
