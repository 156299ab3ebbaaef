package part

import (
	"runtime"

	"example.org/entente/internal/testkit/drill/fleet"
)

// settle suits the runtime to making traffic. Each collection stops every device of
// the swarm at once, which counts as the network's latency, and it takes all the
// threads that it may from stores on the same machine. So both are kept few.
func settle(r fleet.Rates) (undo func()) {
	const writesACore, writesARead = 4000, 3
	ballast := make([]byte, 64<<20)
	threads := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(min(threads, 2+int((r.Writes+writesARead*r.Reads)/writesACore)))
	return func() {
		runtime.GOMAXPROCS(threads)
		runtime.KeepAlive(ballast)
	}
}
