package host

import (
	"fmt"
	"runtime/debug"
	"time"
)

// UnlessStuck does work that may wait for the disk, which nothing can interrupt. Once giveUp returns an error, the work is left to itself.
func UnlessStuck[T any](giveUp func() error, work func() (T, error)) (none T, _ error) {
	type outcome struct {
		value    T
		err      error
		panicked string
	}
	done := make(chan outcome, 1)
	Go(func() {
		var o outcome
		defer func() {
			if cause := recover(); cause != nil {
				o.panicked = fmt.Sprintf("%v\n%s", cause, debug.Stack())
			}
			done <- o
		}()
		o.value, o.err = work()
	})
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
