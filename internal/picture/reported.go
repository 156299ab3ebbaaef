package picture

import "entente/internal/record"

// Reported returns a teller's highest-numbered claim on each fact, in no order,
// as records without their Extra. No verdict is needed, so none is settled.
func (p *Partition) Reported(teller *record.Teller) []record.Record {
	p.mu.Lock()
	defer p.mu.Unlock()
	var reported []record.Record
	for id := range p.facts.used {
		f := p.facts.at(id)
		var last *claim
		for i := range f.claims {
			if c := &f.claims[i]; c.teller == teller.Index && (last == nil || p.numbers(c).seq > p.numbers(last).seq) {
				last = c
			}
		}
		if last == nil {
			continue
		}
		key, s, n := p.key(f), &p.shapes[last.shape], p.numbers(last)
		reported = append(reported, record.Record{
			Thing: key.Thing, Attribute: key.Attribute, Teller: teller, Seq: n.seq, Value: p.value(s.kind, n.mant, s.exp),
			ObservedAt: p.extra(last).reading, Confidence: s.confidence, HomeOnly: s.marks&isHomeOnly != 0,
			Stamp: record.Stamp{Era: s.era, Earliest: last.earliest, Latest: last.latest},
		})
	}
	return reported
}
