package spelling

import (
	"context"
	"fmt"
	"sync"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

const (
	callAnnounce rpc.Method[[]answer.Key, struct{}] = "spelling/announce"

	announceWait    = 50 * time.Millisecond // for which a silent store holds a write up
	announceTimeout = 2 * time.Second
)

func (s *Speller) serveAnnounce(ctx context.Context, keys []answer.Key) (none struct{}, _ error) {
	if rpc.Caller(ctx).Role != trust.RoleStore {
		return none, fmt.Errorf("%w: only a store may announce names", rpc.ErrForbidden)
	}
	for _, key := range keys {
		s.names.note(key)
	}
	return none, nil
}

// Announce tells other stores of names that are about to be saved, sooner than Run would. Every store
// hears of new twins. Only the replicas of its folded form hear of a new odd name, which is far commoner.
func (s *Speller) Announce(ctx context.Context, landings map[answer.Key]Landing) {
	state := s.store.Board.State()
	layout := state.Map(state.Home())
	if layout == nil {
		return
	}
	shares := map[string][]answer.Key{}
	for _, l := range landings {
		if len(l.Twins) == 0 && l.fresh {
			for _, name := range layout.Replicas(record.PartitionOf(record.FoldThing(l.Thing))) {
				shares[name] = append(shares[name], l.Key)
			}
		} else if l.fresh {
			for _, node := range layout.Stores {
				shares[node.Name] = append(append(shares[node.Name], l.Key), l.Twins...)
			}
		}
	}
	if delete(shares, s.store.Identity.Node); len(shares) == 0 {
		return
	}
	var calls sync.WaitGroup
	lasting, cancel := context.WithTimeout(context.WithoutCancel(ctx), announceTimeout)
	for name, keys := range shares {
		node, _ := layout.Store(name) // a map's replicas are its own stores
		calls.Go(func() {
			// A store that does not hear finds the names by itself.
			_, _ = callAnnounce.Call(lasting, rpc.At(s.store.Transport, node.Name, node.Address), keys)
		})
	}
	go func() { calls.Wait(); cancel() }()
	host.Sleep(lasting, announceWait)
}
