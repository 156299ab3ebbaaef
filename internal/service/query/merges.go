package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/service/past/differences"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// Merges lists the network's merges, newest first. A cursor is the id of the last that was listed.
func (r *Reader) Merges(ctx context.Context, cursor string, limit int, stale bool) (page answer.Merges, err error) {
	if limit, err = pageSize(limit, DefaultLimit); err != nil {
		return page, err
	}
	all, fresh, err := r.Past.Merges(ctx, stale)
	after := slices.IndexFunc(all, func(m past.Merge) bool { return m.ID() == cursor })
	if err == nil && cursor != "" && after < 0 {
		err = errBadCursor
	}
	page = answer.Merges{Merges: []answer.Merge{}, Freshness: fresh}
	for _, m := range all[after+1:] {
		if len(page.Merges) == limit {
			page.Next = page.Merges[limit-1].ID
			break
		}
		page.Merges = append(page.Merges, m.Answer())
	}
	return page, err
}

// A MergeChangesRequest asks for a page of the facts that a merge changed. Of its Filter, only what concerns things and attributes counts.
type MergeChangesRequest struct {
	ID string
	// From, To and Network are as in past.Service.Between, and stand in place of ID.
	From, To time.Time
	Network  string
	Filter
	Change string // a list of answer.ChangeKinds; all if empty
	Cursor string
	Limit  int
	Stale  bool
}

// Comparing means that a merge's changes are still being found. Ask again.
type Comparing struct{ Done float64 }

func (c Comparing) Error() string {
	return fmt.Sprintf("the stores have compared %.0f%% of the picture with and without that merge; ask again", 100*c.Done)
}

// comparePatience is how long a request waits for that before it says how far it has come.
const comparePatience = 3 * time.Second

// MergeChanges lists the facts that a merge changed, with those most dangerous to miss first.
func (r *Reader) MergeChanges(ctx context.Context, req MergeChangesRequest) (page answer.MergeChanges, err error) {
	var ask mergeAsk
	if ask.Limit, err = pageSize(req.Limit, DefaultLimit); err != nil {
		return page, err
	}
	if ask.After, err = decodeCursor[differences.Position](mergeCursor, req.Cursor); err != nil {
		return page, err
	}
	if ask.Kinds = picture.Items(req.Change); slices.ContainsFunc(ask.Kinds, func(kind string) bool { return !slices.Contains(answer.ChangeKinds[:], kind) }) {
		return page, fmt.Errorf("%w: change: may list only %v", rpc.ErrRefused, answer.ChangeKinds)
	}
	if ask.Filter, err = r.compile(ctx, req.Filter, req.Stale); err != nil {
		return page, err
	}
	var merge answer.Merge
	if merge, ask.When, err = r.comparison(ctx, req); err != nil {
		return page, err
	}
	var parts []mergePart
	var fresh answer.Freshness
	if err := past.Roughly(ask.When, func(w past.When) (err error) {
		ask.When = w
		parts, fresh, err = askGrouped(ctx, r, r.mergeQuery(), r.Past.FirstReplica, nil, req.Stale, ask)
		return err
	}); err != nil {
		return page, err
	}
	all := joinMergeParts(ask, parts)
	if all.Compared < record.Partitions {
		return page, Comparing{float64(all.Compared) / record.Partitions}
	}
	fresh.PolicyVersion = ask.When.Policy
	page = answer.MergeChanges{Merge: merge, Facts: filled(all.Changes), Counts: map[string]int64{}, Freshness: fresh}
	for i, kind := range answer.ChangeKinds {
		if page.Counts[kind] = all.Counts[i]; ask.wants(uint8(i)) {
			page.Total += all.Counts[i]
		}
	}
	if all.Following > int64(len(all.Changes)) {
		page.Next = encodeCursor(mergeCursor, positionOfChange(&all.Changes[len(all.Changes)-1]))
	}
	if req.Cursor == "" {
		page.Warnings, err = r.warnings(ctx, ask.Filter, len(all.Changes) > 0, req.Stale)
	}
	return page, err
}

func (r *Reader) comparison(ctx context.Context, req MergeChangesRequest) (answer.Merge, past.When, error) {
	switch {
	case req.ID == "" && !req.From.IsZero():
		return r.Past.Between(ctx, req.From, req.To, req.Network, req.Stale)
	case req.ID == "" || !req.From.IsZero() || !req.To.IsZero() || req.Network != "":
		return answer.Merge{}, past.When{}, fmt.Errorf("%w: id: give either a merge's id, or from with perhaps to and network", rpc.ErrRefused)
	}
	merge, when, err := r.Past.Comparison(ctx, req.ID, req.Stale)
	return merge.Answer(), when, err
}

type mergeAsk struct {
	When   past.When
	Filter picture.Filter
	Kinds  []string
	After  *differences.Position
	Limit  int
}

func (ask mergeAsk) atlases() []*geometry.Atlas { return []*geometry.Atlas{ask.Filter.Area} }

func (ask mergeAsk) wants(kind uint8) bool {
	return len(ask.Kinds) == 0 || slices.Contains(ask.Kinds, answer.ChangeKinds[kind])
}

type mergePart struct {
	Changes   []answer.Change // the first after the cursor
	Following int64           // how many there are after it, if they fit the page, and otherwise more than fit
	Counts    differences.Counts
	Compared  int // partitions
}

func positionOfChange(c *answer.Change) differences.Position {
	return differences.Position{Kind: uint8(slices.Index(answer.ChangeKinds[:], c.Change)), Key: c.Key}
}

func changeSize(c *answer.Change) int {
	const rest = 300
	return rest + len(c.Thing) + len(strings.Join(c.SameAs, `","`)) + len(c.Attribute) + len(c.Before.Value.Text) + len(c.After.Value.Text)
}

// joinMergeParts cuts a page to its size. No part has been cut shorter than the whole is.
func joinMergeParts(ask mergeAsk, parts []mergePart) (all mergePart) {
	for _, p := range parts {
		all.Changes, all.Following, all.Compared = append(all.Changes, p.Changes...), all.Following+p.Following, all.Compared+p.Compared
		for i, n := range p.Counts {
			all.Counts[i] += n
		}
	}
	slices.SortFunc(all.Changes, func(a, b answer.Change) int { return positionOfChange(&a).Compare(positionOfChange(&b)) })
	n, _ := fitting(all.Changes[:min(len(all.Changes), ask.Limit)], maxPageBytes, changeSize)
	all.Changes = all.Changes[:n]
	return all
}

func (r *Reader) mergeQuery() store.Query[mergeAsk, mergePart] {
	run := func(ctx context.Context, shards []store.Shard, ask mergeAsk) (part mergePart, err error) {
		page := topn.New(ask.Limit, func(a, b *differences.Change) int { return a.Compare(b.Position) })
		chosen := differences.Selection{After: *cmp.Or(ask.After, new(differences.Position)), Wants: ask.wants, Most: ask.Limit + 1}
		if ask.Filter.NarrowsNames() {
			chosen.Passes = ask.Filter.OfNames()
		}
		part.Compared, err = r.Differences.Changes(ctx, shards, ask.When, chosen, comparePatience, &part.Counts, func(c *differences.Change) {
			page.Add(c)
			part.Following++
		})
		if errors.Is(err, differences.ErrComparing) {
			err = nil
		}
		for _, c := range page.Sorted() {
			part.Changes = append(part.Changes, c.Answer())
		}
		return joinMergeParts(ask, []mergePart{part}), err
	}
	return withAreas(r, survey[mergeAsk, mergePart]{store.Query[mergeAsk, mergePart]{Name: "merge-changes", Run: run}, joinMergeParts})
}
