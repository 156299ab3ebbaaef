package node

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// useHugePages asks the kernel to back the first gigabytes of the heap with huge
// pages. A store looks things up all over its heap, so it spends much of its time
// on page faults and TLB misses, and most kernels give huge pages only on request.
//
// Go has no way to ask. But it never unmaps its heap, so advice on address space
// that was once allocated still holds when the space is used again. None of it
// is touched here, so none of it takes memory yet.
func useHugePages() {
	const step, most = 256 << 20, 4 << 30
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return
	}
	var spans [][]byte
	for size := uint64(step); size <= min(most, uint64(machine.Totalram)*uint64(machine.Unit)/2); size += step { //nolint:unconvert // its type differs by architecture
		span := make([]byte, step)
		if spans = append(spans, span); unix.Madvise(span, unix.MADV_HUGEPAGE) != nil {
			break
		}
	}
	runtime.KeepAlive(spans)
	runtime.GC()
}
