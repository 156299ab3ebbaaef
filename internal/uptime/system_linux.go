package uptime

import (
	"crypto/sha256"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// bootID is hashed because it ends up in reports, which other networks read.
var bootID = sync.OnceValues(func() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return fmt.Sprintf("%.6x", sha256.Sum256(id)), err
})

// system reads CLOCK_BOOTTIME, which never steps and keeps counting through a suspend.
func system() (Reading, bool) {
	var now unix.Timespec
	boot, err := bootID()
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) != nil {
		return Reading{}, false
	}
	return Reading{boot, time.Duration(now.Nano())}, true
}
