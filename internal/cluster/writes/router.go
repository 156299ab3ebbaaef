package writes

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/budget"
)

const (
	savePatience = 3 * time.Second
	writeBytes   = 8 << 20 // of column.Size; no record joins a write past this
	// hurriedSave is the most records that go to another writer when theirs is only
	// slow. That interleaves logs and doubles records, which a merge then pays for.
	hurriedSave = 64
	// briefSave is the most records that travel apart from uploads, and so wait for none of their calls.
	briefSave = 4
)

// Config is what a Router needs from its store.
type Config struct {
	Home   string
	Peers  *peers.Table
	Budget *budget.Budget
	Cores  int // that the store has for bulk work
	// Write saves rows as their writer, and may change their stamps and flags. It returns the
	// partitions whose rows may not have been saved, and why. Someone is waiting for each brief row.
	Write func(rows []*Row, brief bool) (failed []record.Partition, why error)
}

// A Router is one store's way to the writers. It is safe for concurrent use.
type Router struct {
	Config
	outboxes sync.Map // *peers.Peer -> *outboxes
	grid     atomic.Pointer[grid]
}

// outboxes are those of one store.
type outboxes struct{ uploads, briefs, forwards outbox }

func (r *Router) outboxesOf(to *peers.Peer) *outboxes {
	known, ok := r.outboxes.Load(to)
	if !ok {
		known, _ = r.outboxes.LoadOrStore(to, &outboxes{outbox{router: r, to: to}, outbox{router: r, to: to, brief: true}, outbox{router: r, to: to, onward: true}})
	}
	return known.(*outboxes)
}

func (r *Router) outbox(to *peers.Peer, brief bool) *outbox {
	if brief {
		return &r.outboxesOf(to).briefs
	}
	return &r.outboxesOf(to).uploads
}

// Send returns once the writers have dealt with some rows. It returns nil if all went well, and otherwise an entry for each row.
func (r *Router) Send(ctx context.Context, rows []*Row) (errs []error) {
	for start := 0; start < len(rows); {
		end, size := start, 0
		for ; end < len(rows) && size < writeBytes; end++ {
			size += column.Size(&rows[end].Record)
		}
		left, err := r.route(ctx, rows[start:end])
		for i := start; i < end && len(left) > 0; i++ {
			if errs == nil {
				errs = make([]error, len(rows))
			}
			if slices.Contains(left, rows[i].Partition) {
				errs[i] = err
			}
		}
		start = end
	}
	return errs
}

// send takes the rows of some partitions straight to their writers. They are part or all of a save of so many rows.
func (r *Router) send(ctx context.Context, groups [][]*Row, whole int) ([]record.Partition, error) {
	upload, parts := whole > hurriedSave, Partitions(groups)
	return peers.Scatter{Peers: r.Peers, Patience: savePatience, Loyal: upload, Prefer: r.Writer,
		Try: func(ctx context.Context, writer *peers.Peer, giveUp peers.GiveUp, some []record.Partition) ([]record.Partition, error) {
			share := make([]*Row, 0, len(groups[0])*len(some)*5/4)
			for _, p := range some {
				i, _ := slices.BinarySearch(parts, p)
				share = append(share, groups[i]...)
			}
			if upload {
				giveUp = (*peers.Peer).Dead
			}
			return r.outbox(writer, whole <= briefSave).deliver(ctx, share, giveUp)
		},
	}.Run(ctx, parts)
}

// Writer returns a partition's first replica that has not been ejected for being slow, if any.
func (r *Router) Writer(p record.Partition) string {
	for _, name := range r.Peers.Layout().Now.Replicas(p) {
		if !r.Peers.Get(name).Lagging() {
			return name
		}
	}
	return ""
}

// Eject gives back the writes that wait for a slow writer, and could go elsewhere.
func (r *Router) Eject(slow *peers.Peer) {
	hasNoOther := func(row *Row) bool {
		return !slices.ContainsFunc(r.Peers.Layout().Now.Replicas(row.Partition), func(name string) bool {
			other := r.Peers.Get(name)
			return other != slow && !other.Lagging() && !other.Suspect()
		})
	}
	for _, brief := range [...]bool{false, true} {
		r.outbox(slow, brief).withdraw(func(w *pending) bool {
			return !w.forwarded && !slices.ContainsFunc(ByPartition(w.rows), func(group []*Row) bool { return hasNoOther(group[0]) })
		})
	}
}
