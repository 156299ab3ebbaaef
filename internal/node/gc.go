package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// gcPercent returns the GOGC for a live heap of this size. A store's large heap
// is nearly free of pointers, so collecting it often costs little, and it gets
// 15% of room. A small heap gets more, up to a fixed amount, or a busy store
// would collect without a break.
func gcPercent(live uint64) int {
	const least, most = 4 << 20, 448 << 20
	live = max(live, least)
	return int(max(15, 100*min(8*live, most)/live))
}

// paceCollector applies gcPercent after each collection, unless the operator has set GOGC.
func paceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" || ctx.Err() != nil {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	live, stacks := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	debug.SetGCPercent(gcPercent(live))
	// The limit leaves room for all of that. It is there because the runtime gives
	// the gaps in its heap back to the system only when it nears one.
	if os.Getenv("GOMEMLIMIT") == "" {
		const overhead = 192 << 20
		debug.SetMemoryLimit(int64(live + max(live/4, 448<<20) + stacks + overhead))
	}
	// The next collection finds this garbage. It holds a pointer so that it is allocated alone.
	runtime.AddCleanup(new(*byte), paceCollector, ctx)
}
