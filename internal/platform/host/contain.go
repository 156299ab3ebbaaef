package host

import (
	"errors"
	"log/slog"
	"runtime/debug"
)

// ErrPanicked means that some work met a fault of the program.
var ErrPanicked = errors.New("the program has a fault, whose details are in the node's log")

// Contain does some work, and returns its panic as an error. What made one replica panic would meet the next one too,
// so a panic that ended the process could take a network's majority. The caller must drop whatever the work left half done.
func Contain(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("panic", "cause", cause, "stack", string(debug.Stack()))
			err = ErrPanicked
		}
	}()
	return work()
}

// Contained returns work for a goroutine of a group, whose panic is then the group's error.
func Contained(work func() error) func() error { return func() error { return Contain(work) } }
