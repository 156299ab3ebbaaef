// Package chaos is the fault drill: it does overlapping harm to a lab on this
// machine, while clients of its own write, read and record all that happens.
package chaos

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/lab"
)

// Config says what to harm. The seed fixes each lane's faults and their lengths,
// though not how the lanes and the real processes interleave.
type Config struct {
	Lab   *lab.Lab
	World *fleet.World
	Zero  time.Time // of true time
	Seed  uint64
	Say   func(format string, args ...any)
	Abort func(error) // called if a fault cannot be done or undone
}

// A Run is a fault drill under way.
type Run struct {
	Config
	life, harming, calling context.Context // faults stop first, then new calls
	abandon, calm, hush    context.CancelFunc
	lanes, clients         errgroup.Group
	linkUp                 chan struct{}

	mu       sync.Mutex
	history  check.History
	injected map[string]int
	outages  map[string]int // by network: odd while it has no majority on purpose
	slowest  time.Duration  // of the writes that met no such outage
	failed   int            // reads
}

// A Summary says how much was done to the networks, and how much of it was checked.
type Summary struct {
	Injected            map[string]int `json:"injected"`
	Writes              int            `json:"writes"`
	Reads               int            `json:"reads"`
	FailedReads         int            `json:"failed_reads"`
	SlowestWriteSeconds float64        `json:"slowest_write_seconds"`
}

// longestStall is how long a write may take while its network has a majority.
const longestStall = 30 * time.Second

// Start begins the clients and the faults. The links are left alone until LinkUp.
func Start(ctx context.Context, c Config) (*Run, error) {
	r := &Run{Config: c, linkUp: make(chan struct{}), injected: map[string]int{}, outages: map[string]int{}}
	r.history.Networks = c.Lab.Order
	r.life, r.abandon = context.WithCancel(ctx)
	r.harming, r.calm = context.WithCancel(r.life)
	r.calling, r.hush = context.WithCancel(r.life)
	for i := range c.World.Networks {
		if err := r.startClients(i); err != nil {
			r.Abandon()
			return nil, err
		}
	}
	r.startLanes()
	return r, nil
}

func (r *Run) random(name string) *rand.Rand {
	var stream uint64
	for _, c := range name {
		stream = stream*131 + uint64(c)
	}
	return rand.New(rand.NewPCG(r.Seed, stream))
}

// now is true time. It reads the nodes' own advance, so it moves at the instant that they do.
func (r *Run) now() time.Duration { return time.Since(r.Zero) + r.Lab.Clocks.Advanced() }

// spawn runs a lane or a client, and ends the drill if it fails.
func (r *Run) spawn(group *errgroup.Group, run func() error) {
	group.Go(func() error {
		err := run()
		if err != nil && r.life.Err() == nil {
			r.Abort(err)
		}
		return err
	})
}

// LinkUp lets faults reach the links. saved is what other clients have saved so far.
func (r *Run) LinkUp(saved check.Tally) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Others, r.history.OthersBy = map[string]int64{}, r.now()
	for _, network := range r.Lab.Order {
		r.history.Others[network] = saved.Count(network)
	}
	close(r.linkUp)
}

// Calm starts no more faults, and waits until those under way are undone.
func (r *Run) Calm() error {
	r.calm()
	return r.lanes.Wait()
}

// Abandon stops everything at once.
func (r *Run) Abandon() {
	r.abandon()
	_, _ = r.lanes.Wait(), r.clients.Wait() // both say only that they were stopped
}

// Finish stops the clients, and checks their record. It returns what they were
// told is saved and shareable, and the promises that the record breaks.
func (r *Run) Finish(ctx context.Context) (check.Tally, *Summary, []string, error) {
	r.hush()
	if err := r.clients.Wait(); err != nil {
		return nil, nil, nil, err
	}
	problems, err := r.lastReads(ctx)
	if err != nil {
		return nil, nil, nil, err
	}
	problems = append(problems, r.history.Check()...)
	if r.slowest > longestStall {
		problems = append(problems, fmt.Sprintf("P5: a write took %v although its network had a majority", r.slowest))
	}
	told := check.Tally{}
	for i := range r.history.Writes {
		if w := &r.history.Writes[i]; !w.HomeOnly {
			told.Add(&w.Observation)
		}
	}
	return told, &Summary{r.injected, len(r.history.Writes), len(r.history.Reads), r.failed, r.slowest.Seconds()}, problems, nil
}

// Print writes the summary as labelled lines.
func (s *Summary) Print(line func(label, format string, args ...any)) {
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(s.Injected)) {
		kinds = append(kinds, fmt.Sprintf("%s %d", kind, s.Injected[kind]))
	}
	label := "injected"
	for some := range slices.Chunk(kinds, 5) {
		line(label, "%s", strings.Join(some, ", "))
		label = ""
	}
	line("recorded and checked", "%d writes and %d reads; %d more reads went to a store that could not answer", s.Writes, s.Reads, s.FailedReads)
	line("slowest write", "%.1f s, of those whose network had a majority", s.SlowestWriteSeconds)
}
