package loss

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"example.org/entente/internal/cluster/standing"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/platform/rpc"
)

// A drained store may be the only one that recalls a clue, and nobody can ask it once it has left the map.
// Its hand-over brings back its reports, but would leave a suspicion standing and its time tokens unexplained.

// callOldSince asks a store whether its disk may have lost anything, given what the caller remembers of it.
// It casts no doubt, since a machine of a former site may remember other machines under the same names.
const callOldSince rpc.Method[standing.Memory, account] = "store/old-since"

type account struct {
	Old   bool
	Lived timekeeper.Lived
}

func (t *Tracker) serveOldSince(_ context.Context, of standing.Memory) (account, error) {
	return account{t.Standing.OldSince(of), t.Keeper.Lived()}, t.Process.Moved()
}

// callInherit tells a store what the caller recalls.
const callInherit rpc.Method[timekeeper.Lived, struct{}] = "store/inherit"

func (t *Tracker) serveInherit(_ context.Context, lived timekeeper.Lived) (struct{}, error) {
	t.Keeper.Inherit(lived)
	return struct{}{}, nil
}

// Testify is the last step of a drained store's hand-over. It passes on the moments that the store recalls, and
// ends the suspicions that it can refute. It does neither if a majority of some partition's disks may be old,
// since they may then have lost what this store never held. If that hangs on stores that are silent, and it alone recalls something, it waits for them.
func (t *Tracker) Testify(ctx context.Context) error {
	last, inUse := t.Board.State().LastMapWith(t.Peers.Self), t.Peers.Layout().Maps()
	if last == nil {
		return nil
	}
	lived, theirs := t.Keeper.Lived(), timekeeper.Lived{}
	accounts := askEach(ctx, t.Peers, inUse, callOldSince, t.serveOldSince, t.Standing.MemoryOfWhole)
	var old, silent []string
	for _, node := range last.Stores {
		switch a, answered := accounts[node.Name]; {
		case node.Name == t.Peers.Self:
		case !answered && t.Peers.Layout().Names(node.Name):
			silent = append(silent, node.Name)
		case a.Old || !answered:
			old = append(old, node.Name)
		}
	}
	for _, a := range accounts {
		theirs.Add(a.Lived)
	}
	if last.WithoutMajority(slices.Concat(old, silent)) > 0 {
		if last.WithoutMajority(old) > 0 || theirs.Covers(lived) {
			return nil
		}
		return fmt.Errorf("%w: what it alone recalls, until it has heard from %.200s", rpc.ErrUnavailable, strings.Join(silent, ", "))
	}
	askEach(ctx, t.Peers, inUse, callInherit, t.serveInherit, func(string) timekeeper.Lived { return lived })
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
