package store

import (
	"errors"

	"example.org/entente/internal/model/record"
)

// FindBadBlock does what the ledger does when it cannot read a block, though no record is gone.
func (s *Store) FindBadBlock(p record.Partition) { s.standing.Lose(p, errors.New("a bad block")) }
