package fileimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/tool/fileimport/mapping"
)

// A row that is yet to begin says nothing of the present, but no earlier all-clear may outlast its start. So each start is a listing with
// no value and that end. A listing replaces its boot's last on the fact, so each of a fact's starts has a boot to itself, apart from the list's.

// ErrPlansStand means that a file has been saved, but that it does not show that the plans which it lacks have been called off.
var ErrPlansStand = errors.New("the plans that it lacks were left standing")

// plansBoot returns the nth boot of the feed's plans, from 0. Two issuers' feeds may have one name.
// Home-only plans have boots of their own, so that no shared plan's boot shows how many there are.
func (f *File) plansBoot(n int, homeOnly bool) string {
	boot := fmt.Sprintf("%s%s%08x", f.boot(), record.PlansMark, uint32(xxh3.HashString(f.issuer())))
	if homeOnly {
		boot += "-home"
	}
	if n > 0 {
		boot += fmt.Sprint("-", n+1)
	}
	return boot
}

func (f *File) notePlans(r *mapping.Reading) {
	for _, p := range r.Planned {
		key := answer.Key{Thing: record.FoldThing(p.Thing), Attribute: p.Attribute}
		f.planned[key] = append(f.planned[key], p)
	}
}

// isAhead reports whether the list is too early to show that a plan did not begin, or is over.
func (c *comparison) isAhead(by time.Time) bool {
	return by.After(earliest(c.list.At.Add(-c.list.Ahead), c.read.Earliest))
}

// starts returns, for each fact, when those of its rows begin that may say more than that all is clear. Those of a row with no value are blank.
func (c *comparison) starts() (starts map[answer.Key][]record.Until, blank map[answer.Key]bool) {
	starts, blank = map[answer.Key][]record.Until{}, map[answer.Key]bool{}
	for _, plans := range c.planned {
		for _, p := range plans {
			key, rule := answer.Key{Thing: p.Thing, Attribute: p.Attribute}, c.treaty.Rule(record.KindOf(p.Thing), p.Attribute)
			switch start, fits := record.UntilOf(p.Begins); {
			case !fits || !c.isAhead(p.By):
			case p.Blank:
				blank[key] = true
			case !rule.AllClear(p.Value) && (rule.Type == "" || rule.Graded()) && !slices.Contains(starts[key], start):
				starts[key] = append(starts[key], start)
			}
		}
	}
	return starts, blank
}

// A slot is what one boot of the feed's plans has said of a fact.
type slot struct {
	boot string
	answer.Listed
}

// recallPlans returns each fact's slots. Boots are taken in order, so none follows one that has never been used.
func (c *comparison) recallPlans(ctx context.Context) (map[answer.Key][]*slot, error) {
	known := map[answer.Key][]*slot{}
	for _, homeOnly := range []bool{false, true} {
		for n, used := 0, c.source != nil; used; n++ {
			boot := c.plansBoot(n, homeOnly)
			used = false
			if err := c.source.Listed(ctx, boot, answer.SelfIssuer, 0, record.Partitions-1, func(page *client.FeedPage) error {
				for _, h := range page.Facts {
					h.Standing = slices.DeleteFunc(h.Standing, func(l answer.Listing) bool { return l.Until == 0 || c.mapping.HomeOnly && l.OnlyAbroad })
					key := answer.Key{Thing: h.Thing, Attribute: h.Attribute}
					known[key], used = append(known[key], &slot{boot, h}), true
				}
				return nil
			}); err != nil {
				return nil, fmt.Errorf("ask what the feed has planned: %w", err)
			}
		}
	}
	return known, nil
}

// comparePlans returns the reports that bring the network's plans up to the file's: those that add one and, given the list's survey, those that call one off.
// A plan is called off only by a file that could lift the closure itself. If this one cannot, plansHeld says why.
func (c *comparison) comparePlans(ctx context.Context, s *survey) (added, calledOff []*Report, err error) {
	if !c.mapping.HasPeriod() {
		return nil, nil, nil
	}
	known, err := c.recallPlans(ctx)
	if err != nil {
		return nil, nil, err
	}
	starts, blank := c.starts()
	gone := map[answer.Key][]*slot{}
	for key, slots := range known {
		for _, h := range slots {
			stays := func(l answer.Listing) bool { return slices.Contains(starts[key], l.Until) || !c.mayCallOff(key, &l) }
			if s != nil && !blank[key] && slices.ContainsFunc(h.Standing, func(l answer.Listing) bool { return !l.Firm }) && !slices.ContainsFunc(h.Standing, stays) {
				gone[key] = append(gone[key], h)
			}
		}
	}
	if err := c.guardPlans(ctx, s, known, gone); err != nil {
		return nil, nil, err
	}
	for _, key := range slices.SortedFunc(maps.Keys(starts), compareKeys) {
		added = append(added, c.addPlans(key, starts[key], known[key])...)
		if s != nil && c.plansHeld == nil {
			added = append(added, c.vouchForPlans(key, starts[key], known[key])...)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(gone), compareKeys) {
		for _, h := range gone[key] {
			calledOff = append(calledOff, c.plan(key, h, time.Time{}, c.mapping.HomeOnly || h.KeptHome))
		}
	}
	return added, calledOff, nil
}

// addPlans gives each of a fact's starts that the network lacks the first boot that is free.
func (c *comparison) addPlans(key answer.Key, starts []record.Until, slots []*slot) (added []*Report) {
	n := 0
	for _, start := range slices.Sorted(slices.Values(starts)) {
		covers := func(l answer.Listing) bool {
			return l.Until == start && !l.Lesser && !l.OnlyAbroad && (c.mapping.HomeOnly || !l.HomeOnly)
		}
		if slices.ContainsFunc(slots, func(h *slot) bool { return slices.ContainsFunc(h.Standing, covers) }) {
			continue
		}
		// One that a home-only list has called off is said again in its place, or two lists that take turns would use ever more boots.
		if i := slices.IndexFunc(slots, func(h *slot) bool {
			return len(h.Standing) == 1 && h.Standing[0].Until == start && h.Standing[0].OnlyAbroad
		}); i >= 0 {
			added = append(added, c.plan(key, slots[i], *start.Time(), c.mapping.HomeOnly))
			continue
		}
		for done := false; !done; n++ {
			h := &slot{boot: c.plansBoot(n, c.mapping.HomeOnly)}
			if i := slices.IndexFunc(slots, func(used *slot) bool { return used.boot == h.boot }); i >= 0 {
				h = slots[i]
			}
			if done = len(h.Standing) == 0; done {
				added = append(added, c.plan(key, h, *start.Time(), c.mapping.HomeOnly))
			}
		}
	}
	return added
}

// vouchForPlans says again those of a fact's starts that have only come in lists which were not whole, so that they count as known.
func (c *comparison) vouchForPlans(key answer.Key, starts []record.Until, slots []*slot) (again []*Report) {
	for _, h := range slots {
		if len(h.Standing) > 0 && slices.Contains(starts, h.Standing[0].Until) && !slices.ContainsFunc(h.Standing, func(l answer.Listing) bool {
			return l.List.Whole || l.Until != h.Standing[0].Until || l.Firm || l.Lesser || l.OnlyAbroad || l.HomeOnly != c.mapping.HomeOnly || !c.mayCallOff(key, &l)
		}) {
			again = append(again, c.plan(key, h, *h.Standing[0].Until.Time(), c.mapping.HomeOnly))
		}
	}
	return again
}

// mayCallOff reports whether the file is one that would have had a plan. A wrong row may be that plan's, and so may one that another crosswalk names.
func (c *comparison) mayCallOff(key answer.Key, l *answer.Listing) bool {
	alike := l.List.Mine || l.List.Scope == "" || l.List.Scope == c.scope.Digest
	return c.isWhole() && !c.line.inDoubt() && (l.Weak || alike && c.mapping.Periodic(key.Attribute) && c.placeOf(l.List, c.list, c.read.Latest) <= same)
}

// readings returns, for those of some facts on which the file has a row in force, whether each such row has a reading.
func (c *comparison) readings(ctx context.Context, facts map[answer.Key][]*slot) (map[answer.Key]bool, error) {
	read := map[answer.Key]bool{}
	_, err := c.eachPass(ctx, 1, false, func(_ context.Context, _ *pass, statements []*statement) error {
		for rows := range runs(statements, sameFact) {
			if key := (answer.Key{Thing: rows[0].Thing, Attribute: rows[0].Attribute}); facts[key] != nil {
				read[key] = !slices.ContainsFunc(rows, func(s *statement) bool { return s.Withdrawn || c.ruleOf(s).Sense(s.Value) == treaty.Unlisted })
			}
		}
		return nil
	})
	return read, err
}

// guardPlans takes out of the plans that have gone those which must stand. One that has begun gives way to its row, if that has a reading.
// The others count as things that the file lacks, and so meet the guards of a snapshot.
func (c *comparison) guardPlans(ctx context.Context, list *survey, known, gone map[answer.Key][]*slot) error {
	if c.plansHeld = nil; len(gone) == 0 {
		return nil
	}
	read, err := c.readings(ctx, known)
	if err != nil {
		return err
	}
	hasBegun := func(h *slot) bool {
		return !slices.ContainsFunc(h.Standing, func(l answer.Listing) bool { return l.Until.Time().After(c.read.Latest) })
	}
	s := &survey{things: list.things, known: list.known, going: list.going, ofPlans: true}
	listed, lacked := map[string]bool{}, map[string]bool{} // by thing; one that is listed is true if the feed has had a plan for it
	wasVouched := func(h *slot) bool {                     // or a list that is in doubt would vouch for itself at its next poll
		return slices.ContainsFunc(h.Standing, func(l answer.Listing) bool { return l.List.Whole })
	}
	wasAccepted := func(h *slot) bool { // or a wrong list's plans would make the feed's own list look like a part
		return slices.ContainsFunc(h.Standing, func(l answer.Listing) bool { return !seq(l.Seq).isRefusedPlan() })
	}
	for _, plans := range c.planned {
		for _, p := range plans {
			listed[p.Thing] = listed[p.Thing] || slices.ContainsFunc(known[answer.Key{Thing: p.Thing, Attribute: p.Attribute}], wasVouched)
		}
	}
	for _, planned := range listed {
		if s.things++; planned {
			s.known++
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(gone), compareKeys) {
		hasReading, inForce := read[key]
		if inForce && !hasReading {
			gone[key] = slices.DeleteFunc(gone[key], hasBegun)
		}
		if len(gone[key]) == 0 || inForce && !slices.ContainsFunc(gone[key], func(h *slot) bool { return !hasBegun(h) }) {
			continue
		}
		if vouched, has := listed[c.mapping.Unpadded(key.Thing)]; has && !vouched && !c.options.Replace && c.mapping.Unpadded(key.Thing) != key.Thing {
			return fmt.Errorf("%w: it has %.80q, and lacks the feed's plan for %.80q", ErrLostZeros, c.mapping.Unpadded(key.Thing), key.Thing)
		}
		s.lacks = cmp.Or(s.lacks, answer.Key{Thing: key.Thing, Attribute: "planned " + key.Attribute})
		if _, stays := listed[key.Thing]; !stays && !inForce && slices.ContainsFunc(gone[key], wasAccepted) && !lacked[key.Thing] {
			lacked[key.Thing] = true
			s.going.count(key.Thing, slices.ContainsFunc(gone[key][0].Standing, func(l answer.Listing) bool { return l.List.Mine || c.series != "" }))
		}
	}
	why := c.doubt(s)
	if errors.Is(why, ErrOtherList) {
		return why
	} else if why == nil && s.lacks.Thing != "" && c.mayLackRows() != "" {
		why = errors.New(c.mayLackRows())
	}
	if why != nil {
		c.plansHeld = fmt.Errorf("%w, since %v", ErrPlansStand, why) //nolint:errorlint // that error would say that nothing was sent
		for key := range gone {
			gone[key] = slices.DeleteFunc(gone[key], func(h *slot) bool { return !read[key] || !hasBegun(h) })
		}
	}
	return nil
}

// plan returns the report that a slot's plan begins at a time, or that it has none.
func (c *comparison) plan(key answer.Key, h *slot, begins time.Time, homeOnly bool) *Report {
	r := &Report{Outcome: Planned, dating: imported, boot: h.boot, Observation: intake.Observation{
		Thing: key.Thing, Attribute: key.Attribute, Withdrawn: true, Until: begins, HomeOnly: homeOnly, Shareable: !homeOnly,
	}}
	list := c.list
	list.Whole, list.Scope = c.isWhole() && c.plansHeld == nil, c.scope.Digest
	r.Seq, r.Cites = uint64(nextSeq(h.Revision, &r.Observation, time.Time{}, false)), c.cite(r, list)
	return r
}

// savePlans saves them boot by boot, in the order in which those are taken.
func (c *comparison) savePlans(ctx context.Context, plans []*Report) error {
	plans = slices.SortedStableFunc(slices.Values(plans), func(a, b *Report) int {
		return cmp.Or(cmp.Compare(len(a.boot), len(b.boot)), cmp.Compare(a.boot, b.boot))
	})
	for len(plans) > 0 {
		out := sender{comparison: c, otherBoot: plans[0].boot}
		for ; len(plans) > 0 && plans[0].boot == out.otherBoot; plans = plans[1:] {
			if err := out.add(ctx, plans[0]); err != nil {
				return err
			}
		}
		if err := out.flush(ctx); err != nil {
			return err
		}
	}
	return nil
}

// sendWithPlans sends the list. Its new plans go first, and none is called off until the closures that have begun are saved.
func (c *comparison) sendWithPlans(ctx context.Context, s *survey) (total Summary, err error) {
	added, calledOff, err := c.comparePlans(ctx, s)
	if err = cmp.Or(err, c.savePlans(ctx, added)); err != nil {
		return total, err
	}
	total, err = c.sendUntilShown(ctx, s)
	if total.Planned = factsOf(added); err != nil || c.line.late || len(added)+len(calledOff) == 0 {
		return total, err
	}
	again, calledOff, err := c.comparePlans(ctx, s) // another list may have come meanwhile, and taken the same boots
	if err = cmp.Or(err, c.savePlans(ctx, again)); err != nil {
		return total, err
	}
	total.Planned = factsOf(slices.Concat(added, calledOff))
	return total, c.savePlans(ctx, calledOff)
}

func factsOf(plans []*Report) int {
	facts := map[answer.Key]bool{}
	for _, r := range plans {
		facts[r.key()] = true
	}
	return len(facts)
}

// previewPlans shows what sendWithPlans would report of them, and returns on how many facts.
func (c *comparison) previewPlans(ctx context.Context, s *survey, show func(*Report) error) (int, error) {
	added, calledOff, err := c.comparePlans(ctx, s)
	all := slices.Concat(added, calledOff)
	for _, r := range all {
		err = cmp.Or(err, show(r))
	}
	return factsOf(all), err
}
