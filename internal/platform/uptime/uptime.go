// Package uptime reads the machine's steady clock in a way that separate
// processes agree on, for as long as the machine stays up.
package uptime

import (
	"crypto/rand"
	"sync"
	"time"

	"example.org/entente/internal/platform/host"
)

// A Reading is how long a clock has run. Readings with one Boot are comparable.
type Reading struct {
	Boot    string
	Elapsed time.Duration
}

// Now reads the clock. Where the system does not name its boots, each process is one.
func Now() Reading {
	if r, ok := system(); ok {
		return r
	}
	boot, clock := process()
	return Reading{boot, clock.Mono()}
}

var process = sync.OnceValues(func() (string, host.Clock) { return rand.Text()[:12], host.SystemClock() })

// Clock returns the clock by which a store keeps its network's time.
func Clock() host.Clock { return clock{host.SystemClock(), Now()} }

// Rooted is a host.Clock that follows a counter which outlives the process.
type Rooted interface {
	// Zero returns what that counter read when Mono read zero.
	Zero() Reading
}

type clock struct {
	host.Clock
	start Reading
}

func (c clock) Mono() time.Duration { return Now().Elapsed - c.start.Elapsed }
func (c clock) Zero() Reading       { return c.start }
