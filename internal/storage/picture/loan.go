package picture

import (
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A fact may show the verdict of other claims than its own, as a road does that of a closed segment. Its own then stay among
// its inputs, after those, with the roles that they have by themselves. So rulings on it are seen, named and withdrawn as ever.

// A loan is what a workspace knows of such a fact. The zero value is none.
type loan struct {
	aside    []asideClaim    // the last of the entry's claims, which do not decide it
	borrowed []bool          // by claim that decides it
	kept     verdict.Verdict // the reasons, rank and rule that its own claims give it
}

// An asideClaim has been weighed already.
type asideClaim struct {
	key run.Key // under which it was made
	verdict.Input
}

// deciding returns the claims that decide the fact.
func (b *workspace) deciding() []run.Claim {
	return b.entry.Claims[:len(b.entry.Claims)-len(b.loan.aside)]
}

// madeUnder returns the thing and attribute of claim i.
func (b *workspace) madeUnder(i int) run.Key {
	key := b.entry.Key
	if at := i - len(b.deciding()); at >= 0 && at < len(b.loan.aside) {
		return b.loan.aside[at].key
	} else if b.things != nil {
		key.Thing = b.things[b.entry.Claims[i].Place()]
	}
	return key
}

func (b *workspace) putAside(c run.Claim, weighed asideClaim) {
	b.entry.Claims, b.loan.aside = append(b.entry.Claims, c), append(b.loan.aside, weighed)
}

// lendDoubt adds a claim that was made under another id, as a doubt.
func (b *workspace) lendDoubt(thing string, c run.Claim) {
	const mostPlaces = 128 // see verdict.Claim.Place
	if !slices.Contains(b.things, thing) {
		if len(b.things) == mostPlaces {
			return
		}
		b.things = append(slices.Clip(b.things), thing)
	}
	c, at := asDoubt(c), len(b.deciding())
	c.Under = uint8(slices.Index(b.things, thing))
	b.entry.Claims = slices.Insert(b.entry.Claims, at, c)
	b.loan.borrowed = append(append(b.loan.borrowed, make([]bool, at-len(b.loan.borrowed))...), true)
}

// showInstead takes a workspace that has just weighed a fact's own claims, and has those that lay puts in it decide the fact.
func (b *workspace) showInstead(own *finding, lay func()) {
	type identity struct {
		thing  string
		teller *record.Teller
		seq    uint64
		stamp  record.Stamp
		value  record.Value
	}
	key, claims, weighed := b.entry.Key, slices.Clone(b.entry.Claims), make([]asideClaim, len(b.entry.Claims))
	for i := range claims {
		weighed[i] = asideClaim{b.madeUnder(i), own.Inputs[i]}
	}
	lay()
	b.entry.Key, b.loan.borrowed = key, slices.Repeat([]bool{true}, len(b.deciding()))
	for i := range b.loan.aside {
		b.loan.aside[i].Flags |= verdict.Borrowed
	}
	laid := make(map[identity][]int, len(b.entry.Claims))
	for i, c := range b.entry.Claims {
		id := identity{b.madeUnder(i).Thing, c.Teller, c.Seq, c.Stamp, c.Value}
		laid[id] = append(laid[id], i)
	}
	for i, c := range claims {
		alike := laid[identity{weighed[i].key.Thing, c.Teller, c.Seq, c.Stamp, c.Value}]
		if alike == nil && (weighed[i].Role.IsInput() || isAcknowledgement(&c)) {
			b.putAside(c, weighed[i])
		}
		for _, at := range alike {
			if at < len(b.loan.borrowed) {
				b.loan.borrowed[at] = weighed[i].Flags&verdict.Borrowed != 0
			}
		}
	}
	b.loan.kept.KeepQueued(&own.Verdict)
}

// settle completes the verdict on the claims that decide the fact.
func (b *workspace) settle(policy *verdict.Policy, v *verdict.Verdict) {
	for i, borrowed := range b.loan.borrowed {
		if borrowed {
			v.Inputs[i].Flags |= verdict.Borrowed
		}
	}
	rule := policy.Rule(b.entry.Key.Thing, b.entry.Key.Attribute)
	shown := rule.Read(v.Value)
	v.Inputs = slices.Clip(v.Inputs)
	for _, a := range b.loan.aside {
		if a.Role.Counted() {
			if a.Role = verdict.RoleOpposes; rule.Agrees(new(rule.Read(b.claims[len(v.Inputs)].Value)), &shown) {
				a.Role = verdict.RoleSupports
			}
		}
		v.Inputs = append(v.Inputs, a.Input)
	}
	v.KeepQueued(&b.loan.kept)
}

// billAsideLast has the claims that decide the fact listed first, and one of them lead. It follows the tally.
func (b *workspace) billAsideLast(t *tally, inputs []verdict.Input) {
	const after = 160 * (heaviest + 1) // more than any role's
	if len(b.deciding()) == 0 {
		return
	}
	t.first = 1<<64 - 1
	for i := range b.details {
		if d := &b.details[i]; inputs[i].Role.IsInput() {
			if i >= len(b.deciding()) {
				d.billing += after
			}
			t.first = min(t.first, uint64(d.billing)<<32|uint64(i))
		}
	}
}
