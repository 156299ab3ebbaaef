package past

// TakeEveryReplay leaves no turn free until it is given back.
func (s *Service) TakeEveryReplay() (giveBack func()) {
	turns := replaysAtOnce(s.store.Budget)
	s.replays.TryAcquire(turns)
	return func() { s.replays.Release(turns) }
}
