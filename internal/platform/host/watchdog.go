package host

import (
	"context"
	"errors"
	"io"
	"time"
)

// ErrStalled is the cause with which a Watchdog ends its context.
var ErrStalled = errors.New("the stream has stalled")

// A Watchdog ends a call that has waited too long for its next byte. Any byte
// will do, so a slow link is never mistaken for a dead one.
type Watchdog struct {
	timer  *time.Timer
	limit  time.Duration
	Cancel context.CancelCauseFunc
	reader io.Reader
	Count  func(bytes int) // is told of each read, if set
}

// NewWatchdog returns a context that ends when the watchdog has waited for limit.
func NewWatchdog(ctx context.Context, limit time.Duration) (context.Context, *Watchdog) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, &Watchdog{timer: time.AfterFunc(limit, func() { cancel(ErrStalled) }), limit: limit, Cancel: cancel}
}

// Watch returns r, with each read timed.
func (w *Watchdog) Watch(r io.Reader) io.Reader {
	w.reader = r
	return w
}

func (w *Watchdog) Read(p []byte) (int, error) {
	w.timer.Reset(w.limit)
	defer w.timer.Stop()
	n, err := w.reader.Read(p)
	if w.Count != nil {
		w.Count(n)
	}
	return n, err
}

// Stop ends the context.
func (w *Watchdog) Stop() {
	w.timer.Stop()
	w.Cancel(nil)
}
