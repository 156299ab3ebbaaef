package picture

import (
	"slices"

	"entente/internal/record"
)

// Apply takes records of one thing and one network. Order, batching and
// repetition make no difference to the result, but canonical order is fastest.
// It keeps nothing that run refers to.
//
// It appends to doubts, in rising order, the index of each record that may have
// been applied before: one with the same record.ID, in an earlier call or
// earlier in this run. A record that is not listed is certainly new.
func (p *Partition) Apply(run []record.Record, doubts []int) []int {
	return p.ApplyEnds(run, nil, doubts)
}

// ApplyEnds is Apply for the ends of a gist.Run, which is faster. An end is a
// doubt if any record of its chain, which begins at its number in firsts, is one.
func (p *Partition) ApplyEnds(run []record.Record, firsts []uint64, doubts []int) []int {
	if len(run) == 0 {
		return doubts
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	network := slices.Index(p.networks, run[0].Teller.Network)
	if network < 0 {
		network, p.networks = len(p.networks), append(p.networks, run[0].Teller.Network)
	}
	thingID := p.thingID(run[0].Thing)
	for at := 0; at < len(run); {
		attribute := run[at].Attribute
		p.edit.open(p, p.factID(thingID, attribute), min(network, 1))
		for ; at < len(run) && run[at].Attribute == attribute; at++ {
			var c claim
			p.pack(&run[at], &c)
			if highest, held := p.edit.offer(&c); held && (run[at].Seq <= highest || firsts != nil && firsts[at] <= highest) {
				doubts = append(doubts, at)
			}
		}
		p.edit.close()
	}
	p.sight(thingID, run)
	return doubts
}
