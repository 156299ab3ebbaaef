package picture

import (
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// A thing that has a link or a twin is grouped. It has a memo among its rows, and those rows are Amendments. A
// refresh pass does not judge it, but only notes that it is due.

// A groupRollup is what a verdict set knows of its grouped things.
type groupRollup struct {
	Some     bool   // there are any
	Unjudged int64  // how many still have the rows that they had alone
	Amended  uint64 // how often any have been amended

	// These are of the others.
	Things uint64 // a sum of the hashes of their ids
	Basis  uint64 // the sum of their ledgers'
	Totals Totals // their part of the rollup's
	News   uint64 // likewise

	Twinned   int64 // how many had twins
	Misplaced int64 // how many are to have other hosts, when there is time
	Apart     int64 // how many have a host, and not its rows

	Thinned bool // some guest has been only a label; see inplace.go

	Linked   bool     // the logs hold a statement on a link
	Unlinked []string // in order, the grouped things that have been found with none; replaced, and never changed

	Agendas [Cargoes]agenda // of the things that are their own hosts, and of the others
}

// An agenda is the grouped things that may have to be judged again.
type agenda struct {
	Fingerprint *fingerprint // under which the others have been
	Due         idSet
	Waiting     idSet // for guests
	Mixed       bool  // those were last judged under another policy
	Unheard     int   // how many lodgers and statements have changed since the last round, unknown to those who have them as guests
}

// under reports whether the rows of each of the agenda's things are those of a policy.
func (a *agenda) under(f *fingerprint) bool { return !a.Mixed && a.Fingerprint.equals(f) }

func (g *groupRollup) under(f *fingerprint) bool {
	return g.Agendas[Claims].under(f) && g.Agendas[HostRows].under(f)
}

// followsBasis reports whether the rows of every grouped thing are what its basis gives under a policy.
func (g *groupRollup) followsBasis(f *fingerprint) bool {
	return g.under(f) && len(g.Agendas[Claims].Waiting)+len(g.Agendas[HostRows].Waiting)+len(g.Agendas[HostRows].Due) == 0
}

// GroupsDue reports whether new claims or a new policy may have left some groups to be judged. It touches no disk.
func (p *Partition) GroupsDue() bool {
	p.mu.Lock()
	g, unheard := &p.verdictSet.Groups, p.verdictSet.Serial < p.serial
	p.mu.Unlock()
	return g.Some && (unheard || len(g.Agendas[Claims].Due) > 0 || g.Agendas[Claims].Unheard > 0 || g.Misplaced > 0 ||
		!g.followsBasis(p.edition().fingerprint) || p.backlog() > 0)
}

// HostsUnderOtherPolicy reports whether the partition's hosts were last judged under another policy than the read's.
func (p *Partition) HostsUnderOtherPolicy() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.verdictSet.Groups.Agendas[Claims].Fingerprint.equals(p.edition().fingerprint)
}

// Beside begins a read of another partition, under the policy of this one.
func (p *Partition) Beside(n record.Partition) *Partition {
	other := p.picture.Partition(n)
	other.pinned = p.edition()
	return other
}

// HasGroups reports whether the partition has any thing with a link or a twin, as far as has been found.
func (v View) HasGroups() bool { return v.verdictSet.Groups.Some }

// memoCursors returns one for each of the runs that may have memos.
func (d *verdictSet) memoCursors() run.Cursors { return memoCursorsOf(d.verdictRuns, d.Groups.Some) }

func memoCursorsOf(verdictRuns []*verdictRun, some bool) run.Cursors {
	return cursorsOf(withMemos(verdictRuns, some))
}

// withMemos returns those of some runs that may have any, if their partition has some.
func withMemos(verdictRuns []*verdictRun, some bool) (with []*verdictRun) {
	for i := 0; some && i < len(verdictRuns); i++ {
		if has, err := verdictRuns[i].HasLinks(); has || err != nil { // its cursor meets the same failure
			with = append(with, verdictRuns[i])
		}
	}
	return with
}

// A groupFinder goes ahead of a refresh pass, and tells it which things are grouped.
type groupFinder struct {
	memos, links run.Cursors // of the verdict runs, and of the leading layers
	thing        string      // the last that was asked about
	grouped      bool
	isFirst      bool // it has just got its memo
	lodges       bool
	noted, isDue bool // so far
	due, spelt   []byte
}

// passesOver reports whether a key is no business of the pass. It notes each grouped thing that has new claims, and gives a
// new one its memo. What a policy may change is left for a group pass to find.
func (h *refreshPass) passesOver(key run.Key) bool {
	f, isLink := &h.groups, record.IsLink(key.Attribute)
	if key.Thing != f.thing {
		memo := f.memos.Find(memoKey(key.Thing))
		f.thing, f.lodges, f.noted, f.isDue = key.Thing, storedMemoAt(memo).lodges, false, false
		f.isFirst = memo == nil && h.partition.picture.Groups && h.hasLinks(key.Thing)
		if f.grouped = memo != nil || f.isFirst; f.isFirst {
			h.Groups.Some, f.spelt = true, new(storedMemo).write(h.writer, key.Thing, f.spelt)
			h.Groups.Unjudged++
		}
	}
	if isLink {
		h.noteLink(key)
	}
	if f.grouped && (f.isFirst || h.hasNews(key)) {
		h.Groups.Agendas[Claims].Unheard += int(mark(f.lodges && !f.noted, 1) + mark(isLink, 1))
		if f.noted = true; !f.isDue && (isLink || !f.lodges) { // a lodger's host hears of its reports, and only a statement can give it another
			f.isDue, f.due = true, appendText(f.due, key.Thing)
		}
	}
	return f.grouped || isLink
}

// hasNews reports whether the key in hand may have claims that the last pass did not see.
func (h *refreshPass) hasNews(key run.Key) bool {
	for i, l := range h.claims.layers {
		if h.isNew(l) && h.claims.cursors[i].Found {
			return true
		}
	}
	return slices.ContainsFunc(h.claims.rowsAt(key), func(row run.Row) bool { return row.Serial > h.from.Serial })
}

func (h *refreshPass) hasLinks(thing string) bool {
	for _, c := range h.groups.links {
		if c.Seek(memoKey(thing)); c.Valid && c.Key.Thing == thing && record.IsLink(c.Key.Attribute) {
			return true
		}
	}
	for rows := h.claims.recent; len(rows) > 0 && rows[0].Key.Thing == thing; rows = rows[1:] {
		if record.IsLink(rows[0].Key.Attribute) {
			return true
		}
	}
	return false
}

// Linked returns, in order, the things under which any statement on a link has been made.
func (p *Partition) Linked() (things []string) {
	p.note(p.keys(walk{leads: (*layer).HasLinks}, func(s *snapshot, key run.Key) (bool, error) {
		if record.IsLink(key.Attribute) && s.label(key) != 0 {
			things = append(things, strings.Clone(key.Thing))
		}
		return true, s.cursors.Err()
	}))
	return slices.Compact(things)
}

// Summarised returns the attributes of a thing on which a summary's entries stand in for records.
func (p *Partition) Summarised(thing string) (attributes []string) {
	p.note(p.keys(thingFrom(thing, ""), func(s *snapshot, key run.Key) (bool, error) {
		summarised := false
		if s.parts(key, func(c *run.Cursor, isRow bool) { summarised = summarised || isRow && c.Size() > 0 }); summarised && !record.IsLink(key.Attribute) {
			attributes = append(attributes, strings.Clone(key.Attribute))
		}
		return true, s.cursors.Err()
	}))
	return attributes
}
