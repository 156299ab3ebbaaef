package writer

import (
	"cmp"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// Copy appends records of one partition as they are, with no look for retries, and returns where a majority now holds them.
func (w *Writer) Copy(records []record.Record) ([]frontier.Span, error) {
	w.brake()
	l, rows := w.Peers.Layout(), writes.RowsOf(records)
	if err := cmp.Or(w.checkTail(writerTailLimit/2), w.Budget.Room(), w.canWrite(l, rows[0].Partition, map[string]bool{})); err != nil {
		return nil, err
	}
	slots := slotsOf([][]*writes.Row{rows}, len(rows), w.State().Treaty())
	spans, placed := w.positions.take(w.State, slots), make([]record.Record, len(slots))
	for i, at := range slots {
		placed[i] = at.Record
	}
	if short, err := w.replicate(l, spans, placed, newCheck(w, l), false); len(short) > 0 {
		return nil, cmp.Or(err, peers.ErrNoMajority)
	}
	return spans, nil
}
