package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/schedlag"
	"example.org/entente/internal/storage/logstore"
)

// write appends rows to this store's logs, on a majority of their replicas.
func (s *Store) write(rows []*writes.Row, brief bool) (failed []record.Partition, why error) {
	if !brief {
		s.brake()
	}
	records, parts := make([]record.Record, len(rows)), make([]record.Partition, len(rows))
	for i, row := range rows {
		records[i], parts[i] = row.Record, row.Partition
	}
	l := s.layout()
	present := setOf(parts)
	if err := s.checkTail(writerTailLimit); err != nil {
		return partitionsWhere(func(p record.Partition) bool { return present[p] }), err
	}
	// Refusing here keeps a write that is bound to fail from filling the log with retries.
	hopeless := map[string]bool{}
	for _, p := range partitionsWhere(func(p record.Partition) bool { return present[p] }) {
		if err := s.canWrite(l, p, hopeless); err != nil {
			present[p], failed, why = false, append(failed, p), err
		}
	}
	ids := make([]record.ID, len(records))
	for i := range records {
		ids[i] = records[i].ID()
	}
	saved := s.savedBefore(l, records, parts, ids)
	spans, order := s.sequence(records, parts, func(i int) bool { return present[parts[i]] && (saved == nil || !saved[i]) })
	if len(spans) == 0 {
		return failed, why
	}
	sorted := pick(records, order)
	defer s.retries.begin(spans, sorted, pick(ids, order), s.Budget.Scale(mostBuckets))()
	if short, err := s.replicate(l, spans, sorted); len(short) > 0 {
		failed, why = append(failed, short...), err
	}
	return failed, why
}

func (s *Store) canWrite(l layout, p record.Partition, hopeless map[string]bool) error {
	// Being ready under this map also proves that the replicas of the last have stopped taking its writes.
	if !s.ready(l, p) {
		return errNotReady(s.name)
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
	if alive < majority(l.Now.Replicas(p)) {
		return errNoMajority
	}
	return nil
}

var errNoMajority = fmt.Errorf("%w: a majority of the partition's replicas cannot be reached", rpc.ErrUnavailable)

func pick[T any](all []T, indexes []int) []T {
	some := make([]T, len(indexes))
	for n, i := range indexes {
		some[n] = all[i]
	}
	return some
}

// sequence gives the wanted records their places in this life's logs, and returns their indexes in that order.
func (s *Store) sequence(records []record.Record, parts []record.Partition, wanted func(i int) bool) (spans []frontier.Span, order []int) {
	type slot struct {
		partition record.Partition
		lane      frontier.Lane
		index     int32
	}
	treaty := s.Board.State().Treaty()
	slots := make([]slot, 0, len(records))
	for i, p := range parts {
		if !wanted(i) {
			continue
		}
		lane := frontier.Bulk
		switch r := &records[i]; {
		case strings.HasPrefix(r.Thing, PrivatePrefix):
			lane = frontier.Private
		case r.HomeOnly:
			lane = frontier.Home
		case treaty != nil && treaty.Urgent(record.KindOf(r.Thing)):
			lane = frontier.Urgent
		}
		slots = append(slots, slot{p, lane, int32(i)})
	}
	slices.SortFunc(slots, func(a, b slot) int {
		if a.partition != b.partition || a.lane != b.lane {
			return cmp.Or(cmp.Compare(a.partition, b.partition), cmp.Compare(a.lane, b.lane))
		}
		return record.Compare(&records[a.index], &records[b.index])
	})
	order = make([]int, len(slots))
	for i, slot := range slots {
		order[i] = int(slot.index)
	}
	s.positions.mu.Lock()
	defer s.positions.mu.Unlock()
	s.positions.outlive(s.Board.State())
	for i, slot := range slots {
		next := &s.positions.next[slot.partition][slot.lane]
		if i == 0 || slot.partition != slots[i-1].partition || slot.lane != slots[i-1].lane {
			log := frontier.Log{Origin: s.home, Life: s.positions.life, Partition: slot.partition, Lane: slot.lane}
			spans = append(spans, frontier.Span{Log: log, Range: frontier.Range{From: *next}})
		}
		*next++
		spans[len(spans)-1].Range.To = *next
	}
	return spans, order
}

// replicate sends each replica its share, and returns once every partition has
// a majority or cannot get one. The slower replicas still get theirs.
func (s *Store) replicate(l layout, spans []frontier.Span, records []record.Record) ([]record.Partition, error) {
	starts := make([]int, len(spans)+1)
	for i, span := range spans {
		starts[i+1] = starts[i] + span.Len()
	}
	whole := sync.OnceValue(func() logstore.Batch { return logstore.NewBatch(spans, records) })
	return s.quorum(l, spans, nil, func(ctx context.Context, to *peer, share []int) (receipt, error) {
		if len(share) == len(spans) {
			return to.append(ctx, l, whole())
		}
		var some []frontier.Span
		var rows []record.Record
		for _, i := range share {
			some, rows = append(some, spans[i]), append(rows, records[starts[i]:starts[i+1]]...)
		}
		return to.append(ctx, l, logstore.NewBatch(some, rows))
	})
}

type appendRequest struct {
	From  string // see checkEnds
	Map   placement.ID
	Mark  mark
	Batch []byte
}

const callAppend rpc.Method[appendRequest, receipt] = "store/append"

func (p *peer) append(ctx context.Context, l layout, batch logstore.Batch) (receipt, error) {
	s := p.store
	if p.Self() {
		return s.acceptBatch(l.ID(), batch)
	}
	// Calls to a peer that has stopped would pile up. It repairs itself when it is back.
	const pileLimit = 32
	defer p.appends.Add(-1)
	if n := p.appends.Add(1); p.Stalled() || n > pileLimit && p.Suspect() {
		return receipt{}, errNoMajority
	}
	return promptly(ctx, func(ctx context.Context) (receipt, error) {
		return peers.Ask(ctx, p.Peer, (*peers.Peer).Dead, callAppend, nil, appendRequest{s.address(), l.ID(), s.mark(), batch.Bytes})
	})
}

func (s *Store) serveAppend(ctx context.Context, req appendRequest) (receipt, error) {
	batch, err := logstore.ReadBatch(s.home, req.Batch)
	if err != nil {
		return receipt{}, err
	}
	if err := s.checkEnds(ctx, req.From); err != nil {
		return receipt{}, err
	}
	caller := rpc.Caller(ctx).Node
	s.standing.remember(caller, req.Mark)
	if req.Map > s.layout().ID() {
		s.catchUpMap(ctx, caller)
	}
	return s.acceptBatch(req.Map, batch)
}

func (s *Store) acceptBatch(under placement.ID, batch logstore.Batch) (receipt, error) {
	if err := s.checkTail(2 * writerTailLimit); err != nil {
		return receipt{}, err
	}
	s.noteAppend()
	s.activity.appended.Add(int64(len(batch.Records)))
	if schedlag.High() {
		s.activity.prolong()
	}
	defer s.peers.Appends.Begin()()
	return s.accept(under, batch.Spans, func() error { return s.ledger.Append(batch) })
}
