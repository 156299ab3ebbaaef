package store

import "entente/internal/storage/picture"

// Gains counts what this store's picture has taken in.
func (s *Store) Gains() picture.Gains { return s.picture.Gains() }
