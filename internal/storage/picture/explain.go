package picture

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A Span chooses a page of a list. Limit is at least 1.
type Span struct{ Offset, Limit int }

func (s Span) end() int { return s.Offset + min(s.Limit, math.MaxInt-s.Offset) }

// Fact judges one fact afresh under any policy, and returns the verdict with a
// page of its inputs, or false if nothing was ever reported on it. It never
// waits for Settle.
func (p *Partition) Fact(policy *verdict.Policy, key answer.Key, inputs Span) (answer.Verdict, bool) {
	p.flushIfCrowded(keyOf(key))
	verdicts, err := p.answer(question{partition: p.partition, policy: policy, key: key, inputs: inputs}, p.fact)
	if p.note(err); len(verdicts) == 0 {
		return answer.Verdict{}, false
	}
	return p.age(policy, verdicts[0]), true
}

// fact returns one verdict or none.
func (p *partition) fact(q question, coalescedRead bool) (verdicts []answer.Verdict, err error) {
	b := takeWorkspace()
	defer workspaces.GiveBack(b)
	err = p.attempt(func() error {
		s, err := p.at(keyOf(q.key))
		if err != nil {
			return err
		}
		defer s.close()
		verdicts, err = q.appendVerdict(nil, b, s, keyOf(q.key), coalescedRead)
		return err
	})
	if err != nil || verdicts == nil {
		return nil, err
	}
	return p.situated(b, q.policy, verdicts)
}

// appendVerdict adds that on a fact, if it has any claims. Outside a coalesced read, it fails with ErrLarge for one that would take long.
func (q *question) appendVerdict(verdicts []answer.Verdict, b *workspace, s *snapshot, key run.Key, coalescedRead bool) ([]answer.Verdict, error) {
	// A fact with so many times the claims of a busy one, and those not skippable, takes over a millisecond.
	const longRead = 8
	p, call := q.partition, summons{key: key, policy: q.policy, admit: true}
	if s.label(key) == 0 {
		return verdicts, s.cursors.Err()
	}
	if large := longRead * p.picture.BusyClaims; !coalescedRead && s.size(key) >= large && p.plan(b, s, call).total() >= large {
		return verdicts, ErrLarge
	}
	var v answer.Verdict
	if err := p.seat(b, s, call, func() { v = b.explain(q.policy, q.inputs) }); err != nil {
		return verdicts, err
	}
	return append(verdicts, v), nil
}

// Thing is Fact for a thing's first n facts, in order of attribute, that come
// after the given attribute.
func (p *Partition) Thing(policy *verdict.Policy, name, after string, n int, inputs Span) []answer.Verdict {
	verdicts, err := p.answer(question{p.partition, policy, answer.Key{Thing: name, Attribute: after}, max(1, n), inputs}, p.thing)
	for i := range verdicts {
		verdicts[i] = p.age(policy, verdicts[i])
	}
	p.note(err)
	return verdicts
}

func (p *partition) thing(q question, coalescedRead bool) ([]answer.Verdict, error) {
	b := takeWorkspace()
	defer workspaces.GiveBack(b)
	verdicts, after := []answer.Verdict{}, q.key.Attribute
	err := p.keys(thingFrom(q.key.Thing, after), func(s *snapshot, key run.Key) (_ bool, err error) {
		if after != "" && key.Attribute == after {
			return true, s.cursors.Err()
		}
		p.flushIfCrowded(key)
		verdicts, err = q.appendVerdict(verdicts, b, s, key, coalescedRead)
		return len(verdicts) < q.following, err
	})
	if err != nil || len(verdicts) == 0 {
		return verdicts, err
	}
	return p.situated(b, q.policy, verdicts)
}

// situated gives the verdicts on one thing its place.
func (p *partition) situated(b *workspace, policy *verdict.Policy, verdicts []answer.Verdict) ([]answer.Verdict, error) {
	var c rankedChoice
	call := summons{key: run.Key{Thing: verdicts[0].Thing}, policy: policy, admit: true}
	if err := p.attempt(func() error {
		s, err := p.at(call.key)
		if err != nil {
			return err
		}
		defer s.close()
		c, err = p.busy(s, call).choose(b, s, call)
		return err
	}); err != nil {
		return nil, err
	}
	for i := range verdicts {
		c.situate(&verdicts[i].Summary)
	}
	verdicts[0].Geometry = c.shown.Shape // it may be long, and is the same for all
	return verdicts, nil
}

func (b *workspace) explain(policy *verdict.Policy, inputs Span) answer.Verdict {
	return b.present(policy, new(b.weigh(policy)), inputs)
}

func (b *workspace) present(policy *verdict.Policy, f *finding, span Span) answer.Verdict {
	key := b.key()
	v := answer.Verdict{
		Summary:  summaryOf(key, new(f.outcome())),
		Sentence: f.Sentence(), Support: f.Support, Opposition: f.Opposition,
		InputsDigest: fmt.Sprintf("%016x", f.hash), Inputs: []answer.Input{}, DueAt: f.Due, Texts: b.ownTexts(&f.Verdict),
	}
	scale := policy.Rule(key.Thing, key.Attribute)
	if span.Limit > 0 { // otherwise it is for a list, which counts few repeats
		v.InputCount = int(f.inputs)
	}
	v.HomeOnly, v.Hazard, v.Unlisted = f.reveals, f.Hazard, isUnlisted(policy, key, f.Concern, f.Value)
	v.SetAllClear(f.Concern == verdict.AllClear)
	if w := f.withheld; w != nil {
		v.Withheld = &answer.Withheld{Abroad: w.abroad, Mark: w.mark}
		v.Withheld.Abroad.Text = strings.Clone(w.abroad.Text)
	}
	if span.Offset >= v.InputCount {
		return v
	}
	end := min(span.end(), v.InputCount)
	if end < v.InputCount {
		v.NextOffset = end
	}
	// Backward, since claims tend to be held oldest first and are listed newest first.
	page := topn.New(end, listing.compare)
	for i := len(b.claims) - 1; i >= 0; i-- {
		if bound := page.Bound(); f.Inputs[i].Role.IsInput() && (bound == nil || b.details[i].billing <= bound.billing) {
			page.Add(b.listing(i))
		}
	}
	b.listSkippable(page, f)
	v.Inputs = make([]answer.Input, end-span.Offset)
	listings := page.Sorted()
	first := b.record(listings[0].claim)
	for n, listed := range listings[span.Offset:] {
		r, id := b.record(listed.claim), b.idOf(listed.claim)
		in := f.Inputs[listed.claim]
		v.Inputs[n] = answer.Input{
			Thing: r.Thing, Provenance: answer.ProvenanceOf(&r, id), Value: answer.ValueOf(r.Value), Hazard: scale.Sense(r.Value) == treaty.Hazard,
			Class: policy.ClassName(in.Class), Weight: in.Weight, Role: in.Role.String(), Aligned: Aligned(policy.Order, &r, &first),
		}
		v.Inputs[n].Until = b.claims[listed.claim].Until.Time() // a summary's entry has no citations
		v.Inputs[n].Flags, v.Inputs[n].FromSummary = in.Flags.Names(), b.claims[listed.claim].Marks != 0
	}
	return v
}

// summaryOf copies its texts, which may each be part of a page.
func summaryOf(key answer.Key, o *outcome) answer.Summary {
	s := answer.Summary{
		Key:    answer.Key{Thing: strings.Clone(key.Thing), Attribute: strings.Clone(key.Attribute)},
		Status: o.rule.Status().String(), Value: o.value, Rule: o.rule.String(), Rank: int(o.rank), InputCount: int(o.inputs),
		FromSummary: o.marks&restsOnSummary != 0,
	}
	s.Value.Text = strings.Clone(s.Value.Text)
	if t := o.lead; t != nil {
		s.Network, s.Authority, s.Source, s.Witness, s.Boot, s.Seq = t.Network, t.Authority, t.Source, t.WitnessName, t.Boot, o.leadSeq
	}
	if o.rank > 0 {
		s.Case, s.Reasons = key.CaseID().String(), o.reasons.Names()
	}
	if !o.due.IsZero() {
		s.Due = new(o.due.Label())
	}
	if o.reportedBy != 0 {
		s.ReportedBy, s.ReportedEra = new(time.Unix(int64(o.reportedBy), 0).UTC()), o.leadEra.Name()
	}
	return s
}

func (b *workspace) outcome(policy *verdict.Policy, now timeline.Present) answer.Outcome {
	v := b.weigh(policy)
	c := answer.Clearance{AllClear: v.Concern == verdict.AllClear, Caveats: caveatsOf(policy, &now, b.entry.Key.Thing, v.Due)}
	return answer.Outcome{
		Status: v.Status.String(), Value: v.Value, Rule: v.Rule.String(), Queued: v.Rank > 0,
		Hazard: v.Hazard, Clear: c.Clear(), Partial: c.Caveats&answer.Partial != 0,
	}
}

// Compare judges every fact under two policies, and calls differs for each whose
// outcomes differ in more than the rule that decided. It returns how many it judged.
// It leaves out some things, which are in order.
func (p *Partition) Compare(now, draft *verdict.Policy, differs func(answer.Difference), except ...string) (judged int) {
	b := takeWorkspace()
	defer workspaces.GiveBack(b)
	p.note(p.facts(&b.entry, walk{leads: everyLayer}, func() bool {
		if _, left := slices.BinarySearch(except, b.entry.Key.Thing); left || record.IsLink(b.entry.Key.Attribute) {
			return true
		}
		if x, y := b.outcome(now, p.present(now)), b.outcome(draft, p.present(draft)); x.Differs(y) {
			differs(answer.Difference{Key: b.key(), Now: x, Draft: y})
		}
		judged++
		return true
	}))
	return judged
}
