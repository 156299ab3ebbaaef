package writer

import (
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/platform/host"
)

// spreadIfSlow works on each number below n. As a rule that takes microseconds. But where the logs must be searched it takes
// milliseconds, and all the uploads that a store has let in may be waiting for it, so it then uses more cores.
func spreadIfSlow(n int, work func(int)) error {
	const quick, mostCores = 10 * time.Millisecond, 8
	i := 0
	for began := time.Now(); i < n && time.Since(began) < quick; i++ {
		work(i)
	}
	var g errgroup.Group
	g.SetLimit(min(runtime.GOMAXPROCS(0), mostCores))
	for rest := range n - i {
		g.Go(host.Contained(func() error { work(i + rest); return nil }))
	}
	return g.Wait()
}
