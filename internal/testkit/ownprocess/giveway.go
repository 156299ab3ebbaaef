package ownprocess

import (
	"os"
	"strconv"
	"syscall"
)

// GiveWay lowers the priority of this process, and of those that it starts. It is for the TestMain of
// a package whose tests fill every core and keep no real deadline, while other packages' tests do.
func GiveWay() {
	const nice = 19                                        // at 10, two hundred such threads still take half of a large machine
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, 0, nice) // fails only if it is lower already
	// On Linux each thread has a priority of its own.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, nice) // it may have ended
		}
	}
}
