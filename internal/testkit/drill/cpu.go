package drill

import (
	"context"
	"time"

	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/machine"
)

// A cpuWatch sums the processor time that the kernel has charged to the stores while it ran. No store may restart meanwhile.
type cpuWatch struct {
	began machine.Meter
	total time.Duration
}

func (w *cpuWatch) start(ctx context.Context, l *lab.Lab) { w.began, _, _ = l.Measure(ctx) }

// stop returns the sum so far.
func (w *cpuWatch) stop(ctx context.Context, l *lab.Lab) time.Duration {
	now, _, _ := l.Measure(ctx)
	for _, n := range l.Select("", lab.Store) {
		w.total += max(0, now.Nodes[n.Name].CPU-w.began.Nodes[n.Name].CPU)
	}
	return w.total
}
