package loss

import (
	"context"
	"slices"

	"example.org/entente/internal/cluster/standing"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/platform/rpc"
)

// A drained store may be the only one that recalls a clue, and nobody can ask it once it has left the map.
// Its hand-over brings back its reports, but would leave a suspicion standing and its time tokens unexplained.

// callEverOld asks a store whether its disk may have lost anything, given what the caller remembers of it.
// It casts no doubt, since a machine of a former site may remember other machines under the same names.
const callEverOld rpc.Method[standing.Memory, bool] = "store/ever-old"

func (t *Tracker) serveEverOld(_ context.Context, of standing.Memory) (bool, error) {
	return t.Standing.EverOld(of), t.Process.Moved()
}

// callInherit tells a store how far the caller had got in each era.
const callInherit rpc.Method[[]timekeeper.Moment, struct{}] = "store/inherit"

func (t *Tracker) serveInherit(_ context.Context, reached []timekeeper.Moment) (struct{}, error) {
	t.Keeper.Inherit(reached)
	return struct{}{}, nil
}

// Testify is the last step of a drained store's hand-over. It passes on the moments that the store recalls, and
// ends the suspicions that it can refute. It does neither if a majority of some partition's disks may be old,
// since they may then have lost what this store never held.
func (t *Tracker) Testify(ctx context.Context) error {
	last, inUse := t.Board.State().LastMapWith(t.Peers.Self), t.Peers.Layout().Maps()
	if last == nil {
		return nil
	}
	lacks := askEach(ctx, t.Peers, inUse, callEverOld, t.serveEverOld, t.Standing.MemoryOf)
	var doubtful []string
	for _, node := range last.Stores {
		if old, answered := lacks[node.Name]; node.Name != t.Peers.Self && (old || !answered) {
			doubtful = append(doubtful, node.Name)
		}
	}
	if last.WithoutMajority(doubtful) > 0 {
		return nil
	}
	reached := t.Keeper.Reached()
	askEach(ctx, t.Peers, inUse, callInherit, t.serveInherit, func(string) []timekeeper.Moment { return reached })
	t.mu.Lock()
	ends := slices.Clone(t.refutations)
	t.testified = true
	t.mu.Unlock()
	if len(ends) == 0 {
		return nil
	}
	return t.Board.Publish(ctx, ends...)
}

func (t *Tracker) hasTestified() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.testified
}
