package summarysync

import (
	"cmp"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

// remains is what a replica holds of one thing of a forsaken summary.
type remains struct {
	facts  map[string]*remnant // by attribute
	linked bool
}

// A remnant is what it holds of one fact.
type remnant struct {
	own    []record.Record // the origin's
	ruled  bool
	graded bool // it has been clear or a hazard
	weak   bool // a report that is not credible has called it clear
}

func (t *remains) of(attribute string) *remnant {
	if t.facts[attribute] == nil {
		t.facts[attribute] = &remnant{}
	}
	return t.facts[attribute]
}

func (t *remains) take(r *record.Record, origin string, policy *verdict.Policy) {
	f := t.of(r.Attribute)
	if r.Teller.Network == origin {
		f.own = append(f.own, *r)
	}
	if record.IsLink(r.Attribute) {
		t.linked = true
		return
	}
	rule := policy.Rule(r.Thing, r.Attribute)
	sense := rule.Sense(r.Value)
	class, _ := policy.Counts(r.Teller)
	f.ruled = f.ruled || r.Extra != nil && r.Extra.Ruling != ""
	f.graded = f.graded || sense == treaty.Clear || sense == treaty.Hazard
	f.weak = f.weak || sense == treaty.Clear && (int(class) < rule.CredibleClass || int(sureness(r.Confidence)) < policy.Treaty.CredibleConfidence)
}

func sureness(confidence uint8) uint8 { return cmp.Or(record.Percent(confidence), 100) }

// A loss is one row of a forsaken summary, beside what is left without it.
type loss struct {
	policy     *verdict.Policy
	rule       *treaty.Rule
	fact       answer.Key
	thing      *remains
	held       *remnant
	row, later []verdict.Entry // later is of the summary that has taken its place, if any
	whole      bool            // the records that are lacking have come in copies
	outdated   bool            // the row may lack entries that the policy would weigh
	overdue    func() bool     // on the summary

	claims []verdict.Claim // the origin's that are held
	left   []verdict.Entry // the row that those give
}

// warnings returns one for each entry that is not borne out, whatever its value.
// A doubt adds nothing to a fact that agrees with it, so one with no value is added wherever the value is not the whole story.
func (l *loss) warnings(judge *verdict.Judge) (all []Warning) {
	if own := l.held.own; len(own) > 0 {
		for i := range own {
			l.claims = append(l.claims, verdict.ClaimOf(&own[i]))
		}
		l.left = judge.Row(l.policy, l.fact.Thing, l.fact.Attribute, l.claims, func(i int) record.ID { return own[i].ID() }, verdict.Question{}).Entries
	}
	lost := slices.DeleteFunc(slices.Clone(l.row), func(e verdict.Entry) bool { return !e.Speaks() || l.bearsOut(&e) })
	if record.IsLink(l.fact.Attribute) {
		return l.words(lost)
	}
	for _, e := range lost {
		w := Warning{Fact: l.fact, Claim: e.Claim, timeless: e.Lineage == verdict.Ruling || e.Lineage == verdict.Repeat}
		if all = append(all, w); l.rule.Graded() && e.Value.Kind != record.Withdrawn && !l.isPlain(&e) {
			w.Value, w.timeless = noValue, w.timeless || e.Until != 0 // a list's end outlasts the reports before it
			all = append(all, w)
		}
	}
	for _, e := range l.left {
		if len(lost) > 0 && l.rule.Graded() && e.Speaks() && l.rule.Sense(e.Value) == treaty.Clear && !l.outweighs(&e) {
			e.Value = noValue
			all = append(all, Warning{Fact: l.fact, Claim: e.Claim, timeless: true})
		}
	}
	return all
}

var noValue = record.Value{Kind: record.Withdrawn}

// words returns a warning on the link for each word that is lost. The id's facts are doubted too, since a link
// that only warns does not say when the other id falls due, and release 0.4.0 reads no doubt on a link.
func (l *loss) words(lost []verdict.Entry) (all []Warning) {
	for _, e := range lost {
		all = append(all, Warning{Fact: l.fact, Claim: e.Claim, timeless: true})
		e.Value, e.Lineage = noValue, verdict.Ruling
		for attribute, f := range l.thing.facts {
			if f.graded {
				all = append(all, Warning{Fact: answer.Key{Thing: l.fact.Thing, Attribute: attribute}, Claim: e.Claim, timeless: true})
			}
		}
	}
	return all
}

// bearsOut reports whether what is held, or a later summary, stands in for an entry or has ended it.
func (l *loss) bearsOut(e *verdict.Entry) bool {
	if slices.ContainsFunc(l.later, func(next verdict.Entry) bool {
		return next.Marks.IsClaim() && (alike(&next, e) || next.Outdates(&e.Claim))
	}) ||
		slices.ContainsFunc(l.claims, func(c verdict.Claim) bool { return c.Outdates(&e.Claim) || l.whole && fits(&c, e) }) {
		return true
	}
	if !slices.ContainsFunc(l.left, func(held verdict.Entry) bool { return alike(&held, e) }) {
		return false
	}
	// It may have been said again within a grain, after a ruling ended the one that is held. That ruling may be under another id.
	if mayBeRuled := l.thing.linked || l.held.ruled; !mayBeRuled || record.IsLink(l.fact.Attribute) || !l.rule.Lifts(noValue, e.Value) {
		return true
	}
	return slices.ContainsFunc(l.held.own, func(r record.Record) bool { return r.ID() == e.ID })
}

// alike reports whether two entries say the same. One that has crossed has no boot.
func alike(x, y *verdict.Entry) bool {
	a, b := x.Claim, y.Claim
	a.Teller, b.Teller = nil, nil
	return a == b && x.Teller.Witness == y.Teller.Witness && x.Teller.Level == y.Teller.Level
}

// fits reports whether a claim may be the one that an entry stands for.
func fits(c *verdict.Claim, e *verdict.Entry) bool {
	return c.Teller.Witness == e.Teller.Witness && c.Lineage == e.Lineage && c.Value == e.Value &&
		c.Stamp.Era == e.Stamp.Era && c.Stamp.Earliest >= e.Stamp.Earliest && c.Stamp.Earliest <= e.Stamp.Latest
}

// isPlain reports whether an entry does no more than speak for its value. It may also have queued its fact, or made it fall due.
func (l *loss) isPlain(e *verdict.Entry) bool {
	if l.rule.Sense(e.Value) == treaty.Hazard {
		return true // whatever agrees with it is a hazard too
	}
	var lasts time.Duration
	if e.Lineage == verdict.Ruling {
		lasts, _ = record.Lasts(e.Ref)
	}
	_, counts := l.policy.Counts(e.Teller)
	if !counts || l.outdated || e.Until != 0 || lasts != 0 || e.Stamp.Wait() != 0 {
		return false
	}
	return !l.held.weak && !l.thing.linked || !l.overdue() // a weaker report would renew the fact in its place
}

// outweighs reports whether the row had an entry as sure, as late and of as high a class as one that is left. If not, the fact rests on more than it did.
func (l *loss) outweighs(left *verdict.Entry) bool {
	least, _ := l.policy.Counts(left.Teller)
	return slices.ContainsFunc(l.row, func(e verdict.Entry) bool {
		class, _ := l.policy.Counts(e.Teller)
		later := e.Stamp.Era > left.Stamp.Era && e.Stamp.Bounded() || e.Stamp.Era == left.Stamp.Era && e.Stamp.Earliest >= left.Stamp.Earliest
		return alike(&e, left) || e.Speaks() && e.Lineage == left.Lineage && e.Value.Kind != record.Withdrawn && later && class >= least && sureness(e.Confidence) >= sureness(left.Confidence)
	})
}
