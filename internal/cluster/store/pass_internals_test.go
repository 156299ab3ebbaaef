package store

// BeginRush has the store behave as if a large block had just come.
func BeginRush(s *Store) { s.activity.prolong() }
