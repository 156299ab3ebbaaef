// Package budget keeps a process within a stated amount of memory. Queues and caches
// take their sizes from it, bulk work waits for room, the collector works harder as
// it nears, and past a mark work that would add to the heap is refused.
package budget

import (
	"fmt"
	"math"
	"os"
	"sync/atomic"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"

	"example.org/entente/internal/platform/rpc"
)

// Variable is the environment variable that stands in for the flag --memory.
const Variable = "ENTENTE_MEMORY"

const (
	least = 256 << 20
	// roomy is the budget from which queues and caches have their full sizes.
	roomy = 2 << 30
	// outsideHeap is what the program's own pages take, which the runtime does not count.
	outsideHeap = 48 << 20
)

// The marks, in hundredths of what the budget leaves to the heap.
const (
	sourceMark  = 25 // the names of one source's boots and witnesses
	originMark  = 40 // those of all of a partner's sources
	sweepMark   = 45 // those of all networks, past which silent ones are freed at once
	scratchMark = 55 // scratch buffers are no longer kept
	refuseMark  = 70 // caches are emptied, and imports and most writes are refused
	workMark    = 85 // with what bulk work has reserved; by itself, long reads are refused
	heapMark    = 95 // with garbage; by itself, even warnings are refused
)

// A Size is a number of bytes, as people write it: 1GiB, 512 MB. Zero is unstated.
type Size int64

// UnmarshalText refuses a size that no store can work in.
func (s *Size) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	if err != nil || n < least || n > 1<<50 {
		return fmt.Errorf("%.40q is not an amount of memory: want 256MiB or more, such as 1GiB", text)
	}
	*s = Size(n)
	return nil
}

func (s Size) String() string { return humanize.IBytes(uint64(s)) }

// A Budget is one process's. A nil Budget has no limit.
type Budget struct {
	limit     int64
	available Size         // to the process, if the limit was worked out from that
	used      atomic.Int64 // the live heap and the stacks, at the last collection

	reserved reservations
	caches   caches
}

// New returns a budget of that size or, if it is unstated, of four fifths of the
// process's cgroup or else of the machine. It does nothing until Start.
func New(size Size) (*Budget, error) {
	if size == 0 {
		all, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
		if err != nil {
			return nil, fmt.Errorf("find how much memory there is, for want of --memory: %w", err)
		}
		all = min(all, throttledAbove(os.DirFS("/")))
		return &Budget{limit: int64(max(all/5*4, least)), available: Size(all)}, nil
	}
	return &Budget{limit: int64(size)}, nil
}

// Fits fails if the budget was unstated, and the least that a store needs is more than there is.
func (b *Budget) Fits() error {
	if b.available != 0 && b.available < least {
		return fmt.Errorf("a store needs %s of memory, and this cgroup or machine gives it %s", Size(least), b.available)
	}
	return nil
}

// Limit returns the whole budget, in bytes.
func (b *Budget) Limit() int64 {
	if b == nil {
		return math.MaxInt64
	}
	return b.limit
}

// Scale returns the size of a queue or cache that would have so many bytes if memory were plentiful.
func (b *Budget) Scale(bytes int64) int64 {
	if b == nil || b.limit >= roomy {
		return bytes
	}
	return bytes * b.limit / roomy
}

// Plenty returns how many times its usual size a cache may have, from 1 to 4.
func (b *Budget) Plenty() int {
	if b == nil {
		return 1
	}
	return int(min(max(b.limit/roomy, 1), 4))
}

// Trim is Scale for a size that half the memory can afford whole.
func (b *Budget) Trim(size int64) int64 { return min(size, b.Scale(2*size)) }

func (b *Budget) share(mark int64) int64 { return (b.limit - outsideHeap) / 100 * mark }

// ForNames returns how much the names of boots and witnesses may take: of one source, and of one partner.
func (b *Budget) ForNames() (source, origin int64) {
	if b == nil {
		return math.MaxInt64, math.MaxInt64
	}
	return b.share(sourceMark), b.share(originMark)
}

// ForBatch returns how much of one batch of observations may be worked on at once. That takes several
// times as much, and the first 192 MiB are spoken for. From 1.5 GiB, every batch fits whole.
func (b *Budget) ForBatch() int64 { return (max(b.Limit(), least) - 192<<20) / 16 }

// Room fails with rpc.ErrOverloaded while the heap is so full that the collector has too little to work in.
func (b *Budget) Room() error { return b.under(refuseMark) }

// RoomToStream is Room for a read that goes through many records.
func (b *Budget) RoomToStream() error { return b.under(workMark) }

// RoomForWarnings is Room for a small write that may warn of a danger. It is the last to fail.
func (b *Budget) RoomForWarnings() error { return b.under(heapMark) }

func (b *Budget) under(mark int64) error {
	if b == nil {
		return nil
	}
	if used := b.used.Load(); used > b.share(mark) {
		return fmt.Errorf("%w: it is short of memory, with %s in use of %s", rpc.ErrOverloaded, Size(used), Size(b.limit))
	}
	return nil
}
