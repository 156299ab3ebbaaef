package fieldagent

import (
	"context"
	"io"
	"sync"
	"time"

	"example.org/entente/internal/platform/host"
)

// lookEvery is how often an idle input is noted to be empty.
const lookEvery = time.Second

// An input knows a moment after which the bytes of its last read were written. They
// may have waited in a pipe for as long as this process was stopped or its disk stalled.
type input struct {
	io.Reader
	written *mark // for the last read

	mu      sync.Mutex
	latest  *mark
	empty   *mark // when nothing was waiting
	reading bool
	unsure  *mark // made during the read in hand, which may only be slow to return
}

func (in *input) Read(p []byte) (int, error) {
	in.mu.Lock()
	began := in.latest
	in.reading, in.unsure = true, nil
	in.mu.Unlock()
	n, err := in.Reader.Read(p)
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.reading = false; n > 0 {
		in.written = in.empty
	}
	if n < len(p) && began.uptime > in.empty.uptime { // it took all that there was
		in.empty = began
	}
	return n, err
}

// note takes a new mark. A read that has lasted since the one before had nothing to return by then.
func (in *input) note(m *mark) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.reading && in.unsure != nil {
		in.empty = in.unsure
	}
	in.latest, in.unsure = m, m
}

// watch returns r as an input, and keeps marking it until ctx ends. What is waiting already is dated from now.
func (a *Agent) watch(ctx context.Context, r io.Reader, watching *sync.WaitGroup) (*input, error) {
	const step = 2 * lookEvery
	now, err := a.outbox.mark(step)
	if err != nil {
		return nil, err
	}
	in := &input{Reader: r, latest: now, empty: now}
	watching.Go(func() {
		for host.Sleep(ctx, lookEvery) {
			if m, err := a.outbox.mark(step); err == nil {
				in.note(m)
			}
		}
	})
	return in, nil
}
