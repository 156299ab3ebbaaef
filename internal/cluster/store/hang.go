package store

import (
	"fmt"
	"runtime/debug"
	"time"

	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
)

var alarmDiskHangs = alarm.Declare("disk_hangs", alarm.Page)

// failing reports whether the disk has hung, or has just refused a write.
func (s *Store) failing() bool { return s.ledger.Failing() || s.Disk.Hung() }

func (s *Store) hangAlarms() map[string]string {
	if s.Disk.Hung() {
		return map[string]string{"disk": fmt.Sprintf("The disk of %s does not answer, so its peers do its work. Check the disk, or stop the store.", s.name)}
	}
	return nil
}

// unlessStuck does work that may wait for the disk, which nothing can interrupt. Once giveUp returns an error, the work is left to itself.
func unlessStuck[T any](giveUp func() error, work func() (T, error)) (none T, _ error) {
	type outcome struct {
		value    T
		err      error
		panicked string
	}
	done := make(chan outcome, 1)
	go func() {
		host.GrowStack()
		var o outcome
		defer func() {
			if cause := recover(); cause != nil {
				o.panicked = fmt.Sprintf("%v\n%s", cause, debug.Stack())
			}
			done <- o
		}()
		o.value, o.err = work()
	}()
	for looks := time.Tick(100 * time.Millisecond); ; {
		select {
		case o := <-done:
			if o.panicked != "" {
				panic(o.panicked) // in the caller, whose server fails only that call
			}
			return o.value, o.err
		case <-looks:
			if err := giveUp(); err != nil {
				return none, err
			}
		}
	}
}
