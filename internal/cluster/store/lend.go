package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// A relay passes a third network's pieces on unchanged, under their origin's signature. It lends those that it
// has itself, so that they cross the origin's link once, and asks the next network for any other.

var (
	errNoWay  = errors.New("no link leads to its origin")
	errNotYet = errors.New("the relay has yet to get it")
)

// A way is the next hop toward a partition of an origin.
type way struct{ network, gateway, store string }

func (s *Store) endpointOf(w way) rpc.Endpoint {
	return s.Routes.Endpoint(w.gateway, w.network, w.store)
}

// wayTo returns the link to an origin or else, in turn, to each network that a request has not come through.
func (s *Store) wayTo(key summarysync.Key, via []string, turn int) (_ way, ok bool) {
	state := s.Board.State()
	linked := slices.DeleteFunc(slices.Clone(state.Partners()), func(network string) bool {
		return slices.Contains(via, network) || len(s.Routes.Gateways(network)) == 0 || state.Map(network) == nil
	})
	if slices.Contains(linked, key.Origin) {
		linked = []string{key.Origin}
	} else if len(linked) == 0 {
		return way{}, false
	}
	network, turn := linked[turn%len(linked)], turn/len(linked)
	gateways, replicas := s.Routes.Gateways(network), state.Map(network).Replicas(key.Partition)
	if len(gateways) == 0 || len(replicas) == 0 {
		return way{}, false
	}
	return way{network, gateways[(turn+int(key.Partition))%len(gateways)], replicas[turn%len(replicas)]}, true
}

// relayPiece is makePiece for a third network's.
func (s *Store) relayPiece(ctx context.Context, asked *summarysync.Request) (summarysync.Signed, error) {
	const patience, poll, tries = 10 * time.Second, 100 * time.Millisecond, 3
	req, key, caller := *asked, asked.Scope.Key, rpc.Caller(ctx).Network
	if state := s.Board.State(); !s.Board.State().EverMember(key.Origin) || state.Withholds(key.Origin, caller) || len(req.Via) >= len(state.Others()) {
		return summarysync.Signed{}, errNoWay
	}
	for start := time.Now(); ; {
		lent, coming := s.summaries.Lend(&req)
		if lent != nil && int64(len(lent.Body)) > req.Most {
			return summarysync.Signed{}, summarysync.ErrBulky
		} else if lent != nil {
			return *lent, nil
		} else if !coming || !s.awaitsTiers(key.Origin) {
			break
		} else if time.Since(start) > patience || !host.Pause(ctx, poll, nil) {
			return summarysync.Signed{}, errNotYet
		}
	}
	req.Via = append(slices.Clip(req.Via), caller)
	signed, declined := summarysync.Signed{}, errNoWay
	for turn := 0; turn < tries && errors.Is(declined, errNoWay); turn++ {
		if next, ok := s.wayTo(key, req.Via, turn); ok {
			// After an error there is still no way.
			_ = s.askPieces(ctx, s.endpointOf(next), []summarysync.Request{req}, nil, func(_ int, got summarysync.Signed, why error) error {
				signed, declined = got, why
				return nil
			})
		}
	}
	return signed, declined
}

// awaitsTiers reports whether this store or a peer is fetching first pieces from a partner.
func (s *Store) awaitsTiers(partner string) bool {
	v, ok := s.importers.Load(partner)
	if !ok || len(s.Routes.Gateways(partner)) == 0 {
		return false
	}
	im := v.(*importer)
	im.mu.Lock()
	defer im.mu.Unlock()
	for _, report := range im.heard() {
		if report.Summarising {
			return true
		}
	}
	return im.awaited != 0
}

// callLendable asks a relay for the scopes of the first pieces that it can lend.
const callLendable rpc.Method[lendableRequest, lendable] = "store/lendable"

type lendableRequest struct {
	Origin     string
	Partitions []record.Partition
}

type lendable struct {
	Scopes []summarysync.Scope
	Soon   bool // it is fetching more
}

func (s *Store) serveLendable(ctx context.Context, req lendableRequest) (reply lendable, _ error) {
	state, caller := s.Board.State(), rpc.Caller(ctx).Network
	if len(req.Partitions) > record.Partitions {
		return reply, fmt.Errorf("%w: more partitions than there are", rpc.ErrRefused)
	}
	// A scope's asks come of every network's rulings.
	if err := s.unlessPaused(caller); err != nil || slices.ContainsFunc(state.Others(), func(n string) bool { return state.Withholds(n, caller) }) {
		return reply, err
	}
	for _, p := range req.Partitions {
		if scope, ok := s.summaries.Lendable(summarysync.Key{Origin: req.Origin, Partition: p}); ok {
			reply.Scopes = append(reply.Scopes, scope)
		}
	}
	reply.Soon = s.awaitsTiers(req.Origin)
	return reply, nil
}

// keepInventories asks for an inventory that shows the backlog behind each standing summary. Without one, the networks beyond would not know to ask for it.
func (s *Store) keepInventories() {
	for _, tip := range s.summaries.Tips() {
		of := inventory.Subject{Network: tip.Key.Origin, Scope: inventory.Own}
		if !s.later(of.Network, s.catalog.Known(of).Head.Point(), s.importPoint(tip.Key).Imported) {
			s.catalog.Refresh(of)
		}
	}
}
