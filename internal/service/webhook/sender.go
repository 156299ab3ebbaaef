package webhook

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/platform/host"
)

const (
	// mergePatience is the longest that a look at the queue waits for a merge to
	// end. Looking judges facts that the next block would change again.
	mergePatience = 20 * time.Second
	maxBackoff    = 5 * time.Minute
	// giveWay is how long a store fails to deliver before the next one tries too.
	giveWay = time.Minute
	// maxHalvings leaves a message one case of each kind.
	maxHalvings = 9
)

// A sender delivers one hook's messages, whenever it is this store's turn.
type sender struct {
	service *Service
	hook    hook
	stop    context.CancelFunc

	outbox   outbox
	account  account
	pending  *message
	quiet    time.Time // of the last look whose news, if any, was delivered
	halvings int       // of the cases that a message names, since the receiver found one too large

	mu       sync.Mutex
	sent     uint64
	failures int
	since    time.Time // of the first of them
	trouble  string

	// A notice has failed since then, for that reason.
	unnoticed     time.Time
	noticeTrouble string
}

func (s *sender) status() apitypes.WebhookSender {
	s.mu.Lock()
	defer s.mu.Unlock()
	status := apitypes.WebhookSender{Store: s.service.store.Identity.Node, Sent: s.sent, Error: cmp.Or(s.trouble, s.outbox.trouble())}
	if s.failures > 0 {
		status.FailingSeconds = int(time.Since(s.since)/time.Second) + 1
	} else if s.noticeTrouble != "" {
		status.FailingSeconds, status.Error = int(time.Since(s.unnoticed)/time.Second)+1, s.noticeTrouble
	}
	return status
}

// outcome notes how a step went, and returns the wait before the next if it failed.
func (s *sender) outcome(err error) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sent = s.account.sent; err == nil {
		s.failures, s.trouble = 0, ""
		return 0
	}
	if s.failures == 0 {
		s.since = time.Now()
	}
	s.failures, s.trouble = s.failures+1, err.Error()
	backoff := min(time.Second<<min(s.failures-1, 10), maxBackoff)
	return backoff/2 + rand.N(backoff/2)
}

func (s *sender) run(ctx context.Context) {
	for wait := time.Duration(0); host.Sleep(ctx, wait); {
		if s.service.coveredEarlier(ctx, s.hook.id()) {
			s.outbox.refused.Store(nil) // later messages are another store's
			if wait = lookEvery + s.outcome(nil); s.pending != nil && s.catchUp(ctx) == nil {
				s.pending = nil
			}
			continue
		}
		err := host.Contain(func() (err error) {
			wait, err = s.step(ctx)
			return err
		})
		if errors.Is(err, host.ErrPanicked) {
			s.pending, s.account = nil, newAccount(s.hook) // and reads again what has been sent
		}
		if err != nil && ctx.Err() == nil {
			s.service.store.Log.Warn("webhook failed", "hook", s.hook.Name, "error", err)
		}
		wait = max(wait, s.outcome(err))
	}
}

// step delivers and records one message, if there is news, and returns how long to wait.
func (s *sender) step(ctx context.Context) (wait time.Duration, err error) {
	store := s.service.store
	for waited := time.Duration(0); s.pending == nil && waited < mergePatience && store.Merging() && host.Sleep(ctx, time.Second); {
		waited += time.Second
	}
	// Another store may have sent meanwhile: this one may have been paused, or on standby.
	if err := s.catchUp(ctx); err != nil {
		return 0, err
	}
	if s.pending == nil {
		if wait := time.Duration(s.hook.EverySeconds)*time.Second - time.Since(s.account.last); wait > 0 {
			return wait, nil
		}
		start := time.Now()
		if s.pending, err = s.look(ctx); s.pending == nil {
			// A long queue is looked at less often, so that this stays a small share of a core.
			return min(max(lookEvery, 20*time.Since(start)), mergePatience), err
		}
	}
	if !s.pending.delivered {
		// This store may have been paused or cut off while the hook was removed.
		if c, err := s.service.hooks(ctx); err != nil || c.Hooks[s.hook.Name] != s.hook {
			return lookEvery, err
		}
		if !s.hook.HomeOnly && s.pending.restricts != s.restrictions() {
			s.pending = nil // it may name what must now stay at home, and the next look finds the rest again
			return 0, nil
		}
		retryAfter, err := s.outbox.send(ctx, s.service.outside, s.hook, s.pending)
		if errors.Is(err, errTooLarge) {
			if s.pending = nil; s.halvings < maxHalvings {
				s.halvings, err = s.halvings+1, nil
			}
			return min(retryAfter, maxBackoff), err
		} else if err != nil {
			return min(retryAfter, maxBackoff), err
		}
		s.pending.delivered, s.halvings = true, max(0, s.halvings-1)
		if err := s.catchUp(ctx); err != nil || s.pending == nil {
			return 0, err
		}
	}
	delivered := receipt{At: time.Now().UnixMilli(), Losses: s.pending.losses}
	if err := s.service.save(ctx, s.account.page(), receiptAttribute, s.account.sent, wire.MustMarshal(delivered)); err != nil {
		return 0, err
	}
	if err := s.account.note(ctx, s.service, toldAttribute, pack(s.pending.changes)); err != nil {
		return 0, err
	}
	s.pending, s.quiet = nil, s.pending.looked
	return time.Duration(s.hook.EverySeconds) * time.Second, nil
}

// restrictions names the kinds that each network keeps from some members.
func (s *sender) restrictions() (all string) {
	state := s.service.store.Board.State()
	for _, network := range state.Networks() {
		if kinds := state.Sharing().Restricted(network.Network); len(kinds) > 0 {
			all += fmt.Sprintf("%q%q", network.Network, kinds)
		}
	}
	return all
}

// catchUp reads the account, and drops the pending message if another has taken its
// number. It may have arrived after that one, so it leaves in doubt what it contradicts.
func (s *sender) catchUp(ctx context.Context) error {
	a := &s.account
	if err := a.catchUp(ctx, s.service.store); err != nil || s.pending == nil || s.pending.number > a.sent {
		return err
	}
	for noted := uint64(0); noted != a.sent; {
		noted = a.sent
		if doubts := a.told.doubts(a.told.contradicted(s.pending.changes)); len(doubts) > 0 {
			if err := a.note(ctx, s.service, meantAttribute, pack(doubts)); err != nil {
				return err
			}
		}
	}
	s.pending = nil
	return nil
}

// look returns the next message, which it has recorded as meant, or nil if there is no news.
func (s *sender) look(ctx context.Context) (*message, error) {
	began, restricts := time.Now(), s.restrictions()
	a, losses := &s.account, s.service.reader.Losses()
	known, sent := a.told, a.sent
	if !a.heard[losses] { // the record may have lost messages that arrived
		known = known.inDoubt()
	}
	n, err := s.service.newsFor(ctx, s.hook, known, s.halvings)
	if err != nil {
		return nil, err
	}
	if len(n.falls) > 0 {
		if err := a.note(ctx, s.service, fellAttribute, pack(n.falls)); err != nil || a.sent != sent {
			return nil, err
		}
	}
	if len(n.changes) == 0 && a.heard[losses] {
		s.quiet = began
		return nil, nil
	}
	m, err := s.service.compose(ctx, s.hook, a, n, losses, cmp.Or(s.quiet, a.last))
	if m == nil || err != nil {
		return nil, err
	}
	if err = s.service.save(ctx, a.page(), draftAttribute, sent, wire.MustMarshal(m.draft)); err == nil {
		err = a.note(ctx, s.service, meantAttribute, pack(a.told.doubts(m.changes)))
	}
	if err == nil {
		err = m.seal(a)
	}
	if err != nil || a.sent != sent {
		return nil, err
	}
	m.looked, m.restricts = began, restricts
	return m, nil
}
