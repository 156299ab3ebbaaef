package picture

import (
	"cmp"
	"slices"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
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
	// Unconfirmed means that the follower's last read was, and so showed nothing as clear.
	Unconfirmed bool `cbor:",omitempty"`
	// OtherPolicy means that it showed nothing as clear that rested on a summary.
	OtherPolicy bool `cbor:",omitempty"`
	// Pass is how far it has got since, if it is between two pages.
	Pass Pass
}

// StateBits is the size of Mark.State.
const StateBits = 40

// A Pass goes through a partition's facts in the order of their counts, for those that a follower lacks.
type Pass struct {
	Done      uint64 // the count of the last that was sent
	Began     Clock
	From      uint64 // the mark's Count when it began
	TakenOver bool   // see TakeOver
	AllClears bool   `cbor:",omitempty"` // every all-clear is sent again, since Unconfirmed or OtherPolicy has changed
	Again     bool   `cbor:",omitempty"` // every fact is, by a picture that does not know what the follower was shown
	Redrawn   bool   `cbor:",omitempty"` // every fact is looked at, since the follower's area has another boundary
}

// heldFrom returns the count since which this picture has shown whatever the follower holds.
func (m *Mark) heldFrom() uint64 { return max(m.Pass.From, m.Began) }

// Now returns the mark of a follower who holds all that the view shows.
func (v View) Now() Mark {
	return Mark{Life: v.read.picture.life, Count: v.feed.Changes, State: v.feed.News % (1 << StateBits), OnSummary: v.onSummary, Aged: v.clock(), Unconfirmed: v.read.Unconfirmed(), OtherPolicy: v.read.otherPolicy}
}

// Continues reports whether Changes can bring a follower up to date, whatever a summary said. Only the picture that
// told it of a summary's facts, and has not been rebuilt since, is sure to know which of them have gone.
func (v View) Continues(after Mark) bool {
	return !after.OnSummary || after.State == v.Now().State || after.Life == v.read.picture.life && after.Count >= v.read.remembers.Load()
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
	return v.ChangesOf(Interest{}, after, limit)
}

// ChangesOf is Changes for a follower who wants only some. A page may then have fewer than limit, though more are waiting.
// If it meets damage, it has the partition rebuilt and gives an empty page: what the follower is owed by a rebuilt picture is for the next call to work out.
func (v View) ChangesOf(wanted Interest, after Mark, limit int) (facts []answer.Summary, next Mark, more bool) {
	facts, next, more, err := v.changes(&wanted, after, limit)
	if err != nil {
		v.reopen(err)
	}
	return facts, next, more
}

// NeedsThings reports whether a follower would be sent the whole partition again, unless the view is told which things it may lack.
func (v View) NeedsThings(m Mark) bool {
	now := v.Now()
	return m != Mark{} && (m.State != now.State || now.State == 0) && (m.Life != now.Life || m.Pass.TakenOver)
}

// TakeOver returns a mark from which ChangesOf sends only the things of Interest.Among, and later changes. It reports
// false if more than records may set this view apart from the mark's: another policy, or a summary.
func (v View) TakeOver(m Mark) (Mark, bool) {
	now := v.Now()
	if m.Life != now.Life {
		m = Mark{Life: now.Life, Count: now.Count, OnSummary: m.OnSummary, Aged: m.Aged, Unconfirmed: m.Unconfirmed, OtherPolicy: m.OtherPolicy, Pass: Pass{TakenOver: true, AllClears: m.Pass.AllClears, Redrawn: m.Pass.Redrawn}}
	}
	return m, m.Aged.Policy == now.Aged.Policy && !m.OnSummary && !now.OnSummary
}

// Forgotten returns a mark from which the whole partition is sent again.
func (m Mark) Forgotten() Mark {
	return Mark{Count: 1, OnSummary: m.OnSummary, Pass: Pass{Redrawn: m.Pass.Redrawn}}
}

// resume returns a mark in the terms of this picture and this read.
func (v View) resume(m Mark) Mark {
	switch now := v.Now(); {
	case m == Mark{}:
		m = Mark{Life: now.Life, Began: now.Count, Aged: now.Aged}
	case m.State == now.State && now.State != 0:
		m.Life, m.Count = now.Life, now.Count
	case m.Life != now.Life:
		m = Mark{Life: now.Life, OnSummary: m.OnSummary, Aged: now.Aged, Pass: Pass{Again: true, Redrawn: m.Pass.Redrawn}}
	case !m.Pass.TakenOver && !v.read.Counted(m):
		m.Aged, m.Pass = Clock{}, Pass{Again: true, AllClears: m.Pass.AllClears, Redrawn: m.Pass.Redrawn}
	case m.Pass.Done > 0 && m.Pass.Began.Frame != now.Aged.Frame:
		m.Aged, m.Pass.Done, m.Count = Clock{}, 0, m.Pass.From // what it holds was aged by two sets of crossings
	}
	if m.Pass.Done == 0 {
		m.Pass.Began, m.Pass.From = v.clock(), m.Count
	}
	return m
}

type counted struct {
	key   run.Key
	count uint64
	// These say why a follower of alerts wants it, if not for its place.
	turned, fellDue bool
}

func (v View) changes(wanted *Interest, after Mark, limit int) (facts []answer.Summary, next Mark, more bool, _ error) {
	if v.verdictSet.Changes != v.feed.Changes {
		return nil, after, true, nil // the feed has gone on under a later policy than this read's
	}
	m, next := v.resume(after), v.Now()
	m.Unconfirmed, m.OtherPolicy = next.Unconfirmed, next.OtherPolicy
	if (after.Unconfirmed != next.Unconfirmed || after.OtherPolicy != next.OtherPolicy) && !wanted.Alerts() {
		m.Pass.Done, m.Pass.AllClears = 0, true
	}
	changed, err := v.lacking(wanted, m, limit+1)
	if err != nil {
		return nil, after, true, err
	}
	if more = len(changed) > limit; more {
		changed = changed[:limit]
		m.Pass.Done = changed[len(changed)-1].count
		m.Count, m.State, m.OnSummary = max(m.Count, m.Pass.Done), 0, m.OnSummary || next.OnSummary
		next = m
	} else if m.Pass.Began != next.Aged && v.lullSince(m.Pass.Began).changes != next.Count {
		next.Aged, more = m.Pass.Began, true // a fact of an earlier page may have fallen due since
	}
	if facts, err = v.summariesOf(wanted, m, changed); err != nil {
		return nil, after, true, err
	}
	return facts, next, more, nil
}

// lacking returns the first of the facts that a follower lacks, in the order of their counts.
func (v View) lacking(wanted *Interest, m Mark, limit int) ([]counted, error) {
	page := topn.New(limit, func(a, b counted) int { return cmp.Compare(a.count, b.count) })
	then, quiet := v.presentAt(m.Aged), v.lullSince(m.Aged)
	if v.present.Now.IsZero() {
		quiet.changes = v.feed.Changes
	}
	whole := m.Pass.TakenOver || m.Pass.AllClears || m.Pass.Redrawn || m.Pass.Again
	cursors := cursorsOf(slices.DeleteFunc(slices.Clone(v.verdictSet.verdictRuns), func(s *verdictRun) bool { return s.Changes <= min(m.Count, quiet.changes) && !whole }))
	cursors.Seek(run.Key{})
	r, remarked := listed{view: v}, v.remarkedSince(m.Aged)
	for c := cursors.Least(); c != nil; c = cursors.After(c) {
		if !c.Key.Fact || c.Size() == 0 || record.IsLink(c.Key.Attribute) {
			continue
		}
		r.glance(c)
		quiet.exclude(&v.present, r.due)
		isNews := r.changed > m.Count && (r.news != 0 || r.changed > m.Began) || r.news != 0 && (m.Pass.Redrawn || m.Pass.Again)
		if m.Pass.TakenOver && !isNews {
			_, isNews = slices.BinarySearch(wanted.Among, c.Key.Thing)
		}
		hasAged := !r.due.IsZero() && (then == nil || then.MayBePast(r.due) != Row{&r}.Overdue())
		relabelled := m.Pass.AllClears && r.marks&showsClear != 0
		if r.changed > m.Pass.Done && (isNews || hasAged || r.news != 0 && (relabelled || remarked(c.Key.Thing))) {
			if change, alerted := wanted.alerted(Row{&r}, c.Key, isNews, hasAged, &m); alerted || !wanted.Alerts() {
				page.Add(change)
			}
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
func (v View) summariesOf(wanted *Interest, m Mark, changed []counted) (facts []answer.Summary, _ error) {
	byKey, summaries := slices.Clone(changed), make(map[uint64]answer.Summary, len(changed))
	slices.SortFunc(byKey, func(a, b counted) int { return a.key.Compare(b.key) })
	all, r := cursorsOf(v.verdictSet.verdictRuns), listed{view: v, sieve: sieveOfNames(wanted.Filter)}
	for i, change := range byKey {
		if place := (run.Key{Thing: change.key.Thing}); i == 0 || byKey[i-1].key.Thing != place.Thing {
			all.Seek(place)
			r.place = choiceAt(rowAt(all, place))
		}
		if r.key = change.key; !r.sieve.names(Row{&r}.Key(), geometry.Place{}) {
			continue
		}
		if all.Seek(change.key); all.Err() == nil {
			r.read(all.Last(change.key))
			if s, told := wanted.tell(Row{&r}, change, &m); told {
				summaries[change.count] = s
			}
		}
	}
	for _, change := range changed {
		if s, passed := summaries[change.count]; passed {
			facts = append(facts, s)
		}
	}
	return facts, all.Err()
}
