package store

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/format/arrival"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// arrivals is what this store has taken from other networks, and has yet to put in the journal.
// The journal is in the private lane, so it is replicated and backed up, and never exported.
type arrivals struct {
	mu      sync.Mutex
	waiting map[arrival.Way]*arrival.Entry
	noted   host.Signal
}

// arrivalsEvery is how long arrivals wait for others, with which their ranges mostly join. An entry each
// second would take as much disk as a steady flow of reports. A crash leaves this much unknown.
const arrivalsEvery = 5 * time.Second

func wayOf(partner string, from rpc.Endpoint) arrival.Way {
	return arrival.Way{Network: partner, Gateway: route.GatewayOf(from)}
}

// arrived notes goods that have just been stored.
func (s *Store) arrived(way arrival.Way, goods arrival.Goods) {
	const most = 1 << 16 // for one way; past that, while nothing can be saved, arrivals stay unknown
	if goods.Len() == 0 {
		return
	}
	floor, timed := s.Keeper.Floor()
	a := &s.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waiting == nil {
		a.waiting = map[arrival.Way]*arrival.Entry{}
	}
	if a.waiting[way] == nil {
		a.waiting[way] = &arrival.Entry{Store: s.name, Way: way, Stamp: record.Stamp{Earliest: record.NoEarliest}}
		if timed {
			a.waiting[way].Stamp = record.Stamp{Era: floor.Era, Earliest: timeline.TickAtOrBefore(floor.Earliest)}
		}
		a.noted.Raise()
	}
	if e := a.waiting[way]; e.Len() < most {
		e.Add(goods)
	}
}

func (s *Store) documentsArrived(partner, gateway string, added []metadata.Held) {
	var goods arrival.Goods
	for _, h := range added {
		goods.Documents = append(goods.Documents, h.ID)
	}
	s.arrived(arrival.Way{Network: partner, Gateway: gateway}, goods)
}

// due reports whether anything is waiting, and returns a channel that closes when more is.
func (a *arrivals) due() (bool, <-chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.waiting) > 0, a.noted.Wait()
}

func (a *arrivals) take() []*arrival.Entry {
	a.mu.Lock()
	defer a.mu.Unlock()
	defer clear(a.waiting)
	return slices.SortedFunc(maps.Values(a.waiting), func(x, y *arrival.Entry) int {
		return cmp.Or(cmp.Compare(x.Network, y.Network), cmp.Compare(x.Gateway, y.Gateway))
	})
}

func (s *Store) runArrivals() {
	for s.ctx.Err() == nil {
		if due, noted := s.arrivals.due(); !due {
			host.Pause(s.ctx, time.Hour, noted)
		} else if host.Pause(s.ctx, arrivalsEvery, nil) {
			s.journal(s.arrivals.take())
		}
	}
}

// journal returns once entries are saved, or the store stops.
func (s *Store) journal(entries []*arrival.Entry) {
	var records []record.Record
	for {
		ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
		if records == nil {
			records = s.stampArrivals(ctx, entries)
		}
		saved := records != nil && s.Save(ctx, records) == nil
		if cancel(); saved || !host.Pause(s.ctx, arrivalsEvery, nil) {
			return
		}
	}
}

func (s *Store) stampArrivals(ctx context.Context, entries []*arrival.Entry) (records []record.Record) {
	now, err := s.Keeper.Now(ctx)
	if err != nil {
		return nil
	}
	for _, e := range entries {
		if e.Stamp.Era != now.Era {
			e.Stamp = record.Stamp{Era: now.Era, Earliest: record.NoEarliest}
		}
		e.Stamp.Latest = timeline.TickAtOrAfter(now.Latest)
		records = append(records, e.Record(s.home, uint64(e.Stamp.Latest)))
	}
	return records
}
