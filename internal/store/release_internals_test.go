package store

import (
	"context"
	"io"
	"time"

	"entente/internal/federation/attest"
	"entente/internal/record"
	"entente/internal/rpc"
)

// BeWatched serves a partner's watch for a moment, as an earlier release asked for one.
func (s *Store) BeWatched(partner string) {
	ctx, cancel := context.WithTimeout(rpc.WithCaller(s.ctx, rpc.Peer{Network: partner}), time.Second)
	defer cancel()
	req := watchRequest{Holding: s.holding([]record.Partition{0}, isShared), Challenge: attest.NewChallenge().Bytes()}
	_ = s.serveWatch(ctx, req, io.Discard) // it ends with ctx
}
