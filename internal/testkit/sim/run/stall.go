package main

// stalls makes a goroutine that holds no mutex sometimes lose simulated time just
// before it takes one, as a real one does to the scheduler or the collector.
// Without them computing takes no time, and nothing can happen between two locks.
// A place that has been passed often lately is less likely, so rare paths get their share.
var stalls = []patch{
	{"runtime/runtime2.go", "\tbubble  *synctestBubble\n", "\tbubble  *synctestBubble\n\tsimHeld int\n"},
	{"runtime/time.go", "// timeSleep puts the current goroutine", `var (
	simPasses [1 << 14]uint32
	simLocks  uint32
)

// SimHold counts the mutexes that the goroutine holds.
func SimHold(n int) { getg().simHeld += n }

// SimLock comes before each lock.
func SimLock() {
	gp := getg()
	if gp.simHeld++; gp.simHeld != 1 || gp.bubble == nil {
		return
	}
	if simLocks++; simLocks%200_000 == 0 {
		clear(simPasses[:])
	}
	var callers [3]uintptr
	fpTracebackPCs(unsafe.Pointer(getfp()), callers[:])
	passes := &simPasses[(callers[0]+31*callers[1]+961*callers[2])%uintptr(len(simPasses))]
	if *passes++; randn(60+4**passes) == 0 {
		longest := [...]uint32{5e6, 5e6, 5e6, 5e6, 5e6, 5e6, 40e6, 40e6, 40e6, 300e6}
		timeSleep(1 + int64(randn(longest[randn(uint32(len(longest)))])))
	}
}

// timeSleep puts the current goroutine`},
	{"sync/pool.go", "func runtime_procPin() int\n", "func runtime_procPin() int\n\nfunc simLock() { runtime.SimLock() }\n\nfunc simHold(n int) { runtime.SimHold(n) }\n"},
	{"sync/mutex.go", "\tm.mu.Lock()\n", "\tsimLock()\n\tm.mu.Lock()\n"},
	{"sync/mutex.go", "\treturn m.mu.TryLock()\n", "\tok := m.mu.TryLock()\n\tif ok {\n\t\tsimHold(1)\n\t}\n\treturn ok\n"},
	{"sync/mutex.go", "\tm.mu.Unlock()\n", "\tm.mu.Unlock()\n\tsimHold(-1)\n"},
	{"sync/rwmutex.go", "func (rw *RWMutex) RLock() {\n", "func (rw *RWMutex) RLock() {\n\tsimLock()\n"},
	{"sync/rwmutex.go", "func (rw *RWMutex) RUnlock() {\n", "func (rw *RWMutex) RUnlock() {\n\tsimHold(-1)\n"},
	// The decoder's lock is a channel from outside the simulation, so it must count as a mutex.
	{"example.org/entente/internal/format/column/entropy.go", "\t\"errors\"\n", "\t\"errors\"\n\t\"sync\"\n"},
	{"example.org/entente/internal/format/column/entropy.go", "\t\tout, err = zstdDecoder.DecodeAll(", "\t\tvar held sync.Mutex\n\t\theld.Lock()\n\t\tdefer held.Unlock()\n\t\tout, err = zstdDecoder.DecodeAll("},
	// A goroutine's record is used again.
	{"runtime/proc.go", "\tgp.bubble = nil\n", "\tgp.bubble, gp.simHeld = nil, 0\n"},
}
