package fleet

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/storm"
)

// staleToken is the age at which a device that is about to observe fetches a
// new token. After five more minutes its intervals are still under 30 seconds.
const staleToken = 7 * time.Minute

const longOutbox = 32_000

// A Share names one swarm: the Index-th of the Count in a network. It owns every
// Count-th source, so that the busiest sources are spread over the swarms.
type Share struct{ Network, Index, Count int }

// A Swarm is one process's field nodes, which move through the storm in steps.
type Swarm struct {
	world    *World
	network  *Network
	share    Share
	clock    *Clock
	operator *client.Client
	devices  []*device
	hearsay  *hearsay          // only in the field
	shared   http.RoundTripper // likewise

	ahead chan *drafts // of each step
	next  *drafts

	saved atomic.Int64 // of the storm

	mu   sync.Mutex
	told check.Tally
}

type device struct {
	*client.Device
	outbox  client.MemoryOutbox
	source  Source
	index   int   // in the storm
	atMS    int64 // the true time of the observation being made, or -1 for now
	tokenMS int64 // when it last got a token
	waiting int   // observations in its outbox
	clock   func() time.Time

	boot    string
	seq     uint64
	stepMS  int64 // that its clock has been stepped by
	uploads int
	backlog bool // it has been out of coverage
	due     []redelivery
}

// NewSwarm returns a swarm that has no field nodes yet.
func NewSwarm(w *World, share Share, clock *Clock) (s *Swarm, err error) {
	n := &w.Networks[share.Network]
	s = &Swarm{world: w, network: n, share: share, clock: clock, told: check.Tally{}, ahead: make(chan *drafts)}
	if n.Storm.Variant == storm.Field {
		s.hearsay, s.shared = &hearsay{facts: make([]heard, min(3*n.Storm.Things, 1<<19))}, sharedTransport(n.Access)
	}
	s.operator, err = client.New(n.Access)
	return s, err
}

// Deploy enrols the swarm's field nodes, and gives each a token. It generates their storm until ctx ends.
func (s *Swarm) Deploy(ctx context.Context) error {
	w, n, share, clock := s.world, s.network, s.share, s.clock
	var enrolments []client.Enrolment
	for i := share.Index; i < n.Storm.Sources; i += share.Count {
		enrolments = append(enrolments, Enrolment(n.Name, n.Storm.SourceName(i), n.Storm.Level(i)))
	}
	go s.generate(ctx, len(enrolments))
	sources, err := Enrol(ctx, s.operator, n.Name, enrolments)
	if err != nil {
		return err
	}
	epochMS := w.Epoch.UnixMilli()
	for i, source := range sources {
		d := &device{source: source, index: share.Index + i*share.Count, atMS: -1}
		d.boot, d.clock = n.Storm.BootAt(d.index, 0), func() time.Time {
			at := d.atMS
			if at < 0 {
				at = clock.NowMS()
			}
			return time.UnixMilli(epochMS + n.Storm.DeviceClock(d.index, at) + d.stepMS)
		}
		d.Device, err = client.NewDevice(source.Client, client.DeviceConfig{Boot: d.boot, Steady: n.Storm.Steady(d.index), Outbox: &d.outbox, Clock: d.clock, InOrder: d.inOrder()})
		if err != nil {
			return err
		}
		s.devices = append(s.devices, d)
	}
	err = s.each(ctx, s.devices, func(d *device, _ check.Tally) error { return s.sync(ctx, d) })
	s.next = <-s.ahead
	return err
}

// generate keeps two steps ahead of the uploads.
func (s *Swarm) generate(ctx context.Context, devices int) {
	defer close(s.ahead)
	steps, made := s.world.Steps, newDrafts(devices)
	finishStep := func() bool {
		select {
		case s.ahead <- made:
		case <-ctx.Done():
		}
		steps, made = steps[1:], newDrafts(devices)
		return ctx.Err() == nil
	}
	for o := range s.network.Storm.Share(s.share.Index, s.share.Count) {
		for len(steps) > 1 && o.TrueMS >= steps[0].ToMS {
			if !finishStep() {
				return
			}
		}
		made.add(o.Source/s.share.Count, o)
	}
	for len(steps) > 0 && finishStep() {
		continue
	}
}

// Step lives through the next step, whose time has just passed. Each device
// observes, and uploads if it has coverage.
func (s *Swarm) Step(ctx context.Context, step Step) error {
	made, w := s.next, &s.network.Storm
	var more bool
	if s.next, more = <-s.ahead; made == nil {
		return fmt.Errorf("the storm has only %d steps", len(s.world.Steps))
	}
	load := func(d *device) int { return d.waiting + len(made.byDevice[d.index/s.share.Count]) }
	// The busiest go first, so that the step does not end waiting for them alone.
	busiest := slices.SortedFunc(slices.Values(s.devices), func(a, b *device) int { return cmp.Compare(load(b), load(a)) })
	return s.each(ctx, busiest, func(d *device, told check.Tally) error {
		i := d.index / s.share.Count
		offline := !step.Last && !w.Covered(d.index, step.ToMS-1) && !w.Covered(d.index, step.ToMS)
		var token client.TimeToken
		_ = d.outbox.Update(func(s *client.State) []client.Entry { // it cannot fail
			if w.LosesToken(d.index, step.FromMS) {
				s.Token = client.TimeToken{}
			}
			token = s.Token
			return nil
		})
		for _, draft := range made.byDevice[i] {
			// The busiest outbox would not fit in memory, so its start is sent before
			// its end is written down, under the token that the device held throughout.
			if d.waiting >= longOutbox && !offline {
				d.atMS = -1
				if err := s.upload(ctx, d, told); err != nil {
					return err
				}
				_ = d.outbox.Update(func(s *client.State) []client.Entry { s.Token = token; return nil })
			}
			if err := s.observe(d, made.whole(d.index, draft), step); err != nil {
				return err
			}
		}
		d.atMS, made.byDevice[i] = -1, nil
		var err error
		switch {
		case offline:
			d.backlog = true
			d.source.Close()
		case d.waiting > 0:
			err = s.upload(ctx, d, told)
		case more && len(s.next.byDevice[i]) > 0 && s.clock.NowMS()-d.tokenMS > staleToken.Milliseconds():
			err = s.sync(ctx, d)
		}
		for err == nil && step.Last && len(d.due) > 0 {
			err = s.redeliver(ctx, d, told)
		}
		return err
	})
}

func (s *Swarm) observe(d *device, o storm.Observation, step Step) error {
	w := &s.network.Storm
	d.atMS, d.waiting = o.TrueMS+step.ShiftMS, d.waiting+1
	report, untidy := Report(w, &o)
	s.hearsay.twist(&report, untidy.Twist)
	boot := w.BootAt(d.index, o.TrueMS)
	if boot != d.boot {
		d.seq = 0
	}
	d.seq += 1 + untidy.Skipped
	report.Seq, d.stepMS = d.seq, w.ClockStep(d.index, boot, d.seq)
	if boot != d.boot {
		d.boot = boot
		_ = d.Reboot(boot) // its outbox cannot fail
	}
	return d.Observe(report)
}

// Saved returns how many of the storm's observations have been saved. It may be called during a Step.
func (s *Swarm) Saved() int64 { return s.saved.Load() }

func (s *Swarm) sync(ctx context.Context, d *device) error {
	d.tokenMS = s.clock.NowMS()
	return Persist(ctx, func() error { return d.Sync(ctx) })
}

func (s *Swarm) upload(ctx context.Context, d *device, told check.Tally) error {
	if s.hearsay != nil {
		if err := s.muddle(ctx, d, told); err != nil {
			return err
		}
	}
	d.waiting, d.tokenMS = 0, s.clock.NowMS()
	return s.flush(ctx, d, d.Device, told)
}

// inOrder reports whether a device sends its outbox in order, as other clients do. Every second one lets warnings go first.
func (d *device) inOrder() bool { return d.index%2 == 0 }

// flush empties an outbox of d's reports, and counts them in told unless that is nil.
func (s *Swarm) flush(ctx context.Context, d *device, via *client.Device, told check.Tally) error {
	var refused error
	err := Persist(ctx, func() error {
		return via.Flush(ctx, func(e *client.Entry, r client.Result) {
			if !r.Saved() {
				refused = fmt.Errorf("report on %s was refused: %s", e.Thing, r.Error)
			} else if told != nil {
				o := d.source.Told(e.Boot, &e.Observation)
				told.Add(&o)
				s.saved.Add(1)
				s.hearsay.hear(&d.source, e, r.ID)
			}
		})
	})
	return cmp.Or(err, refused)
}

// abreast is how many of a swarm's devices act at once. It bounds the swarm's own
// memory, since each has its whole outbox written down, and takes no account of the stores.
const abreast = 512

// each runs do for every device.
func (s *Swarm) each(ctx context.Context, devices []*device, do func(*device, check.Tally) error) error {
	var workers errgroup.Group
	var taken atomic.Int64
	for range min(len(devices), abreast) {
		workers.Go(func() error {
			told := check.Tally{}
			defer s.tell(told)
			for i := taken.Add(1); i <= int64(len(devices)) && ctx.Err() == nil; i = taken.Add(1) {
				if err := do(devices[i-1], told); err != nil {
					taken.Store(int64(len(devices)))
					return fmt.Errorf("%s of %s: %w", devices[i-1].source.Name, s.network.Name, err)
				}
			}
			return ctx.Err()
		})
	}
	return workers.Wait()
}

func (s *Swarm) tell(told check.Tally) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.told.Merge(told)
}

// Told returns everything that the swarm has been told is saved since the last call.
func (s *Swarm) Told() check.Tally {
	s.mu.Lock()
	defer s.mu.Unlock()
	told := s.told
	s.told = check.Tally{}
	return told
}
