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
	tried    time.Time

	refused, waiting atomic.Pointer[string] // why somebody lacks the last message, and the first of those deferred
}

func (o *outbox) trouble() string {
	return *cmp.Or(o.waiting.Load(), o.refused.Load(), new(""))
}

// send is post, after whatever was deferred.
func (o *outbox) send(ctx context.Context, transport http.RoundTripper, h hook, m *message) (time.Duration, error) {
	o.retry(ctx, transport, h, 0)
	retryAfter, err := post(ctx, transport, h, m)
	if err != nil {
		return retryAfter, err
	}
	if o.refused.Store(new(m.refused)); m.deferred != nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.deferred = append(o.deferred[max(0, len(o.deferred)+1-mostDeferred):], &message{id: m.id, body: m.body, refused: m.refused, deferred: m.deferred})
		o.tried = time.Now()
		o.waiting.Store(new(o.deferred[0].refused))
	}
	return 0, nil
}

// retry tries the deferred messages in order, unless it has done so lately. It tries none for a recipient who lacks an earlier one.
func (o *outbox) retry(ctx context.Context, transport http.RoundTripper, h hook, rest time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.deferred) == 0 || time.Since(o.tried) < rest {
		return
	}
	var behind []string
	for _, m := range o.deferred {
		isBehind := func(address string) bool { return slices.Contains(behind, address) }
		try := *m
		if try.deferred = slices.DeleteFunc(slices.Clone(m.deferred), isBehind); len(try.deferred) > 0 {
			if _, err := post(ctx, transport, h, &try); err == nil {
				m.deferred = append(slices.DeleteFunc(m.deferred, func(address string) bool { return !isBehind(address) }), try.deferred...)
			}
		}
		behind = append(behind, m.deferred...)
	}
	o.tried, o.deferred = time.Now(), slices.DeleteFunc(o.deferred, func(m *message) bool { return len(m.deferred) == 0 })
	if o.waiting.Store(nil); len(o.deferred) > 0 {
		o.waiting.Store(new(o.deferred[0].refused))
	}
}
