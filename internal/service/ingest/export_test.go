package ingest

import "context"

var NoteOfKeeping = noteOfKeeping

// Review decides rows behind a barrier, and saves none.
func (s *Service) Review(ctx context.Context, batch []Row) []Row {
	s.review(ctx, pending(batch), pending(batch))
	return batch
}

// SaveReviewed sends reviewed rows to their writers, and returns how many were referred back.
func (s *Service) SaveReviewed(ctx context.Context, batch []Row) int {
	return len(s.save(ctx, pending(batch), true))
}

// FindExposed is the last step of Write.
func (s *Service) FindExposed(ctx context.Context, saved []Row) []Row {
	s.findExposed(ctx, pending(saved))
	return saved
}

// Submit is the first step of Write. It returns how many rows were referred.
func (s *Service) Submit(ctx context.Context, batch []Row) int {
	return len(s.submit(ctx, pending(batch)))
}
