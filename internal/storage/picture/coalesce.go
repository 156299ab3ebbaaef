package picture

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/verdict"
)

// Readers of facts with many live claims must not take over a store's cores and memory. The busiest facts have
// the most claims and the most readers, so their cost grows with the square of the network. They get a third
// of the cores, and those who wait with the same question share one judgement.

type question struct {
	partition *partition
	policy    *verdict.Policy
	key       answer.Key
	following int // if not zero, so many facts after the key, in place of its own
	inputs    Span
}

// ErrLarge means that a read would take long. It is to be made again in a turn, for all who ask the same.
var ErrLarge = errors.New("the fact has many claims to judge")

// TakeTurn waits for one of the turns in which large reads are made. Its holder must make no call, and no other read.
func (p *Picture) TakeTurn() (done func()) { return p.coalescer.Turns.Take() }

// For has the read give up its place in the line for a turn, and fail, once its caller has gone.
func (p *Partition) For(caller context.Context) { p.caller = caller }

// answer judges at once, or in a coalesced read if that fails with ErrLarge.
func (p *Partition) answer(q question, judge func(q question, coalescedRead bool) ([]answer.Verdict, error)) ([]answer.Verdict, error) {
	if verdicts, err := judge(q, false); !errors.Is(err, ErrLarge) {
		return verdicts, err
	}
	verdicts, err := p.picture.coalescer.Do(cmp.Or(p.caller, context.Background()), q, func(context.Context) ([]answer.Verdict, error) { return judge(q, true) })
	return CloneVerdicts(verdicts), err
}

// CloneVerdicts returns a copy for one of those who share a judgement.
func CloneVerdicts(shared []answer.Verdict) []answer.Verdict {
	verdicts := slices.Clone(shared)
	for i := range verdicts {
		v := &verdicts[i]
		v.Inputs, v.SameAs, v.Reasons = slices.Clone(v.Inputs), slices.Clone(v.SameAs), slices.Clone(v.Reasons)
	}
	return verdicts
}
