package picture

import (
	"slices"
	"unsafe"

	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A liveFact is a fact's claims, with those that are frozen set apart. Judging it costs only the warm ones.
type liveFact struct {
	warm     []run.Claim
	freezeAt int // the number of warm claims at which it is worth freezing more
	cold     cold
}

func (f *liveFact) bytes() int {
	const textBytes = 64
	return f.cold.bytes() + cap(f.warm)*(int(unsafe.Sizeof(run.Claim{}))+textBytes)
}

// wasteful reports whether beginning again would save most of its room.
func (f *liveFact) wasteful() bool { return len(f.cold.claims) > 2*f.cold.left+len(f.warm) }

// meet thaws all that some claims which arrive are tied to.
func (f *liveFact) meet(claims []run.Claim) {
	from := len(f.warm)
	for i := 0; i < len(claims) && f.cold.left > 0; i++ {
		ties := verdict.TiesOf(&claims[i].Claim)
		f.warm = f.cold.thaw(f.warm, ties.Unseats)
		f.thawNeeds(ties)
	}
	f.thawNeedsFrom(from)
}

// thawNeedsFrom thaws what the warm claims need, from a place on, and what those need in turn.
func (f *liveFact) thawNeedsFrom(from int) {
	for i := from; i < len(f.warm) && f.cold.left > 0; i++ {
		f.thawNeeds(verdict.TiesOf(&f.warm[i].Claim))
	}
}

func (f *liveFact) thawNeeds(ties verdict.Ties) {
	for _, tie := range ties.Needs {
		f.warm = f.cold.thaw(f.warm, tie)
	}
}

// take adds the claims on a bench. It may hold some of them already, unless they are all recent.
func (f *liveFact) take(b *bench, policy *verdict.Policy, recent, summarized bool) {
	e := &b.entry
	if f.freezeAt == 0 {
		// Most are about to be frozen, so they go no further than the bench.
		f.freeze(b, policy, summarized)
		run.Detach(f.warm)
		return
	}
	if !recent {
		run.Detach(e.Claims)
	}
	f.meet(e.Claims)
	if f.warm = append(f.warm, e.Claims...); !recent {
		f.warm = run.PruneClaims(f.warm)
	}
	if len(f.warm) >= f.freezeAt {
		e.Claims = append(e.Claims[:0], f.warm...)
		f.freeze(b, policy, summarized)
	}
}

// freeze takes the claims on a bench for the warm ones. It drops those that are spent,
// and sets apart those that are frozen, both with home-only claims and without.
func (f *liveFact) freeze(b *bench, policy *verdict.Policy, summarized bool) {
	const slack = 64
	frozen, spent := b.findFrozen(policy)
	claims, n := b.entry.Claims, 0
	for i := range claims {
		// Beside a summary, any hazard in sight can queue a fact.
		frozen[i] = frozen[i] && !spent[i] && (!summarized || claims[i].Lineage != verdict.Repeat)
		n += int(mark(frozen[i], 1))
	}
	f.cold.grow(n)
	if n > 0 {
		b.judge.Chill(f.cold.frost, b.claims, frozen)
	}
	f.warm = make([]run.Claim, 0, len(claims)-n+slack)
	for i := range claims {
		if frozen[i] {
			f.cold.add(&claims[i], b.inputs[i], b.details[i].hash)
		} else if !spent[i] {
			f.warm = append(f.warm, claims[i])
		}
	}
	// A home-only telling is kept even if it is superseded, and then needs the one that supersedes it.
	for _, c := range f.warm {
		if c.HomeOnly {
			f.warm = f.cold.thaw(f.warm, verdict.TiesOf(&c.Claim).Unseats)
		}
	}
	f.thawNeedsFrom(0)
	f.freezeAt = len(f.warm)*5/4 + slack
}

// findFrozen weighs the fact, and tells of each claim whether it is frozen and whether it is spent.
func (b *bench) findFrozen(policy *verdict.Policy) (frozen, spent []bool) {
	look := func() (frozen, spent []bool) {
		if len(b.entry.Claims) == 0 {
			return nil, nil
		}
		b.weigh(policy)
		return b.judge.Frozen(b.claims), b.judge.Spent(b.claims)
	}
	if !slices.ContainsFunc(b.entry.Claims, func(c run.Claim) bool { return c.HomeOnly }) {
		return look()
	}
	all := slices.Clone(b.entry.Claims)
	b.keepShareable()
	frozenToo, spentToo := look()
	shared := slices.Clone(b.inputs[:len(frozenToo)])
	b.entry.Claims = append(b.entry.Claims[:0], all...)
	frozen, spent = look()
	for i, k := 0, 0; i < len(all); i++ {
		if all[i].HomeOnly {
			frozen[i], spent[i] = false, false // see HomeOnlySources
		} else {
			frozen[i], spent[i] = frozen[i] && frozenToo[k] && shared[k] == b.inputs[i], spent[i] && spentToo[k]
			k++
		}
	}
	return frozen, spent
}
