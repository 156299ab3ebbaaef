package picture

import (
	"slices"

	"example.org/entente/internal/base/freelist"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A workspace is where one fact at a time is judged.
type workspace struct {
	entry  run.Entry // the fact
	things []string  // if it pools the claims of several ids, those ids by each claim's Under
	loan   loan
	abroad *record.Value // that the fact has there, if its claims without the home-only ones would not give that
	judge  verdict.Judge
	idOf   func(i int) record.ID // made once, as it would be on the heap for each fact

	// By claim of the entry, once it has been decided.
	claims  []verdict.Claim
	details []detail
	inputs  []verdict.Input

	cold    remainder // what the entry leaves out
	receded bool      // some of that may not be skippable, so what was found does not count

	authorities authorities // of the last finding
	texts       textHashes
}

// A detail is what weighing notes of a claim.
type detail struct {
	hash    uint64 // of the stamped observation
	billing uint32 // see billingOf
}

func takeWorkspace() *workspace { return takeFrom(&workspaces) }

func takeFrom(list *freelist.List[workspace]) *workspace {
	b := list.Take()
	if b.idOf == nil {
		b.idOf, b.judge.SameID = b.id, b.sameID
	}
	return b
}

func keyOf(k answer.Key) run.Key { return run.Key{Thing: k.Thing, Attribute: k.Attribute, Fact: true} }

func (b *workspace) key() answer.Key {
	return answer.Key{Thing: b.entry.Key.Thing, Attribute: b.entry.Key.Attribute}
}

// clear readies the workspace for a fact that pools the claims of some ids.
func (b *workspace) clear(key run.Key, things []string) {
	b.entry.Reset(key)
	b.things, b.loan, b.abroad, b.judge.Plans = things, loan{}, nil, nil
}

// keepShareable drops the fact's home-only claims.
func (b *workspace) keepShareable() {
	b.entry.Claims = slices.DeleteFunc(b.entry.Claims, func(c run.Claim) bool { return c.HomeOnly })
}

// record returns the record behind claim i, with only the lineage of its Extra.
func (b *workspace) record(i int) record.Record {
	c, key := &b.entry.Claims[i], b.madeUnder(i)
	r := record.Record{
		Thing: key.Thing, Attribute: key.Attribute, Teller: c.Teller, Seq: c.Seq, Value: c.Value,
		ObservedAt: c.Reading, Stamp: c.Stamp, Confidence: c.Confidence, HomeOnly: c.HomeOnly,
	}
	if c.Extra == nil {
		return r
	}
	if e := c.Extra.Texts(); e != (record.Extra{}) {
		r.Extra = new(e)
	}
	return r
}

// id returns the ID of claim i. That of a summary's entry is mostly zero.
func (b *workspace) id(i int) record.ID {
	c := &b.entry.Claims[i]
	if c.Marks != 0 {
		return c.Entry().ID
	}
	return new(b.record(i)).IDWith(c.Extra.WholeDigest())
}

// sameID compares all that the ids of two claims of one session and number cover.
func (b *workspace) sameID(i, k int) bool {
	x, y := &b.entry.Claims[i], &b.entry.Claims[k]
	return x.Value == y.Value && x.Reading == y.Reading && record.Percent(x.Confidence) == record.Percent(y.Confidence) && x.HomeOnly == y.HomeOnly &&
		(x.Extra == y.Extra || x.Extra != nil && y.Extra != nil && *x.Extra == *y.Extra)
}

// lay returns the fact's claims as a judge takes them.
func (b *workspace) lay() []verdict.Claim {
	held := b.entry.Claims
	b.claims = slices.Grow(b.claims[:0], len(held))[:len(held)]
	for i := range held {
		b.claims[i] = held[i].Claim
	}
	return b.claims
}

func (b *workspace) decide(policy *verdict.Policy) verdict.Verdict {
	v := b.judge.Decide(policy, b.entry.Key.Thing, b.entry.Key.Attribute, b.lay()[:len(b.deciding())], b.idOf)
	if b.loan.borrowed != nil || b.loan.aside != nil {
		b.settle(policy, &v)
	}
	return v
}

// fill judges the fact, and writes all of a row but its count of changes.
func (b *workspace) fill(r *row, policy *verdict.Policy) {
	f := b.weigh(policy)
	r.authorities = append(r.authorities[:0], b.authorities.names...)
	r.outcome = f.outcome()
	if f.homeOnly {
		b.keepShareable()
		f = b.weigh(policy.Abroad())
	}
	r.hash = f.hash
	r.marks |= mark(f.Rank > 0, countsAsQueued) | mark(r.news != r.hash, hasOwnNews)
}
