// Package uptime reads the machine's steady clock in a way that separate
// processes agree on, for as long as the machine stays up.
package uptime

import (
	"crypto/rand"
	"sync"
	"time"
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
	boot, start := process()
	return Reading{boot, time.Since(start)}
}

var process = sync.OnceValues(func() (string, time.Time) { return rand.Text()[:12], time.Now() })
