package writer

import (
	"math/rand/v2"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A loss explains that reports of the lives before it are gone. So a store writes only in a life that is dated after every loss
// of which it has heard, whatever the wall clocks say. The date is in the name of each log, where no rollback can take it away.

// positions is the life in which this store writes, and the length of each of its logs.
type positions struct {
	mu   sync.Mutex
	life frontier.Life
	next [record.Partitions][frontier.Private + 1]uint64
}

// NewLife returns a life that is dated after every known loss.
func NewLife(state *metadata.State) frontier.Life {
	began := time.Now()
	if after := state.LastLoss().Add(time.Second); after.After(began) {
		began = after
	}
	return frontier.NewLife(began, rand.Uint32())
}

// outlive begins new logs if a loss could be taken to explain the present ones. The caller holds the lock.
func (at *positions) outlive(state *metadata.State) {
	if !at.life.Began().After(state.LastLoss()) {
		at.life = NewLife(state)
		clear(at.next[:])
	}
}

// Life returns the life of the logs that this store appends to. It is that of the process until there is a loss.
func (w *Writer) Life() frontier.Life {
	w.positions.mu.Lock()
	defer w.positions.mu.Unlock()
	w.positions.outlive(w.State())
	return w.positions.life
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
