package budget

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheLowestThrottleAboveAProcessCounts(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup": {Data: []byte("0::/system.slice/entente.service\n")},
		"sys/fs/cgroup/system.slice/entente.service/memory.high": {Data: []byte("max\n")},
		"sys/fs/cgroup/user.slice/memory.high":                   {Data: []byte("1024\n")},
	}
	if got := throttledAbove(root); got != math.MaxUint64 {
		t.Errorf("with no throttle, got %d", got)
	}
	root["sys/fs/cgroup/system.slice/memory.high"] = &fstest.MapFile{Data: []byte("536870912\n")}
	if got := throttledAbove(root); got != 512<<20 {
		t.Errorf("under a throttled slice, got %d", got)
	}
}
