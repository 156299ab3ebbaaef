package query

import (
	"context"
	"errors"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/linking"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// gathering returns one for a read of an attribute, or for "" of all, under the policy in force.
func (r *Reader) gathering(attribute string, stale bool, fresh answer.Freshness) *linking.Gathering {
	return &linking.Gathering{Members: r.Links.NewMembers(r.store.Policy(), 0), Wanted: picture.Wanted{Attribute: attribute}, Fresh: fresh, Stale: stale}
}

// judgeGroup answers a read of a thing that has links or twins. own is its member, if that has been read.
func (r *Reader) judgeGroup(ctx context.Context, ask factAsk, own *picture.Member, stale bool, fresh answer.Freshness) (read thingRead, _ error) {
	policy, err := under(r.store.Policy(), ask.Treaty)
	if err != nil {
		return read, err
	}
	g := &linking.Gathering{Members: r.Links.NewMembers(policy, 0), Wanted: ask.wanted(), Fresh: fresh, Stale: stale}
	if own != nil {
		g.Add(own)
	}
	missed := r.Links.Gather(ctx, g, ask.Key.Thing)
	if g.Large() {
		return read, picture.ErrLarge
	}
	group := g.Group(ask.Key.Thing, false)
	if next, counts := group.Within(ask.Live, func() {
		if ask.Pace == picture.InTurn {
			defer store.TakeTurn(r.store)()
		}
		read = ask.readFrom(group, g.Fresh)
	}); !counts {
		ask.Live = next
		return r.judgeGroup(ctx, ask, nil, stale, fresh)
	}
	if read.PolicyVersion = policy.Version; len(read.verdicts) == 0 && len(group.Linked()) > 1 {
		return read, missed
	}
	if ask.alone {
		return read, nil
	}
	if len(read.links) > 0 && !stale { // an id that was missed may be an agreed one, with a graver value
		return read, missed
	}
	return read, r.excuse(missed, read.verdicts, stale, &read.Freshness)
}

// readFrom answers a read from its thing's group.
func (ask factAsk) readFrom(group *picture.Group, fresh answer.Freshness) thingRead {
	attributes := []string{ask.Key.Attribute}
	if ask.Following > 0 {
		attributes = slices.DeleteFunc(group.Attributes(), func(attribute string) bool { return attribute <= ask.Key.Attribute })
		attributes = attributes[:min(len(attributes), ask.Following)]
	}
	read := thingRead{verdicts: cutInputs(group.Verdicts(attributes, ask.Inputs), ask.Inputs.Offset), twins: group.Twins(ask.wanted().Attribute), Freshness: fresh}
	for _, p := range group.Pairs() {
		read.links = append(read.links, pairOf(ask.Key.Thing, p))
	}
	for i := 0; i < len(read.verdicts) && !ask.alone; i++ {
		group.Heed(&read.verdicts[i])
	}
	return read
}

// excuse takes why some ids that may be the same thing could not be looked for, or read. That stops only an answer
// that could be an all-clear, and not even that if stale allows. Then it says so in fresh.
func (r *Reader) excuse(missed error, verdicts []answer.Verdict, stale bool, fresh *answer.Freshness) error {
	if missed == nil || stale {
		fresh.Stale = fresh.Stale || missed != nil
		return nil
	}
	if errors.Is(missed, rpc.ErrUnavailable) && !slices.ContainsFunc(verdicts, r.mayClear) {
		return nil
	}
	return missed
}

// mayClear reports whether a fact shows a value that the treaty takes for harmless.
func (r *Reader) mayClear(v answer.Verdict) bool {
	return !v.Hazard && r.store.Policy().Rule(v.Thing, v.Attribute).Sense(v.Value) == treaty.Clear
}

// RivalInputs returns the inputs of a fact's twins, and of ids whose links to it are not agreed, for a ruling to name.
func (r *Reader) RivalInputs(ctx context.Context, of answer.Key) ([]answer.Input, error) {
	g := r.gathering(of.Attribute, true, answer.Freshness{})
	missed := r.Links.Gather(ctx, g, of.Thing)
	return g.Group(of.Thing, false).RivalInputs(of.Attribute, MaxLimit), missed
}
