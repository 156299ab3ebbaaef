package logstore

import (
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// heavyBlock is the plain size from which a block is large, however few records it has.
const heavyBlock = 1 << 20

// Weigh returns about how many bytes the held part of a span takes on a link. It reads no block.
func (l *Ledger) Weigh(s frontier.Span) (bytes int64) {
	for _, p := range l.parts(s) {
		bytes += p.weight() * int64(p.Within(s.Range).Len()) / int64(p.Len())
	}
	return bytes
}

func (p part) weight() (bytes int64) {
	if p.piece == nil {
		for i := range p.set.Records {
			bytes += weigh(&p.set.Records[i])
		}
		return bytes
	}
	if p.piece.draft {
		const rowsToColumns = 3
		return int64(p.piece.place.Load().Size) / rowsToColumns
	}
	if bytes = int64(p.piece.place.Load().Size); p.piece.cuttable {
		bytes -= int64(block.PositionBytes(p.Len())) // they stay at home
	}
	return bytes
}

// weigh takes a record's free text not to pack at all.
func weigh(r *record.Record) int64 {
	const packed = 8
	n := packed + len(r.Value.Text)
	if r.Extra != nil {
		for _, field := range r.Extra.Fields() {
			n += len(*field)
		}
	}
	return int64(n)
}
