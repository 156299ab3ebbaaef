package fieldagent

import "math"

// A numbering is what the packet ids of a session have shown. Many a broker gives each message the
// next id, even one that it drops. So a gap counts a loss, and a jump between connections shows a crash.
type numbering struct {
	Last uint16 `json:"last"` // 0 before the first
	// Reused says that this broker takes any id that is free, so that ids show nothing.
	Reused bool `json:"reused,omitzero"`
	// Rewound says that the backlog began with an id from long ago, and Strange that it began with a message which is not remembered.
	Rewound bool `json:"rewound,omitzero"`
	Strange bool `json:"strange,omitzero"`
	Backlog int  `json:"backlog,omitzero"` // messages taken from it so far
}

const (
	packetIDs = math.MaxUint16 // 0 is none
	// mostUnwritten is how many markers may be acknowledged before their ids are on the disk.
	mostUnwritten = 12
	// mostResent is how far back an id may be among those that were in flight.
	mostResent = 4 * inFlight
)

// skipped returns how many ids lie between one and the next.
func skipped(last, next uint16) int { return (int(next) - int(last) - 1 + 2*packetIDs) % packetIDs }

// newSession forgets the ids of a session that has ended.
func (t *txn) newSession() {
	t.Numbering = numbering{}
	t.empty(deliveriesTable)
}

// follow takes each packet's id, in order. known says that the same message has had this id before.
func (t *txn) follow(a *arrival, known bool) {
	n, p := &t.Numbering, a.Packet
	gap, last := skipped(n.Last, p.PacketID), n.Last
	near, lately := gap >= packetIDs-mostResent, gap >= packetIDs-deliveriesKept // how far back
	switch n.Last = p.PacketID; {
	case last == 0:
		n.Rewound = a.after == nil
	case gap == 0, n.Reused, a.first && gap <= mostUnwritten:
	case a.first && (known || isMarker(p) && (near || lately && p.Duplicate())):
		n.Rewound = n.Rewound || !lately
	case a.first:
		n.Rewound, n.Strange = true, true
		t.notify("the broker's numbering has jumped since this agent was last connected: it has crashed or dropped messages, and any that it had not saved are lost")
	case known && a.after == nil: // a gap that was counted when this first came
	case near:
		n.Reused = true
	default:
		t.Deliveries, t.Dropped, t.dropped = t.Deliveries+uint64(gap), t.Dropped+uint64(gap), t.dropped+gap
	}
}

// mayBeOld reports whether a message of the backlog, which no recent delivery matches, may have come before all the same.
func (t *txn) mayBeOld(known bool) bool {
	// Once the ids have gone round, a later message may have taken its place in the agent's memory.
	return known && t.Numbering.Rewound || t.Numbering.Strange && t.Deliveries >= packetIDs
}
