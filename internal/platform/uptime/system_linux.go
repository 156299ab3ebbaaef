package uptime

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// bootID is hashed because it ends up in reports, which other networks read. The prefix
// names the clock, so that readings of another clock are never compared with these.
var bootID = sync.OnceValues(func() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return fmt.Sprintf("%.6x", sha256.Sum256(append([]byte("raw "), id...))), err
})

var kernel = counter{read: unix.ClockGettime}

func system() (Reading, bool) {
	boot, err := bootID()
	elapsed, clockErr := kernel.elapsed()
	return Reading{boot, elapsed}, err == nil && clockErr == nil
}

// A counter adds the time spent in suspend to CLOCK_MONOTONIC_RAW. That is the only clock
// that a time daemon cannot slew, as chrony may by 8%, but it stands still in a suspend.
type counter struct {
	read func(clock int32, into *unix.Timespec) error

	mu        sync.Mutex
	suspended int64
}

func (c *counter) elapsed() (time.Duration, error) {
	var boot, awake, raw unix.Timespec
	// The first two are slewed alike, and differ by the time in suspend. Read in this
	// order they never overstate it, so the greatest difference so far is the best.
	err := errors.Join(c.read(unix.CLOCK_BOOTTIME, &boot), c.read(unix.CLOCK_MONOTONIC, &awake), c.read(unix.CLOCK_MONOTONIC_RAW, &raw))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.suspended = max(c.suspended, boot.Nano()-awake.Nano())
	return time.Duration(raw.Nano() + c.suspended), err
}
