package past

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past/checkpoints"

	"github.com/zeebo/xxh3"
)

const mergeFormat = "merge 1"

var mergesThing = checkpoints.ThingIn(journalPartition, "merges")

// A Merge is saved again at each of its three times. Those that are still to come are zero.
type Merge struct {
	_                    struct{} `cbor:",toarray"`
	Network              string
	Began, Linked, Ended Time
	Records              int64
}

// ID returns the merge's name.
func (m *Merge) ID() string {
	return fmt.Sprintf("%016x", xxh3.Hash(wire.MustMarshal(Since{Network: m.Network, After: m.Began})))
}

// Answer returns the merge as readers see it.
func (m *Merge) Answer() answer.Merge {
	a := answer.Merge{ID: m.ID(), Network: m.Network, Began: m.Began.Label(), Linked: m.Linked.Label(), Records: m.Records}
	if m.over() {
		a.Ended = new(m.Ended.Label())
	}
	return a
}

func (m *Merge) linked() bool { return m.Linked != Time{} }

func (m *Merge) over() bool { return m.Ended != Time{} }

func (s *Service) mergeEntry(m Merge, now Time) record.Record {
	stage := uint64(0)
	if m.linked() {
		stage++
	}
	return s.entry(mergesThing, mergeFormat, stage, wire.MustMarshal(m), now, now)
}

// stages are the journal's entries on merges, in order of their dates. One that is saved after a merge's end has a later date than that.
type stages []stage

type stage struct {
	Merge
	saved Time
}

func (s *Service) readStages(ctx context.Context, stale bool) (all stages, _ answer.Freshness, _ error) {
	fresh, err := readJournal(ctx, s.store, mergesThing, mergeFormat, stale, func(m Merge, r *record.Record) { all = append(all, stage{m, checkpoints.TimeOf(r)}) })
	return all, fresh, err
}

// merges returns them newest first.
func (all stages) merges() []Merge {
	entries := make([]Merge, len(all))
	for i := range all {
		entries[i] = all[i].Merge
	}
	return mergesOf(entries)
}

// beside returns the merges with which one is compared. Another partner's lag can reach the journal seconds after it began,
// so once a merge has ended they are those that the journal had then, and its changes stay as they were first listed.
func (all stages) beside(m Merge) []Merge {
	if ended := all.savedAt(m); ended != (Time{}) && m.over() {
		all = slices.DeleteFunc(slices.Clone(all), func(s stage) bool { return s.Network != m.Network && s.saved.Compare(ended) > 0 })
	}
	return all.merges()
}

// savedAt returns the date of a merge's first entry as it now stands, or zero.
func (all stages) savedAt(m Merge) Time {
	if i := slices.IndexFunc(all, func(s stage) bool { return s.Merge == m }); i >= 0 {
		return all[i].saved
	}
	return Time{}
}

// lastEnd returns the date of the last entry that ends a merge, or zero.
func (all stages) lastEnd() (saved Time) {
	for _, s := range all {
		if s.over() {
			saved = s.saved
		}
	}
	return saved
}

// allMerges returns them newest first.
func (s *Service) allMerges(ctx context.Context, stale bool) ([]Merge, answer.Freshness, error) {
	all, fresh, err := s.readStages(ctx, stale)
	return all.merges(), fresh, err
}

// mergesOf returns the merges that the journal's entries tell of, newest first. No two of one partner overlap.
//
// Nothing stops two stores from keeping the journal at once, and a save that failed may have landed, so one cut can have
// entries with several beginnings. The first end stands for all that began before it. Those that began since are one merge.
func mergesOf(entries []Merge) (all []Merge) {
	slices.SortFunc(entries, func(a, b Merge) int {
		return cmp.Or(cmp.Or(a.Ended, checkpoints.EndOfTime).Compare(cmp.Or(b.Ended, checkpoints.EndOfTime)), a.Began.Compare(b.Began),
			a.Linked.Compare(b.Linked), cmp.Compare(a.Network, b.Network), cmp.Compare(b.Records, a.Records))
	})
	last := map[string]int{}
	for _, m := range entries {
		switch i, met := last[m.Network]; {
		case m.over() && m.Ended.Compare(m.Began) <= 0: // the next would have its name
		case !met || all[i].over() && m.Began.Compare(all[i].Ended) >= 0:
			last[m.Network], all = len(all), append(all, m)
		case !all[i].over() && !all[i].linked():
			all[i].Linked = m.Linked
		}
	}
	slices.SortStableFunc(all, func(a, b Merge) int { return b.Linked.Compare(a.Linked) })
	return all
}

// Merges returns those that go on, or brought a record or a document that bears on the facts, newest first.
func (s *Service) Merges(ctx context.Context, stale bool) ([]Merge, answer.Freshness, error) {
	all, fresh, err := s.allMerges(ctx, stale)
	if err != nil {
		return nil, fresh, err
	}
	rejudged, err := s.rejudged(ctx, stale)
	return slices.DeleteFunc(all, func(m Merge) bool {
		return !m.linked() || m.over() && m.Records == 0 && !rejudged[Since{Network: m.Network, After: m.Began}]
	}), fresh, err
}
