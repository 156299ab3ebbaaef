package store

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/schedlag"
	"example.org/entente/internal/storage/logstore"
)

// write is the writer's one step for the rows that have been gathered for it:
//
//  1. It leaves out the partitions that cannot get a majority.
//  2. It has the rows checked that ask for that, and refers back those that cannot be (check.go).
//  3. It leaves out the retries whose first copies a majority holds (retries.go).
//  4. It gives the rest their positions in its own logs, and remembers them.
//  5. It appends them on every replica, and returns once a majority has synced.
//  6. It looks again for the rows that ask for that, by the sums in the receipts.
//
// No position is given twice. A row has none until it is decided, since one replica that holds it will spread it.
func (s *Store) write(rows []*writes.Row, brief bool) (failed []record.Partition, why error) {
	if !brief {
		s.brake()
	}
	l, groups := s.layout(), writes.ByPartition(rows)
	if err := s.checkTail(writerTailLimit); err != nil {
		return writes.Partitions(groups), err
	}
	// Refusing here keeps a write that is bound to fail from filling the log with retries.
	hopeless := map[string]bool{}
	groups = slices.DeleteFunc(groups, func(group []*writes.Row) bool {
		err := s.canWrite(l, group[0].Partition, hopeless)
		if err != nil {
			failed, why = append(failed, group[0].Partition), err
		}
		return err != nil
	})
	newCheck(s, l).before(groups)
	slots := s.dropSaved(l, slotsOf(groups, len(rows), s.Board.State().Treaty()))
	if len(slots) == 0 {
		return failed, why
	}
	records, ids := make([]record.Record, len(slots)), make([]record.ID, len(slots))
	for i, at := range slots {
		records[i], ids[i] = at.Record, at.id
	}
	spans, again := s.positions.take(s.Board.State(), slots), newCheck(s, l)
	defer s.attempts.begin(spans)()
	s.recent.Add(spans, records, ids)
	short, err := s.replicate(l, spans, records, again)
	if len(short) > 0 {
		failed, why = append(failed, short...), err
	}
	again.after(slots)
	return failed, why
}

func (s *Store) canWrite(l layout, p record.Partition, hopeless map[string]bool) error {
	// Being ready under this map also proves that the replicas of the last have stopped taking its writes.
	if !s.ready(l, p) {
		return peers.NotReady(s.name)
	}
	alive := 0
	for _, name := range l.Now.Replicas(p) {
		gone, known := hopeless[name]
		if !known {
			gone = s.peer(name).Down() || s.peer(name).Stalled()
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

func pick[T any](all []T, indexes []int) []T {
	some := make([]T, len(indexes))
	for n, i := range indexes {
		some[n] = all[i]
	}
	return some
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
	case strings.HasPrefix(r.Thing, PrivatePrefix):
		return frontier.Private
	case r.HomeOnly:
		return frontier.Home
	case terms != nil && terms.Urgent(record.KindOf(r.Thing)):
		return frontier.Urgent
	}
	return frontier.Bulk
}

// take gives slots their places in this life's logs.
func (at *positions) take(state *metadata.State, slots []slot) []frontier.Span {
	spans := make([]frontier.Span, 0, min(len(slots), 2*record.Partitions))
	at.mu.Lock()
	defer at.mu.Unlock()
	at.outlive(state)
	for i, slot := range slots {
		next := &at.next[slot.Partition][slot.lane]
		if i == 0 || slot.Partition != slots[i-1].Partition || slot.lane != slots[i-1].lane {
			log := frontier.Log{Origin: state.Home(), Life: at.life, Partition: slot.Partition, Lane: slot.lane}
			spans = append(spans, frontier.Span{Log: log, Range: frontier.Range{From: *next}})
		}
		*next++
		spans[len(spans)-1].Range.To = *next
	}
	return spans
}

// replicate sends each replica its share, and returns once every partition has
// a majority or cannot get one. The slower replicas still get theirs.
func (s *Store) replicate(l layout, spans []frontier.Span, records []record.Record, c *check) ([]record.Partition, error) {
	starts := make([]int, len(spans)+1)
	for i, span := range spans {
		starts[i+1] = starts[i] + span.Len()
	}
	whole := sync.OnceValue(func() logstore.Batch { return logstore.NewBatch(spans, records) })
	return c.quorum(spans, func(ctx context.Context, to *peer, share []int) (summedReceipt, error) {
		if len(share) == len(spans) {
			return to.append(ctx, l, whole(), c.life)
		}
		var some []frontier.Span
		var rows []record.Record
		for _, i := range share {
			some, rows = append(some, spans[i]), append(rows, records[starts[i]:starts[i+1]]...)
		}
		return to.append(ctx, l, logstore.NewBatch(some, rows), c.life)
	})
}

type appendRequest struct {
	_      struct{} `cbor:",toarray"`
	From   string   // see checkEnds
	Map    placement.ID
	Mark   mark
	Batch  []byte
	Writer frontier.Life // for which the receipt has sums
}

// A lastAppend is when a writer last sent this store records.
type lastAppend struct {
	life frontier.Life
	at   time.Time
}

const callAppend rpc.Method[appendRequest, summedReceipt] = "store/append"

func (p *peer) append(ctx context.Context, l layout, batch logstore.Batch, writer frontier.Life) (summedReceipt, error) {
	s := p.store
	if p.Self() {
		p.meetings.lastAppend.Store(&lastAppend{writer, time.Now()})
		return s.acceptBatch(l.ID(), batch, writer)
	}
	return callReplica(ctx, p, (*peers.Peer).Dead, callAppend, nil, appendRequest{From: s.address(), Map: l.ID(), Mark: s.mark(), Batch: batch.Bytes, Writer: writer})
}

// callReplica asks for a receipt. Calls to a peer that has stopped would pile up, so it gets few. It repairs itself when it is back.
func callReplica[Req any](ctx context.Context, p *peer, giveUp peers.GiveUp,
	method rpc.Method[Req, summedReceipt], serve func(context.Context, Req) (summedReceipt, error), req Req,
) (summedReceipt, error) {
	const pileLimit = 64
	defer p.appends.Add(-1)
	if n := p.appends.Add(1); p.Stalled() || n > pileLimit && p.Suspect() {
		return summedReceipt{}, peers.ErrNoMajority
	}
	return promptly(ctx, func(ctx context.Context) (summedReceipt, error) {
		return peers.Ask(ctx, p.Peer, giveUp, method, serve, req)
	})
}

func (s *Store) serveAppend(ctx context.Context, req appendRequest) (summedReceipt, error) {
	batch, err := logstore.ReadBatch(s.home, req.Batch)
	if err != nil {
		return summedReceipt{}, err
	}
	if err := s.checkEnds(ctx, req.From); err != nil {
		return summedReceipt{}, err
	}
	caller := rpc.Caller(ctx).Node
	s.peer(caller).meetings.lastAppend.Store(&lastAppend{req.Writer, time.Now()})
	s.standing.remember(caller, req.Mark)
	if req.Map > s.layout().ID() {
		s.catchUpMap(ctx, caller)
	}
	return s.acceptBatch(req.Map, batch, req.Writer)
}

func (s *Store) acceptBatch(under placement.ID, batch logstore.Batch, writer frontier.Life) (summedReceipt, error) {
	if err := s.checkTail(2 * writerTailLimit); err != nil {
		return summedReceipt{}, err
	}
	s.leaving.NoteAppend()
	s.activity.count(batch.Records)
	if schedlag.High() {
		s.activity.prolong()
	}
	defer s.peers.Appends.Begin()()
	return acceptAndSum(s, under, batch.Spans, writer, func() error { return s.ledger.Append(batch) })
}
