package store

import (
	"errors"

	"entente/internal/record"
)

// FindBadBlock does what the ledger does when it cannot read a block, though no record is gone.
func (s *Store) FindBadBlock(p record.Partition) { s.lose(p, errors.New("a bad block")) }

// FindUndatedBadBlock is FindBadBlock as an earlier release did it, which only counted.
func (s *Store) FindUndatedBadBlock(p record.Partition) {
	st := &s.standing
	st.mu.Lock()
	st.Incarnation.Losses++
	st.makeOld([]record.Partition{p})
	st.mu.Unlock()
	s.noteDamage("a bad block")
}
