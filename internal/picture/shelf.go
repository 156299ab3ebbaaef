package picture

import (
	"cmp"
	"slices"

	"entente/internal/verdict"
)

// A new claim is compared with each of its slot, so a slot must stay small even
// if none of its claims supersedes another, as when a backlog comes newest first.
// Those that do not fit are shelved. They are judged like any other, and leave
// only when a verdict finds them superseded.

// slotSize is the most claims that a slot of a crowd keeps.
const slotSize = 4

// shelve cuts the slot of c down to its highest numbers.
func (e *editor) shelve(c *claim, key uint32) {
	for e.findSlot(c, key); len(e.slot) > slotSize; e.findSlot(c, key) {
		at := slices.MinFunc(e.slot, func(a, b uint32) int {
			return cmp.Compare(e.numbers(&e.claims[a]).seq, e.numbers(&e.claims[b]).seq)
		})
		e.crowd.shelved = append(e.crowd.shelved, e.claims[at])
		e.remove(at)
	}
}

func (p *Partition) shelvedIn(plot plot) []claim {
	if plot.room != crowded {
		return nil
	}
	return p.crowds[plot.at].shelved
}

// spent says, for each plot, which of the shelved claims need not be kept.
func (d *docket) spent(inputs []verdict.Input) (spent [2][]bool) {
	for side, shelf := range d.shelves {
		for _, in := range inputs[shelf.at:][:shelf.n] {
			spent[side] = append(spent[side], in.Role == verdict.RoleSuperseded)
		}
	}
	return spent
}

// sweep drops a fact's spent claims from its shelves, which have only grown since
// it was copied. The caller holds both of the partition's locks.
func (p *Partition) sweep(id uint32, spent [2][]bool) {
	for side, plot := range p.facts.at(id).plots {
		if len(spent[side]) == 0 {
			continue
		}
		crowd := p.crowds[plot.at]
		kept := crowd.shelved[:0]
		for i, c := range crowd.shelved {
			if i < len(spent[side]) && spent[side][i] {
				p.discard(&c)
			} else {
				kept = append(kept, c)
			}
		}
		crowd.shelved = kept
	}
}
