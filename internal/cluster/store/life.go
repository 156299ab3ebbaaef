package store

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

func newLife(state *metadata.State) frontier.Life {
	began := time.Now()
	if after := state.LastLoss().Add(time.Second); after.After(began) {
		began = after
	}
	return frontier.NewLife(began, rand.Uint32())
}

// outlive begins new logs if a loss could be taken to explain the present ones. The caller holds the lock.
func (at *positions) outlive(state *metadata.State) {
	if !at.life.Began().After(state.LastLoss()) {
		at.life = newLife(state)
		clear(at.next[:])
	}
}

// writingLife returns the life of the logs that this store appends to. It is that of the process until there is a loss.
func (s *Store) writingLife() frontier.Life {
	s.positions.mu.Lock()
	defer s.positions.mu.Unlock()
	s.positions.outlive(s.Board.State())
	return s.positions.life
}
