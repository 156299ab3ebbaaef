package picture

import (
	"slices"

	"entente/internal/record"
	"entente/internal/verdict"
)

// Apply takes records of one thing and one network. Order, batching and
// repetition make no difference to the result, but canonical order is fastest.
// It keeps nothing that run refers to.
//
// It appends to doubts, in rising order, the index of each record that may have
// been applied before: one with the same record.ID, in an earlier call or
// earlier in this run. A record that is not listed is certainly new.
func (p *Partition) Apply(run []record.Record, doubts []int) []int {
	if len(run) == 0 {
		return doubts
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if network := run[0].Teller.Network; !slices.Contains(p.networks, network) {
		p.networks = append(p.networks, network)
	}
	thingID := p.thingID(run[0].Thing)
	for at := 0; at < len(run); {
		attribute := run[at].Attribute
		p.edit.open(p, p.factID(thingID, attribute))
		for at < len(run) && run[at].Attribute == attribute {
			last := chain(run, at)
			var c claim
			p.pack(&run[last], &c)
			highest, held := p.edit.offer(&c)
			for ; held && at <= last && run[at].Seq <= highest; at++ {
				doubts = append(doubts, at)
			}
			at = last + 1
		}
		p.edit.close()
	}
	p.sight(thingID, run)
	return doubts
}

// chain returns the end of the stretch from run[at] in which each record is a
// first-hand claim that supersedes the one before. Only the last of them can
// matter, and passing over the rest saves most of the work.
func chain(run []record.Record, at int) int {
	// Between first-hand claims only these fields count. Filling in whole claims
	// took a seventh of Apply's time.
	var x, y verdict.Claim
	x.Teller, y.Teller = run[at].Teller, run[at].Teller
	for ; at+1 < len(run); at++ {
		a, b := &run[at], &run[at+1]
		if a.Teller != b.Teller || a.Seq >= b.Seq || a.HomeOnly != b.HomeOnly || a.Attribute != b.Attribute {
			break
		}
		x.Lineage, _ = verdict.LineageOf(a)
		y.Lineage, _ = verdict.LineageOf(b)
		x.Seq, x.Stamp, x.Reading = a.Seq, a.Stamp, a.ObservedAt
		y.Seq, y.Stamp, y.Reading = b.Seq, b.Stamp, b.ObservedAt
		if y.Lineage != verdict.FirstHand || !verdict.Supersedes(&y, &x) {
			break
		}
	}
	return at
}
