package budget

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"example.org/entente/internal/base/freelist"
	"example.org/entente/internal/platform/host"
)

// idleAfter is how long a process must make little garbage to count as idle.
const idleAfter = 15 * time.Second

// releaseWhenIdle gives the collector's room back to the system while nothing needs it. That is several times a small live heap.
func releaseWhenIdle(ctx context.Context, after time.Duration) {
	const little, worthReleasing = 128 << 20, 64 << 20
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	look := func() (allocated, held int64) {
		metrics.Read(samples)
		return int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64() - samples[2].Value.Uint64())
	}
	for before, least := int64(0), int64(0); host.Sleep(ctx, after); {
		allocated, held := look()
		if allocated-before < little && held-least > max(worthReleasing, least/4) {
			freelist.Shed()
			debug.FreeOSMemory()
			allocated, held = look()
			least = held
		}
		before, least = allocated, min(least, held)
	}
}
