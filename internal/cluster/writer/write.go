package writer

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/storage/logstore"
)

// Write is the writer's one step for the rows that have been gathered for it:
//
//  1. It leaves out the partitions that cannot get a majority.
//  2. It has the rows checked that ask for that, and refers back those that cannot be (check.go).
//  3. It leaves out the retries whose first copies a majority holds (retries.go).
//  4. It gives the rest their positions in its own logs, and remembers them.
//  5. It appends them on every replica, and returns once a majority has synced.
//  6. It looks again for the rows that ask for that, by the sums in the receipts.
//
// No position is given twice. A row has none until it is decided, since one replica that holds it will spread it.
func (w *Writer) Write(rows []*writes.Row, brief bool) (failed []record.Partition, why error) {
	if !brief {
		w.brake()
	}
	l, groups := w.Peers.Layout(), writes.ByPartition(rows)
	if err := cmp.Or(w.checkTail(writerTailLimit), w.checkMemory(len(rows), func(i int) string { return rows[i].Thing })); err != nil {
		return writes.Partitions(groups), err
	}
	// Refusing here keeps a write that is bound to fail from filling the log with retries.
	hopeless := map[string]bool{}
	groups = slices.DeleteFunc(groups, func(group []*writes.Row) bool {
		err := cmp.Or(w.unlessOutcast(group), w.canWrite(l, group[0].Partition, hopeless))
		if err != nil {
			failed, why = append(failed, group[0].Partition), err
		}
		return err != nil
	})
	slots := w.admit(l, groups, len(rows))
	if len(slots) == 0 {
		return failed, why
	}
	spans, again := w.positions.take(w.State, slots), newCheck(w, l)
	records, ids := make([]record.Record, len(slots)), make([]record.ID, len(slots))
	for i, at := range slots {
		records[i], ids[i] = at.Record, at.id
	}
	defer w.attempts.begin(spans)()
	w.recent.Add(spans, records, ids)
	short, err := w.replicate(l, spans, records, again, !brief)
	if len(short) > 0 {
		failed, why = append(failed, short...), err
	}
	again.after(slots)
	return failed, why
}

// heldUp is how long a check may take before it is out of date. Uploads go to another writer only after a longer silence.
const heldUp = 500 * time.Millisecond

// admit takes steps 2 and 3. A writer that is held up in them may have been passed over, and another may have kept a retry
// at home. So it takes them again, though not for ever: a store that is always that slow must still write.
func (w *Writer) admit(l peers.Layout, groups [][]*writes.Row, rows int) []slot {
	const mostChecks = 3
	for checks := 1; ; checks++ {
		began := time.Now()
		newCheck(w, l).before(groups)
		slots := w.dropSaved(l, slotsOf(groups, rows, w.State().Treaty()))
		if time.Since(began) < heldUp || checks == mostChecks || !slices.ContainsFunc(slots, func(at slot) bool { return at.Flags.Has(writes.CheckHomeOnly) }) {
			return slots
		}
	}
}

func (w *Writer) canWrite(l peers.Layout, p record.Partition, hopeless map[string]bool) error {
	// Being ready under this map also proves that the replicas of the last have stopped taking its writes.
	if !w.Replica.Ready(l, p) {
		return peers.NotReady(w.Peers.Self)
	}
	alive := 0
	for _, name := range l.Now.Replicas(p) {
		gone, known := hopeless[name]
		if !known {
			gone = w.Peers.Get(name).Down() || w.Peers.Get(name).Stalled()
			hopeless[name] = gone
		}
		if !gone {
			alive++
		}
	}
	if alive < placement.Majority(len(l.Now.Replicas(p))) {
		return peers.ErrNoMajority
	}
	return nil
}

// A slot is a row that is to get a position.
type slot struct {
	*writes.Row
	id        record.ID
	lane      frontier.Lane
	redundant bool
}

// slotsOf returns those of the rows that have not been referred, in the order of their logs and then in canonical order.
func slotsOf(groups [][]*writes.Row, most int, terms *treaty.Treaty) []slot {
	slots := make([]slot, 0, most)
	for _, group := range groups {
		start := len(slots)
		for _, row := range group {
			if !row.Flags.Has(writes.Referred) {
				slots = append(slots, slot{Row: row, id: row.ID(), lane: laneOf(&row.Record, terms)})
			}
		}
		slices.SortFunc(slots[start:], func(a, b slot) int {
			if a.lane != b.lane {
				return cmp.Compare(a.lane, b.lane)
			}
			return record.Compare(&a.Record, &b.Record)
		})
	}
	return slots
}

func laneOf(r *record.Record, terms *treaty.Treaty) frontier.Lane {
	switch {
	case strings.HasPrefix(r.Thing, block.PrivatePrefix):
		return frontier.Private
	case r.HomeOnly:
		return frontier.Home
	case terms != nil && terms.Urgent(record.KindOf(r.Thing)):
		return frontier.Urgent
	}
	return frontier.Bulk
}

// replicate sends each replica its share, and returns once every partition has
// a majority or cannot get one. The slower replicas still get theirs.
func (w *Writer) replicate(l peers.Layout, spans []frontier.Span, records []record.Record, c *check, upload bool) ([]record.Partition, error) {
	starts := make([]int, len(spans)+1)
	for i, span := range spans {
		starts[i+1] = starts[i] + span.Len()
	}
	whole := sync.OnceValue(func() logstore.Batch { return logstore.NewBatch(spans, records) })
	return c.gather(spans, func(to *peers.Peer, share []int) (summedReceipt, error) {
		if len(share) == len(spans) {
			return w.sendBatch(to, l, whole(), c.life, upload)
		}
		var some []frontier.Span
		var rows []record.Record
		for _, i := range share {
			some, rows = append(some, spans[i]), append(rows, records[starts[i]:starts[i+1]]...)
		}
		return w.sendBatch(to, l, logstore.NewBatch(some, rows), c.life, upload)
	})
}
