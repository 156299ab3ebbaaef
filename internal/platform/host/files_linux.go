package host

import (
	"math"
	"syscall"
)

// OpenFiles returns how many files and sockets this process may have open.
func OpenFiles() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for a resource that does not exist
	return int(min(limit.Cur, math.MaxInt32))
}
