package budget

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"example.org/entente/internal/base/freelist"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

// gcPercent returns the GOGC for a live heap of this size. A store's large heap
// is nearly free of pointers, so collecting it often costs little, and it gets
// 15% of room. A small heap gets more, up to a fixed amount, or a busy store
// would collect without a break.
func gcPercent(live int64) int {
	const least, most = 4 << 20, 448 << 20
	live = max(live, least)
	return int(max(15, 100*min(8*live, most)/live))
}

// Start paces the process's collector until ctx ends. GOGC and GOMEMLIMIT, where the operator has set them, stand.
func (b *Budget) Start(ctx context.Context) {
	if b.pace(ctx); os.Getenv("GOGC") == "" {
		go collectEarly(ctx)
		go releaseWhenIdle(ctx, idleAfter)
	}
	go b.regain(ctx)
	go watchNames(ctx)
}

// watchNames says that names are streaming, for a while after each time that they have overflowed.
func watchNames(ctx context.Context) {
	const lasts = 30 * time.Second
	var last time.Time
	for seen := int64(0); host.Sleep(ctx, time.Second); {
		if now := record.Overflows(); now != seen {
			seen, last = now, time.Now()
		}
		record.SetStreaming(time.Since(last) < lasts)
	}
}

// regain looks for room while work is refused. A store then makes no garbage and no names, so nothing else would collect or sweep.
// A sweep holds up every read that needs a name, so it rests longer after each that has not helped.
func (b *Budget) regain(ctx context.Context) {
	const longestRest = 30 // seconds
	for rest, rested := 1, 0; host.Sleep(ctx, time.Second); {
		if b.Room() == nil {
			rest, rested = 1, 0
		} else if rested++; rested > rest && record.SweepAll(b.share(sweepMark)/8) {
			rest, rested = min(2*rest, longestRest), 0
		} else {
			runtime.GC()
		}
	}
}

// A collection begins when the heap has used this many hundredths of the room that the runtime gives it.
const earlyMark = 60

// collectEarly begins each collection while there is room left. The runtime would leave only as much as
// the last few seconds needed. When a merge then begins, every call that allocates waits until marking ends.
func collectEarly(ctx context.Context) {
	const fastest = 2 // bytes allocated in a nanosecond
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	var cycle, began int64
	for wait := time.Duration(0); host.Sleep(ctx, wait); {
		metrics.Read(samples)
		read := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
		if read(0) != cycle {
			cycle, began = read(0), read(1)
		}
		left := (read(3)-read(2))/100*earlyMark - (read(1) - began)
		if wait = max(time.Duration(left/fastest), 10*time.Millisecond); left <= 0 && read(3) > read(2) {
			runtime.GC()
		}
	}
}

// NoteUsed says how many bytes are in use. A budget that has been started finds that out for itself.
func (b *Budget) NoteUsed(bytes int64) {
	b.used.Store(bytes)
	b.reserved.changed.Raise()
}

// pace runs after each collection.
func (b *Budget) pace(ctx context.Context) {
	if ctx.Err() != nil {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	live, stacks := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
	b.NoteUsed(live + stacks)
	// Names are a cache, and give way to all else before any work is refused.
	record.SweepPast(max(min(b.share(sweepMark), b.share(scratchMark)-(live+stacks-record.Taken())), b.share(sweepMark)/4), b.share(sweepMark)/8)
	if live+stacks > b.share(scratchMark) {
		freelist.Shed()
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent(live) * 100 / earlyMark)
	}
	// Even far below the budget there is a limit, with room for all of that, because the
	// runtime gives the gaps in its heap back to the system only when it nears one.
	if os.Getenv("GOMEMLIMIT") == "" {
		const overhead = 192 << 20
		debug.SetMemoryLimit(min(live+max(live/4, 448<<20)*100/earlyMark+stacks+overhead, b.share(heapMark)))
	}
	// The next collection finds this garbage. It holds a pointer so that it is allocated alone.
	runtime.AddCleanup(new(*byte), b.pace, ctx)
}
