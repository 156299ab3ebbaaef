package picture

import (
	"cmp"
	"slices"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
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
	// Aged is when the follower last knew of every fact whether it was overdue.
	Aged Clock
	// Pass is how far it has got since, if it is between two pages.
	Pass Pass
}

// A Pass goes through a partition's facts in the order of their counts, for those that a follower lacks.
type Pass struct {
	Done  uint64 // the count of the last that was sent
	Began Clock
}

// Now returns the mark of a follower who holds all that the view shows.
func (v View) Now() Mark {
	return Mark{Life: v.read.picture.life, Count: v.feed.Changes, State: v.feed.News, OnSummary: v.onSummary, Aged: clockOf(&v.present)}
}

// Continues reports whether Changes can bring a follower up to date, whatever a summary said. Only the picture that
// told it of a summary's facts, and has not been rebuilt since, is sure to know which of them have gone.
func (v View) Continues(after Mark) bool {
	return !after.OnSummary || after.State == v.feed.News || after.Life == v.read.picture.life && after.Count >= v.read.remembers.Load()
}

// Changes returns up to limit facts that changed or fell due after a mark, oldest change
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

// resume returns a mark in the terms of this picture and this read.
func (v View) resume(m Mark) Mark {
	switch now := v.Now(); {
	case m == Mark{}:
		m = Mark{Life: now.Life, Began: now.Count, Aged: now.Aged}
	case m.State == now.State && now.State != 0:
		m.Life, m.Count = now.Life, now.Count
	case m.Life != now.Life:
		m = Mark{Life: now.Life, OnSummary: m.OnSummary, Aged: now.Aged}
	case m.Pass.Done > 0 && m.Pass.Began.Frame != now.Aged.Frame:
		m.Aged, m.Pass = Clock{}, Pass{} // what it holds was aged by two sets of crossings
	}
	if m.Pass.Done == 0 {
		m.Pass.Began = clockOf(&v.present)
	}
	return m
}

type counted struct {
	key   run.Key
	count uint64
}

func (v View) changes(after Mark, limit int) (facts []answer.Summary, next Mark, more bool, _ error) {
	if v.docket.Changes != v.feed.Changes {
		return nil, after, true, nil // the feed has gone on under a later policy than this read's
	}
	m, next := v.resume(after), v.Now()
	changed, err := v.lacking(m, limit+1)
	if err != nil {
		return nil, after, true, err
	}
	if more = len(changed) > limit; more {
		changed, m.Pass.Done = changed[:limit], changed[limit-1].count
		m.Count, m.State, m.OnSummary = max(m.Count, m.Pass.Done), 0, m.OnSummary || next.OnSummary
		next = m
	} else if m.Pass.Began != next.Aged && v.lullSince(m.Pass.Began).changes != next.Count {
		next.Aged, more = m.Pass.Began, true // a fact of an earlier page may have fallen due since
	}
	if facts, err = v.summariesOf(changed); err != nil {
		return nil, after, true, err
	}
	return facts, next, more, nil
}

// lacking returns the first of the facts that a follower lacks, in the order of their counts.
func (v View) lacking(m Mark, limit int) ([]counted, error) {
	page := topn.New(limit, func(a, b counted) int { return cmp.Compare(a.count, b.count) })
	then, quiet := v.presentAt(m.Aged), v.lullSince(m.Aged)
	if v.present.Now.IsZero() {
		quiet.changes = v.feed.Changes
	}
	cursors := cursorsOf(slices.DeleteFunc(slices.Clone(v.docket.sheets), func(s *sheet) bool { return s.Changes <= min(m.Count, quiet.changes) }))
	cursors.Seek(run.Key{})
	r := listed{view: v}
	for c := cursors.Least(); c != nil; c = cursors.After(c) {
		if !c.Key.Fact || c.Size() == 0 || record.IsLink(c.Key.Attribute) {
			continue
		}
		r.glance(c)
		quiet.exclude(&v.present, r.due)
		isNews := r.changed > m.Count && (r.news != 0 || r.changed > m.Began)
		hasAged := !r.due.IsZero() && (then == nil || then.MayBePast(r.due) != Row{&r}.Overdue())
		if r.changed > m.Pass.Done && (isNews || hasAged) {
			page.Add(counted{c.Key, r.changed})
		}
	}
	if err := cursors.Err(); err != nil {
		return nil, err
	}
	quiet.changes = v.feed.Changes
	v.read.lull.Store(&quiet)
	return page.Sorted(), nil
}

// summariesOf reads some facts in order of name, and returns them in the order given.
func (v View) summariesOf(changed []counted) (facts []answer.Summary, _ error) {
	byKey, summaries := slices.Clone(changed), make(map[uint64]answer.Summary, len(changed))
	slices.SortFunc(byKey, func(a, b counted) int { return a.key.Compare(b.key) })
	all, r := cursorsOf(v.docket.sheets), listed{view: v}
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
	for _, change := range changed {
		facts = append(facts, summaries[change.count])
	}
	return facts, all.Err()
}
