package fieldagent

import (
	"slices"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/tool/fileimport/mapping"
)

// oldestFirst orders a message's reports as they must be numbered. Those of one time keep
// the direction in which a thing's others run, and it reports whether any show one.
func oldestFirst(all []Message) (directed bool) {
	first, newestFirst := map[string]time.Time{}, false
	for _, m := range all {
		if at, seen := first[m.Thing]; !seen {
			first[m.Thing] = m.ObservedAt
		} else if !m.ObservedAt.IsZero() && !m.ObservedAt.Equal(at) {
			newestFirst, directed = m.ObservedAt.Before(at), directed || !at.IsZero()
		}
	}
	if newestFirst {
		slices.Reverse(all)
	}
	slices.SortStableFunc(all, func(a, b Message) int { return a.ObservedAt.Compare(b.ObservedAt) })
	return directed
}

// markNewest marks, among ordered reports, those that no other on their fact is known to follow.
func markNewest(all []Message, m *mapping.Mapping, directed bool) {
	type later struct{ last, exact time.Time } // the latest of all, and the latest that is no date alone
	seen := map[string]later{}
	for i, r := range slices.Backward(all) {
		fact, at := string(factOf(&r.Observation)), r.ObservedAt
		l, followed := seen[fact]
		if !followed {
			l.last = at
		}
		tied := followed && directed && (at.Equal(l.last) || at.Equal(l.exact)) && !at.IsZero()
		all[i].mayBeNewest = !tied && !m.Follows(l.last, at) && !m.Follows(l.exact, at)
		if l.exact.IsZero() && !m.MayBeDate(at) {
			l.exact = at
		}
		seen[fact] = l
	}
}

// markSkipped gives each of some ordered reports the skipped words that no report on its fact is known to follow.
func markSkipped(all []Message, m *mapping.Mapping, skips mapping.Skips) {
	if len(skips) == 0 {
		return
	}
	later := map[string]mapping.Skips{}
	for i := range slices.Backward(all) {
		o := &all[i].Observation
		fact := string(factOf(o))
		if _, seen := later[fact]; !seen {
			later[fact] = skips.MayFollow(m, o)
		}
		all[i].skipped = later[fact]
	}
}

// doubtOutranked makes a doubt of each report but a hazard, if a skipped word may be both newer and a warning. It then ends nothing.
func (t *txn) doubtOutranked(all []Message) {
	for i := range all {
		o := &all[i].Observation
		if len(all[i].skipped) == 0 {
			continue
		} else if terms := t.treaty(); terms == nil {
			o.Doubt = true
		} else if rule := terms.Rule(record.KindOf(o.Thing), o.Attribute); rule.Sense(o.Value) != treaty.Hazard {
			o.Doubt = rule.Graded() && all[i].skipped.MayWarn(rule, o.Value)
		}
	}
}

// cautiousLast gives each fact's highest number to the most cautious of the reports that may be its newest.
func (t *txn) cautiousLast(all []Message) {
	last := map[string]int{}
	for i := range slices.Backward(all) {
		if !all[i].mayBeNewest {
			continue
		}
		o := &all[i].Observation
		at, rival := last[string(factOf(o))]
		if !rival {
			last[string(factOf(o))] = i
		} else if terms := t.treaty(); terms != nil {
			if rule := terms.Rule(record.KindOf(o.Thing), o.Attribute); new(rule.Read(o.Value)).Graver(new(rule.Read(all[at].Value))) {
				all[i], all[at] = all[at], all[i]
			}
		}
	}
}
