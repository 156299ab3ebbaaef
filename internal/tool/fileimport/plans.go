package fileimport

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
)

// A row that is yet to begin says nothing of the present, but no earlier all-clear may outlast its start. So the first start
// on each fact is a listing with no value and that end. It has a feed of its own, where it can replace nothing that the list has said.

// plansBoot returns the boot of the feed's plans. Two issuers' feeds may have one name.
func (f *File) plansBoot() string {
	return fmt.Sprintf("%s#plans-%08x", f.boot(), uint32(xxh3.HashString(f.issuer())))
}

// isAhead reports whether the list is too early to show that a plan did not begin, or is over.
func (c *comparison) isAhead(by time.Time) bool {
	return by.After(earliest(c.list.At.Add(-c.list.Ahead), c.read.Earliest))
}

// firstStarts returns, for each fact, when the first of its rows begins that may say more than that all is clear.
func (c *comparison) firstStarts() map[answer.Key]time.Time {
	starts := map[answer.Key]time.Time{}
	for _, plans := range c.planned {
		for _, p := range plans {
			key, rule := answer.Key{Thing: p.Thing, Attribute: p.Attribute}, c.treaty.Rule(record.KindOf(p.Thing), p.Attribute)
			if _, fits := record.UntilOf(p.Begins); fits && c.isAhead(p.By) && !rule.AllClear(p.Value) && (rule.Type == "" || rule.Graded()) {
				starts[key] = earliest(p.Begins, cmp.Or(starts[key], p.Begins))
			}
		}
	}
	return starts
}

// comparePlans returns the reports that bring the network's plans up to the file's: those that add or hasten one, and those that put one off.
func (c *comparison) comparePlans(ctx context.Context) (sooner, later []*Report, err error) {
	if !c.mapping.HasPeriod() {
		return nil, nil, nil
	}
	starts, known := c.firstStarts(), map[answer.Key]*answer.Listed{}
	for key := range starts {
		known[key] = new(answer.Listed)
	}
	if c.source != nil {
		err = c.source.Listed(ctx, c.plansBoot(), answer.SelfIssuer, 0, record.Partitions-1, func(page *client.FeedPage) error {
			for i, h := range page.Facts {
				known[answer.Key{Thing: h.Thing, Attribute: h.Attribute}] = &page.Facts[i]
			}
			return nil
		})
	}
	if err != nil {
		return nil, nil, fmt.Errorf("ask what the feed has planned: %w", err)
	}
	for _, key := range slices.SortedFunc(maps.Keys(known), compareKeys) {
		h := known[key]
		until, planned := record.UntilOf(starts[key])
		standing := slices.DeleteFunc(h.Standing, func(l answer.Listing) bool { return l.Until == 0 || c.mapping.HomeOnly && l.OnlyAbroad })
		covers := func(l answer.Listing) bool {
			return l.Until <= until && !l.Lesser && (c.mapping.HomeOnly || !l.HomeOnly)
		}
		first := starts[key]
		for _, l := range standing { // the report replaces them all
			if end := *l.Until.Time(); !c.mayPutOff(key, &l) {
				first = earliest(end, cmp.Or(first, end))
			}
		}
		next, _ := record.UntilOf(first)
		switch {
		case planned && !slices.ContainsFunc(standing, covers):
			sooner = append(sooner, c.plan(key, first, h.Revision, c.mapping.HomeOnly))
		case slices.ContainsFunc(standing, func(l answer.Listing) bool { return !l.Firm && (next == 0 || l.Until < next) }):
			later = append(later, c.plan(key, first, h.Revision, c.mapping.HomeOnly || !planned && h.KeptHome))
		}
	}
	return sooner, later, nil
}

// mayPutOff reports whether the file shows that a plan has moved or gone. A wrong row may be that plan's, and so may one that another crosswalk names.
func (c *comparison) mayPutOff(key answer.Key, l *answer.Listing) bool {
	alike := l.List.Mine || l.List.Scope == "" || l.List.Scope == c.scope.Digest
	return l.Weak || c.isWhole() && !c.line.inDoubt() && alike && c.mapping.Periodic(key.Attribute) && c.placeOf(l.List, c.list, c.read.Latest) <= same
}

// plan returns the report that a fact's first plan begins at a time, or that it has none.
func (c *comparison) plan(key answer.Key, begins time.Time, revision uint64, homeOnly bool) *Report {
	r := &Report{Outcome: Planned, dating: planning, Observation: intake.Observation{
		Thing: key.Thing, Attribute: key.Attribute, Withdrawn: true, Until: begins, HomeOnly: homeOnly, Shareable: !homeOnly,
	}}
	list := c.list
	list.Whole, list.Scope = c.isWhole(), c.scope.Digest
	r.Seq, r.Cites = uint64(nextSeq(revision, &r.Observation, time.Time{}, false)), c.cite(r, list)
	return r
}

// sendWithPlans sends the list. Its new plans go first, and none is put off until the closures that have begun are saved.
func (c *comparison) sendWithPlans(ctx context.Context, s *survey) (total Summary, err error) {
	out := sender{comparison: c}
	save := func(reports []*Report) error {
		for _, r := range reports {
			if err := out.add(ctx, r); err != nil {
				return err
			}
		}
		return out.flush(ctx)
	}
	sooner, later, err := c.comparePlans(ctx)
	if err != nil {
		return total, err
	} else if err := save(sooner); err != nil {
		return total, err
	}
	total, err = c.sendUntilShown(ctx, s)
	if total.Planned = len(sooner); err != nil || c.line.late || len(later) == 0 {
		return total, err
	}
	if _, later, err = c.comparePlans(ctx); err != nil { // a newer list may have come meanwhile
		return total, err
	}
	total.Planned += len(later)
	return total, save(later)
}

// previewPlans shows what sendWithPlans would report of them, and returns how many there are.
func (c *comparison) previewPlans(ctx context.Context, show func(*Report) error) (int, error) {
	sooner, later, err := c.comparePlans(ctx)
	for _, r := range slices.Concat(sooner, later) {
		err = cmp.Or(err, show(r))
	}
	return len(sooner) + len(later), err
}
