//go:build unix

package main

import (
	"os"
	"os/signal"
	"syscall"
	"time"

	"example.org/entente/internal/tool/fieldagent"
)

// suspendBetween makes Ctrl-Z wait for the transaction in hand, which other processes on the folder would wait for too.
func suspendBetween(agent *fieldagent.Agent) (stop func()) {
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGTSTP)
	go func() {
		for range asked {
			agent.Between(func() {
				_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP) // a process may always signal itself
				time.Sleep(50 * time.Millisecond)              // another thread may be the one that takes it
			})
		}
	}()
	return func() { signal.Stop(asked); close(asked) }
}
