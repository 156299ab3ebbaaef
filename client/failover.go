package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"example.org/entente/internal/platform/host"
)

const (
	maxRounds   = 3 // of failures; a store that is only full is asked until the timeout
	maxAnswered = 3 // stores that may say "unavailable" in one round
	firstPause  = 50 * time.Millisecond
	maxPause    = 4 * time.Second
	// maxAsked is more than any store asks for. A proxy may ask for hours, and be back in a minute.
	maxAsked = 30 * time.Second

	minPatience = 20 * time.Millisecond // before a quiet store is probed
	maxPatience = 200 * time.Millisecond
	maxGrace    = 500 * time.Millisecond // that load adds to the time allowed for a probe
	// stuckAfter is when a store that passes probes is passed over. It is longer
	// than a working store takes to say that it is full, or has no majority.
	stuckAfter = 6 * time.Second

	// A busy store keeps an upload waiting for up to 3 s before it takes or refuses it.
	// To probe it sooner, or send the upload elsewhere, only makes the network busier.
	uploadPatience = 5 * time.Second
	// An upload takes longer for each store of its network, over which it is shared out.
	eachStore = 50 * time.Millisecond
	// coldPatience is allowed to a call that opens a connection to a store that has not been heard
	// for coldAfter. Its probes would cost two more handshakes, just when every device is returning.
	coldPatience, coldAfter = time.Second, 10 * time.Second
	// roundTrips is how many a handshake and a call may take, with the queue of a slow link.
	roundTrips = 12
)

var errTimeout = fmt.Errorf("no store answered in time: %w", context.DeadlineExceeded)

// A persistence says which failures a call leaves to its caller.
type persistence struct {
	once   bool // a round in which the stores say that they are unavailable is the last
	yields bool // so is one in which they say that they are full
}

// call gets an answer from some store, within the client's timeout.
func (c *Client) call(ctx context.Context, asked *request) (reply, error) {
	r := new(*asked)
	r.progress = newProgress(r)
	for round, failures := 0, 0; ; round++ {
		answer, err := c.race(ctx, r)
		if r.progress.upload {
			c.noteUpload(overloaded(err))
		}
		if err == nil || isFinal(err) || tooLarge(err) || ctx.Err() != nil {
			return answer, err
		}
		if !overloaded(err) {
			failures++
		}
		pause := Backoff(round, err)
		if failures == maxRounds || r.once && unavailable(err) || r.yields && overloaded(err) || pause > r.progress.timeToRetry(c.timeout) || !host.Sleep(ctx, pause) {
			return reply{}, err
		}
	}
}

// Backoff returns how long to wait after a run of failures that ended in err. It
// honours a store's Retry-After, and adds up to as much again at random, so that
// devices that were turned away together do not return together.
func Backoff(failures int, err error) time.Duration {
	pause := min(firstPause<<min(failures, 10), maxPause)
	if e, ok := errors.AsType[*Error](err); ok {
		pause = max(pause, min(e.RetryAfter, maxAsked))
	}
	return pause + rand.N(pause)
}

// isFinal reports whether another store would only say the same.
func isFinal(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return Refused(err) || ok && e.Progress != nil
}

func overloaded(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && !e.foreign && e.Status == http.StatusTooManyRequests
}

type outcome struct {
	reply
	store  *store
	err    error
	cancel context.CancelFunc
}

// race is one round. It asks the favourite store, then the next whenever one
// fails or falls silent, and takes the first answer. While it waits for a store
// that may never answer, it asks again any that failed and has recovered.
func (c *Client) race(parent context.Context, r *request) (reply, error) {
	round, end := r.progress.watch(parent, c.timeout)
	defer end()
	outcomes, recovered := make(chan outcome), make(chan *store)
	var (
		tried             []*store
		running, answered int
		failure           error
		silence           <-chan struct{}
		stopWatching      = func() bool { return false }
	)
	defer func() { stopWatching() }()
	next := func() {
		stopWatching()
		silence = nil
		s := r.route
		if s == nil || len(tried) > 0 {
			s = c.pick(tried)
		}
		if s == nil {
			return
		}
		tried, running = append(tried, s), running+1
		go c.attempt(parent, round, s, r, outcomes)
		silence, stopWatching = c.watch(round, slices.Clip(tried), r)
	}
	for next(); running > 0; {
		select {
		case <-round.Done():
			return reply{}, context.Cause(round)
		case <-silence:
			next()
		case s := <-recovered:
			if r.progress.timeToRetry(c.timeout) > 0 {
				running++
				go c.attempt(parent, round, s, r, outcomes)
			}
		case o := <-outcomes:
			running--
			// Every write ends at the same replicas, so another store is no less full.
			if o.err == nil || isFinal(o.err) || overloaded(o.err) && running == 0 {
				return o.reply, o.err
			} else if overloaded(o.err) {
				// To hang up on an attempt that may be half saved would have that half saved twice.
				failure = o.err
				go c.awaitRecovery(round, o.store, o.err, recovered)
				continue
			}
			// What a store said explains more than a store that could not be reached.
			if e, said := errors.AsType[*Error](o.err); said && !e.foreign {
				failure, answered = o.err, answered+1
			} else if failure == nil || said && answered == 0 {
				failure = o.err
			}
			go c.awaitRecovery(round, o.store, o.err, recovered)
			if answered < maxAnswered {
				next()
			}
		}
	}
	// A proxy speaks for its own address, and the others may be back sooner.
	if e, said := errors.AsType[*Error](failure); said && e.foreign && len(tried) > 1 {
		prompt := *e
		prompt.RetryAfter = 0
		return reply{}, &prompt
	}
	return reply{}, failure
}

// awaitRecovery sends a store that has failed, once it passes a probe.
func (c *Client) awaitRecovery(ctx context.Context, s *store, failure error, recovered chan<- *store) {
	const firstLook = 4 // doublings of firstPause: most rounds end sooner
	for looks := firstLook; host.Sleep(ctx, Backoff(looks, failure)); looks++ {
		p := c.probe(s)
		if <-p.done; p.ready {
			select {
			case recovered <- s:
			case <-ctx.Done():
			}
			return
		}
	}
}

// attempt calls one store. A stream that wins the round outlives it.
func (c *Client) attempt(parent, round context.Context, s *store, r *request, outcomes chan<- outcome) {
	host.GrowStack()
	ctx, start := round, time.Now()
	o := outcome{store: s}
	var detach func() bool
	if r.streamed {
		ctx, o.cancel = context.WithCancel(parent)
		detach = context.AfterFunc(round, o.cancel)
	}
	switch o.reply, o.err = c.send(ctx, s, r); {
	case o.err == nil || isFinal(o.err) || overloaded(o.err):
		if s.succeeded(time.Since(start)); !r.progress.upload {
			c.noteLatency(time.Since(start))
		}
	case ctx.Err() == nil:
		s.shun()
	default:
		return
	}
	if o.stream != nil {
		detach()
		o.stream = cancelOnClose{o.stream, o.cancel}
	}
	select {
	case outcomes <- o:
	case <-round.Done():
		if o.stream != nil {
			o.stream.Close()
		}
	}
}

type cancelOnClose struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (c cancelOnClose) Close() error {
	defer c.cancel()
	return c.ReadCloser.Close()
}

// watch signals when the last store tried is worth passing over. A slow store is
// not: sending a busy network every call twice is how it collapses. A store is
// passed over if it is silent to probes while another answers them, or if it has
// finished no call for anyone in much longer than is usual.
func (c *Client) watch(ctx context.Context, tried []*store, r *request) (<-chan struct{}, func() bool) {
	s, start := tried[len(tried)-1], time.Now()
	_, latency := s.pace()
	trusted := !s.shunned.Load()
	// A process hears from each store of a large network seldom, so silence says less, unless all answer quickly.
	crowd := time.Duration(max(1, len(*c.stores.Load())/10))
	least := minPatience * crowd * crowd
	if usual := time.Duration(c.latency.Load()); usual > 0 && !r.progress.upload {
		least = min(least, minPatience+crowd*usual/2)
	}
	patience := min(max(2*latency, least), maxPatience*crowd)
	signal := make(chan struct{})
	timer := time.AfterFunc(patience, func() {
		var passed time.Time // when it last passed a probe
		for other := c.pick(tried); other != nil; patience = min(2*patience, maxPatience*crowd) {
			answered, _ := s.pace()
			quiet := min(time.Since(answered), time.Since(start), r.progress.idle())
			slack, stuck := c.allowance(s, r)
			if trusted && s.shunned.Load() {
				slack = min(slack, coldPatience) // another call has found it out
			}
			due := min(quiet, time.Since(passed)) >= patience+slack
			if quiet >= stuck || due && c.silent(ctx, tried, other, min(2*latency, maxGrace)+slack/4, stuck-quiet) {
				if ctx.Err() == nil {
					s.shun()
					close(signal)
				}
				return
			} else if due {
				passed = time.Now().Add(-patience)
			}
			if !host.Sleep(ctx, patience) {
				return
			}
		}
	})
	return signal, timer.Stop
}

// allowance returns how much longer than usual a store may be quiet about a call
// before it is probed, and how long in all before it is passed over regardless.
func (c *Client) allowance(s *store, r *request) (slack, stuck time.Duration) {
	answered, latency := s.pace()
	slack = roundTrips * time.Duration(s.roundTrip.Load())
	stuck = stuckAfter + slack + 4*latency + time.Duration(len(r.body))*time.Microsecond
	switch {
	case r.progress.upload:
		slack, stuck = slack+uploadPatience+time.Duration(len(*c.stores.Load()))*eachStore, max(stuck, c.timeout*2/3)
	case s != r.route && r.progress.hasDialled() && time.Since(answered) > coldAfter:
		slack += coldPatience
	}
	return slack, stuck
}

// silent probes two stores at once, and reports whether the last one tried is far behind the other.
// Comparing them needs no guess at the link's delay or this machine's load.
// A whole zone may be silent, so while those asked are a minority, a further store is probed now and then. The first to answer is the measure.
func (c *Client) silent(ctx context.Context, tried []*store, other *store, grace, limit time.Duration) bool {
	suspect, asked := c.probe(tried[len(tried)-1]), slices.Clip(tried)
	stores := len(*c.stores.Load())
	var controls []*probe
	var overtaken []*store // asked before the first to answer
	ended := make(chan *probe, stores)
	compareWith := func(s *store) {
		control := c.probe(s)
		asked, controls = append(asked, s), append(controls, control)
		go func() { <-control.done; ended <- control }()
	}
	compareWith(other)
	timer, widen := time.NewTimer(limit), time.NewTicker(maxGrace+grace)
	defer timer.Stop()
	defer widen.Stop()
	for awaited := ended; ; {
		select {
		case <-widen.C:
			if 2*len(asked) >= stores {
				widen.Stop()
			} else if next := c.pick(asked); next != nil {
				compareWith(next)
			}
		case <-suspect.done:
			// If none answers, the fault is in the link.
			return !suspect.ready && (!suspect.late || slices.ContainsFunc(controls, (*probe).ended))
		case control := <-awaited:
			if control.ready {
				awaited, overtaken = nil, asked[len(tried):][:slices.Index(controls, control)]
				widen.Stop()
				timer.Reset(minPatience + grace + 2*time.Since(control.start))
			}
		case <-timer.C:
			for i, s := range overtaken {
				if !controls[i].ended() {
					s.shun() // or the call would wait it out next
				}
			}
			return true
		case <-ctx.Done():
			return false
		}
	}
}
