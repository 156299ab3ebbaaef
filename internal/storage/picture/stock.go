package picture

import (
	"cmp"
	"errors"
	"slices"

	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

var (
	errNotHeld = errors.New("not all of the cut is held")
	errUneven  = errors.New("a block reaches across an edge of the cut")
)

// A Cut is the records of one origin and partition that a body is made of, in three disjoint lists.
type Cut struct {
	Base    []frontier.Span // which the importer holds
	Earlier []frontier.Span // whose things have rows already
	New     []frontier.Span // whose things get rows, or patches
	Asks    []summary.Ask   // in order of thing
}

// A Stock makes summaries of one origin's claims in one partition. It reads the picture's layers
// where those lie within a cut, and the logs for the rest. It keeps the large layers that it last
// used, since the picture goes on to merge them with later claims. It is safe for concurrent use.
type Stock struct {
	partition *partition
	origin    string

	using turn // guards kept
	kept  []*layer
}

// Stock returns an empty stock. Empty it when it is no longer needed.
func (p *Picture) Stock(origin string, n record.Partition) *Stock {
	return &Stock{partition: p.partition(n), origin: origin, using: make(turn, 1)}
}

// Empty lets go of the layers that the stock has kept.
func (s *Stock) Empty() {
	defer s.using.take()()
	release(s.kept)
	s.kept = nil
}

// Bodies is MakeBodies for a cut.
func (s *Stock) Bodies(policy *verdict.Policy, cut Cut, tiers ...summary.Tiers) (bodies map[summary.Tiers][]byte, err error) {
	defer s.using.take()()
	err = s.partition.attempt(func() error {
		sel := selection{partition: s.partition, held: slices.Concat(s.kept, s.checkedLayers())}
		defer func() { release(sel.held) }()
		s.kept = nil
		runs, err := sel.runs(cut)
		if err == nil {
			bodies, err = MakeBodies(policy, runs, tiers...)
		}
		if err == nil {
			s.kept = hold(slices.DeleteFunc(sel.used, func(l *layer) bool { return !l.Saved() }))
		}
		return err
	})
	return bodies, err
}

// checkedLayers returns the origin's layers that this replica built itself, held.
func (s *Stock) checkedLayers() []*layer {
	p := s.partition
	p.open()
	p.mu.Lock()
	defer p.mu.Unlock()
	return hold(slices.DeleteFunc(slices.Clone(p.layers), func(l *layer) bool { return l.Origin != s.origin || l.Unchecked }))
}

// A selection finds layers for the lists of one cut.
type selection struct {
	partition *partition
	held      []*layer // to choose from
	used      []*layer // of those
}

func (s *selection) runs(cut Cut) (r CutRuns, err error) {
	cover := func(spans ...[]frontier.Span) (runs []*run.Run) {
		if err == nil {
			runs, err = s.cover(frontier.Of(spans...).Spans())
		}
		return runs
	}
	r = CutRuns{Earlier: cover(cut.Earlier), New: cover(cut.New), Asks: cut.Asks}
	if len(cut.Earlier) > 0 {
		r.Before, r.Added = cover(cut.Base, cut.Earlier), r.New
	} else {
		r.Added = cover(cut.Base, cut.New)
	}
	return r, err
}

// cover returns runs whose shareable claims are those of exactly some spans.
func (s *selection) cover(spans []frontier.Span) (runs []*run.Run, _ error) {
	wanted, got := coverage{}, coverage{}
	wanted.add(spans...)
	take := func(l *layer) (fits bool) {
		shared := slices.DeleteFunc(slices.Clone(l.Spans), func(span frontier.Span) bool { return !span.Log.Lane.Shared() })
		if fits = len(wanted.lacks(shared...)) == 0; fits && len(got.lacks(shared...)) > 0 {
			got.add(shared...)
			if runs = append(runs, l.Run); !slices.Contains(s.used, l) {
				s.used = append(s.used, l)
			}
		}
		return fits
	}
	slices.SortStableFunc(s.held, func(a, b *layer) int { return cmp.Compare(b.Size(), a.Size()) })
	for _, l := range s.held {
		take(l)
	}
	err := s.partition.build(got.lacks(spans...), func(l *layer) error {
		if s.held = append(s.held, l); !take(l) {
			return errUneven
		}
		return nil
	})
	if err == nil && len(got.lacks(spans...)) > 0 {
		err = errNotHeld
	}
	return runs, err
}
