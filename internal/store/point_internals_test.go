package store

import "example.org/entente/internal/model/record"

// ForgetPoints does to the import points what a doubt about the disk does. Under a first map the replicas stay ready.
func (s *Store) ForgetPoints() { s.standing.Release(record.AllPartitions()) }
