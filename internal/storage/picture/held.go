package picture

import (
	"errors"

	"example.org/entente/internal/model/frontier"
)

// A row that comes after a list has asked for twins would be shown as judged alone, though it may
// have one. So such a read holds its rows, and asks afterwards.

// heldVerdicts are those of one moment.
type heldVerdicts struct {
	*verdictSet
	generation uint64
	logs       frontier.Frontier // records that they all reflect
	grouped    bool              // see HoldGroups
}

// Hold settles the partition, and has the read's views show no later record until LetGo.
func (p *Partition) Hold() {
	p.LetGo()
	generation := p.generation.Load()
	var logs frontier.Frontier
	if p.picture.Logs != nil {
		logs = p.picture.Logs.Frontier(p.number)
	}
	d, err := p.settle(p.edition(), false)
	if p.note(err); err == nil {
		p.held = heldVerdicts{d, generation, logs, false}
	}
}

// errGroupsLost ends a read whose partition has been rebuilt, or has been judged under another policy, since its groups were.
var errGroupsLost = errors.New("the rows of linked things are being made again")

// HoldGroups follows Hold, once the partition's groups have been judged for this read. It has the views show those instead.
func (p *Partition) HoldGroups() error {
	p.mu.Lock()
	was, d := p.held, p.verdictSet
	if was.verdictSet == nil || was.generation != p.generation.Load() || !d.Groups.under(p.edition().fingerprint) {
		p.mu.Unlock()
		return errGroupsLost
	}
	hold(d.verdictRuns)
	p.mu.Unlock()
	p.held.verdictSet, p.held.grouped = d, true
	release(was.verdictRuns)
	return nil
}

// HoldsGroups reports whether HoldGroups has succeeded.
func (p *Partition) HoldsGroups() bool { return p.held.grouped }

// Generation changes whenever the partition is rebuilt.
func (p *Partition) Generation() uint64 { return p.generation.Load() }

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
	switch d := p.held.verdictSet; {
	case d != nil && p.held.generation == p.generation.Load() && d.edition >= e.number:
		hold(d.verdictRuns)
		return d, nil
	case p.held.grouped:
		return nil, errGroupsLost
	}
	return p.settle(e, false)
}

// unlessGroupsLost returns the error of a read that holds groups, if some verdicts of a generation may lack those.
func (p *Partition) unlessGroupsLost(generation uint64, d *verdictSet) error {
	if p.held.grouped && (p.held.generation != generation || !d.Groups.under(p.edition().fingerprint)) {
		return errGroupsLost
	}
	return nil
}
