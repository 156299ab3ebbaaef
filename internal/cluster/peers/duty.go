package peers

import (
	"time"

	"example.org/entente/internal/model/record"
)

// wordLasts is how long a peer's word on its own fitness is taken before it is asked again.
const wordLasts = 3 * time.Second

// First returns the one of some stores that is to do a duty for all: the first that is fit, or else the first that is alive.
// It is empty if all are dead. Two stores may disagree on it, so a duty must bear being done twice.
func (t *Table) First(names []string) (live string) {
	for _, name := range names {
		if p := t.Get(name); !p.Unfit() {
			return name
		} else if live == "" && !p.Dead() {
			live = name
		}
	}
	return live
}

// FirstStore is First of all the stores in the map in force.
func (t *Table) FirstStore() string {
	var names []string
	for _, node := range t.Layout().Now.Stores {
		names = append(names, node.Name)
	}
	return t.First(names)
}

// Unfit reports whether the peer is dead, or answers calls and yet can save nothing: by its own word, its disk takes no writes or it reaches no majority.
func (p *Peer) Unfit() bool {
	if p.Self() {
		return p.table.Failing != nil && p.table.Failing() || p.table.cutOff()
	}
	p.mu.Lock()
	if !p.failed && time.Since(p.unfitAt) > wordLasts+16*p.table.Slack() {
		p.unfitAt = time.Now()
		p.ping()
	}
	unfit, failed := p.unfit, p.failed
	if p.mu.Unlock(); failed {
		p.Probe()
	}
	return unfit || p.Dead()
}

// SetUnfit notes what the peer has said of its fitness.
func (p *Peer) SetUnfit(unfit bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unfit, p.unfitAt = unfit, time.Now()
}

// cutOff reports whether this store holds partitions, or did under the root's map, and reaches a majority of none.
func (t *Table) cutOff() (holds bool) {
	l := t.Layout()
	for i := range record.Partitions {
		if p := record.Partition(i); l.Holds(t.Self, p) || l.Now.Root().Holds(t.Self, p) {
			if holds = true; t.HasMajority(l, p, (*Peer).Dead) {
				return false
			}
		}
	}
	return holds
}
