// Package timekeeper keeps one store's part of its network's time.
//
// An era is kept by a committee of up to five stores. Each member holds a clock
// for it, an offset from its own monotonic counter, and the era's time is by
// definition the median of those clocks. Any majority of members brackets the
// median, so no single store matters: one that dies, freezes or drifts is only
// an outlier, and moves its clock back toward the median without changing it.
// A reading covers all the healthy clocks, so a faulty one cannot choose among them.
// Other stores track the era as an interval that widens at the drift bound. A
// new era starts only when no majority can read the old one tightly.
//
// The package also signs time tokens, makes the crossings from which a
// timeline.Order is built, and checks imported stamps against them.
package timekeeper

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// A Board holds the documents that all nodes share. See package board.
type Board interface {
	State() *metadata.State
	Changed() <-chan struct{}
	Publish(ctx context.Context, docs ...metadata.Document) error
}

// Routes lead to other networks. See package route.
type Routes interface {
	Gateways(partner string) []string
	Endpoint(gateway, partner, store string) rpc.Endpoint
	Changed() <-chan struct{}
}

// A Config is what a Keeper needs. Every field is required.
type Config struct {
	Identity  *trust.Identity
	Clock     host.Clock
	Disk      host.Disk         // holds one file, named FileName
	Transport http.RoundTripper // to the other home stores
	Board     Board
	Routes    Routes
	Log       *slog.Logger
}

// A Keeper tells one store the time. Its methods may be called concurrently.
type Keeper struct {
	c Config

	recalled []mark // reached before this store started; only relateEras uses them from then on

	mu          sync.Mutex
	tracks      map[record.Era]*track
	current     *track // nil until this store has heard of an era
	former      *track // the era that it last left, for a while
	rival       *era   // a later era that another store is in, not yet tried
	promised    time.Time
	rank        int // live members before this one, or -1 if it is no working member
	width       time.Duration
	steered     time.Duration // the sum of the corrections to its clock in steeredIn
	steeredIn   record.Era
	trouble     string        // why the era cannot be read, if it cannot
	corrected   time.Time     // when this store's clock was last found far off
	hurriedAt   time.Duration // the counter when a call last brought a poll forward
	recheckedAt time.Time     // when a call from a dropped member last did
	next        *batch
	gates       map[string]chan struct{}
	claims      map[string]map[record.Era]int32 // the greatest lower bound admitted, by origin
	renewed     map[string]quota.Renewal        // of each origin's count of claims
	renewedAt   map[string]time.Duration        // the counter when that was worked out
	unsaved     bool
	past        past
	anchors     []anchor
	wall        wallWatch
	onDisk      mark // the floor in the time file
	shown       map[Backer]map[Moment]bool
	crossed     map[string]bool // see Stats

	wantNow, wantTend, wantSave nudge
	hurrySave                   nudge       // ends the gap between two saves
	tended                      host.Signal // after each good poll of the era
	challenging                 chan struct{}
	relayedTurns                chan struct{} // see turnToCross

	evidence  evidence
	tokens    tokens
	canvasser canvasser
}

// A nudge wakes one loop. Nudges that come while it works count as one.
type nudge chan struct{}

func (n nudge) send() {
	select {
	case n <- struct{}{}:
	default:
	}
}

// New returns a Keeper that tells no time until it runs.
func New(c Config) (*Keeper, error) {
	k := &Keeper{
		c:            c,
		tracks:       map[record.Era]*track{},
		rank:         -1,
		gates:        map[string]chan struct{}{},
		claims:       map[string]map[record.Era]int32{},
		renewed:      map[string]quota.Renewal{},
		renewedAt:    map[string]time.Duration{},
		past:         past{lived: Lived{}},
		shown:        map[Backer]map[Moment]bool{},
		wantNow:      make(nudge, 1),
		wantTend:     make(nudge, 1),
		wantSave:     make(nudge, 1),
		hurrySave:    make(nudge, 1),
		challenging:  make(chan struct{}, 1),
		relayedTurns: make(chan struct{}, relayedAtOnce),
		crossed:      map[string]bool{},
	}
	if err := k.recall(); err != nil {
		return nil, fmt.Errorf("read %s file: %w", FileName, err)
	}
	return k, nil
}

// Register serves the calls of home stores and of partners.
func (k *Keeper) Register(home, partner *http.ServeMux) {
	readCall.Handle(home, k.serveRead)
	surveyCall.Handle(home, k.serveSurvey)
	joinCall.Handle(home, k.serveJoin)
	reckonCall.Handle(home, k.serveReckon)
	crossCall.Handle(partner, k.serveCross)
	relayCall.Handle(partner, newRelay(k).serve)
}

// Run keeps time until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){
		k.confirmBatches, k.upkeep, k.remember, k.followBoard, k.relateEras, k.meetPartners, k.auditClaims, k.watchLabels, k.watchWalls,
	} {
		loops.Go(func() { loop(ctx) })
	}
	loops.Wait()
}

// Stats is one store's view of time.
type Stats struct {
	Era     record.Era    `json:"era"`      // zero before any
	Members []string      `json:"members"`  // the stores whose clocks define the era
	Width   time.Duration `json:"width_ns"` // of the last confirmed reading
	Alarms  []string      `json:"alarms"`
	// Crossed names the members whose clocks this store has compared with its own, in this era and since the links that lead to them came up.
	Crossed []string `json:"crossed,omitempty"`
}

// alarmLife is how long a corrected clock stays among the alarms.
const alarmLife = time.Hour

// Stats returns the present state.
func (k *Keeper) Stats() Stats {
	s := Stats{Alarms: k.Order().Alarms()}
	k.mu.Lock()
	defer k.mu.Unlock()
	s.Width, s.Crossed = k.width, slices.Sorted(maps.Keys(k.crossed))
	if k.current != nil {
		s.Era, s.Members = k.current.era.ID, k.current.era.Members
	}
	if k.trouble != "" {
		s.Alarms = append(s.Alarms, fmt.Sprintf("%s cannot tell the time: %s", k.c.Identity.Node, k.trouble))
	}
	if !k.corrected.IsZero() && time.Since(k.corrected) < alarmLife {
		s.Alarms = append(s.Alarms, fmt.Sprintf("the clock of %s froze or drifted, and was corrected", k.c.Identity.Node))
	}
	return s
}

func (k *Keeper) key(era record.Era) timeline.EraKey {
	return timeline.EraKey{Network: k.c.Identity.Network, Era: era}
}

// await waits for one of two channels, either of which may be nil, or for d if
// it is positive. It reports false if ctx ended.
func await(ctx context.Context, d time.Duration, a, b <-chan struct{}) bool {
	var timeout <-chan time.Time
	if d > 0 {
		t := time.NewTimer(d)
		defer t.Stop()
		timeout = t.C
	}
	select {
	case <-ctx.Done():
	case <-a:
	case <-b:
	case <-timeout:
	}
	return ctx.Err() == nil
}
