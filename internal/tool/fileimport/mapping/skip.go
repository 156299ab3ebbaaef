package mapping

import (
	"slices"
	"time"

	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/tool/fileimport/table"
)

// A Skip is what is known of a word that could not be reported. A field that is zero may be anything.
type Skip struct {
	Thing, Attribute string
	Value            *record.Value
	At               time.Time
}

// Skips are those of one file or message.
type Skips []Skip

// mostSkips bounds the work for each good row. Beyond it, anything may have been skipped.
const mostSkips = 100

// Add takes more.
func (all *Skips) Add(more ...Skip) {
	for _, s := range more {
		switch {
		case len(*all) > 0 && (*all)[0] == Skip{}:
		case len(*all) == mostSkips || s == Skip{}:
			*all = Skips{{}}
		default:
			*all = append(*all, s)
		}
	}
}

// SkipsOf returns what a wrong row may have said. One whose id is wrong may be any thing's.
func (m *Mapping) SkipsOf(cells []table.Cell, now time.Time) (all Skips) {
	whole := m.skipOf(cells, now)
	nameless, rest := *m, slices.Clone(cells)
	nameless.id, nameless.idPattern, nameless.crosswalk, nameless.place.lenient = nil, nil, nil, true
	for _, column := range m.id {
		rest[column] = table.Cell{}
	}
	var r Reading
	if whole.Thing != "" || nameless.Read(&r, rest, now) != nil {
		return Skips{whole}
	}
	for _, o := range r.Observations {
		if !o.Withdrawn {
			all = append(all, Skip{Attribute: o.Attribute, Value: &o.Value, At: o.ObservedAt})
		}
	}
	return all
}

// skipOf returns a row's thing and time, as far as they can be read.
func (m *Mapping) skipOf(cells []table.Cell, now time.Time) Skip {
	s := Skip{Thing: m.ThingOf(cells)}
	if c, err := m.tidy(at(cells, m.time)); err == nil && c.Text != "" {
		if t, err := m.When(c, now); err == nil {
			s.At = t
		}
	}
	return s
}

// MayFollow returns those that may be on a row's fact, and are not known to be older than it.
func (all Skips) MayFollow(m *Mapping, o *intake.Observation) (later Skips) {
	for _, s := range all {
		if (s.Thing == "" || s.Thing == o.Thing) && (s.Attribute == "" || s.Attribute == o.Attribute) && (s.At.IsZero() || !m.Follows(o.ObservedAt, s.At)) {
			later = append(later, s)
		}
	}
	return later
}

// MayWarn reports whether any may be a hazard, restriction or limit that a value would lift.
func (all Skips) MayWarn(rule *treaty.Rule, v record.Value) bool {
	return slices.ContainsFunc(all, func(s Skip) bool {
		return s.Value == nil || rule.NeedsEvidence(new(rule.Read(*s.Value))) && rule.Lifts(v, *s.Value)
	})
}

// WordsOf returns what a wrong row says of its thing, cell by cell. A cell that cannot be read gives a withdrawal, and a blank one gives nothing.
func (m *Mapping) WordsOf(cells []table.Cell, now time.Time) (all []intake.Observation) {
	row := m.skipOf(cells, now)
	for i := range m.attributes {
		a := &m.attributes[i]
		o := intake.Observation{Thing: row.Thing, Attribute: a.name, ObservedAt: row.At, HomeOnly: m.HomeOnly}
		c, err := m.tidy(at(cells, a.column))
		if err == nil && c.Text == "" {
			continue
		} else if err == nil {
			o.Value, err = m.value(a, c)
		}
		if err != nil {
			o.Value, o.Withdrawn = record.Value{}, true
		}
		all = append(all, o)
	}
	return all
}
