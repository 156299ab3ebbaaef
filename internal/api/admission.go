package api

import (
	"context"
	"runtime"

	"entente/internal/intake"
	"entente/internal/platform/admission"
	"entente/internal/platform/budget"
	"entente/internal/trust"
)

const (
	// callBytes is what any call weighs, apart from its body.
	callBytes = 4 << 10
	// briefWrite is the largest batch that counts as a call, and so waits for no upload.
	briefWrite = 1 << 10
)

// pools keep each kind of work from crowding out the others, and each source from crowding out the rest.
type pools struct {
	calls   *admission.Pool // by bytes: single writes, reads of one thing, and all else that is brief
	uploads *gate           // by bytes
	bodies  *admission.Pool // by bytes: large requests that are arriving, or waiting at the gate
	scans   *admission.Pool // by number: reads of many things
	streams *admission.Pool // by number
	codes   *admission.Pool // by number, and shared between addresses: one-time codes that are being tried
}

func newPools(b *budget.Budget) pools {
	return pools{
		calls:   admission.New(1024 * callBytes),
		uploads: newGate(b.Scale(maxWindow)),
		bodies:  admission.New(max(b.Scale(256<<20), 2*intake.MaxBody)), // one source gets half
		scans:   admission.New(max(4, min(int64(runtime.GOMAXPROCS(0)/2), b.Scale(16)))),
		streams: admission.New(b.Scale(64)),
		codes:   admission.New(64),
	}
}

// scanRoutes are those whose work grows with the picture, or with a thing's history.
var scanRoutes = map[string]bool{
	"GET /v1/facts": true, "GET /v1/things": true, "GET /v1/contested": true, "GET /v1/changes": true, "GET /v1/tile": true,
	"GET /v1/history": true, "GET /v1/sources": true, "POST /v1/preview": true,
}

// poolOf returns the pool of a route whose answer is JSON, and what a request weighs there.
func (p pools) poolOf(pattern string) (*admission.Pool, int64) {
	if scanRoutes[pattern] {
		return p.scans, 1
	}
	return p.calls, callBytes
}

// AdmitScan waits for a turn to read many things, for a request that has passed Guard.
func (s *Server) AdmitScan(ctx context.Context) (leave func(), _ error) {
	return admit(ctx, s.pools.scans, 1)
}

// admit waits for room for a request. One that needs no token, such as a probe, waits for nothing.
func admit(ctx context.Context, pool *admission.Pool, weight int64) (leave func(), _ error) {
	claims, known := ctx.Value(claimsKey{}).(trust.Claims)
	if !known {
		return func() {}, nil
	}
	pass, err := pool.Enter(ctx, claims.Name, weight)
	return pass.Leave, err
}

// admitWrite waits for room for a source's batch of so many bytes.
func (s *Server) admitWrite(ctx context.Context, source string, bytes int) (leave func(), _ error) {
	if err := s.Store.Budget.Room(); err != nil {
		return nil, err
	}
	if bytes <= briefWrite {
		pass, err := s.pools.calls.Enter(ctx, source, callBytes+int64(bytes))
		return pass.Leave, err
	}
	if m := s.Board.State().Map(s.Identity.Network); m != nil {
		s.pools.uploads.fit(len(m.Stores))
	}
	return s.pools.uploads.enter(ctx, source, int64(bytes))
}
