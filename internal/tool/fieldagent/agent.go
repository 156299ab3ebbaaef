package fieldagent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/platform/host"
)

const (
	// tokenAge is how old a token may grow. Each minute widens a report's interval by about 2.4 s.
	tokenAge = time.Minute
	// discoverEvery is how often the treaty and the list of stores are fetched.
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
	own      ownReports
	turn     turn

	mu     sync.Mutex
	sender *sender
}

// A sender calls the network under one enrolment.
type sender struct {
	member membership
	client *client.Client
	device *client.Device
	queue  *queue
}

// Open opens the agent in dir. It makes no call.
func Open(dir string, log *slog.Logger) (*Agent, error) { return open(newOutbox(dir), log) }

func open(box *outbox, log *slog.Logger) (*Agent, error) {
	a := &Agent{outbox: box, log: log, turn: turn{path: box.path(sendLockName), beat: time.Second}}
	_, err := a.connect()
	return a, err
}

// connect returns the sender for the folder's enrolment, which may change while the agent runs.
func (a *Agent) connect() (*sender, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var m membership
	if err := a.outbox.look(func(t *txn) error { m = t.membership(); return nil }); err != nil {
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
	q := &queue{outbox: a.outbox, token: m.Token}
	device, err := client.NewDevice(c, client.DeviceConfig{Outbox: q, Steady: true, Forwards: true, Treaty: a.treatyText, Clock: func() time.Time { return a.outbox.now }})
	if err != nil {
		return nil, err
	}
	a.sender = &sender{m, c, device, q}
	return a.sender, nil
}

// Close hangs up.
func (a *Agent) Close() {
	a.logNotices()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sender.client.Close()
}

// Between runs do while this process is in no transaction, so that do may suspend it and keep no other waiting.
func (a *Agent) Between(do func()) {
	a.outbox.mu.Lock()
	defer a.outbox.mu.Unlock()
	do()
}

// ErrRefused means that the network would not have some report.
var ErrRefused = errors.New("the network refused a report; 'entente field status' lists it")

// Send empties the outbox, or says why it could not.
func (a *Agent) Send(ctx context.Context) error {
	end, err := a.turn.take(ctx)
	if err != nil {
		return err
	}
	defer end()
	var refusal error
	for waiting := true; waiting && (err == nil || errors.Is(err, errEnrolledAgain)); {
		waiting, err = a.flush(ctx, func(e *client.Entry, r client.Result) {
			if !r.Saved() {
				refusal = fmt.Errorf("%w: report %d: %s", ErrRefused, e.Seq, r.Error)
				a.log.Error(refusal.Error())
			}
		})
	}
	if a.noteTrouble(err); err != nil {
		return err
	}
	return refusal
}

// flush goes through the outbox once, and reports whether anything waits. If the outbox was rebuilt meanwhile, it may.
func (a *Agent) flush(ctx context.Context, settled func(*client.Entry, client.Result)) (waiting bool, _ error) {
	s, err := a.connect()
	if err != nil {
		return false, err
	}
	err = cmp.Or(s.device.Flush(ctx, settled), s.queue.write())
	if _, unsaved := errors.AsType[*client.Unsaved](err); err != nil && !unsaved {
		return true, err
	}
	if asked, failure := a.recall(ctx, s); asked || failure != nil || err != nil {
		return true, cmp.Or(err, failure)
	}
	err = a.outbox.look(func(t *txn) error { waiting = t.Waiting > 0; return nil })
	if !waiting {
		s.queue.emptied()
	}
	return waiting, err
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

// Refresh fetches a time token if the one held is old, and the treaty and the list of stores if those are.
func (a *Agent) Refresh(ctx context.Context) error {
	var stale bool
	var discovered, now time.Time
	if err := a.outbox.look(func(t *txn) error {
		now, stale = t.now, t.State.Token.Text == "" || t.State.Token.Text == t.OldToken || t.now.Sub(t.State.Token.At) > tokenAge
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
	unread := a.fetchVocabulary(ctx, s.client)
	listed, err := s.client.Discover(ctx)
	if err = cmp.Or(err, unread); err != nil {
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
		a.logNotices()
		err := a.Send(ctx)
		if errors.Is(err, ErrRefused) {
			err = nil
		}
		// One report that must wait is no reason to let the token grow old.
		if _, unsaved := errors.AsType[*client.Unsaved](err); err == nil || unsaved {
			err = cmp.Or(a.Refresh(ctx), err)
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
