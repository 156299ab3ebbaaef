package loss

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/cluster/standing"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// A network that has lost its disks starts from its folder, which may have as unfinished a move that ended long ago.
// The stores that it drained are gone, and the others would wait for them for ever.

// callRemains asks what is left of a store.
const callRemains rpc.Method[struct{}, remains] = "store/remains"

type remains struct {
	Life    frontier.Life
	Emptied bool         // it has lost its disk, and no peer has made that good
	Clean   placement.ID // its map, if it has handed over all that is not its own under that

	// HeldUp holds the partitions whose copy waits for a silent store, because moved stores have lost the disks of HeldUpBy.
	HeldUp   []record.Partition
	HeldUpBy []string
}

func (t *Tracker) serveRemains(context.Context, struct{}) (remains, error) {
	own, _ := t.Standing.Incarnations()
	l, disk := t.Peers.Layout(), standing.DiskName(t.Peers.Self, own)
	r := remains{Life: t.Life, Emptied: !t.Standing.Refilled() || t.unlessLost(func(loss metadata.Loss) bool { return slices.Contains(loss.Disks, disk) }) != nil}
	if l.Settled() && t.HandedOver(l) {
		r.Clean = l.ID()
	}
	r.HeldUp, r.HeldUpBy = t.Standing.HeldUp(l)
	return r, t.Process.Moved()
}

// askRemains returns what is left of each store of some maps that answers.
func (t *Tracker) askRemains(ctx context.Context, of []*placement.Map) map[string]remains {
	return askEach(ctx, t.Peers, of, callRemains, t.serveRemains, func(string) struct{} { return struct{}{} })
}

// askEach calls every store of some maps at once, and returns the replies of those that answer, by name.
func askEach[Req, Resp any](ctx context.Context, table *peers.Table, of []*placement.Map,
	method rpc.Method[Req, Resp], serve func(context.Context, Req) (Resp, error), request func(store string) Req,
) map[string]Resp {
	ctx, cancel := context.WithTimeout(ctx, peers.CallTimeout)
	defer cancel()
	found, asked := map[string]Resp{}, map[string]bool{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, m := range of {
		for _, node := range m.Stores {
			if asked[node.Name] {
				continue
			}
			asked[node.Name] = true
			wg.Go(func() {
				if r, err := peers.Ask(ctx, table.Get(node.Name), (*peers.Peer).Dead, method, serve, request(node.Name)); err == nil {
					mu.Lock()
					defer mu.Unlock()
					found[node.Name] = r
				}
			})
		}
	}
	wg.Wait()
	return found
}

// GoOnWithWhatRemains is for an operator who is ending a loss. If stores are gone that a later map does without, and the network
// cannot be whole again by waiting, it settles that map. That may leave saved reports behind, so it declares a loss.
// It declares one too if only the lost disks of moved stores hold that map up, and the stores then settle it themselves.
// past is the state that a backup shows, if there is one.
func (t *Tracker) GoOnWithWhatRemains(ctx context.Context, past *metadata.State) error {
	ahead := t.Board.State().MapsAhead()
	if len(ahead) < 2 {
		return nil
	}
	found := t.askRemains(ctx, ahead)
	next, err := mapForRemains(ahead, found, past)
	if loss := lossThatHoldsUp(found); next == nil && len(loss.Disks) > 0 {
		t.Log.Warn("going on without what moved stores may have saved with silent ones", "disks", loss.Disks)
		t.declare(loss)
		return nil
	}
	if next == nil || next.ID < t.Peers.Layout().ID() {
		return err
	}
	loss := metadata.Loss{Partitions: record.AllPartitions(), Documents: true}
	for _, name := range slices.Sorted(maps.Keys(found)) {
		loss.Disks = append(loss.Disks, standing.DiskName(name, quorum.Incarnation{Disk: found[name].Life}))
	}
	if state := t.Board.State(); !hasReached(past, next) {
		loss.NeedsSite = state.SiteAfter(state.LeftByDrain(notFound(ahead[0], found), next))
	}
	t.Log.Warn("going on without stores that a later map drains", "map", next.Version)
	if err := t.Board.Publish(ctx, t.newLoss(loss), t.Board.State().NewSettled(t.Identity, next.ID)); err != nil {
		return err
	}
	// What was saved since the loss must be on its new replicas before the loss ends.
	for slices.ContainsFunc(slices.Collect(maps.Values(found)), func(r remains) bool { return r.Clean < next.ID }) {
		if !host.Sleep(ctx, 250*time.Millisecond) {
			return fmt.Errorf("%w: stores are still handing over to map %d: %w", rpc.ErrUnavailable, next.Version, ctx.Err())
		}
		found = t.askRemains(ctx, ahead)
	}
	return nil
}

// lossThatHoldsUp returns the loss whose declaration would let the stores finish their copies. It names no disk if there is none.
func lossThatHoldsUp(found map[string]remains) (loss metadata.Loss) {
	for _, r := range found {
		loss.Partitions, loss.Disks = append(loss.Partitions, r.HeldUp...), append(loss.Disks, r.HeldUpBy...)
	}
	slices.Sort(loss.Partitions)
	slices.Sort(loss.Disks)
	loss.Partitions, loss.Disks = slices.Compact(loss.Partitions), slices.Compact(loss.Disks)
	return loss
}

// mapForRemains returns the first map all of whose stores were found, if stores that were not hold up the move to it for good.
// They do if no earlier store was found with its disk; or if they are a majority somewhere, and the move is known to have ended.
// If it is not, they may only be down, and the error says how an operator shows that they are gone.
func mapForRemains(ahead []*placement.Map, found map[string]remains, past *metadata.State) (*placement.Map, error) {
	gone := func(m *placement.Map) []string { return notFound(m, found) }
	i := slices.IndexFunc(ahead, func(m *placement.Map) bool { return len(gone(m)) == 0 })
	if i <= 0 {
		return nil, nil
	}
	kept := slices.ContainsFunc(ahead[0].Stores, func(node placement.Node) bool { r, ok := found[node.Name]; return ok && !r.Emptied })
	ended := hasReached(past, ahead[i])
	switch stuck := ahead[0].WithoutMajority(gone(ahead[0])) > 0; {
	case !kept || ended && stuck:
		return ahead[i], nil
	case stuck:
		return nil, fmt.Errorf("%w: some partitions have no majority without %.200s. Start them, on empty directories if need be; "+
			"if their machines are gone, 'entente node move --offline --take-over' gives them others. Empty no disk that is intact", rpc.ErrUnavailable, strings.Join(gone(ahead[0]), ", "))
	}
	return nil, nil
}

func notFound(m *placement.Map, found map[string]remains) (names []string) {
	for _, node := range m.Stores {
		if _, ok := found[node.Name]; !ok {
			names = append(names, node.Name)
		}
	}
	return names
}

// hasReached reports whether a backup, if there is one, shows that the move to a map had ended.
func hasReached(past *metadata.State, m *placement.Map) bool {
	return past != nil && len(past.MapsInUse()) > 0 && past.MapsInUse()[0].ID >= m.ID
}
