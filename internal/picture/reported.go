package picture

import (
	"cmp"
	"strings"

	"entente/internal/record"
	"entente/internal/verdict"
)

// Reported returns a teller's highest-numbered claim on each fact, in no order,
// as records without their Extra. No verdict is needed, so none is settled.
//
// If the claim is a bulletin, and another teller has told its issuer's saying
// something else since, a notice follows it: a withdrawal with the times of that
// telling, whose Extra holds only the issuer.
func (p *Partition) Reported(teller *record.Teller) []record.Record {
	p.mu.Lock()
	defer p.mu.Unlock()
	var reported []record.Record
	for id := range p.facts.used {
		f := p.facts.at(id)
		var last *claim
		for c := range p.claimsOf(f) {
			if c.teller == teller.Index && (last == nil || p.numbers(c).seq > p.numbers(last).seq) {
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
		if s.lineage == verdict.Bulletin && p.countClaims(f) > 1 {
			reported = p.appendNotice(reported, f, last)
		}
	}
	return reported
}

func (p *Partition) appendNotice(reported []record.Record, f *fact, own *claim) []record.Record {
	name := p.bulletin(own)
	issuer := name[:strings.LastIndexAny(name, ":/")+1]
	newest := own
	for c := range p.claimsOf(f) {
		if c.teller != own.teller && p.shapes[c.shape].lineage == verdict.Bulletin && strings.HasPrefix(p.bulletin(c), issuer) &&
			cmp.Or(cmp.Compare(p.toldAt(c), p.toldAt(newest)), cmp.Compare(p.endMS(c), p.endMS(newest))) >= 0 {
			newest = c
		}
	}
	notice, s := reported[len(reported)-1], &p.shapes[newest.shape]
	if issuer == "" || p.value(s.kind, p.numbers(newest).mant, s.exp) == notice.Value {
		return reported
	}
	notice.Value, notice.Extra = record.Value{Kind: record.Withdrawn}, &record.Extra{Bulletin: issuer}
	notice.ObservedAt, notice.Stamp = p.toldAt(newest), record.Stamp{Era: s.era, Earliest: newest.earliest, Latest: newest.latest}
	return append(reported, notice)
}

// toldAt returns a claim's own reading, or else its stamp's label, in Unix
// microseconds. That proves no order, but only prompts a teller to speak again.
func (p *Partition) toldAt(c *claim) int64 {
	if reading := p.extra(c).reading; reading != record.NoReading {
		return reading
	}
	return 1000 * p.endMS(c)
}

func (p *Partition) endMS(c *claim) int64 {
	return labelMS(record.Stamp{Era: p.shapes[c.shape].era, Latest: c.latest})
}
