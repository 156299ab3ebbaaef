package picture

import (
	"errors"
	"fmt"

	"example.org/entente/internal/model/record"
)

// A busy id has many claims, and gets more between any two rounds. So a store does not copy one of its own partitions', but keeps
// only its label as a guest. A group reads such an id in place, and leaves out its skippable claims, as a read of one thing does.

// isBusy reports whether a copy has so many claims. One with many links has not, since each of those would read it.
// Nor has a heavy one, which they would read whole.
func (m *Packed) isBusy(limits *Limits) bool {
	const claimBytes = 11
	claims, parts := 0, m.parts()
	for i := range parts {
		if part := &parts[i]; record.IsLink(part.attribute) {
			continue
		} else if claims += part.Size() / claimBytes; part.loose > 0 {
			claims += len(m.batch.loose[part.loose-1].Claims)
		}
	}
	return claims >= 2*limits.BusyClaims && m.links() < mostElectors && m.load == 0
}

// Thin leaves only the labels of the busy ids among some copies of claims, for a store that holds this partition.
func (p *Partition) Thin(all *PackedBatch) {
	for i := range all.Copies {
		if m := &all.Copies[i]; m.Label != 0 && m.isBusy(&p.picture.Limits) {
			m.to = m.from
		}
	}
}

// claimsOf returns the copy of an id's claims, or nil if that must be fetched.
func (g *groupPass) claimsOf(id string) *Packed {
	m := g.guests.find(Claims, id)
	if m != nil && m.isSpent() && !g.isAhead && (g.Near == nil || !g.Near(record.PartitionOf(id))) {
		return nil
	}
	return m
}

var errNotNear = errors.New("the partition of a busy id has left this store")

// readInPlace returns an id's member from its own partition, and gives its copy the label of that.
func (g *groupPass) readInPlace(m *Packed, live *Live) (*Member, error) {
	p := g.read
	if n := record.PartitionOf(m.Thing); m.isSpent() {
		p = p.Beside(n)
	}
	members := p.Members([]string{m.Thing}, Wanted{Live: live, Brief: m.isSpent()}, 1)
	switch err := p.Err(); {
	case err != nil:
		return nil, fmt.Errorf("read a busy id: %s", err.Error()) // which is no damage to this partition
	case m.isSpent() && (g.isAhead && members[0].label == 0 || !g.isAhead && !g.Near(p.number)):
		return nil, errNotNear
	}
	m.Label, g.wasInPlace = members[0].label, true
	return members[0], nil
}
