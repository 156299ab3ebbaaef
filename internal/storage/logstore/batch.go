package logstore

import (
	"encoding/binary"
	"errors"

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
	var spans []frontier.Span
	for range next() {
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
