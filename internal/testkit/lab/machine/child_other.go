//go:build !linux

package machine

import (
	"os"
	"syscall"
	"time"
)

func self() (string, error) { return os.Executable() }

// childAttributes gives a child its own process group, which the kernel hangs
// up on if the parent dies while the child is paused.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func shortenSlices() {}

func awaitPause(int) { time.Sleep(50 * time.Millisecond) }

// usageOf reports nothing: memory and processor time are measured only on Linux.
func usageOf(int) Usage { return Usage{} }
