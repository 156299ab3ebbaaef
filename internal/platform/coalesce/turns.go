package coalesce

import (
	"runtime"
	"time"
)

// Turns are one for each core, which rests twice as long as it has worked, up to a limit. With nil, nobody waits.
type Turns chan struct{}

// NewTurns returns those of this process's cores.
func NewTurns() Turns { return make(Turns, min(runtime.GOMAXPROCS(0), runtime.NumCPU())) }

// Take waits for a turn. Its holder must not wait for another, or for a call.
func (t Turns) Take() (done func()) {
	// A longer turn has mostly mapped what a merge brought, which the partition's own judging is then spared.
	const longestRest = time.Second / 2
	if t == nil {
		return func() {}
	}
	t <- struct{}{}
	start := time.Now()
	return func() { time.AfterFunc(min(2*time.Since(start), longestRest), func() { <-t }) }
}
