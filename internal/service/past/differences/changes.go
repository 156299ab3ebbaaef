package differences

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"unique"
	"unsafe"

	"example.org/entente/internal/base/sorted"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A Position is a place in the list of a merge's changes. The zero Position is before all.
type Position struct {
	_    struct{} `cbor:",toarray"`
	Kind uint8    // a place in answer.ChangeKinds
	Key  answer.Key
}

// Compare gives the order of the list.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Kind, q.Kind), strings.Compare(p.Key.Thing, q.Key.Thing), strings.Compare(p.Key.Attribute, q.Key.Attribute))
}

// A Change is an answer.Change as a store keeps it. Most share their states.
type Change struct {
	Position
	Place            geometry.Place
	before, after    unique.Handle[answer.State]
	sameAs           *[]string // in order; nil for most
	homeOnly, unsure bool
}

func (c *Change) size() (n int) {
	for _, id := range c.others() {
		n += int(unsafe.Sizeof(id)) + len(id)
	}
	return n + int(unsafe.Sizeof(*c)) + len(c.Key.Thing) + len(c.Key.Attribute) + len(c.Place.Shape) + len(c.before.Value().Value.Text) + len(c.after.Value().Value.Text)
}

// Answer returns the change as readers see it.
func (c *Change) Answer() answer.Change {
	a := answer.Change{Key: c.Key, SameAs: c.others(), Change: answer.ChangeKinds[c.Kind], Before: c.before.Value(), After: c.after.Value(), Unsure: c.unsure, HomeOnly: c.homeOnly}
	if c.Place.Known() {
		a.Position = &answer.Point{Lon: c.Place.Point.Lon(), Lat: c.Place.Point.Lat()}
	}
	return a
}

// KindOfChange returns which of answer.ChangeKinds leads from one state of a fact to another, or "" if they say the same.
func KindOfChange(rule *treaty.Rule, before, after answer.State) string {
	switch settled := after.Status == verdict.Settled.String() && !after.Queued; {
	case before.Hazard && settled && rule.Sense(after.Value) == treaty.Clear && (rule.AllClear(after.Value) || after.Value.Kind == record.Number):
		return answer.ChangeCleared
	case before.Hazard && !after.Hazard:
		return answer.ChangeHazardEnded
	case after.Hazard && !before.Hazard:
		return answer.ChangeHazardBegan
	case before == answer.Unreported && after != before:
		return answer.ChangeNew
	case before.Value != after.Value:
		return answer.ChangeValue
	case before.Status != after.Status || before.Queued != after.Queued:
		return answer.ChangeStatus
	}
	return ""
}

// placeOfChange is KindOfChange as a Position has it.
func placeOfChange(rule *treaty.Rule, before, after answer.State) (kind uint8, changed bool) {
	i := slices.Index(answer.ChangeKinds[:], KindOfChange(rule, before, after))
	return uint8(max(i, 0)), i >= 0
}

// compare returns, in order, all that a partition's facts owe to what a When leaves out.
func (s *Service) compare(ctx context.Context, shard store.Shard, w past.When) ([]Change, error) {
	end, err := s.past.End(shard, w)
	if err != nil {
		return nil, err
	}
	_, brought, err := checkpoints.Without(shard, checkpoints.RestsOn(end.Checkpoint), w.Without)
	if err != nil {
		return nil, err
	}
	whole := past.When{At: w.At, Policy: w.Policy, Stale: w.Stale, Rough: w.Rough, Moment: w.Moment, Undated: w.Undated, NotedBy: w.NotedBy}
	undated, err := s.past.UndatedThings(shard, w, end)
	if err != nil {
		return nil, past.WhyInexact(shard, nil, err)
	}
	w.Undated = nil
	policy, err := s.past.Policy(ctx, whole)
	if err != nil {
		return nil, err
	}
	former, err := s.past.FormerOf(ctx, w, policy)
	if err != nil {
		return nil, err
	}
	grouped, err := s.past.Grouped(ctx, shard, w.Stale)
	if err != nil {
		return nil, err
	}
	things, err := checkpoints.ThingsAround(shard, brought)
	if former.Reordered && err == nil {
		things, err = thingsOfTheCut(shard, checkpoints.RestsOn(end.Checkpoint), w)
	}
	if things = sorted.Union(things, slices.Concat(grouped, undated)); err != nil || end.Partial || former.Rejudged {
		things = nil // a summary, a revocation or a treaty may bear on any
	} else if len(things) == 0 {
		return nil, nil
	}
	before, earlier, err := s.past.RebuildGrouped(ctx, shard, w, things, grouped)
	if err != nil {
		return nil, err
	}
	was, agreedBefore, err := statesOf(before, things, grouped)
	if err != nil {
		return nil, err
	}
	var (
		is          []Change
		agreedAfter agreed
		moving      []string
		after       *picture.Partition
		later       past.Label
	)
	if w.At == checkpoints.EndOfTime && (end.Partial || len(end.Summarised) > 0) {
		is, agreedAfter, moving, err = s.liveStates(ctx, shard, whole, w.Without, things, grouped)
	} else if after, later, err = s.past.RebuildGrouped(ctx, shard, whole, things, grouped); err == nil {
		is, agreedAfter, err = statesOf(after, things, grouped)
	}
	if err != nil {
		return nil, err
	}
	nameOthers(was, agreedBefore, agreedAfter)
	nameOthers(is, agreedBefore, agreedAfter)
	changes, err := s.allowForUnsure(ctx, shard, w, former.Policy, policy, grouped, is, changesBetween(policy, was, is))
	for i := range changes {
		_, moves := slices.BinarySearch(moving, changes[i].Key.Thing)
		changes[i].unsure = changes[i].unsure || w.Unsure || moves
	}
	return underFirstIDs(allowForGuesses(changes, is, sorted.Union(earlier.Guessed, slices.Concat(later.Guessed, undated)))), err
}

// statesOf returns the facts of some things in order of name, each as if it were new, and what is agreed of those that are Grouped.
func statesOf(p *picture.Partition, things, grouped []string) (all []Change, others agreed, _ error) {
	unreported := unique.Make(answer.Unreported)
	p.Read(func(v picture.View) {
		others = agreedIn(v, grouped)
		for row := range v.Facts(picture.Filter{}) {
			if _, wanted := slices.BinarySearch(things, row.Key().Thing); wanted || things == nil {
				s := row.Summary()
				all = append(all, Change{Position: Position{Key: s.Key}, Place: row.Place(), before: unreported, after: unique.Make(s.State()), homeOnly: s.HomeOnly})
			}
		}
	})
	return all, others, p.Err()
}

// changesBetween takes two lists of statesOf. The later lacks a fact that an id had only by a link which has ended.
func changesBetween(policy *verdict.Policy, earlier, later []Change) (changes []Change) {
	for len(earlier)+len(later) > 0 {
		var c Change
		if len(later) == 0 || len(earlier) > 0 && earlier[0].Compare(later[0].Position) < 0 {
			c, earlier = earlier[0], earlier[1:]
			c.before, c.after = c.after, c.before
		} else if c, later = later[0], later[1:]; len(earlier) > 0 && earlier[0].Key == c.Key {
			c.before, c.homeOnly, earlier = earlier[0].after, c.homeOnly || earlier[0].homeOnly, earlier[1:]
		}
		var changed bool
		if c.Kind, changed = placeOfChange(policy.Rule(c.Key.Thing, c.Key.Attribute), c.before.Value(), c.after.Value()); changed {
			changes = append(changes, c)
		}
	}
	slices.SortStableFunc(changes, func(a, b Change) int { return cmp.Compare(a.Kind, b.Kind) })
	return changes
}
