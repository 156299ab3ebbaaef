// Package httpapi is a store's public HTTP API. Every route is declared together with
// its types, and the OpenAPI description is made from those declarations.
package httpapi

import (
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/platform/auditlog"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/backup"
	"example.org/entente/internal/service/clones"
	"example.org/entente/internal/service/enrolment"
	"example.org/entente/internal/service/fairshare"
	"example.org/entente/internal/service/feeds"
	"example.org/entente/internal/service/ingest"
	"example.org/entente/internal/service/provider"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/service/rulings"
	"example.org/entente/internal/service/snapshots"
	"example.org/entente/internal/service/spelling"
	"example.org/entente/internal/service/webhook"
	"example.org/entente/internal/store"
)

// Config is the parts of the store that the API fronts.
type Config struct {
	Store    *store.Store
	Keeper   *timekeeper.Keeper
	Board    *gossip.Board
	Identity *trust.Identity
	Reader   *query.Reader
	Webhooks *webhook.Service
	Backups  *backup.Service
	Feeds    *feeds.Service
	DataDir  string // where the audit log is kept; with none, there is no log
	Log      *slog.Logger
}

// A Server is the API of one store, as an http.Handler.
type Server struct {
	// Mux takes further routes. Only what needs no token goes on it unguarded: see Handle.
	Mux *http.ServeMux

	Config
	api     huma.API
	routes  map[string]Access
	reader  *query.Reader
	ingest  *ingest.Service
	rulings *rulings.Service
	roster  *enrolment.Roster
	speller *spelling.Speller
	loads   *snapshots.Memory
	disks   *fairshare.Disks
	clones  *clones.Guard

	connections *connections
	pools       pools
	redemptions *rate.Limiter
	signIns     *rate.Limiter
	provider    provider.Client
	auditLog    *auditlog.Log
	repeats     repeats
	gathering   singleflight.Group
	gatherings  *rate.Limiter
	cases       *semaphore.Weighted // evidence that is being put together
	meters      meters
	growth      growth
	overdue     sync.Map // by partner: whether it answers, and has long lacked a list
}

// New returns the API of a store.
func New(c Config) *Server {
	s := &Server{
		Mux: http.NewServeMux(), Config: c, routes: map[string]Access{},
		reader: c.Reader, ingest: ingest.New(c.Store, c.Reader.Links), roster: enrolment.New(c.Store, c.Identity.Network),
		speller: c.Reader.Speller, loads: snapshots.New(c.Store), disks: fairshare.NewDisks(c.Store), clones: clones.New(c.Store),
		connections: newConnections(host.OpenFiles(), c.Store.Budget), pools: newPools(c.Store.Budget, c.Store.Cores), gatherings: rate.NewLimiter(4, 1),
		redemptions: rate.NewLimiter(redemptionRate, redemptionRate), signIns: rate.NewLimiter(signInRate, signInRate),
		cases: semaphore.NewWeighted(1), meters: newMeters(),
	}
	if c.DataDir != "" {
		s.auditLog = auditlog.New(filepath.Join(c.DataDir, "audit"), c.Store.Alarms)
	}
	s.rulings = newRulings(s)
	c.Store.Alarms.Watch(alarmOverloaded, s.meters.overload.alarms)
	s.api = describe(s.Mux)
	s.routeWrites()
	s.routeReads()
	s.routeExport()
	s.routeReported()
	s.routeSaid()
	s.routeSources()
	s.routeCodes()
	s.routeSignOn()
	s.routeAudit()
	s.routeFeeds()
	s.routeNetwork()
	s.routeRulings()
	s.routeQueue()
	s.routeAreas()
	s.routeTotals()
	s.routeHistory()
	s.routeLinks()
	s.routeTreaties()
	s.routeArchives()
	s.routeFiles()
	routeRecord(s)
	s.routeWebhooks()
	s.routeHeldBack()
	s.routeSame()
	return s
}

// Register adds the calls that other stores make on the API's behalf.
func (s *Server) Register(home *http.ServeMux) {
	s.ingest.Register(home)
	s.roster.Register(home)
	s.loads.Register(home)
	s.disks.Register(home)
	s.clones.Register(home)
	s.Feeds.Register(home)
}

// Attach makes h serve the API, with its limits and its watch on connections.
func (s *Server) Attach(h *http.Server) {
	h.Handler, h.ConnContext, h.ConnState = s, s.connections.opened, s.connections.changed
	h.MaxHeaderBytes, h.ReadHeaderTimeout = 16<<10, 30*time.Second
	// A device that reports rarely should not pay for a handshake each time.
	h.IdleTimeout = time.Hour
}

// Run ends the connections of sources as they are revoked, looks for clashes,
// and follows the network's names and the disks' room, until ctx ends.
func (s *Server) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.ingest.SendDebts(ctx) })
	tasks.Go(func() { s.ingest.WatchExposures(ctx) })
	tasks.Go(func() { s.roster.Run(ctx) })
	tasks.Go(func() { s.speller.Run(ctx) })
	tasks.Go(func() { s.disks.Run(ctx) })
	tasks.Go(func() { s.followLists(ctx) })
	tasks.Go(func() { s.Feeds.Run(ctx) })
	if s.auditLog != nil {
		tasks.Go(func() { s.keepAudit(ctx) })
	}
	for {
		changed := s.Board.Changed()
		s.connections.end(s.Board.CheckToken)
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

var noSniff = []string{"nosniff"}

// noStore is on every answer, unless its handler says otherwise. Some shared caches disregard Authorization, and
// would give one reader's answer to anybody, and an all-clear after it has ended.
var noStore = []string{"no-store"}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header()["X-Content-Type-Options"], w.Header()["Cache-Control"] = noSniff, noStore
	if s.Store.PassedOver() {
		w.Header().Set(answer.SlowHeader, "1")
	}
	if s.allowOtherPages(w, r) {
		return
	}
	start := time.Now()
	w, r, end := keepWaiting(w, r)
	defer end()
	x, r := s.connections.exchange(w, r)
	defer x.end()
	r, err := withOrigin(r)
	if err != nil {
		s.WriteError(x, err)
		return
	}
	defer s.audit(x, r) // a stream that is cut off panics
	s.Mux.ServeHTTP(x, r)
	s.meters.answered(r.Pattern, start)
}
