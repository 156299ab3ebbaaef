package fieldagent

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"example.org/entente/internal/platform/host"
)

// A turn keeps the processes of one folder from sending the same reports at once, which would only
// waste the link. Its holder shows that it is running by touching the lock. One that is suspended is not waited for.
type turn struct {
	path string
	beat time.Duration

	mu             sync.Mutex
	touched, since time.Time // the lock's time, and when that was first seen
}

// take returns the function that ends the turn.
func (t *turn) take(ctx context.Context) (end func(), _ error) {
	for lock := flock.New(t.path); ; {
		mine, err := lock.TryLock()
		switch {
		case err != nil:
			return nil, err
		case t.abandoned(mine):
			return func() {}, nil
		case mine:
			ctx, stop := context.WithCancel(ctx)
			go func() {
				for host.Sleep(ctx, t.beat) {
					_ = os.Chtimes(t.path, time.Now(), time.Now()) // at worst, two send
				}
			}()
			return func() { stop(); unlock(lock) }, nil
		case !host.Sleep(ctx, t.beat/20):
			return nil, fmt.Errorf("wait for the other agent that is sending: %w", ctx.Err())
		}
	}
}

func (t *turn) abandoned(mine bool) bool {
	const missedBeats = 5
	t.mu.Lock()
	defer t.mu.Unlock()
	info, err := os.Stat(t.path)
	if mine || err != nil {
		t.touched = time.Time{}
		return false
	}
	if !info.ModTime().Equal(t.touched) {
		t.touched, t.since = info.ModTime(), time.Now()
	}
	return time.Since(t.since) > missedBeats*t.beat
}
