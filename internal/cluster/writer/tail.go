package writer

import (
	"fmt"
	"strings"
	"time"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// The tail is measured in column.Size, which is close to what it takes of memory.
const (
	// FlushTail is the size at which it is packed.
	FlushTail       = 96 << 20
	writerTailLimit = 4 * FlushTail
)

func (w *Writer) checkTail(limit int64) error {
	if _, size := w.Ledger.Tail(); size > w.Budget.Scale(limit) {
		return fmt.Errorf("%w: %s takes writes faster than it can pack them", rpc.ErrOverloaded, w.Peers.Self)
	}
	return nil
}

// smallWrite is the most records that a store takes together while it is short of memory.
const smallWrite = 512

// checkMemory says why so many records cannot be taken. A small write may have a warning, which the store that it was sent to
// has looked for. One with the stores' own records always passes, since it may be what frees the memory.
func (w *Writer) checkMemory(records int, thingOf func(i int) string) error {
	if err := w.Budget.Room(); err == nil || records > smallWrite {
		return err
	}
	for i := range records {
		if strings.HasPrefix(thingOf(i), block.PrivatePrefix) {
			return nil
		}
	}
	return w.Budget.RoomForWarnings()
}

// brake delays a write by more the further packing has fallen behind. Senders then
// slow to this store's pace, and none has to be turned away and send again.
func (w *Writer) brake() {
	const most = 3 * time.Second
	from, limit := w.Budget.Scale(3*FlushTail/2), w.Budget.Scale(writerTailLimit)
	if _, size := w.Ledger.Tail(); size > from && size <= limit {
		share := float64(size-from) / float64(limit-from)
		host.Pause(w.Peers.Context, time.Duration(share*share*float64(most)), nil)
	}
}
