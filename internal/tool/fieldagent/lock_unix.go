//go:build unix

package fieldagent

import (
	"os"

	"golang.org/x/sys/unix"
)

// releaseLock ends the lock of a bbolt that panicked while opening. Closing the file would not, since it is still mapped.
func releaseLock(file *os.File) { _ = unix.Flock(int(file.Fd()), unix.LOCK_UN) }
