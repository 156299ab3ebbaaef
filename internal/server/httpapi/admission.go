package httpapi

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/admission"
	"example.org/entente/internal/platform/budget"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
)

// briefWrite is the largest batch that waits for no upload.
const briefWrite = 1 << 10

// pressingWrite is the largest batch that is read for warnings before it has been admitted. Each refusal of one costs that reading.
const pressingWrite = 8 << 10

// A store that is short of memory also looks for a warning in a batch of so many bytes, if it has so few reports: one may have an outline.
const (
	largeWarnings = 256 << 10
	fewWarnings   = 4
)

// pools keep each kind of work from crowding out the others, and each source from crowding out the rest.
type pools struct {
	writes   *admission.Brisk // of brief batches
	warnings *admission.Brisk // of small batches that have a warning, and have found no room among the others
	calls    *admission.Brisk // reads of one thing, and all else that is brief
	uploads  *gate            // by bytes
	readers  chan struct{}    // one for each upload that is being checked and stamped
	bodies   *admission.Pool  // by bytes: large requests that are arriving, or waiting at the gate
	receipts *admission.Pool  // by bytes: the results of large batches, until they have been sent
	scans    *admission.Pool  // by number: reads of many things
	feeds    *admission.Pool  // by number: reads of the change feed
	lookout  *lookout         // at which its followers wait
	answers  answers
	streams  *admission.Pool // by number
	records  *admission.Pool // by number: those streams that write Parquet
	codes    *admission.Pool // by number, and shared between addresses: one-time codes that are being tried
}

func newPools(b *budget.Budget, share int) pools {
	cores := int64(cmp.Or(share, runtime.GOMAXPROCS(0)))
	scans := max(4, min(cores/2, b.Scale(16)))
	return pools{
		// Writes spend most of their time waiting for the beat of the network, and for its disks.
		writes:   admission.NewBrisk(128*cores, 2048, 200*time.Millisecond),
		warnings: admission.NewBrisk(32*cores, 1024, 200*time.Millisecond),
		calls:    admission.NewBrisk(16*cores, 2048, 50*time.Millisecond),
		uploads:  newGate(b.Scale(maxWindow)).forCores(cores),
		readers:  make(chan struct{}, max(1, cores/2)),
		bodies:   admission.New(max(b.Scale(256<<20), 2*intake.MaxBody)), // one source gets half
		receipts: admission.New(b.Scale(256 << 20)),
		scans:    admission.New(scans),
		feeds:    admission.New(scans),
		lookout:  new(lookout),
		answers:  answers{admission.New(b.Scale(128 << 20)), admission.New(b.Scale(384 << 20))},
		streams:  admission.New(b.Scale(64)),
		records:  admission.New(max(b.Scale(4), 1)),
		codes:    admission.New(64),
	}
}

// scanRoutes are those whose work grows with the picture, or with a thing's history.
var scanRoutes = map[string]bool{
	"GET /v1/facts": true, "GET /v1/things": true, "GET /v1/contested": true, "GET /v1/tile": true,
	"GET /v1/history": true, "GET /v1/sources": true, "POST /v1/preview": true, "GET /v1/same": true, "POST /v1/same": true,
	"GET /v1/places": true, "GET /v1/queue": true, "GET /v1/totals": true, "GET /v1/merges/changes": true, "POST /v1/rulings/bulk": true,
}

// An entrance waits for room for a source's request.
type entrance func(ctx context.Context, source string) (leave func(), _ error)

func oneOf(pool *admission.Pool) entrance {
	return func(ctx context.Context, source string) (func(), error) {
		pass, err := pool.Enter(ctx, source, 1)
		return pass.Leave, err
	}
}

// A mayScan is a request that can be as much work as those of scanRoutes.
type mayScan interface{ scans() bool }

// entranceOf returns that of a request whose answer is JSON.
func (s *Server) entranceOf(pattern string, access Access, request any) entrance {
	var enter entrance = s.pools.calls.Enter
	if some, may := request.(mayScan); scanRoutes[pattern] || may && some.scans() {
		enter = oneOf(s.pools.scans)
	} else if pattern == "GET /v1/changes" {
		enter = oneOf(s.pools.feeds)
	}
	if access.ReadOnly {
		return s.reading(enter)
	}
	return enter
}

// reading is the entrance of a request that changes nothing, so that it may still be refused once its answer is known.
func (s *Server) reading(next entrance) entrance {
	return func(ctx context.Context, source string) (func(), error) {
		s.pools.answers.count(ctx, source, s.WriteError)
		return next(ctx, source)
	}
}

// AdmitScan waits for a turn to read many things, for a request that has passed Guard.
func (s *Server) AdmitScan(ctx context.Context) (leave func(), _ error) {
	return admit(ctx, s.reading(oneOf(s.pools.scans)))
}

// admit waits for room for a request. One that needs no token, such as a probe, waits for nothing.
func admit(ctx context.Context, enter entrance) (leave func(), _ error) {
	claims, known := ctx.Value(claimsKey{}).(trust.Claims)
	if !known {
		return func() {}, nil
	}
	return enter(ctx, claims.Name)
}

// admitWrite waits for room for a source's batch, which open can read.
func (s *Server) admitWrite(ctx context.Context, source string, body []byte, open func([]byte) (*intake.Reader, error)) (leave func(), _ error) {
	if short := s.Store.Budget.Room(); short != nil {
		if s.Store.Budget.RoomForWarnings() != nil || len(body) > largeWarnings {
			return nil, short
		}
		if batch, err := open(body); err != nil || len(body) > pressingWrite && batch.Count > fewWarnings || !s.isPressing(source, batch, nil) {
			return nil, short
		}
		return s.pools.warnings.Enter(ctx, source)
	}
	brief, hasRoom := len(body) <= briefWrite, s.pools.uploads.HasRoom
	if brief {
		hasRoom = s.pools.writes.HasRoom
	}
	if len(body) <= pressingWrite && !hasRoom(source) {
		if batch, err := open(body); s.isPressing(source, batch, err) {
			return s.pools.warnings.Enter(ctx, source)
		}
	}
	if brief {
		return s.pools.writes.Enter(ctx, source)
	}
	if m := s.Board.State().Map(s.Identity.Network); m != nil {
		s.pools.uploads.fit(len(m.Stores))
	}
	return s.pools.uploads.enter(ctx, source, int64(len(body)), func() time.Duration { return store.UploadRest(s.Store) })
}

// isPressing reports whether a batch goes among the warnings. A limit never queues there, so no number of them holds one up.
func (s *Server) isPressing(source string, batch *intake.Reader, unreadable error) bool {
	p := s.priorityOf(batch, unreadable)
	return p == treaty.Warning || p == treaty.Limiting && s.pools.warnings.HasRoom(source)
}

// priorityOf returns the highest of a batch's reports.
func (s *Server) priorityOf(batch *intake.Reader, unreadable error) (highest treaty.Priority) {
	policy := s.Store.Policy()
	var o intake.Observation
	for i := 0; unreadable == nil && i < batch.Count && highest < treaty.Warning; i++ {
		if batch.Next(&o) == nil && !o.Withdrawn {
			rule := policy.Rule(o.Thing, o.Attribute)
			highest = max(highest, rule.Priority(new(rule.Read(o.Value))))
		}
	}
	return highest
}
