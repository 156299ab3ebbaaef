package machine

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// self names the running program even if its file has been replaced since.
func self() (string, error) { return "/proc/self/exe", nil }

// childAttributes keeps the terminal's interrupt for the parent, and has the
// kernel kill a child that is too paused to notice that the parent died.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// shortenSlices gives this thread, and the process that it starts, short turns on
// a busy core. With a dozen nodes on one machine a thread is often waiting for its
// turn, and while it waits it holds up its node's locks and collections. The share
// of the processor is unchanged. Linux heeds this from 6.12 on.
func shortenSlices() {
	if attr, err := unix.SchedGetAttr(0, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
		attr.Runtime = uint64(500 * time.Microsecond)
		_ = unix.SchedSetAttr(0, attr, 0) // the node runs as well without
	}
}

// awaitPause returns once every thread of a child has stopped, or it has exited.
func awaitPause(pid int) {
	var info unix.Siginfo
	for errors.Is(unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
		continue
	}
}

// usageOf reads proc_pid_stat(5), proc_pid_status(5) and the scheduler's statistics. A process that is gone has used nothing.
func usageOf(pid int) (u Usage) {
	const tick = time.Second / 100 // USER_HZ
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:])); len(fields) > 12 {
		user, _ := strconv.Atoi(fields[11])
		system, _ := strconv.Atoi(fields[12])
		u.CPU = time.Duration(user+system) * tick
	}
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid))
	for _, thread := range threads {
		var ran, queued time.Duration
		schedule, _ := os.ReadFile(thread + "/schedstat")
		_, _ = fmt.Sscan(string(schedule), &ran, &queued) // some kernels keep none
		u.Queued += queued
		if stat, _ := os.ReadFile(thread + "/stat"); strings.Contains(string(stat), ") D ") {
			u.Blocked++
		}
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	for line := range strings.Lines(string(status)) {
		var kib int64
		if _, err := fmt.Sscanf(line, "VmRSS: %d kB", &kib); err == nil {
			u.Memory = kib << 10
		} else if _, err := fmt.Sscanf(line, "VmHWM: %d kB", &kib); err == nil {
			u.PeakMemory = kib << 10
		}
	}
	return u
}
