package schedlag

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
)

// crowds has a bit for each of Watch's latest looks, which is set if goroutines were queuing for the threads.
var crowds atomic.Uint32

// Crowded reports whether the process has lately had more work at hand than its threads could run, whoever is to blame.
// How fast a transfer goes then says nothing of its link. It is false unless Watch is running.
func Crowded() bool {
	// One look may meet a burst. Three of the last ten span a few hundred milliseconds at least.
	const looks, least = 10, 3
	n := 0
	for seen := crowds.Load() & (1<<looks - 1); seen != 0; seen &= seen - 1 {
		n++
	}
	return n >= least
}

func lookForCrowd() {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	noteCrowd(sample[0].Value.Uint64() > uint64(runtime.GOMAXPROCS(0)))
	noteQueue(sample[0].Value.Uint64() / uint64(runtime.GOMAXPROCS(0)))
}

func noteCrowd(crowded bool) {
	seen := crowds.Load() << 1
	if crowded {
		seen |= 1
	}
	crowds.Store(seen)
}
