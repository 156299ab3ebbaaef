package budget

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"
)

// throttledAbove returns the lowest memory.high of the process's cgroup and those above it, which systemd's MemoryHigh= sets.
// The kernel all but stops a process that goes past it. Package memlimit reads only memory.max.
func throttledAbove(root fs.FS) uint64 {
	lowest := uint64(math.MaxUint64)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // other systems have none
	for line := range strings.Lines(string(groups)) {
		group, unified := strings.CutPrefix(strings.TrimSpace(line), "0::")
		const mount = "sys/fs/cgroup"
		for dir := path.Join(mount, group); unified && strings.HasPrefix(dir, mount); dir = path.Dir(dir) {
			text, _ := fs.ReadFile(root, dir+"/memory.high") // absent, like "max", is no limit
			if high, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
				lowest = min(lowest, high)
			}
		}
	}
	return lowest
}
