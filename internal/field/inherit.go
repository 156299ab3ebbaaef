package field

import (
	"bytes"
	"encoding/binary"

	"entente/client"
)

// A report replaces its source's last by a higher number in one boot, or by being provably
// later. Across a reboot while offline it is neither, and the device would contest itself.
// So the agent withdraws the report that is still waiting, in that report's own boot. The
// withdrawal takes the very next number, which outnumbers nothing that a copy of the folder has said since.

// An inheritance indexes the entries that earlier boots left waiting. They only ever leave, so it is made once for each boot.
type inheritance struct {
	boot string
	last map[claim][]byte // the key of the last entry
}

// A claim is what one witness says on one fact.
type claim struct{ thing, attribute, witness string }

func claimOf(o *client.Observation) (_ claim, firstHand bool) {
	return claim{o.Thing, o.Attribute, o.Witness}, o.Repeats == nil && o.Ruling == nil && o.Bulletin == ""
}

// withdrawInherited makes way for a new report.
func (t *txn) withdrawInherited(h *inheritance, next *client.Observation) {
	c, firstHand := claimOf(next)
	if !firstHand || t.Waiting == 0 || t.First > t.Inherited {
		return
	}
	if h.boot != t.State.Boot {
		h.index(t)
	}
	if h.last[c] == nil {
		return
	}
	value := t.get(outboxTable, h.last[c])
	if value == nil {
		return // it has been sent, and the token that came back is later
	}
	e := t.entry(value)
	if e.Withdrawn || e.Value == next.Value {
		return
	}
	e.Observation = client.Observation{
		Seq: e.Seq + 1, Thing: e.Thing, Attribute: e.Attribute, Witness: e.Witness, Withdrawn: true, HomeOnly: e.HomeOnly,
		ObservedAt: e.ObservedAt, Dated: e.Dated, Age: e.Age,
	}
	t.enqueue(&e) // another of these would have the same id
}

func (h *inheritance) index(t *txn) {
	last := map[claim][]byte{}
	for key, value := range t.all(outboxTable) {
		if binary.BigEndian.Uint64(key) > t.Inherited {
			break
		}
		e := t.entry(value)
		if c, firstHand := claimOf(&e.Observation); firstHand {
			last[c] = bytes.Clone(key)
		}
	}
	if t.err == nil {
		*h = inheritance{t.State.Boot, last}
	}
}
