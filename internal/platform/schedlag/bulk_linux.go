package schedlag

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// Bulk tells the kernel that this goroutine is at work for which nobody waits, until it calls done. Its share of the processor
// is unchanged. But it takes no core from another thread when it wakes, and from Linux 6.12 on, one that wakes may take its
// core at once, since that has the shorter slice. It does nothing unless Watch is running.
// See journal/calls-ahead-of-bulk-work.md.
func Bulk() (done func()) {
	const longer = 3
	if watching.Load() == 0 {
		return func() {}
	}
	runtime.LockOSThread()
	usual, err := unix.SchedGetAttr(0, 0)
	if err != nil || usual.Policy != unix.SCHED_NORMAL {
		return runtime.UnlockOSThread
	}
	bulk := *usual
	bulk.Policy, bulk.Runtime = unix.SCHED_BATCH, longer*usual.Runtime
	_ = unix.SchedSetAttr(0, &bulk, 0) // the work is done as well without
	return func() {
		_ = unix.SchedSetAttr(0, usual, 0)
		runtime.UnlockOSThread()
	}
}
