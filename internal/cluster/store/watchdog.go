package store

import (
	"context"
	"errors"
	"io"
	"time"
)

var errStalled = errors.New("the stream has stalled")

// A watchdog ends a call that has waited too long for its next byte. Any byte
// will do, so a slow link is never mistaken for a dead one.
type watchdog struct {
	timer  *time.Timer
	limit  time.Duration
	cancel context.CancelCauseFunc
	reader io.Reader
	count  func(bytes int) // is told of each read, if set
}

func newWatchdog(ctx context.Context, limit time.Duration) (context.Context, *watchdog) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, &watchdog{timer: time.AfterFunc(limit, func() { cancel(errStalled) }), limit: limit, cancel: cancel}
}

func (w *watchdog) watch(r io.Reader) io.Reader {
	w.reader = r
	return w
}

func (w *watchdog) Read(p []byte) (int, error) {
	w.timer.Reset(w.limit)
	defer w.timer.Stop()
	n, err := w.reader.Read(p)
	if w.count != nil {
		w.count(n)
	}
	return n, err
}

func (w *watchdog) stop() {
	w.timer.Stop()
	w.cancel(nil)
}
