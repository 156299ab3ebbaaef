package budget

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func TestAnIdleProcessGivesItsGarbageBack(t *testing.T) {
	held := func() uint64 {
		samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64() - samples[1].Value.Uint64()
	}
	const size = 256 << 20
	garbage := make([]byte, size)
	runtime.GC() // the runtime would now keep room for twice as much
	full := held()
	runtime.KeepAlive(garbage)
	go releaseWhenIdle(t.Context(), 10*time.Millisecond)
	for deadline := time.Now().Add(time.Minute); held() > full-size/2; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it still holds %d of %d bytes", held(), full)
		}
	}
}
