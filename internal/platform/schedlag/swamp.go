package schedlag

import (
	"math/bits"
	"sync/atomic"
)

// swamps has a bit for each of Watch's latest looks, which is set if dozens of goroutines were queuing for each thread.
var swamps atomic.Uint32

// Swamped reports whether the process has had such a queue in the last few seconds, as when clients overload it. Go has
// no priorities, so each message from another store then waits behind them all, though no timer is late. It is false unless Watch is running.
func Swamped() bool {
	const least = 3
	return bits.OnesCount32(swamps.Load()) >= least
}

func noteQueue(forEachThread uint64) {
	const long = 32
	seen := swamps.Load() << 1
	if forEachThread >= long {
		seen |= 1
	}
	swamps.Store(seen)
}
