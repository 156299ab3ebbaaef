package picture

import (
	"slices"

	"entente/internal/timeline"
	"entente/internal/verdict"
)

// Settle brings up to date every verdict that was out of date when it was
// called. It holds up Apply only while it copies or stores a few facts.
func (p *Partition) Settle() {
	p.settling.Lock()
	defer p.settling.Unlock()
	p.settle()
}

func (p *Partition) settle() {
	p.mu.Lock()
	if policy := p.Policy(); policy != p.policy {
		p.soilUnder(policy)
		p.policy = policy
	}
	p.compact(8)
	p.locate()
	todo := p.dirty
	p.dirty = nil
	p.mu.Unlock()
	if len(todo) == 0 {
		return
	}
	b := p.picture.takeBench()
	defer b.giveBack()
	var results []result
	for len(todo) > 0 {
		b.clear()
		p.mu.Lock()
		for ; len(todo) > 0 && !b.full(); todo = todo[1:] {
			p.facts.at(todo[0]).marks &^= isDirty
			b.copy(p, todo[0])
		}
		p.mu.Unlock()

		results = slices.Grow(results[:0], len(b.cases))[:len(b.cases)]
		for i, d := range b.cases {
			r := &results[i]
			r.finding = b.weigh(p.policy, d)
			r.sharedHash, r.sharedRank = r.hash, r.Rank
			if r.spent = [2][]bool{}; !r.homeOnly {
				r.spent = d.spent(r.Inputs)
			} else {
				shared := b.weigh(p.policy, b.shareable(d))
				r.sharedHash, r.sharedRank = shared.hash, shared.Rank
			}
		}
		p.store(b.cases, results)
	}
}

// A result is a fact's finding, and how it would be without home-only claims.
type result struct {
	finding
	sharedHash uint64
	sharedRank uint16
	spent      [2][]bool // see docket.spent
}

// soilUnder marks the facts whose verdicts may differ under another policy.
func (p *Partition) soilUnder(next *verdict.Policy) {
	all := !p.policy.SameButTime(next) || p.capsDiffer(p.policy.Order, next.Order)
	for id := range p.facts.used {
		if all || p.facts.at(id).marks&spansEras != 0 {
			p.soil(id)
		}
	}
}

// capsDiffer reports whether two orders cap any era held here differently. A
// cap is the only way in which crossings reach a fact that lies in one era.
func (p *Partition) capsDiffer(a, b *timeline.Order) bool {
	seen := map[timeline.EraKey]bool{}
	for _, s := range p.shapes {
		for _, network := range p.networks {
			if era := (timeline.EraKey{Network: network, Era: s.era}); !seen[era] {
				seen[era] = true
				aCap, aCapped := a.Cap(era)
				if bCap, bCapped := b.Cap(era); aCapped != bCapped || aCapped && aCap != bCap {
					return true
				}
			}
		}
	}
	return false
}

func (p *Partition) store(cases []docket, results []result) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, d := range cases {
		p.storeVerdict(d.id, &results[i])
		p.sweep(d.id, results[i].spent)
	}
}

func (p *Partition) storeVerdict(id uint32, r *result) {
	f := p.facts.at(id)
	before, kept := p.newsHashes[id]
	if !kept {
		before = f.hash
	}
	if kept || r.news != r.sharedHash {
		p.newsHashes[id] = r.news
	}
	if r.news != before {
		p.localSum += r.news - before
		p.touch(id)
	}

	p.totals = p.totals.minus(f.totals())
	f.hash = r.sharedHash
	f.marks &^= spansEras | countsAsQueued | showsHazard | revealsHome
	if r.reveals {
		f.marks |= revealsHome
	}
	if r.Hazard {
		f.marks |= showsHazard
	}
	if r.spansEras {
		f.marks |= spansEras
	}
	if r.sharedRank > 0 {
		f.marks |= countsAsQueued
	}
	p.totals = p.totals.Plus(f.totals())

	if p.value(f.kind, f.mant, f.exp) != r.Value {
		if hasText(f.kind) {
			p.release(uint32(f.mant))
		}
		f.kind, f.mant, f.exp = r.Value.Kind, r.Value.Mant, r.Value.Exp
		if hasText(f.kind) {
			f.mant = int64(p.hold(r.Value.Text))
		}
	}
	f.rule, f.rank, f.reasons, f.inputs, f.authorities = r.Rule, r.Rank, r.Reasons, r.inputs, r.authorities
	f.lead, f.leadSeq, f.leadEra, f.reportedBy = r.lead, r.leadSeq, r.leadEra, r.reportedBy
	p.escalated[id/64] &^= 1 << (id % 64)
	if f.rank > 0 {
		p.escalated[id/64] |= 1 << (id % 64)
	}
}
