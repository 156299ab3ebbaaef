package logstore

import "github.com/zeebo/xxh3"

// fences is a set of partners, hashed to a bit each. A piece has those whose links were lost while
// it was its log's last. Joining it to later ones would make a block of which such a partner
// holds a part, and that would have to be unpacked, cut and packed again while the link waits.
type fences uint64

func fenceOf(partner string) fences { return 1 << (xxh3.HashString(partner) % 64) }

// Fence keeps what has been packed of home's logs apart from what follows, in the place of the partner's last fence.
func (l *Ledger) Fence(partner string) { l.moveFence(fenceOf(partner), true) }

// Unfence undoes Fence.
func (l *Ledger) Unfence(partner string) { l.moveFence(fenceOf(partner), false) }

func (l *Ledger) moveFence(fence fences, toEnd bool) {
	for p := range l.partitions {
		part := &l.partitions[p]
		part.mu.Lock()
		for _, log := range part.logs {
			for i, piece := range log.pieces {
				if wanted := toEnd && i == len(log.pieces)-1 && log.Log.Origin == l.Home; wanted != (piece.fences&fence != 0) {
					piece.fences ^= fence
					part.shelved++
					l.edits.Add(1)
					l.unlisted.Add(1)
				}
			}
		}
		part.mu.Unlock()
	}
}
