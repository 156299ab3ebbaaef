package field

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"
	"go.etcd.io/bbolt"

	"entente/client"
	"entente/internal/host"
	"entente/internal/uptime"
)

const (
	// tokenAge is how old a token may grow. Each minute widens a report's interval by about 2.4 s.
	tokenAge = time.Minute
	// discoverEvery is how often the list of stores is fetched.
	discoverEvery = 30 * time.Minute
	// pollEvery is how soon a running agent notices what another process accepted.
	pollEvery = time.Second
)

// An Agent is an enrolled folder. Several processes may use one at once.
type Agent struct {
	membership membership
	outbox     *outbox
	client     *client.Client
	device     *client.Device
	log        *slog.Logger
	accepted   host.Signal
}

// Open opens the agent in dir. It makes no call.
func Open(dir string, log *slog.Logger) (*Agent, error) {
	return open(&outbox{folder: &folder{dir: dir}, uptime: uptime.Now, wall: time.Now}, log)
}

func open(box *outbox, log *slog.Logger) (a *Agent, err error) {
	a = &Agent{outbox: box, log: log}
	m := &a.membership
	if err := box.view(func(tx *bbolt.Tx) error { return getMeta(tx, "membership", m) }); err != nil {
		return nil, err
	}
	if m.Token == "" {
		return nil, box.notEnrolled()
	}
	if a.client, err = client.New(client.Config{URLs: slices.Concat(m.Seeds, m.Learnt), Token: m.Token, CA: m.CA}); err != nil {
		return nil, err
	}
	// A Device reads its clock only inside Update.
	a.device, err = client.NewDevice(a.client, client.DeviceConfig{Outbox: box, Steady: true, Clock: func() time.Time { return box.now }})
	return a, err
}

// Close hangs up.
func (a *Agent) Close() { a.client.Close() }

// Send empties the outbox, or says why it could not.
func (a *Agent) Send(ctx context.Context) error {
	// A second sender could empty the outbox, and so let the clock be set, between
	// this one's reading of an entry and its reading of the clock.
	only := flock.New(filepath.Join(a.outbox.dir, "send.lock"))
	if _, err := only.TryLockContext(ctx, 50*time.Millisecond); err != nil {
		return fmt.Errorf("wait for the other agent that is sending: %w", err)
	}
	defer unlock(only)
	return a.device.Flush(ctx, func(e *client.Entry, r client.Result) {
		if !r.Saved() {
			a.log.Error("the network refused a report; 'entente field status' lists it", "seq", e.Seq, "reason", r.Error)
		}
	})
}

// Refresh fetches a time token if the one held is old, and the list of stores if that is.
func (a *Agent) Refresh(ctx context.Context) error {
	var stale bool
	var discovered, now time.Time
	if err := a.outbox.change(func(tx *bbolt.Tx, s *client.State) ([]client.Entry, error) {
		now = a.outbox.now
		stale = s.Token.Text == "" || now.Sub(s.Token.At) > tokenAge
		return nil, getMeta(tx, "discovered", &discovered)
	}); err != nil {
		return err
	}
	if stale {
		if err := a.device.Sync(ctx); err != nil {
			return err
		}
	}
	if now.Sub(discovered).Abs() < discoverEvery {
		return nil
	}
	listed, err := a.client.Discover(ctx)
	if err != nil {
		return err
	}
	return a.outbox.update(func(tx *bbolt.Tx) error {
		var m membership
		if err := getMeta(tx, "membership", &m); err != nil {
			return err
		}
		m.Learnt = listed
		if err := putMeta(tx, "membership", m); err != nil {
			return err
		}
		return putMeta(tx, "discovered", now)
	})
}

// Run sends reports as they are accepted, and waits out any outage, until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	for failures := 0; ctx.Err() == nil; {
		accepted := a.accepted.Wait()
		err := a.Send(ctx)
		if err == nil {
			err = a.Refresh(ctx)
		}
		if err != nil {
			if failures == 0 && ctx.Err() == nil {
				a.log.Warn("cannot send; reports stay in the outbox", "err", err)
			}
			host.Sleep(ctx, client.Backoff(failures, err))
			failures++
			continue
		}
		if failures > 0 {
			a.log.Info("sending again")
		}
		failures = 0
		select {
		case <-accepted:
		case <-time.After(pollEvery):
		case <-ctx.Done():
		}
	}
}

// Status is what an agent holds.
type Status struct {
	Network  string    `json:"network"`
	Source   string    `json:"source"`
	Stores   []string  `json:"stores"`
	Accepted uint64    `json:"accepted"` // since enrolment
	Waiting  int       `json:"waiting"`
	Refused  []Refusal `json:"refused"`
}

// Status makes no call.
func (a *Agent) Status() (Status, error) {
	status := Status{Network: a.membership.Network, Source: a.membership.Source, Stores: a.client.URLs(), Refused: []Refusal{}}
	err := a.outbox.view(func(tx *bbolt.Tx) error {
		waiting := tx.Bucket(outboxBucket)
		status.Accepted, status.Waiting = waiting.Sequence(), waiting.Stats().KeyN
		return tx.Bucket(refusedBucket).ForEach(func(_, text []byte) error {
			status.Refused = append(status.Refused, Refusal{})
			return json.Unmarshal(text, &status.Refused[len(status.Refused)-1])
		})
	})
	return status, err
}
