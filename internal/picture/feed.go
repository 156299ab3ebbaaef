package picture

import (
	"cmp"

	"entente/internal/answer"
	"entente/internal/least"
)

// A Mark is how far a follower has read one partition's changes. The zero Mark
// is before everything.
type Mark struct {
	Life  uint64 // the Picture that counted
	Count uint64
	State uint64 // a digest of all that the follower then held, or zero if it was not caught up
}

// Now returns the mark of a follower who holds all that the view shows.
func (v View) Now() Mark {
	return Mark{Life: v.p.picture.life, Count: v.p.changes.Load(), State: v.p.localSum}
}

// Changes returns up to limit facts that changed after a mark, oldest change
// first, the mark after them, and whether more are waiting. limit is at least 1.
//
// Counts mean nothing to another picture, such as a restarted store's or another
// replica's. If that has the very state that the follower holds, it carries on
// from there. Otherwise it sends the whole partition again.
func (v View) Changes(after Mark, limit int) (facts []answer.Summary, next Mark, more bool) {
	p, end := v.p, v.Now()
	switch {
	case after.State == end.State && end.State != 0:
		return nil, end, false
	case after.Life != end.Life:
		after = Mark{Life: end.Life}
	}
	page := least.New(limit+1, func(a, b *fact) int { return cmp.Compare(a.changed, b.changed) })
	for n, newest := range p.newest {
		if newest <= after.Count {
			continue
		}
		for i := range pageSize {
			if f := &p.facts.pages[n][i]; f.changed > after.Count {
				page.Add(f)
			}
		}
	}
	changed := page.Sorted()
	if more = len(changed) > limit; more {
		changed, end = changed[:limit], Mark{Life: end.Life, Count: changed[limit-1].changed}
	}
	for _, f := range changed {
		facts = append(facts, Row{p: p, f: f}.Summary())
	}
	return facts, end, more
}
