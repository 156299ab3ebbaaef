package fileimport

import (
	"cmp"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/tool/fileimport/mapping"
)

// A row's period leans to caution for its value: a warning holds whenever the row may be in force, and what reassures only
// while it surely is. Which is which is the treaty's to say, so the mapping leaves that to this file.

// termOf returns what a row's period says of one of its attributes.
func (f *File) termOf(row int, attribute string) mapping.Term {
	if !f.mapping.Periodic(attribute) {
		return mapping.Term{}
	}
	return f.terms[row]
}

func (c *comparison) ruleOf(s *statement) *treaty.Rule {
	return c.treaty.Rule(record.KindOf(s.Thing), s.Attribute)
}

// reassures reports whether a value is harmless, or is a restriction that is less cautious than the row's going would be.
func (c *comparison) reassures(s *statement) bool {
	rule, gone := c.ruleOf(s), c.mapping.Gone(s.Attribute)
	said := rule.Read(valueOf(s))
	return said.Sense == treaty.Clear && (!rule.NeedsEvidence(&said) || gone.Kind != record.Withdrawn && rule.Lifts(s.Value, gone))
}

// inForce returns a share's statements, of which those that reassure say nothing beyond their periods.
func (c *comparison) inForce(sh share) ([]*statement, error) {
	statements, err := c.load(sh)
	return slices.DeleteFunc(statements, func(s *statement) bool {
		c.yieldToPlan(s)
		term := c.termOf(int(s.Seq), s.Attribute)
		if term == (mapping.Term{}) || !c.reassures(s) {
			return false
		} else if term.Unsure {
			s.Value, s.Withdrawn, s.Until, s.Location, s.Note = record.Value{}, true, time.Time{}, nil, ""
		} else {
			endBy(s, term.Ends)
		}
		return term.Outside
	}), err
}

// yieldToPlan makes what is no warning fall due when a row of its fact begins that says otherwise, since no list may come by then.
func (c *comparison) yieldToPlan(s *statement) {
	if len(c.planned) == 0 {
		return
	}
	for _, p := range c.planned[answer.Key{Thing: record.FoldThing(s.Thing), Attribute: s.Attribute}] {
		if !p.Blank && p.Value != valueOf(s) && c.isAhead(p.By) && c.ruleOf(s).Sense(valueOf(s)) == treaty.Clear {
			endBy(s, p.Begins)
		}
	}
}

// keepEnd leaves what is no warning the feed's end, if a wrong or missing row may be the plan that gave it.
func (p *pass) keepEnd(s *statement, h *answer.Listed) {
	if !p.mapping.Periodic(s.Attribute) || p.isWhole() || p.ruleOf(s).Sense(valueOf(s)) != treaty.Clear {
		return
	}
	if _, misread := p.misread.Load(s.Thing); !misread && p.partial == "" && !p.lostAnID && !p.jumble.MayName(s.Thing) {
		return
	}
	for _, l := range h.Standing {
		if end := l.Until.Time(); end != nil && !l.Weak {
			endBy(s, *end)
		}
	}
}

func endBy(s *statement, end time.Time) {
	if _, fits := record.UntilOf(end); fits && (s.Until.IsZero() || end.Before(s.Until)) {
		s.Until = end
	}
}

// outlasts reports whether a row still holds beside a later one that would lift it: one with no reading, or of another period.
func (p *pass) outlasts(s, later *statement) bool {
	if rule := p.ruleOf(s); rule.NeedsEvidence(new(rule.Read(valueOf(s)))) && (later.Withdrawn || rule.Sense(later.Value) == treaty.Unlisted) {
		return true
	}
	return !p.succeeds(later, s) && !s.Withdrawn && !p.reassures(s) && p.ruleOf(s).Lifts(valueOf(later), s.Value)
}

// succeeds reports whether a later row's period takes the place of another's, and does not just run beside it.
func (p *pass) succeeds(later, s *statement) bool {
	old, next := p.termOf(int(s.Seq), s.Attribute), p.termOf(int(later.Seq), s.Attribute)
	switch {
	case next.Over:
		return false
	case next.Period == old.Period:
		return true
	case old.Running || next.Unsure:
		return false
	case !old.Ended.IsZero() && !latest(next.Began, later.ObservedAt).Before(old.Ended):
		return true
	}
	return !cmp.Or(next.Began, later.ObservedAt).Before(old.Began) && (!next.Running || p.reassures(later))
}

// warningsTerm returns the term of the report's row, if its beginning adds caution.
func (d *decision) warningsTerm() mapping.Term {
	term := d.termOf(d.Row, d.Attribute)
	if term == (mapping.Term{}) || d.Withdrawn || d.rule.AllClear(d.value) || d.reassures(&d.Observation) {
		return mapping.Term{}
	}
	return term
}

// began returns when the report's period did, if it has. Each start is news, which no ruling on the last has seen.
func (d *decision) began() time.Time { return d.warningsTerm().Began }
