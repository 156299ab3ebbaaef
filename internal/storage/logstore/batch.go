package logstore

import (
	"encoding/binary"
	"errors"
	"slices"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A Batch is fresh records for some of one writer's logs. The same bytes go to
// the other replicas and to the write-ahead shelf: the writer's life, the number
// of spans, each span's partition, lane, first position and length, then all rows.
type Batch struct {
	Spans   []frontier.Span
	Records []record.Record // the first span's in order of position, then the next's
	Bytes   []byte
}

// NewBatch encodes a batch. The spans are of one life of the home network.
func NewBatch(spans []frontier.Span, records []record.Record) Batch {
	const usualRow = 80
	b := make([]byte, 0, 8*len(spans)+usualRow*len(records)+16)
	b = binary.BigEndian.AppendUint64(b, uint64(spans[0].Log.Life))
	b = binary.AppendUvarint(b, uint64(len(spans)))
	for _, s := range spans {
		b = append(b, byte(s.Log.Partition), byte(s.Log.Lane))
		b = binary.AppendUvarint(binary.AppendUvarint(b, s.Range.From), uint64(s.Len()))
	}
	return Batch{spans, records, record.AppendRows(b, records)}
}

var errBadBatch = errors.New("malformed batch")

// ReadBatch decodes a batch of the home network.
func ReadBatch(home string, b []byte) (Batch, error) {
	if len(b) < 8 {
		return Batch{}, errBadBatch
	}
	life, rest := frontier.Life(binary.BigEndian.Uint64(b)), b[8:]
	next := func() uint64 {
		n, size := binary.Uvarint(rest)
		if size <= 0 {
			size = len(rest)
		}
		rest = rest[size:]
		return n
	}
	const leastSpan = 4 // bytes
	count := next()
	spans := make([]frontier.Span, 0, min(count, uint64(len(rest)/leastSpan)))
	for range count {
		if len(rest) < 2 {
			return Batch{}, errBadBatch
		}
		log := frontier.Log{Origin: home, Life: life, Partition: record.Partition(rest[0]), Lane: frontier.Lane(rest[1])}
		rest = rest[2:]
		from := next()
		s := frontier.Span{Log: log, Range: frontier.Range{From: from, To: from + next()}}
		if !s.Valid() || s.Len() > column.MaxRecords {
			return Batch{}, errBadBatch
		}
		spans = append(spans, s)
	}
	records, err := record.ReadRows(home, rest, frontier.Count(spans))
	return Batch{spans, records, b}, err
}

// Sets yields each span's records.
func (b Batch) Sets(yield func(block.Set) bool) {
	rest := b.Records
	for _, s := range b.Spans {
		n := s.Len()
		if !yield(block.Sort(s, rest[:n:n])) {
			return
		}
		rest = rest[n:]
	}
}

// largeBatch is the size from which the picture is not offered a batch. Such batches come in a rush
// of uploads, and it costs a third as much to pull many at once as to take each partition's few records.
const largeBatch = 256

// addBatch adds what is lacking of a durable batch to the tail. Its sets have only a few records each, so they share one allocation.
func (l *Ledger) addBatch(b Batch) {
	sets, offer := slices.AppendSeq(make([]block.Set, 0, len(b.Spans)), b.Sets), len(b.Records) < largeBatch
	for i := range sets {
		turn := l.turn(sets[i].Span.Log)
		turn <- struct{}{}
		if !l.addIfNew(&sets[i], offer) {
			l.addSet(sets[i], offer)
		}
		l.Marks(sets[i].Span.Log.Partition).dropOutdated()
		<-turn
	}
}

// addIfNew is addSet for a set of which nothing is held, and otherwise reports false.
func (l *Ledger) addIfNew(set *block.Set, offer bool) bool {
	part := &l.partitions[set.Span.Log.Partition]
	part.mu.Lock()
	defer part.mu.Unlock()
	if n := part.peek(set.Span.Log).Held.Missing(set.Span.Range); n == 0 || n < set.Span.Len() {
		return false
	}
	if offer { // the turn keeps it new meanwhile
		part.mu.Unlock()
		l.note(*set)
		part.mu.Lock()
	}
	l.weighTail(+1, set)
	log := part.hold(set.Span)
	log.tail = append(log.tail, set)
	return true
}
