package writer

import (
	"cmp"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
)

// Mark saves some marks on a majority, each at the position that it has been given. See frontier.Span.MarksIn.
func (w *Writer) Mark(marks []logstore.Placed) error {
	for len(marks) > 0 {
		l, first := w.Peers.Layout(), marks[0].Span.Log
		if err := w.canWrite(l, first.Partition, map[string]bool{}); err != nil {
			return err
		}
		var spans []frontier.Span
		var records []record.Record
		for ; len(marks) > 0 && marks[0].Span.Log == first; marks = marks[1:] { // a batch is of one life
			spans, records = append(spans, marks[0].Span), append(records, marks[0].Record)
		}
		if short, err := w.replicate(l, spans, records, newCheck(w, l), false); len(short) > 0 {
			return cmp.Or(err, peers.ErrNoMajority)
		}
		w.Ledger.Await(w.Peers.Context, spans, ownSync) // the caller goes on to read them
	}
	return nil
}
