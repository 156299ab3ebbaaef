package fileimport

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"

	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
)

const (
	chunkBytes = 32 << 10 // gathered for a partition before they go to disk
	shareSize  = 16_000   // statements that are worked on together, unless one partition has more
)

// A statement is what one row says of one fact: an observation whose Seq is, for
// now, the number of its row.
type statement = intake.Observation

// A spool holds a file's statements on disk, by partition, so that all those
// on one fact can meet without the whole file being in memory.
type spool struct {
	file       *os.File
	size       int64
	buf        []byte
	partitions [record.Partitions]struct {
		waiting intake.Batch
		weight  int // of waiting
		chunks  []chunk
		count   int
	}
}

type chunk struct{ offset, length int64 }

func newSpool() (*spool, error) {
	f, err := os.CreateTemp("", "entente-import-")
	if err != nil {
		return nil, fmt.Errorf("make a working file: %w", err)
	}
	_ = os.Remove(f.Name()) // so that a crash leaves nothing; where that fails, close tries again
	return &spool{file: f}, nil
}

func (s *spool) close() {
	s.file.Close()
	_ = os.Remove(s.file.Name())
}

// weight is about the memory that an observation takes, and more than its encoding does.
func weight(o *intake.Observation) int {
	const fixed = 256
	w := fixed + len(o.Thing) + len(o.Attribute) + len(o.Value.Text) + len(o.Note) + len(o.Location) + len(o.Cites) + len(o.Bulletin)
	if r := o.Repeats; r != nil {
		w += len(r.Network) + len(r.Source) + len(r.Boot) + len(r.Witness)
	}
	return w
}

func (s *spool) add(o *statement) error {
	n := int(record.PartitionOf(o.Thing))
	p := &s.partitions[n]
	p.waiting.Observations, p.count = append(p.waiting.Observations, *o), p.count+1
	if p.weight += weight(o); p.weight < chunkBytes {
		return nil
	}
	s.buf = p.waiting.AppendCompact(s.buf[:0])
	if _, err := s.file.Write(s.buf); err != nil {
		return fmt.Errorf("write the working file: %w", err)
	}
	p.chunks, s.size = append(p.chunks, chunk{s.size, int64(len(s.buf))}), s.size+int64(len(s.buf))
	clear(p.waiting.Observations)
	p.waiting.Observations, p.weight = p.waiting.Observations[:0], 0
	return nil
}

// A share is a run of partitions, first to last.
type share struct{ first, last, count int }

// shares covers all partitions, even empty ones: things may have gone from those.
func (s *spool) shares() []share {
	all := []share{{}}
	for n := range s.partitions {
		count := s.partitions[n].count
		if open := all[len(all)-1]; open.count > 0 && open.count+count > shareSize {
			all = append(all, share{first: n})
		}
		open := &all[len(all)-1]
		open.last, open.count = n, open.count+count
	}
	return all
}

// load returns a share's statements by fact and then time, in an order that does
// not depend on the file's, except among rows that say the same.
func (s *spool) load(sh share) ([]*statement, error) {
	all := make([]statement, 0, sh.count)
	var buf []byte
	for n := sh.first; n <= sh.last; n++ {
		for _, c := range s.partitions[n].chunks {
			buf = slices.Grow(buf[:0], int(c.length))[:c.length]
			_, err := s.file.ReadAt(buf, c.offset)
			if err == nil {
				all, err = appendChunk(all, buf)
			}
			if err != nil {
				return nil, fmt.Errorf("read the working file: %w", err)
			}
		}
		all = append(all, s.partitions[n].waiting.Observations...)
	}
	sorted := make([]*statement, len(all))
	for i := range all {
		sorted[i] = &all[i]
	}
	slices.SortFunc(sorted, func(a, b *statement) int {
		if c := strings.Compare(a.Thing, b.Thing); c != 0 {
			return c
		}
		if c := cmp.Or(strings.Compare(a.Attribute, b.Attribute), a.ObservedAt.Compare(b.ObservedAt)); c != 0 {
			return c
		}
		return cmp.Or(strings.Compare(a.Value.String(), b.Value.String()), slices.Compare(a.Location, b.Location), cmp.Compare(a.Seq, b.Seq))
	})
	return sorted, nil
}

func appendChunk(all []statement, encoded []byte) ([]statement, error) {
	r, err := intake.ReadCompact(encoded)
	for i := 0; err == nil && i < r.Count; i++ {
		all = append(all, statement{})
		err = r.Next(&all[len(all)-1])
	}
	return all, err
}
