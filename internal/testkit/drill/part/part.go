package part

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/lab/machine"
)

type part struct {
	life    context.Context
	started time.Time
	living  atomic.Pointer[fleet.Swarm] // swarm, once its storm has begun; for calls that do not wait their turn

	mu       sync.Mutex // the conductor makes one swarm call at a time; this holds it to that
	clock    fleet.Clock
	swarm    *fleet.Swarm
	traffic  *fleet.Traffic
	unsettle func() // ends what settle began for the traffic
}

// Serve takes a conductor's calls until ctx ends or the conductor dismisses it.
// Nodes, if it is given any, keep their files in dir and end with it.
func Serve(ctx context.Context, listener net.Listener, secure *tls.Config, dir machine.Dir) error {
	host, err := machine.Open(dir)
	if err != nil {
		return err
	}
	defer host.Close()
	// A swarm makes much garbage and usually keeps little, and it shares its cores with the
	// nodes. The largest must fit a machine of 4 GiB.
	debug.SetGCPercent(300)
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), 2700<<20))
	ctx, dismiss := context.WithCancel(ctx)
	defer dismiss()
	p, mux := &part{life: ctx, started: time.Now()}, http.NewServeMux()
	task.Handle(mux, host.Do)
	Dismiss.Handle(mux, func(context.Context, Nothing) (Nothing, error) {
		time.AfterFunc(100*time.Millisecond, dismiss) // after the answer
		return Nothing{}, nil
	})
	p.register(mux)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() }) // Serve reports what matters
	if err := server.Serve(tls.NewListener(listener, secure)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// onSwarm serves a call that needs a mustered swarm.
func onSwarm[Req, Resp any](p *part, mux *http.ServeMux, m rpc.Method[Req, Resp], serve func(context.Context, Req) (Resp, error)) {
	m.Handle(mux, func(ctx context.Context, req Req) (resp Resp, err error) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.swarm == nil {
			return resp, errors.New("this part is not a swarm, or has restarted")
		}
		return serve(ctx, req)
	})
}

func (p *part) register(mux *http.ServeMux) {
	Uptime.Handle(mux, func(context.Context, Nothing) (time.Duration, error) { return time.Since(p.started), nil })
	Gather.Handle(mux, func(_ context.Context, m Muster) (_ Nothing, err error) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.swarm != nil {
			return Nothing{}, errors.New("this part has been in a drill already; start it afresh")
		}
		p.clock.Zero = p.started.Add(m.Zero)
		p.clock.SetAdvanced(m.Advanced)
		if p.swarm, err = fleet.NewSwarm(m.World, m.Share, &p.clock); err == nil && !m.AfterStorm {
			err = p.swarm.Deploy(p.life)
		}
		return Nothing{}, err
	})
	onSwarm(p, mux, Live, func(ctx context.Context, t Turn) (Nothing, error) {
		p.clock.SetAdvanced(t.Advanced)
		p.living.Store(p.swarm)
		return Nothing{}, p.swarm.Step(ctx, t.Step)
	})
	Saved.Handle(mux, func(context.Context, Nothing) (int64, error) {
		if swarm := p.living.Load(); swarm != nil {
			return swarm.Saved(), nil
		}
		return 0, nil
	})
	onSwarm(p, mux, StartTraffic, func(_ context.Context, r fleet.Rates) (_ Nothing, err error) {
		if p.traffic, err = p.swarm.StartTraffic(p.life, r); err == nil {
			p.unsettle = settle(r)
		}
		return Nothing{}, err
	})
	onSwarm(p, mux, ResetTraffic, func(context.Context, Nothing) (Nothing, error) {
		if p.traffic != nil {
			p.traffic.Reset()
		}
		return Nothing{}, nil
	})
	onSwarm(p, mux, StopTraffic, func(context.Context, Nothing) (fleet.Service, error) {
		if p.traffic == nil {
			return fleet.Service{}, errors.New("no traffic is running")
		}
		defer func() { p.traffic = nil }()
		defer p.unsettle()
		return p.traffic.Stop()
	})
	onSwarm(p, mux, Burst, func(ctx context.Context, n int) (time.Duration, error) { return p.swarm.Burst(ctx, n) })
	onSwarm(p, mux, Told, func(context.Context, Nothing) (check.Tally, error) { return p.swarm.Told(), nil })
	Audit.Handle(mux, func(ctx context.Context, a fleet.Assignment) (*check.Findings, error) { return a.Audit(ctx) })
}
