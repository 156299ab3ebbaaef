package machine

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.org/entente/internal/platform/host"
)

// A process is a node through all its lives.
type process struct {
	machine *Machine
	network string
	name    string
	store   bool
	slot    int
	address string

	mu         sync.Mutex
	child      *Child // nil once killed
	paused     bool
	thaw       context.CancelFunc // set while frozen
	conditions conditions
	retired    bool
}

func (p *process) do(ctx context.Context, t Task) error {
	if t.Verb == Start {
		return p.start(ctx)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch t.Verb {
	case Kill:
		p.child.Kill()
		p.child = nil
		p.resume()
	case Pause:
		return p.pause()
	case Resume:
		p.resume()
	case Freeze:
		return p.freeze(t.Duration)
	case Skew:
		p.machine.clocks.Skew(p.slot, t.Duration)
	case Drift:
		p.machine.clocks.Drift(p.slot, t.Number)
	case Isolate:
		p.conditions.Unreachable = t.Addresses
		p.tell()
	case Fill:
		p.conditions.DiskFull = t.Number != 0
		p.tell()
	case Profile:
		p.conditions.Profile = t.Label
		p.tell()
	default:
		if p.child.Running() && (t.Verb != Snapshot || !p.paused) {
			return errors.New("the node is running; kill it first")
		}
		return alterDisk(p.machine.dir, t)
	}
	return nil
}

// tell passes the conditions on. A node that is not running hears them when it starts.
func (p *process) tell() {
	if p.child != nil {
		_ = json.NewEncoder(p.child.Input).Encode(p.conditions)
	}
}

func (p *process) start(ctx context.Context) error {
	child, err := p.spawn()
	if err != nil {
		return err
	}
	for child.Running() {
		if listening(p.address) {
			return nil
		} else if !host.Sleep(ctx, 10*time.Millisecond) {
			return ctx.Err()
		}
	}
	return fmt.Errorf("it exited (%w) and said: %s", child.err, p.lastWords())
}

func listening(address string) bool {
	c, err := net.DialTimeout("tcp", address, time.Second)
	if err == nil {
		c.Close()
	}
	return err == nil
}

func (p *process) spawn() (child *Child, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.retired {
		return nil, errors.New("the lab is stopping")
	} else if p.child.Running() {
		return p.child, nil
	} else if listening(p.address) {
		return nil, fmt.Errorf("another program listens on %s", p.address)
	}
	p.resume()
	dir := p.machine.dir
	if err := os.MkdirAll(dir.Data(p.name), 0o700); err != nil {
		return nil, err
	}
	p.child, err = Spawn(dir.Log(p.name), p.cores(), nodeArgs(dir, p.network, p.name, p.slot)...)
	p.tell()
	return p.child, err
}

// cores is a node's share of the machine. Processes that each
// take every core for theirs spend much of it spinning and collecting garbage.
func (p *process) cores() int {
	all := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") != "" {
		return all // it inherits that
	} else if !p.store {
		return min(max(all/16, 1), 2)
	}
	stores := int(p.machine.stores.Load())
	return (all + stores - 1) / stores
}

func (p *process) pause() error {
	if !p.child.Running() {
		return errors.New("the node is not running")
	}
	if !p.paused {
		if err := p.child.process.Signal(syscall.SIGSTOP); err != nil {
			return err
		}
		awaitPause(p.child.process.Pid)
		p.paused = true
	}
	return nil
}

func (p *process) resume() {
	if p.thaw != nil {
		p.thaw()
		p.thaw = nil
		p.machine.clocks.Freeze(p.slot, false)
	}
	if p.paused = false; p.child != nil {
		_ = p.child.process.Signal(syscall.SIGCONT) // fails only if it has exited
	}
}

// freeze lasts d of the lab's time, so an advance shortens it.
func (p *process) freeze(d time.Duration) error {
	if err := p.pause(); err != nil {
		return err
	}
	if p.thaw != nil {
		p.thaw()
	}
	clocks := p.machine.clocks
	clocks.Freeze(p.slot, true)
	var frozen context.Context
	frozen, p.thaw = context.WithCancel(context.Background())
	end := time.Now().Add(clocks.Advanced() + d)
	go func() {
		for frozen.Err() == nil {
			advanced := p.machine.advanced.Wait()
			select {
			case <-advanced:
			case <-frozen.Done():
			case <-time.After(time.Until(end) - clocks.Advanced()):
				p.mu.Lock()
				if frozen.Err() == nil {
					p.resume()
				}
				p.mu.Unlock()
			}
		}
	}()
	return nil
}

func (p *process) retire() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.resume()
	p.child.stop()
	p.child, p.retired = nil, true
}

func (p *process) usage() Usage {
	p.mu.Lock()
	child, paused := p.child, p.paused
	p.mu.Unlock()
	u := Usage{State: Stopped}
	if child.Running() {
		if u = usageOf(child.process.Pid); paused {
			u.State = Paused
		} else {
			u.State = Running
		}
	} else if child != nil {
		u.State, u.LastWords = Crashed, fmt.Sprintf("%s\n(%v)", p.lastWords(), cmp.Or(child.err, errors.New("exit status 0")))
	}
	u.Cores = p.cores()
	return u
}

// lastWords returns the part of the log most likely to say why the node exited.
func (p *process) lastWords() string {
	const searched, shown = 4 << 20, 1500
	f, err := os.Open(p.machine.dir.Log(p.name))
	if err != nil {
		return err.Error()
	}
	defer f.Close()
	_, _ = f.Seek(-searched, io.SeekEnd) // a shorter log is read from its start
	b, _ := io.ReadAll(f)                // whatever was read is worth showing
	text := string(b)
	from := max(strings.LastIndex(text, "\npanic: "), strings.LastIndex(text, "\nfatal error: "))
	if from < 0 {
		from = max(0, len(text)-shown)
	}
	return strings.TrimSpace(text[from:min(len(text), from+shown)])
}
