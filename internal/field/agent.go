package field

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"entente/client"
	"entente/internal/host"
)

const (
	// tokenAge is how old a token may grow. Each minute widens a report's interval by about 2.4 s.
	tokenAge = time.Minute
	// discoverEvery is how often the list of stores is fetched.
	discoverEvery = 30 * time.Minute
	// pollEvery is how soon a running agent notices what another process accepted.
	pollEvery = time.Second

	discoveredKey = "discovered"
)

// An Agent is an enrolled folder. Several processes may use one at once.
type Agent struct {
	outbox   *outbox
	log      *slog.Logger
	accepted host.Signal

	mu     sync.Mutex
	sender *sender
}

// A sender calls the network under one enrolment.
type sender struct {
	member membership
	client *client.Client
	device *client.Device
}

// Open opens the agent in dir. It makes no call.
func Open(dir string, log *slog.Logger) (*Agent, error) { return open(newOutbox(dir), log) }

func open(box *outbox, log *slog.Logger) (*Agent, error) {
	a := &Agent{outbox: box, log: log}
	_, err := a.connect()
	return a, err
}

// connect returns the sender for the folder's enrolment, which may change while the agent runs.
func (a *Agent) connect() (*sender, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var m membership
	if err := a.outbox.change(func(t *txn) error { m = t.membership(); return nil }); err != nil {
		return nil, err
	}
	if m.Token == "" {
		return nil, a.outbox.notEnrolled()
	}
	if s := a.sender; s != nil && s.member.Token == m.Token && slices.Equal(s.member.Seeds, m.Seeds) && slices.Equal(s.member.CA, m.CA) {
		return s, nil
	} else if s != nil {
		s.client.Close()
	}
	c, err := client.New(client.Config{URLs: m.urls(), Token: m.Token, CA: m.CA})
	if err != nil {
		return nil, err
	}
	// A Device reads its clock only inside Update.
	device, err := client.NewDevice(c, client.DeviceConfig{Outbox: a.outbox, Steady: true, Clock: func() time.Time { return a.outbox.now }})
	if err != nil {
		return nil, err
	}
	a.sender = &sender{m, c, device}
	return a.sender, nil
}

// Close hangs up.
func (a *Agent) Close() {
	a.logNotices()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sender.client.Close()
}

// lockSending keeps out other senders, and a new enrolment. A second sender could empty the outbox,
// and so let the clock be set, between this one's reading of an entry and its reading of the clock.
func (f *folder) lockSending(ctx context.Context) (*flock.Flock, error) {
	only := flock.New(f.path("send.lock"))
	if _, err := only.TryLockContext(ctx, 50*time.Millisecond); err != nil {
		return nil, fmt.Errorf("wait for the other agent that is sending: %w", err)
	}
	return only, nil
}

// ErrRefused means that the outbox is empty, but that the network would not have some of it.
var ErrRefused = errors.New("the network refused a report; 'entente field status' lists it")

// Send empties the outbox, or says why it could not.
func (a *Agent) Send(ctx context.Context) error {
	only, err := a.outbox.lockSending(ctx)
	if err != nil {
		return err
	}
	defer unlock(only)
	s, err := a.connect()
	if err != nil {
		return err
	}
	var refusal error
	err = s.device.Flush(ctx, func(e *client.Entry, r client.Result) {
		if !r.Saved() {
			refusal = fmt.Errorf("%w: report %d: %s", ErrRefused, e.Seq, r.Error)
		}
	})
	if a.noteTrouble(err); err != nil {
		return err
	}
	return refusal
}

// noteTrouble keeps, for Status, the first of a run of failures, or the network's own refusal.
func (a *Agent) noteTrouble(failure error) {
	_ = a.outbox.change(func(t *txn) error { // the failure itself matters more
		var was Notice
		t.getJSON(metaTable, troubleKey, &was)
		switch {
		case failure == nil && was.Text != "":
			t.remove(metaTable, []byte(troubleKey))
		case failure == nil || errors.Is(failure, context.Canceled):
		case was.Text == "" || client.Refused(failure) && was.Text != failure.Error():
			t.putJSON(metaTable, troubleKey, Notice{t.wall.UTC(), failure.Error()})
		}
		return nil
	})
}

// Refresh fetches a time token if the one held is old, and the list of stores if that is.
func (a *Agent) Refresh(ctx context.Context) error {
	var stale bool
	var discovered, now time.Time
	if err := a.outbox.change(func(t *txn) error {
		now, stale = t.now, t.State.Token.Text == "" || t.now.Sub(t.State.Token.At) > tokenAge
		t.getJSON(metaTable, discoveredKey, &discovered)
		return nil
	}); err != nil {
		return err
	}
	known := now.Sub(discovered).Abs() < discoverEvery
	if known && !stale {
		return nil
	}
	s, err := a.connect()
	if err == nil && stale {
		err = s.device.Sync(ctx)
	}
	if err != nil || known {
		return err
	}
	listed, err := s.client.Discover(ctx)
	if err != nil {
		return err
	}
	return a.outbox.update(func(t *tables) error {
		if m := t.membership(); m.Token == s.member.Token {
			m.Learnt = listed
			t.putJSON(metaTable, membershipKey, m)
			t.putJSON(metaTable, discoveredKey, now)
		}
		return nil
	})
}

// Run sends reports as they are accepted, and waits out any outage, until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	for failures := 0; ctx.Err() == nil; {
		accepted := a.accepted.Wait()
		err := a.Send(ctx)
		if errors.Is(err, ErrRefused) {
			a.log.Error(err.Error())
			err = nil
		}
		if a.logNotices(); err == nil {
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
