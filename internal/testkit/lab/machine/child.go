package machine

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// A Child is another process of this same program. It never outlives this one:
// its standard input is a pipe, whose end tells it to exit.
type Child struct {
	Input io.Writer

	process *os.Process
	exited  chan struct{}
	err     error
}

// Spawn runs this program with args, and appends what it prints to the file log.
// It uses at most so many cores, unless that is 0 or GOMAXPROCS says otherwise.
func Spawn(log string, cores int, args ...string) (*Child, error) {
	program, err := self()
	if err != nil {
		return nil, fmt.Errorf("find this program: %w", err)
	}
	out, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer out.Close()
	cmd := exec.Command(program, args...)
	cmd.Args[0] = os.Args[0]
	if cores > 0 && os.Getenv("GOMAXPROCS") == "" {
		cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", min(cores, runtime.GOMAXPROCS(0))))
	}
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = out, out, childAttributes()
	c := &Child{exited: make(chan struct{})}
	if c.Input, err = cmd.StdinPipe(); err != nil {
		return nil, err
	}
	started := make(chan error)
	go func() {
		// The kernel's parent-death signal follows the thread that forked.
		runtime.LockOSThread()
		shortenSlices()
		err := cmd.Start()
		if started <- err; err == nil {
			c.err = cmd.Wait()
			close(c.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %v: %w", args, err)
	}
	c.process = cmd.Process
	return c, nil
}

// Running reports whether the child has started and not yet exited.
func (c *Child) Running() bool {
	if c == nil {
		return false
	}
	select {
	case <-c.exited:
		return false
	default:
		return true
	}
}

// Kill ends the child as a crash would, and waits until it is gone.
func (c *Child) Kill() {
	if c != nil {
		_ = c.process.Kill() // fails only if it has exited
		<-c.exited
	}
}

// stop asks the child to exit, and kills it if it has not after some seconds.
func (c *Child) stop() {
	if c.Running() {
		_ = c.process.Signal(syscall.SIGTERM) // Kill covers a failure
		_ = c.process.Signal(syscall.SIGCONT)
		select {
		case <-c.exited:
		case <-time.After(3 * time.Second):
			c.Kill()
		}
	}
}

// Parent is what a Child reads its Input from. It waits in the runtime's poller, as a socket does. A read that
// blocks in the kernel, and begins just as the runtime stops the world, can keep it stopped for a minute.
func Parent() io.Reader {
	_ = syscall.SetNonblock(syscall.Stdin, true) // if it is closed, the read says so
	return os.NewFile(uintptr(syscall.Stdin), "the parent's pipe")
}
