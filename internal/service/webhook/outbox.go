package webhook

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	retryDeferredEvery = time.Minute
	mostDeferred       = 100 // messages; the oldest go first
)

// An outbox keeps the mail that some recipients have got and others were refused for now, so that those hold up nobody and lose nothing.
type outbox struct {
	mu       sync.Mutex
	deferred []*message // in order

	tried time.Time // only retry uses it, and the recipients of those

	refused, waiting atomic.Pointer[string] // why somebody lacks the last message, and the first of those deferred
}

func (o *outbox) trouble() string {
	return *cmp.Or(o.waiting.Load(), o.refused.Load(), new(""))
}

// send is post, and keeps the message for those who are refused for now.
func (o *outbox) send(ctx context.Context, transport http.RoundTripper, h hook, m *message) (time.Duration, error) {
	retryAfter, err := post(ctx, transport, h, m)
	if err != nil {
		return retryAfter, err
	}
	if o.refused.Store(new(m.refused)); m.deferred != nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.deferred = append(o.deferred[max(0, len(o.deferred)+1-mostDeferred):], &message{id: m.id, body: m.body, number: m.number, restricts: m.restricts, refused: m.refused, deferred: m.deferred})
		o.waiting.Store(new(o.deferred[0].refused))
	}
	return 0, nil
}

// retry tries the deferred messages in order, unless it has done so lately. It tries none for a recipient who lacks an earlier one.
// It drops those that name facts, if other kinds are restricted than when they were made. One goroutine calls it.
func (o *outbox) retry(ctx context.Context, transport http.RoundTripper, h hook, restricts func() string) {
	o.mu.Lock()
	all := slices.Clone(o.deferred)
	o.mu.Unlock()
	if len(all) == 0 || time.Since(o.tried) < retryDeferredEvery {
		return
	}
	var behind []string
	for _, m := range all {
		if m.number > 0 && !h.HomeOnly && m.restricts != restricts() {
			m.deferred = nil
		}
		isBehind := func(address string) bool { return slices.Contains(behind, address) }
		try := *m
		if try.deferred = slices.DeleteFunc(slices.Clone(m.deferred), isBehind); len(try.deferred) > 0 {
			_, err := post(ctx, transport, h, &try)
			if isFinal(err) {
				try.deferred, err = try.deferred[1:], nil // the refusal is the first recipient's
			}
			if err == nil {
				m.deferred = append(slices.DeleteFunc(m.deferred, func(address string) bool { return !isBehind(address) }), try.deferred...)
			}
		}
		behind = append(behind, m.deferred...)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.tried, o.deferred = time.Now(), slices.DeleteFunc(o.deferred, func(m *message) bool { return len(m.deferred) == 0 })
	if o.waiting.Store(nil); len(o.deferred) > 0 {
		o.waiting.Store(new(o.deferred[0].refused))
	}
}
