package store

import (
	"testing"
	"time"

	"example.org/entente/internal/model/record"
)

// A blockPile has so many pieces of one size in each partition, and counts their reads.
type blockPile struct {
	pieces int
	size   int64
	reads  [record.Partitions]int
}

func (b *blockPile) ScrubSome(p record.Partition, from int, most int64) (read int64, next int) {
	for next = from; next < b.pieces && read < most; next++ {
		b.reads[p], read = b.reads[p]+1, read+b.size
	}
	return read, next % b.pieces
}

func (*blockPile) Audit(record.Partition) error { return nil }

func TestAScrubReadsEverythingAtItsPace(t *testing.T) {
	for _, c := range []struct {
		pile          blockPile
		least, within time.Duration
	}{
		{blockPile{pieces: 2, size: 1 << 10}, 0, 0},
		{blockPile{pieces: 4, size: 64 << 10}, time.Hour, 70 * time.Minute},
		{blockPile{pieces: 1200, size: 1 << 20}, 10 * time.Hour, 13 * time.Hour}, // 300 GiB
	} {
		began := time.Date(2027, 1, 2, 0, 0, 0, 7e6, time.UTC)
		s, now := newScrubber(began), began
		for s.done < record.Partitions {
			if more, _ := s.step(&c.pile, now); !more && s.done < record.Partitions {
				now = now.Add(200 * time.Millisecond)
			}
			if allowed := scrubAtStart + scrubRate*(1+now.Sub(began).Seconds()); float64(s.read) > allowed {
				t.Fatalf("it has read %d bytes after %v", s.read, now.Sub(began))
			}
		}
		for p, reads := range c.pile.reads {
			if reads != c.pile.pieces {
				t.Fatalf("it read %d of partition %d's %d pieces", reads, p, c.pile.pieces)
			}
		}
		if took := now.Sub(began); took < c.least || took > c.within {
			t.Errorf("a round of %d bytes took %v", s.read, took)
		}
	}
}
