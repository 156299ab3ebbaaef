package past

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// Progress is how far the whole network has come with one partner's backlog.
type Progress struct {
	ToCome int64
	Rate   float64 // in records a second, of late
}

// Left returns the seconds that the backlog needs, or nil if nothing says. In a merge, an empty backlog may be one that has yet to be offered.
func (p Progress) Left(merging bool) *float64 {
	if p.Rate == 0 && (merging || p.ToCome > 0) {
		return nil
	}
	return new(math.Ceil(float64(p.ToCome) / max(p.Rate, 1)))
}

// Flowing reports whether a partner's records are coming faster than live reports do.
func (s *Service) Flowing(network string) bool { return s.pace.rate(network) > 1000 }

// rateMemory is about the time over which a rate is averaged.
const rateMemory = 10 * time.Second

// pace measures how fast each origin's records come into the partitions that this store leads.
type pace struct {
	mu      sync.Mutex
	sampled time.Time
	held    [record.Partitions]frontier.Frontier
	flows   map[string]*flow

	asking singleflight.Group
	asked  time.Time
	last   map[string]Progress
}

// A flow is sums that fade with age. It is forgotten when it has dried up, so a new one's rate counts no idle time.
type flow struct{ records, seconds float64 }

func (p *pace) sample(led []store.Shard) {
	p.mu.Lock()
	defer p.mu.Unlock()
	before, elapsed := p.held, time.Since(p.sampled)
	if p.held, p.sampled = ([record.Partitions]frontier.Frontier{}), time.Now(); p.flows == nil {
		p.flows = map[string]*flow{}
	}
	came := map[string]float64{}
	for _, shard := range led {
		was, now := before[shard.Partition], shard.Frontier()
		if p.held[shard.Partition] = now; now == nil {
			p.held[shard.Partition] = frontier.Frontier{}
		}
		if was == nil || len(now) == 0 || len(was) > 0 && &was[0] == &now[0] {
			continue
		}
		for _, span := range now.Minus(was) {
			came[span.Log.Origin] += float64(span.Len())
		}
	}
	for origin := range came {
		if p.flows[origin] == nil {
			p.flows[origin] = new(flow)
		}
	}
	fade := math.Exp(-elapsed.Seconds() / rateMemory.Seconds())
	for origin, f := range p.flows {
		if *f = (flow{f.records*fade + came[origin], f.seconds*fade + elapsed.Seconds()}); f.records < 1 {
			delete(p.flows, origin)
		}
	}
}

type progressReply struct {
	Store    string
	Partners map[string]Progress
}

// ShowsHomeOnly implements store.Discreet.
func (progressReply) ShowsHomeOnly() bool { return false }

func (s *Service) progressQuery() store.Query[struct{}, progressReply] {
	return store.Query[struct{}, progressReply]{
		Name: "past/progress",
		Run: func(_ context.Context, shards []store.Shard, _ struct{}) (progressReply, error) {
			reply := progressReply{s.store.Identity.Node, map[string]Progress{}}
			for _, network := range s.store.Board.State().Partners() {
				p := Progress{Rate: s.pace.rate(network)}
				for _, shard := range shards {
					p.ToCome += int64(store.BacklogOf(s.store, network, shard.Partition))
				}
				reply.Partners[network] = p
			}
			return reply, nil
		},
	}
}

func (p *pace) rate(origin string) float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if f := p.flows[origin]; f != nil {
		return f.records / f.seconds
	}
	return 0
}

// Progress returns the whole network's, by partner, or nil if the stores do not say so within a second. It asks them at most once a second.
func (s *Service) Progress(ctx context.Context) map[string]Progress {
	p := &s.pace
	all, _, _ := p.asking.Do("", func() (any, error) {
		if time.Since(p.asked) < time.Second {
			return p.last, nil
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		replies, _, err := s.progressQuery().AskAt(ctx, s.store, s.FirstReplica, nil, true, struct{}{})
		if p.asked, p.last = time.Now(), nil; err == nil {
			p.last = sum(replies)
		}
		return p.last, nil
	})
	return all.(map[string]Progress)
}

func sum(replies []progressReply) map[string]Progress {
	all, counted := map[string]Progress{}, map[string]bool{}
	for _, reply := range replies {
		for network, p := range reply.Partners {
			if counted[reply.Store] { // it has answered for another's partitions too
				p.Rate = 0
			}
			all[network] = Progress{all[network].ToCome + p.ToCome, all[network].Rate + p.Rate}
		}
		counted[reply.Store] = true
	}
	return all
}
