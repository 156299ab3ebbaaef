package logstore

import "example.org/entente/internal/model/record"

// A recollection is the few records that each of many pieces has of one private thing. Every life adds
// to the list of a partition's checkpoints, and nothing can join those pieces. It never changes.
type recollection struct {
	thing   string
	records map[*piece]record.Packed
}

const (
	worthRecollecting = 16  // pieces
	mostRecollected   = 256 // bytes of each
)

// recollect returns what some pieces of a partition have of a thing. It reads only those that it has not read for that thing before.
func (l *Ledger) recollect(pieces []*piece, thing string) (all []record.Record, _ error) {
	last := &l.partitions[record.PartitionOf(thing)].recollection
	was, now := last.Load(), &recollection{thing, make(map[*piece]record.Packed, len(pieces))}
	if was == nil || was.thing != thing {
		was = new(recollection)
	}
	for _, p := range pieces {
		if packed, known := was.records[p]; known {
			records, err := packed.Unpack()
			if err != nil {
				return nil, err
			}
			all, now.records[p] = append(all, records...), packed
			continue
		}
		from := len(all)
		if err := l.selectOf(p, []string{thing}, func(run []record.Record) bool {
			if run[0].Thing == thing {
				all = append(all, run...)
			}
			return true
		}); err != nil {
			return nil, err
		}
		if own := all[from:]; len(own) > 0 && plainSize(own) <= mostRecollected {
			now.records[p] = record.Pack(own)
		}
	}
	last.Store(now)
	return all, nil
}
