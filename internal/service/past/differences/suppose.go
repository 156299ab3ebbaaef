package differences

import (
	"context"
	"maps"
	"slices"
	"strings"
	"unique"

	"example.org/entente/internal/base/sorted"
	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// Any of the unsure records and revocations may have come before a merge, since logs and their ranges cross in any order.
// So a fact is judged with each subset of those that bear on it, and is listed with the gravest change that any gives.
// If they are too many for that, it is listed even if none that was tried gives a change.

const (
	// mostUnsure is how many may bear on a fact, for every subset to be tried.
	mostUnsure = 8
	// mostValues is how many of their values are otherwise tried alone.
	mostValues = 32
)

// allowForUnsure returns a partition's changes, given those for which nothing unsure had come. It takes the statesOf the merge's end.
func (s *Service) allowForUnsure(ctx context.Context, shard store.Shard, w past.When, former, policy *verdict.Policy, grouped []string, end, changes []Change) ([]Change, error) {
	excerpts, err := s.past.UnsureRecords(shard, w, nil)
	if err != nil || len(w.Cuts) == 0 {
		return changes, err
	}
	things, err := checkpoints.ThingsOf(excerpts)
	u := unsureness{former: former, at: s.past.Instant(w.At), policies: map[string]*verdict.Policy{}}
	if err == nil && len(former.Revoked) != len(policy.Revoked) {
		u.revoked, err = s.past.UnsureRevocations(ctx, w, former)
	}
	for i := 0; i < len(end) && len(u.revoked) > 0; i++ {
		things = append(things, end[i].Key.Thing)
	}
	if things = sorted.Union(things, grouped); err != nil || len(things) == 0 {
		return changes, err
	}
	listed := map[answer.Key]Change{}
	for _, c := range changes {
		listed[c.Key] = c
	}
	for ids := range slices.Chunk(things, past.IDsAtOnce) {
		if err := s.gatherUnsure(ctx, &u, w, ids); err != nil {
			return nil, err
		}
		for _, id := range ids {
			for _, f := range u.factsOf(id) {
				c, changed := listed[f.key]
				if !changed {
					c = unchanged(end, f.key)
				}
				if u.widen(&c, f) {
					listed[f.key] = c
				}
			}
		}
	}
	return slices.SortedFunc(maps.Values(listed), func(a, b Change) int { return a.Compare(b.Position) }), nil
}

// unchanged returns a fact among the statesOf a merge's end as it is listed if no change is found, and none can be ruled out.
func unchanged(end []Change, key answer.Key) Change {
	c := Change{Position: Position{Key: key}, after: unique.Make(answer.Unreported)}
	if i, held := slices.BinarySearchFunc(end, c.Position, Change.Compare); held {
		c = end[i]
	}
	c.Kind, c.before = uint8(slices.Index(answer.ChangeKinds[:], answer.ChangeUnsure)), c.after
	return c
}

// An unsureness is some things as they were without a merge, and all that may or may not have come before it.
type unsureness struct {
	former   *verdict.Policy
	at       timeline.Instant
	members  *picture.Members
	records  map[string][]record.Record // by thing
	revoked  map[verdict.Source]bool
	policies map[string]*verdict.Policy // the former, by what else they revoke
}

// gatherUnsure replaces the members and records with those of some ids, and of all that they lead to.
func (s *Service) gatherUnsure(ctx context.Context, u *unsureness, w past.When, ids []string) error {
	u.members, u.records = picture.NewMembers(u.former, u.at, len(ids)), map[string][]record.Record{}
	for round := 0; round <= mostUnsure && len(ids) > 0; round++ {
		if _, err := s.past.GatherUnsure(ctx, u.members, u.records, w, new(answer.Known), picture.Wanted{}, ids); err != nil {
			return err
		}
		ids = nil
		for id := range u.records {
			ids = append(ids, u.members.Missing(u.linkedTo(id), true)...)
		}
	}
	return nil
}

// linkedTo returns the ids that the unsure statements under one name.
func (u *unsureness) linkedTo(id string) (ids []string) {
	links := slices.DeleteFunc(slices.Clone(u.records[id]), func(r record.Record) bool { return !record.IsLink(r.Attribute) })
	if len(links) == 0 {
		return nil
	}
	alone := picture.NewMembers(u.former, u.at, 1)
	alone.Add(&picture.Member{Thing: id})
	for _, s := range alone.Supposing(links).Node(id).Statements {
		ids = append(ids, s.Other)
	}
	return ids
}

// An unsureFact has what may have changed one fact before a merge.
type unsureFact struct {
	key     answer.Key
	members *picture.Members // all that it may be judged with
	records []record.Record
	revoked []verdict.Source
}

// around returns the members that an id may be judged with.
func (u *unsureness) around(id string) (near *picture.Members, members []*picture.Member) {
	near, roots := picture.NewMembers(u.former, u.at, 0), []string{id}
	for missing := roots; len(missing) > 0; missing = near.Missing(roots, true) {
		m := u.members.Member(missing[0])
		if m == nil {
			near.AddUnread(missing[0])
			continue
		}
		near.Add(new(*m))
		members, roots = append(members, m), append(roots, u.linkedTo(m.Thing)...)
		roots = roots[:min(len(roots), 1+mostUnsure)]
	}
	return near, members
}

// factsOf returns those of an id on which anything unsure bears.
func (u *unsureness) factsOf(id string) (facts []unsureFact) {
	near, members := u.around(id)
	// A twin that was first reported after the merge is among them too, and bears on nothing.
	members = slices.DeleteFunc(members, func(m *picture.Member) bool { return len(m.Facts)+len(m.Links)+len(u.records[m.Thing]) == 0 })
	if len(members) == 0 || members[0].Thing != id {
		return nil
	}
	// A report under a linked id can bear on whether the link is agreed, and so on every attribute.
	together := len(members) > 1 || len(members[0].Links)+len(u.linkedTo(id)) > 0
	bearing, attributes := map[string]*unsureFact{}, map[string]*unsureFact{}
	on := func(attribute string) *unsureFact {
		var name string
		if !together {
			name = record.Fold(attribute)
		}
		if bearing[name] == nil {
			bearing[name] = &unsureFact{members: near}
		}
		attributes[attribute] = bearing[name]
		return bearing[name]
	}
	hear := func(f *unsureFact, t *record.Teller) {
		if source := (verdict.Source{Network: t.Network, Name: t.Source}); u.revoked[source] && !slices.Contains(f.revoked, source) {
			f.revoked = append(f.revoked, source)
		}
	}
	for _, m := range members {
		for _, e := range slices.Concat(m.Facts, m.Links) {
			f := on(e.Key.Attribute)
			for i := range e.Claims {
				hear(f, e.Claims[i].Teller)
			}
		}
		for _, r := range u.records[m.Thing] {
			f := on(r.Attribute)
			f.records = append(f.records, r)
			hear(f, r.Teller)
		}
	}
	for attribute, f := range attributes {
		if !record.IsLink(attribute) && len(f.records)+len(f.revoked) > 0 {
			f.key = answer.Key{Thing: id, Attribute: strings.Clone(attribute)}
			facts = append(facts, *f)
		}
	}
	return facts
}

func (f *unsureFact) tooMany() bool { return len(f.records)+len(f.revoked) > mostUnsure }

// subsets yields those that are tried, but for the empty one.
func (f *unsureFact) subsets(rule *treaty.Rule, yield func([]record.Record, []verdict.Source)) {
	if !f.tooMany() {
		for set := 1; set < 1<<(len(f.records)+len(f.revoked)); set++ {
			yield(chosen(f.records, set), chosen(f.revoked, set>>len(f.records)))
		}
		return
	}
	var hazards []record.Record
	var alike [][]record.Record
	for _, r := range f.records {
		if rule.Sense(r.Value).Warns() {
			hazards = append(hazards, r)
		}
		if i := slices.IndexFunc(alike, func(some []record.Record) bool { return some[0].Value == r.Value }); i >= 0 {
			alike[i] = append(alike[i], r)
		} else if len(alike) < mostValues {
			alike = append(alike, []record.Record{r})
		}
	}
	for _, records := range append(alike, hazards, f.records, nil) {
		if yield(records, nil); len(f.revoked) > 0 {
			yield(records, f.revoked)
		}
	}
}

func chosen[T any](all []T, set int) (some []T) {
	for i := range all {
		if set>>i&1 != 0 {
			some = append(some, all[i])
		}
	}
	return some
}

// widen gives a fact the gravest change that it may have had, and reports whether it may have had any.
func (u *unsureness) widen(c *Change, f unsureFact) bool {
	rule, without := u.former.Rule(f.key.Thing, f.key.Attribute), c.before.Value()
	c.unsure = f.tooMany()
	f.subsets(rule, func(records []record.Record, revoked []verdict.Source) {
		members := f.members
		if len(revoked) > 0 {
			members = members.Under(u.revoking(revoked))
		}
		group := members.Supposing(records).Group(f.key.Thing, false)
		before, homeOnly := stateIn(group, f.key.Attribute)
		c.sameAs = inBoth(c.others(), group.SameAs())
		c.unsure, c.homeOnly = c.unsure || before != without, c.homeOnly || homeOnly
		if kind, changed := placeOfChange(rule, before, c.after.Value()); changed && kind < c.Kind {
			c.Kind, c.before = kind, unique.Make(before)
		}
	})
	return f.tooMany() || answer.ChangeKinds[c.Kind] != answer.ChangeUnsure
}

func (u *unsureness) revoking(sources []verdict.Source) *verdict.Policy {
	name := string(wire.MustMarshal(sources))
	if u.policies[name] == nil {
		if len(u.policies) == 1<<mostUnsure {
			clear(u.policies)
		}
		basis := u.former.Basis
		basis.Revoked = slices.Concat(basis.Revoked, sources)
		u.policies[name] = verdict.NewPolicy(basis)
	}
	return u.policies[name]
}

func stateIn(g *picture.Group, attribute string) (_ answer.State, homeOnly bool) {
	verdicts := g.Verdicts([]string{attribute}, picture.Span{Limit: 1})
	if len(verdicts) == 0 {
		return answer.Unreported, false
	}
	v := &verdicts[0]
	g.Heed(v)
	return v.State(), v.HomeOnly
}

// allowForGuesses lists every fact of some things as unsure, given the statesOf a merge's end.
func allowForGuesses(changes, end []Change, guessed []string) []Change {
	if len(guessed) == 0 {
		return changes
	}
	isGuessed := func(c *Change) bool {
		_, is := slices.BinarySearch(guessed, c.Key.Thing)
		return is
	}
	listed := map[Position]bool{}
	for _, c := range changes {
		listed[Position{Key: c.Key}] = true
	}
	for i := range end {
		if isGuessed(&end[i]) && !listed[end[i].Position] {
			changes = append(changes, unchanged(end, end[i].Key))
		}
	}
	for i := range changes {
		if c := &changes[i]; isGuessed(c) {
			c.unsure, c.sameAs = true, nil // the partition of another id does not know
		}
	}
	slices.SortFunc(changes, func(a, b Change) int { return a.Compare(b.Position) })
	return changes
}
