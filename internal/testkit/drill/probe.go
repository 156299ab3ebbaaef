package drill

import (
	"context"
	"fmt"
	"sync"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/drill/fleet"
)

// probes time how long a new report on an ordinary thing takes, from being made
// in one network to being read in the next.
type probes struct {
	writers []*fleet.Live
	readers []*client.Client
	abandon context.CancelFunc
	given   context.Context // ends once abandoned

	mu   sync.Mutex
	took fleet.Latencies
	told check.Tally
	err  error
}

func (d *drill) newProbes(ctx context.Context, round int) (*probes, error) {
	p := &probes{told: check.Tally{}}
	p.given, p.abandon = context.WithCancel(ctx)
	// Only networks that are linked throughout take part.
	var probed []int
	for i, n := range d.world.Networks[:len(d.world.Networks)-d.Late] {
		if !d.doomed(n.Name) {
			probed = append(probed, i)
		}
	}
	for at, i := range probed {
		lives, err := fleet.NewLive(ctx, &d.world, i, &d.clock, fmt.Sprint("probe.", round), 1)
		if err != nil {
			return nil, err
		}
		reader, err := client.New(d.world.Networks[probed[(at+1)%len(probed)]].Access)
		if err != nil {
			return nil, err
		}
		p.writers, p.readers = append(p.writers, lives[0]), append(p.readers, reader)
	}
	return p, nil
}

// run starts probes until during ends, and waits for them all to cross.
func (p *probes) run(during context.Context) {
	var all sync.WaitGroup
	const atOnce = 2 // networks, in turn
	for n := 0; n == 0 || host.Sleep(during, 200*time.Millisecond); n++ {
		for turn := range min(atOnce, len(p.writers)) {
			i := (n*atOnce + turn) % len(p.writers)
			writer := p.writers[i]
			batch := writer.Observe(client.Observation{
				Thing: fmt.Sprintf("road/probe-%s-%d", writer.Network, n), Attribute: "status", Value: client.Text("open"),
			})
			all.Go(func() {
				start := time.Now()
				err := within(p.given, func(ctx context.Context) error { return cross(ctx, writer, p.readers[i], batch) })
				p.mu.Lock()
				defer p.mu.Unlock()
				p.took.Add(time.Since(start).Microseconds())
				if writer.Count(batch, p.told); err != nil {
					p.err = err
				}
			})
		}
	}
	all.Wait()
	p.abandon()
}

func cross(ctx context.Context, writer *fleet.Live, reader *client.Client, batch *client.Batch) error {
	start, o := time.Now(), batch.Observations[0]
	if _, err := writer.Send(ctx, batch); err != nil {
		return err
	}
	// The longer it has taken, the less often it is asked after.
	for host.Sleep(ctx, max(25*time.Millisecond, time.Since(start)/12)) {
		if _, err := reader.Fact(ctx, o.Thing, o.Attribute); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%s did not cross: %w", o.Thing, ctx.Err())
}
