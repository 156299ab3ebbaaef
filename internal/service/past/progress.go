package past

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/store"
)

// Progress is how far the whole network has come with one partner's backlog.
type Progress struct {
	ToCome int64
	Flow   flow
}

// and adds another store's share. Records come in large pieces, to one store at a time, so the rates that stores
// have seen since their own first pieces do not add up. What they have all had counts over the longest of their times.
func (p Progress) and(q Progress) Progress {
	return Progress{p.ToCome + q.ToCome, flow{p.Flow.Records + q.Flow.Records, max(p.Flow.Seconds, q.Flow.Seconds)}}
}

// Left returns the seconds that the backlog needs, or nil if nothing says. In a merge, an empty backlog may be one that has yet to be offered.
func (p Progress) Left(merging bool) *float64 {
	if p.Flow.rate() == 0 && (merging || p.ToCome > 0) {
		return nil
	}
	return new(math.Ceil(float64(p.ToCome) / max(p.Flow.rate(), 1)))
}

// Flowing reports whether a partner's records are coming faster than live reports do.
func (s *Service) Flowing(network string) bool { return s.pace.of(network).rate() > 1000 }

// rateMemory is about the time over which a rate is averaged.
const rateMemory = 10 * time.Second

// pace measures how fast each origin's records come into the partitions that this store leads.
type pace struct {
	mu      sync.Mutex
	sampled time.Time
	held    [record.Partitions]frontier.Frontier
	flows   map[string]flow

	asking singleflight.Group
	asked  time.Time
	last   map[string]Progress
}

// A flow is sums that fade with age. It is forgotten when it has dried up, so a new one's rate counts no idle time.
type flow struct{ Records, Seconds float64 }

// rate is in records a second.
func (f flow) rate() float64 { return f.Records / max(f.Seconds, checkpoints.LookEvery.Seconds()) }

// after returns the flow when some more records have come in some more time. The first count as a look's worth, however lately they came.
func (f flow) after(records float64, elapsed time.Duration) flow {
	if f == (flow{}) {
		elapsed = max(elapsed, checkpoints.LookEvery)
	}
	fade := math.Exp(-elapsed.Seconds() / rateMemory.Seconds())
	return flow{f.Records*fade + records, f.Seconds*fade + elapsed.Seconds()}
}

func (p *pace) sample(led []store.Shard) {
	p.mu.Lock()
	defer p.mu.Unlock()
	before, elapsed := p.held, time.Since(p.sampled)
	if p.held, p.sampled = ([record.Partitions]frontier.Frontier{}), time.Now(); p.flows == nil {
		p.flows = map[string]flow{}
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
	for origin := range p.flows {
		came[origin] += 0
	}
	for origin, records := range came {
		if p.flows[origin] = p.flows[origin].after(records, elapsed); p.flows[origin].Records < 1 {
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
			s.pace.sample(s.store.LedShards()) // so that what is no longer to come counts as having come
			reply := progressReply{s.store.Identity.Node, map[string]Progress{}}
			for _, network := range s.store.Board.State().Partners() {
				p := Progress{Flow: s.pace.of(network)}
				for _, shard := range shards {
					p.ToCome += int64(store.BacklogOf(s.store, network, shard.Partition))
				}
				reply.Partners[network] = p
			}
			return reply, nil
		},
	}
}

func (p *pace) of(origin string) flow {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.flows[origin]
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
		replies, _, err := s.progressQuery().AskWith(ctx, s.store, nil, store.ReadOptions{Stale: true, Prefer: s.FirstReplica}, struct{}{})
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
				p.Flow = flow{}
			}
			all[network] = all[network].and(p)
		}
		counted[reply.Store] = true
	}
	return all
}
