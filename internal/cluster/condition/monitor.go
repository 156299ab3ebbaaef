package condition

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

const (
	callReport rpc.Method[struct{}, Report] = "store/condition"

	// PollTimeout is how long a store has to answer a poll.
	PollTimeout = 2 * time.Second
	sampleEvery = time.Second
)

// A Monitor is one store's part in polls. It is safe for concurrent use.
type Monitor struct {
	Transport http.RoundTripper // to home nodes
	// Local returns this store's Report, but for Silent.
	Local func() Report
	// Down returns the stores that share a partition with this one, and do not answer now.
	Down func() []string

	mu     sync.Mutex
	silent map[string]time.Duration // replaced, never changed
}

// Register lets the other stores poll this one.
func (m *Monitor) Register(home *http.ServeMux) {
	callReport.Handle(home, func(ctx context.Context, _ struct{}) (Report, error) {
		if rpc.Caller(ctx).Role != trust.RoleStore {
			return Report{}, fmt.Errorf("%w: only a store may make this call", rpc.ErrForbidden)
		}
		r := m.Local()
		r.Silent = m.Silent()
		return r, nil
	})
}

// Run times the silence of this store's neighbours until ctx ends. It counts samples and reads
// no clock, so the time for which this store was itself paused is held against nobody.
func (m *Monitor) Run(ctx context.Context) {
	for host.Sleep(ctx, sampleEvery) {
		before, now := m.Silent(), map[string]time.Duration{}
		for _, store := range m.Down() {
			now[store] = before[store] + sampleEvery
		}
		m.mu.Lock()
		m.silent = now
		m.mu.Unlock()
	}
}

// Silent returns Report.Silent. The caller must not change it.
func (m *Monitor) Silent() map[string]time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.silent
}

// Poll asks each store of some maps for its Report, this one too.
func (m *Monitor) Poll(ctx context.Context, maps ...*placement.Map) Reports {
	ctx, cancel := context.WithTimeout(ctx, PollTimeout)
	defer cancel()
	addresses := map[string]string{}
	for _, of := range maps {
		for _, store := range of.Stores {
			addresses[store.Name] = store.Address
		}
	}
	reports := Reports{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for name, address := range addresses {
		asking.Go(func() {
			if r, err := callReport.Call(ctx, rpc.At(m.Transport, name, address), struct{}{}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				reports[name] = &r
			}
		})
	}
	asking.Wait()
	return reports
}
