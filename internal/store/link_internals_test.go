package store

// LinkOpen is what a store asks before it gives a partner anything, or takes anything from it.
func (s *Store) LinkOpen(partner string) error { return s.linkOpen(partner) }
