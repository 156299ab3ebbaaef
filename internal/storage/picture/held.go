package picture

import "example.org/entente/internal/model/frontier"

// A mirror is brought up to date before a list reads the rows beneath it. A row that came in between
// would be shown as judged alone, though it may have a twin. So such a read holds its rows first.

// heldVerdicts are those of one moment.
type heldVerdicts struct {
	*verdictSet
	generation uint64
	logs       frontier.Frontier // records that they all reflect
}

// Hold settles the partition, and has the read's views show no later record until LetGo.
func (p *Partition) Hold() {
	generation := p.generation.Load()
	var logs frontier.Frontier
	if p.picture.Logs != nil {
		logs = p.picture.Logs.Frontier(p.number)
	}
	d, err := p.settle(p.edition(), false)
	if p.note(err); err == nil {
		p.held = heldVerdicts{d, generation, logs}
	}
}

// SinceHold returns those of some records that came after Hold, and so may be in none of the read's views.
func (p *Partition) SinceHold(records frontier.Frontier) []frontier.Span {
	if p.held.verdictSet == nil {
		return nil
	}
	return records.Minus(p.held.logs)
}

// LetGo undoes Hold, if there was one.
func (p *Partition) LetGo() {
	if p.held.verdictSet != nil {
		release(p.held.verdictRuns)
		p.held = heldVerdicts{}
	}
}

// verdicts is settle for a view.
func (p *Partition) verdicts(e *edition) (*verdictSet, error) {
	p.mu.Lock()
	d := p.held.verdictSet
	if d == nil || p.held.generation != p.generation.Load() || d.edition < e.number {
		p.mu.Unlock()
		return p.settle(e, false)
	}
	defer p.mu.Unlock()
	if p.verdictSet.Serial == d.Serial && p.verdictSet.edition == d.edition {
		d = p.verdictSet // it has counted the mirror's changes too
	}
	hold(d.verdictRuns)
	return d, nil
}
