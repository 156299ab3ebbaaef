package picture

import (
	"cmp"
	"slices"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/storage/run"
)

// A Mark is how far a follower has read one partition's changes. The zero Mark
// is before everything.
type Mark struct {
	Life  uint64 // the Picture that counted
	Count uint64
	State uint64 // a digest of all that the follower then held, or zero if it was not caught up
	Began uint64 // the count at which it began with nothing, until it has caught up
	// OnSummary means that the follower may hold facts that only a summary had.
	OnSummary bool
}

// Now returns the mark of a follower who holds all that the view shows.
func (v View) Now() Mark {
	return Mark{Life: v.read.picture.life, Count: v.feed.Changes, State: v.feed.News, OnSummary: v.onSummary}
}

// Continues reports whether Changes can bring a follower up to date, whatever a summary said. Only the picture that
// told it of a summary's facts, and has not been rebuilt since, is sure to know which of them have gone.
func (v View) Continues(after Mark) bool {
	return !after.OnSummary || after.State == v.feed.News || after.Life == v.read.picture.life && after.Count >= v.read.remembers.Load()
}

// Changes returns up to limit facts that changed after a mark, oldest change
// first, the mark after them, and whether more are waiting. limit is at least 1.
//
// Counts mean nothing to another picture, such as a restarted store's or another
// replica's. If that has the very state that the follower holds, it carries on
// from there. Otherwise it sends the whole partition again.
//
// A fact that only a summary had, and that has gone with it, is sent with no inputs to a follower who may hold it.
func (v View) Changes(after Mark, limit int) (facts []answer.Summary, next Mark, more bool) {
	for {
		facts, next, more, err := v.changes(after, limit)
		if err == nil || !v.reopen(err) {
			return facts, next, more
		}
	}
}

func (v View) changes(after Mark, limit int) (facts []answer.Summary, next Mark, more bool, _ error) {
	end, onSummary := v.Now(), after.OnSummary
	switch {
	case after.State == end.State && end.State != 0:
		return nil, end, false, nil
	case v.docket.Changes != end.Count:
		return nil, after, true, nil // the feed has gone on under a later policy than this read's
	case after == Mark{}:
		after = Mark{Life: end.Life, Began: end.Count}
	case after.Life != end.Life:
		after = Mark{Life: end.Life}
	}
	type change struct {
		key   run.Key
		count uint64
	}
	page := topn.New(limit+1, func(a, b change) int { return cmp.Compare(a.count, b.count) })
	cursors := cursorsOf(slices.DeleteFunc(slices.Clone(v.docket.sheets), func(s *sheet) bool { return s.Changes <= after.Count }))
	cursors.Seek(run.Key{})
	r := listed{view: v}
	for c := cursors.Least(); c != nil; c = cursors.After(c) {
		if c.Key.Fact && c.Size() > 0 {
			if r.glance(c); r.changed > after.Count && (r.news != 0 || r.changed > after.Began) {
				page.Add(change{c.Key, r.changed})
			}
		}
	}
	changed := page.Sorted()
	if more = len(changed) > limit; more {
		changed, end = changed[:limit], Mark{Life: end.Life, Count: changed[limit-1].count, Began: after.Began, OnSummary: end.OnSummary || onSummary}
	}
	byKey, summaries := slices.Clone(changed), make(map[uint64]answer.Summary, len(changed))
	slices.SortFunc(byKey, func(a, b change) int { return a.key.Compare(b.key) })
	all := cursorsOf(v.docket.sheets)
	for i, change := range byKey {
		if place := (run.Key{Thing: change.key.Thing}); i == 0 || byKey[i-1].key.Thing != place.Thing {
			all.Seek(place)
			r.place = choiceAt(rowAt(all, place))
		}
		if all.Seek(change.key); all.Err() == nil {
			r.key = change.key
			r.read(all.Last(change.key))
			summaries[change.count] = Row{&r}.Summary()
		}
	}
	if err := cmp.Or(cursors.Err(), all.Err()); err != nil {
		return nil, after, true, err
	}
	for _, change := range changed {
		facts = append(facts, summaries[change.count])
	}
	return facts, end, more, nil
}
