package host

import "sync"

// GrowStack gives a new goroutine, in one step, the stack that a call to another
// node will need. Each later doubling would have to walk every frame by then on
// it, and for short goroutines that was a twentieth of a busy store's work.
//
//go:noinline
func GrowStack() {
	var room [12 << 10]byte
	keep(room[:])
}

//go:noinline
func keep([]byte) {}

// idle are the goroutines that wait for Go, the last to have worked on top.
var idle struct {
	sync.Mutex
	kept    bool
	workers []chan func()
}

// KeepGoroutines has Go use its goroutines again, with their grown stacks. It is for a
// process that is one node: under simulated time, no goroutine may outlive its test.
func KeepGoroutines() {
	idle.Lock()
	defer idle.Unlock()
	idle.kept = true
}

// Go is the go statement, for brief work that needs a deep stack.
func Go(work func()) {
	idle.Lock()
	last := len(idle.workers) - 1
	if last < 0 {
		idle.Unlock()
		go workOn(work)
		return
	}
	next := idle.workers[last]
	idle.workers = idle.workers[:last]
	idle.Unlock()
	next <- work
}

func workOn(work func()) {
	GrowStack()
	work()
	for next := make(chan func(), 1); rest(next); {
		(<-next)()
	}
}

func rest(worker chan func()) bool {
	const most = 128
	idle.Lock()
	defer idle.Unlock()
	wanted := idle.kept && len(idle.workers) < most
	if wanted {
		idle.workers = append(idle.workers, worker)
	}
	return wanted
}
