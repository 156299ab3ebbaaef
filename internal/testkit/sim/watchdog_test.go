package sim

import (
	"fmt"
	"os"
	"runtime/pprof"
	"syscall"
	"time"
)

// watchdog ends the process if its story is stuck. Simulated time stands still while a goroutine spins, which takes processor
// time, or waits for a mutex, which takes none. A story that a busy machine merely slows does neither.
func watchdog(seed uint64) (timer *time.Timer) {
	const patience, idle = 5 * time.Minute, 200 * time.Millisecond
	began := processorTime()
	last := began
	timer = time.AfterFunc(patience, func() {
		if now := processorTime(); now-began < patience && now-last > idle {
			last = now
			timer.Reset(time.Minute)
			return
		}
		_ = pprof.Lookup("goroutine").WriteTo(os.Stderr, 1)
		panic(fmt.Sprintf("seed %d is stuck", seed))
	})
	return timer
}

func processorTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // it fails only for a wrong argument
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
