package past

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"unique"
	"unsafe"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// Comparison returns a merge, and the When that is its end without what it brought. For a merge that goes on, the end is the present.
//
// What other partners' merges brought at the same time is left out too. Otherwise two partners that both
// opened a road would each hide that from the other's list.
func (s *Service) Comparison(ctx context.Context, id string, stale bool) (m Merge, w When, err error) {
	journal, _, err := s.readStages(ctx, stale)
	all := journal.merges()
	i := slices.IndexFunc(all, func(m Merge) bool { return m.ID() == id && m.linked() })
	if err != nil || i < 0 {
		return m, w, cmp.Or(err, ErrNoMerge)
	}
	m, w = all[i], When{At: endOfTime, Policy: s.store.Policy().Version, Stale: stale}
	if m.over() {
		c, err := s.charterAt(ctx, m.Ended, stale, new(answer.Known))
		if err != nil {
			return m, w, err
		}
		w.At, w.Policy, w.Unsure = m.Ended, c.Policy.Version, c.inexact
		// One that ends where the next begins may have a partition with no checkpoint of that moment.
		if slices.ContainsFunc(all, func(next Merge) bool { return next.Network == m.Network && next.Began == m.Ended }) {
			w.Undated, w.NotedBy = []string{m.Network}, journal.savedAt(m)
		}
	}
	w.Without, w.Cuts = runningWith(m, w.At, journal.beside(m))
	return m, w, nil
}

// runningWith returns a When's Without and Cuts, for a merge that ended at some time.
func runningWith(m Merge, end Time, all []Merge) (without, cuts []Since) {
	for _, other := range all {
		if other.Network == m.Network && other != m { // one partner's merges may touch, but never overlap
			continue
		}
		// Records that come through a relay may be seconds ahead of the first sign of a link.
		if other.Began.compare(end) <= 0 && (!other.over() || other.Ended.compare(m.Linked) >= 0) {
			without = append(without, Since{other.Network, other.Began})
			if slices.ContainsFunc(all, func(m Merge) bool { return m.Network == other.Network && m.Began.compare(other.Began) < 0 }) {
				cuts = append(cuts, Since{other.Network, other.Began})
			}
		}
	}
	return without, cuts
}

// ErrNoMerge means that no merge has an id.
var ErrNoMerge = fmt.Errorf("%w: id: this network has had no such merge; 'entente merges' and GET /v1/merges list them", rpc.ErrRefused)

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
func (s *Service) compare(ctx context.Context, shard store.Shard, w When) ([]Change, error) {
	end, err := s.end(shard, w)
	if err != nil {
		return nil, err
	}
	_, brought, err := without(shard, restsOn(end.Checkpoint), w.Without)
	if err != nil {
		return nil, err
	}
	whole := When{At: w.At, Policy: w.Policy, Stale: w.Stale, Rough: w.Rough, Moment: w.Moment, Undated: w.Undated, NotedBy: w.NotedBy}
	undated, err := s.undatedThings(shard, w, end)
	if err != nil {
		return nil, whyInexact(shard, nil, err)
	}
	w.Undated = nil
	policy, err := s.Policy(ctx, whole)
	if err != nil {
		return nil, err
	}
	former, err := s.formerOf(ctx, w, policy)
	if err != nil {
		return nil, err
	}
	grouped, err := s.Grouped(ctx, shard, w.Stale)
	if err != nil {
		return nil, err
	}
	things, err := thingsAround(shard, brought)
	if former.reordered && err == nil {
		things, err = thingsOfTheCut(shard, restsOn(end.Checkpoint), w)
	}
	if things = union(things, slices.Concat(grouped, undated)); err != nil || end.Partial || former.rejudged {
		things = nil // a summary, a revocation or a treaty may bear on any
	} else if len(things) == 0 {
		return nil, nil
	}
	before, earlier, err := s.rebuild(ctx, shard, w, things, grouped)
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
		later       Label
	)
	if w.At == endOfTime && (end.Partial || len(end.Summarised) > 0) {
		is, agreedAfter, moving, err = s.liveStates(ctx, shard, whole, w.Without, things, grouped)
	} else if after, later, err = s.rebuild(ctx, shard, whole, things, grouped); err == nil {
		is, agreedAfter, err = statesOf(after, things, grouped)
	}
	if err != nil {
		return nil, err
	}
	nameOthers(was, agreedBefore, agreedAfter)
	nameOthers(is, agreedBefore, agreedAfter)
	changes, err := s.allowForUnsure(ctx, shard, w, former.Policy, policy, grouped, is, differences(policy, was, is))
	for i := range changes {
		_, moves := slices.BinarySearch(moving, changes[i].Key.Thing)
		changes[i].unsure = changes[i].unsure || w.Unsure || moves
	}
	return underFirstIDs(allowForGuesses(changes, is, union(earlier.guessed, slices.Concat(later.guessed, undated)))), err
}

// thingsAround returns, in order, the things of some records and of any that cannot be told from them.
func thingsAround(shard store.Shard, some frontier.Frontier) ([]string, error) {
	around, err := shard.Around(some)
	if err != nil {
		return nil, err
	}
	return thingsIn(shard, around, nil)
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

// differences takes two lists of statesOf. The later lacks a fact that an id had only by a link which has ended.
func differences(policy *verdict.Policy, earlier, later []Change) (changes []Change) {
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
