package picture

import (
	"fmt"
	"strings"
	"time"

	"entente/internal/answer"
	"entente/internal/least"
	"entente/internal/record"
	"entente/internal/treaty"
	"entente/internal/verdict"
)

// A Span chooses a page of a list. Limit is at least 1.
type Span struct{ Offset, Limit int }

// Fact judges one fact afresh under any policy, and returns the verdict with a
// page of its inputs, or false if nothing was ever reported on it. It never
// waits for Settle.
func (p *Partition) Fact(policy *verdict.Policy, key answer.Key, inputs Span) (answer.Verdict, bool) {
	judge := func() []answer.Verdict {
		return p.explain(policy, key.Thing, inputs, func(thing uint32) []uint32 {
			if id, ok := p.findFact(thing, key.Attribute); ok {
				return []uint32{id}
			}
			return nil
		})
	}
	var verdicts []answer.Verdict
	if p.isLarge(key) {
		verdicts = p.picture.sittings.share(question{p, policy, key, inputs}, judge)
	} else {
		verdicts = judge()
	}
	if len(verdicts) == 0 {
		return answer.Verdict{}, false
	}
	return verdicts[0], true
}

// Thing is Fact for a thing's first n facts, in order of attribute, that come
// after the given attribute.
func (p *Partition) Thing(policy *verdict.Policy, name, after string, n int, inputs Span) []answer.Verdict {
	return p.explain(policy, name, inputs, func(thing uint32) []uint32 {
		page := least.New(n, func(a, b uint32) int {
			return strings.Compare(p.text(p.facts.at(a).attribute), p.text(p.facts.at(b).attribute))
		})
		for id, f := range p.factsOf(thing) {
			if after == "" || p.text(f.attribute) > after {
				page.Add(id)
			}
		}
		return page.Sorted()
	})
}

// explain judges those facts of a thing that choose picks under the lock.
func (p *Partition) explain(policy *verdict.Policy, name string, inputs Span, choose func(thing uint32) []uint32) []answer.Verdict {
	b := p.picture.takeBench()
	defer b.giveBack()
	var chosen []uint32
	var where answer.Summary
	p.mu.Lock()
	if thing, ok := p.findThing(name); ok {
		chosen = choose(thing)
		for _, id := range chosen {
			b.copy(p, id)
		}
		c := p.choiceUnder(policy, thing)
		p.situate(&where, c)
		where.Geometry = p.where(p.sighting(c.shown)).Shape
	}
	p.mu.Unlock()

	verdicts := make([]answer.Verdict, len(chosen))
	for i, d := range b.cases {
		f := b.weigh(policy, d)
		v := b.present(policy, d, &f, inputs)
		v.Position, v.HomeOnly = where.Position, v.HomeOnly || where.HomeOnly
		if i == 0 {
			v.Geometry = where.Geometry // it may be long, and is the same for all
		}
		verdicts[i] = v
	}
	return verdicts
}

func (b *bench) present(policy *verdict.Policy, d docket, f *finding, span Span) answer.Verdict {
	v := answer.Verdict{
		Summary:  summary(d.key, f.Rule, f.Value, f.Rank, f.Reasons, f.inputs, f.lead, f.reportedBy, f.leadSeq, f.leadEra),
		Sentence: f.Sentence(), Support: f.Support, Opposition: f.Opposition,
		InputsDigest: fmt.Sprintf("%016x", f.hash), Inputs: []answer.Input{},
	}
	scale := policy.Rule(d.key.Thing, d.key.Attribute)
	v.HomeOnly, v.Hazard, v.Clear = f.reveals, f.Hazard, isClear(scale, f.Rule, f.Value, f.Rank)
	if span.Offset >= v.InputCount {
		return v
	}
	end := span.Offset + min(span.Limit, v.InputCount-span.Offset)
	if end < v.InputCount {
		v.NextOffset = end
	}
	// Backward, since claims tend to be held oldest first and are listed newest first.
	page := least.New(end, listing.compare)
	for i := d.to - 1; i >= d.from; i-- {
		if bound := page.Bound(); f.Inputs[i-d.from].Role.IsInput() && (bound == nil || b.details[i].billing <= bound.billing) {
			page.Add(b.listing(i))
		}
	}
	v.Inputs = make([]answer.Input, end-span.Offset)
	listings := page.Sorted()
	first, _ := b.record(d.key, listings[0].claim)
	for n, listed := range listings[span.Offset:] {
		r, id := b.record(d.key, listed.claim)
		in := f.Inputs[listed.claim-d.from]
		v.Inputs[n] = answer.Input{
			Provenance: answer.ProvenanceOf(&r, id), Value: answer.ValueOf(r.Value), Hazard: scale.Sense(r.Value) == treaty.Hazard,
			Class: policy.ClassName(in.Class), Weight: in.Weight, Role: in.Role.String(), Aligned: Aligned(policy.Order, &r, &first),
		}
		v.Inputs[n].Flags = in.Flags.Names()
	}
	return v
}

func summary(key answer.Key, rule verdict.Rule, value record.Value, rank uint16, reasons verdict.Reasons,
	inputs, lead, reportedBy uint32, seq uint64, era record.Era,
) answer.Summary {
	s := answer.Summary{Key: key, Status: rule.Status().String(), Value: value, Rule: rule.String(), Rank: int(rank), InputCount: int(inputs)}
	if lead != none {
		t := record.TellerAt(lead)
		s.Network, s.Authority, s.Source, s.Boot, s.Seq = t.Network, t.Authority, t.Source, t.Boot, seq
	}
	if rank > 0 {
		s.Case, s.Reasons = key.CaseID().String(), reasons.Names()
	}
	if reportedBy != 0 {
		s.ReportedBy, s.ReportedEra = new(time.Unix(int64(reportedBy), 0).UTC()), era.Name()
	}
	return s
}

func isClear(scale *treaty.Rule, rule verdict.Rule, value record.Value, rank uint16) bool {
	return rule.Status() == verdict.Settled && rank == 0 && scale.AllClear(value)
}

func (b *bench) outcome(policy *verdict.Policy, d docket) answer.Outcome {
	v := b.decide(policy, d)
	return answer.Outcome{
		Status: v.Status.String(), Value: v.Value, Rule: v.Rule.String(), Queued: v.Rank > 0,
		Hazard: v.Hazard, Clear: isClear(policy.Rule(d.key.Thing, d.key.Attribute), v.Rule, v.Value, v.Rank),
	}
}

// Compare judges every fact under two policies, and calls differs for each whose
// outcomes differ in more than the rule that decided. It returns how many it judged.
func (p *Partition) Compare(now, draft *verdict.Policy, differs func(answer.Difference)) int {
	b := p.picture.takeBench()
	defer b.giveBack()
	for next := uint32(0); ; {
		b.clear()
		p.mu.Lock()
		for ; next < p.facts.used && !b.full(); next++ {
			b.copy(p, next)
		}
		p.mu.Unlock()
		if len(b.cases) == 0 {
			return int(next)
		}
		for _, d := range b.cases {
			if x, y := b.outcome(now, d), b.outcome(draft, d); x.Differs(y) {
				differs(answer.Difference{Key: d.key, Now: x, Draft: y})
			}
		}
	}
}
