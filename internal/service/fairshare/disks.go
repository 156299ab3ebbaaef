package fairshare

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
)

const (
	callFree rpc.Method[struct{}, space] = "fairshare/free"

	shareParts  = 4 // each store gives a source its own share, and each record is on several disks
	halfLife    = 24 * time.Hour
	callTimeout = 2 * time.Second
	rest        = 100 * time.Millisecond // after a look that has asked other stores
)

// ErrDiskShare means that a source must wait for an operator to make room. It wraps rpc.ErrUnavailable.
var ErrDiskShare = fmt.Errorf("%w: the stores' disks are nearly full, and this source has lately taken its share of what is left", rpc.ErrUnavailable)

// A space is a disk's, in bytes. Both are zero if they are not known.
type space struct{ Free, Size int64 }

// short reports whether a disk is in its last tenth. A small one is sooner, since packing needs room before it frees any.
func (s space) short() bool { return s.Free < max(s.Size/10, min(s.Size/4, 1<<30)) }

// room orders spaces, those that are not short last.
func (s space) room() int64 {
	if s.short() {
		return s.Free
	}
	return math.MaxInt64
}

// Disks shares out the last of the stores' disks. A source may take more of it only while it has lately
// taken less than a part of what is left, so that some always is. It is safe for concurrent use.
type Disks struct {
	store  *store.Store
	wanted chan struct{} // a look, which no write waits for: the disk may hang
	short  atomic.Bool

	mu     sync.Mutex
	free   int64
	taken  map[string]int64 // by source, since room was short
	halved time.Time
}

// NewDisks returns the Disks of a store.
func NewDisks(s *store.Store) *Disks {
	return &Disks{store: s, wanted: make(chan struct{}, 1)}
}

// Register lets other stores ask what room this one has.
func (d *Disks) Register(home *http.ServeMux) {
	callFree.Handle(home, func(ctx context.Context, _ struct{}) (s space, _ error) {
		if rpc.Caller(ctx).Role != trust.RoleStore {
			return s, fmt.Errorf("%w: only a store may ask", rpc.ErrForbidden)
		}
		s.Free, s.Size = d.store.Disk.Space()
		return s, nil
	})
}

// Watch has the disks looked at again soon. Each batch calls it.
func (d *Disks) Watch() {
	select {
	case d.wanted <- struct{}{}:
	default:
	}
}

// Take counts a record against its source's share, unless that is spent.
func (d *Disks) Take(source string, r *record.Record) bool {
	if !d.short.Load() {
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.taken == nil {
		return true
	}
	if d.taken[source] > max(d.free/shareParts, leastShare) {
		return false
	}
	d.taken[source] += int64(sizeOf(r))
	return true
}

// Run looks at the disks when Watch asks, until ctx ends.
func (d *Disks) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.wanted:
			s, asked := d.look(ctx)
			if d.note(s); asked {
				host.Sleep(ctx, rest)
			}
		}
	}
}

// look returns the room that a majority has, of this store and enough others to keep a partition. One full disk stops no write.
func (d *Disks) look(ctx context.Context) (_ space, asked bool) {
	var own space
	if own.Free, own.Size = d.store.Disk.Space(); !own.short() {
		return own, false
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	others := d.others()
	spaces := slices.Repeat([]space{own}, len(others)+1)
	var calls sync.WaitGroup
	for i, node := range others {
		calls.Go(func() {
			if theirs, err := callFree.Call(ctx, rpc.At(d.store.Transport, node.Name, node.Address), struct{}{}); err == nil {
				spaces[i] = theirs
			}
		})
	}
	calls.Wait()
	slices.SortFunc(spaces, func(a, b space) int { return cmp.Compare(a.room(), b.room()) })
	return spaces[(len(spaces)-1)/2], len(others) > 0
}

// others returns the stores that follow this one in the map, one fewer than a partition has.
func (d *Disks) others() (nodes []placement.Node) {
	state := d.store.Board.State()
	m := state.Map(state.Home())
	if m == nil {
		return nil
	}
	at := slices.IndexFunc(m.Stores, func(n placement.Node) bool { return n.Name == d.store.Identity.Node })
	for i := 1; i < min(m.Copies, len(m.Stores)); i++ {
		nodes = append(nodes, m.Stores[(at+i)%len(m.Stores)])
	}
	return nodes
}

func (d *Disks) note(s space) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.short.Store(s.short())
	switch d.free = s.Free; {
	case !s.short():
		d.taken = nil
	case d.taken == nil:
		d.taken, d.halved = map[string]int64{}, time.Now()
	case time.Since(d.halved) > halfLife:
		for source := range d.taken {
			d.taken[source] /= 2
		}
		d.halved = time.Now()
	}
}
