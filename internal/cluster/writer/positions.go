package writer

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
)

// A loss explains that reports of the lives before it are gone. So a store writes only in a life that is dated after every loss
// of which it has heard, whatever the wall clocks say. The date is in the name of each log, where no rollback can take it away.

// positions is the life in which this store writes, and the length of each of its logs.
type positions struct {
	mu    sync.Mutex
	life  frontier.Life
	apart sharing.Division            // which never changes within a life
	next  [record.Partitions][]uint64 // by lane
}

// NewLife returns a life that is dated after every known loss.
func NewLife(state *metadata.State) frontier.Life {
	began := time.Now()
	if after := state.LastLoss().Add(time.Second); after.After(began) {
		began = after
	}
	return frontier.NewLife(began, rand.Uint32())
}

// outlive begins new logs if a loss could be taken to explain the present ones, or the sharing rules divide them otherwise. The caller holds the lock.
func (at *positions) outlive(state *metadata.State) {
	if apart := state.Sharing().Division(state.Home()); !at.life.Began().After(state.LastLoss()) || !slices.Equal(apart, at.apart) {
		at.life, at.apart = NewLife(state).Beside(at.life), apart
		clear(at.next[:])
	}
}

// Life returns the life of the logs that this store appends to. It is that of the process until there is a loss, or a sharing rule.
func (w *Writer) Life() frontier.Life {
	life, _ := w.Division()
	return life
}

// Division returns that life, and the kinds that its logs keep apart.
func (w *Writer) Division() (frontier.Life, sharing.Division) {
	w.positions.mu.Lock()
	defer w.positions.mu.Unlock()
	w.positions.outlive(w.State())
	return w.positions.life, w.positions.apart
}

// take gives slots their places in this life's logs, and leaves them in that order.
func (at *positions) take(current func() *metadata.State, slots []slot) []frontier.Span {
	spans := make([]frontier.Span, 0, min(len(slots), 2*record.Partitions))
	at.mu.Lock()
	defer at.mu.Unlock()
	state := current() // under the lock, so that no write takes the life back to earlier rules
	if at.outlive(state); len(at.apart) > 0 {
		keepApart(at.apart, slots)
	}
	for i, slot := range slots {
		if at.next[slot.Partition] == nil {
			at.next[slot.Partition] = make([]uint64, int(frontier.Private)+1+2*len(at.apart))
		}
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

// keepApart moves the slots of some kinds to their own lanes.
func keepApart(kinds sharing.Division, slots []slot) {
	for i := range slots {
		slots[i].lane = kinds.Lane(slots[i].Thing, slots[i].lane)
	}
	slices.SortStableFunc(slots, func(a, b slot) int { return cmp.Or(cmp.Compare(a.Partition, b.Partition), cmp.Compare(a.lane, b.lane)) })
}
