package past

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/base/sorted"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/store"
)

// A *mark* is the stored date of the checkpoints with which a partner began to lag. A store saves it in a partition that it leads,
// since that may import while the journal's has no majority. Merges are made from the marks; see settle.go.

const (
	markFormat   = "cut 1"
	probeTimeout = 2 * time.Second
)

func marksOf(p record.Partition) string { return checkpoints.ThingIn(p, "cuts") }

// news of a partner tells the journal's keeper when to read what is stored, so that it makes no calls while nothing happens.
type news struct {
	Marked   bool // a mark has been saved
	Returned bool // its link has come up
	Came     bool // something of it may have come while it lagged
	Carried  bool // a carried file has moved its import point while its link was down
}

func (n news) and(more news) news {
	return news{n.Marked || more.Marked, n.Returned || more.Returned, n.Came || more.Came, n.Carried || more.Carried}
}

// An inbox has the news that a store has been told, by partner. It is safe for concurrent use.
type inbox struct {
	mu     sync.Mutex
	unread map[string]news
}

func (in *inbox) add(network string, n news) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.unread[network] = in.unread[network].and(n)
}

func (in *inbox) take(network string) news {
	in.mu.Lock()
	defer in.mu.Unlock()
	defer delete(in.unread, network)
	return in.unread[network]
}

type lagRequest struct {
	Network string
	News    news
}

// callLag gives a store news of a partner, and asks when it last saw that partner not to lag.
const callLag rpc.Method[lagRequest, span] = "past/lag"

func (s *Service) serveLag(_ context.Context, req lagRequest) (current span, _ error) {
	s.lags.with(req.Network, func(l *lag) { current = l.current })
	if s.inbox.add(req.Network, req.News); req.News.Marked || req.News.Returned {
		s.wake.Raise()
	}
	return current, nil
}

// tell makes that call of the replicas of some partitions, and returns what the others among them answer. It fails unless a majority of the journal's do.
func (s *Service) tell(ctx context.Context, req lagRequest, parts ...record.Partition) (others []span, _ error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	table := store.Peers(s.store)
	replicas := table.Layout().Now.Replicas
	names := slices.Clone(replicas(journalPartition))
	for _, p := range parts {
		names = sorted.Union(names, replicas(p))
	}
	var mu sync.Mutex
	var calls sync.WaitGroup
	untold := len(replicas(journalPartition))/2 + 1
	for _, name := range names {
		calls.Go(func() {
			peer := table.Get(name)
			current, err := peers.Ask(ctx, peer, (*peers.Peer).Dead, callLag, s.serveLag, req)
			mu.Lock()
			defer mu.Unlock()
			if err == nil && !peer.Self() {
				others = append(others, current)
			}
			if err == nil && slices.Contains(replicas(journalPartition), name) {
				untold--
			}
		})
	}
	if calls.Wait(); untold > 0 {
		return others, peers.ErrNoMajority
	}
	return others, nil
}

// markLags saves the marks that this store owes, and passes its news on.
func (s *Service) markLags(ctx context.Context) {
	for changed := s.lags.changed.Wait(); host.Pause(ctx, time.Hour, changed); {
		changed = s.lags.changed.Wait()
		var partners sync.WaitGroup
		for _, network := range s.lags.partners() {
			partners.Go(func() {
				if err := errors.Join(s.mark(ctx, network), s.passOn(ctx, network)); err != nil {
					s.store.Log.Debug("mark a lag", "partner", network, "error", err)
				}
			})
		}
		partners.Wait()
	}
}

func (s *Service) mark(ctx context.Context, network string) error {
	var due bool
	s.lags.with(network, func(l *lag) { due = l.markDue(s.clocks()) })
	if !due {
		return nil
	}
	// A store that leads nothing may be one that is cut off, and any partition will do.
	parts := []record.Partition{journalPartition}
	if led := s.store.LedShards(); len(led) > 0 {
		parts = parts[:0]
		for _, shard := range led {
			parts = append(parts, shard.Partition)
		}
	}
	table := store.Peers(s.store)
	i := slices.IndexFunc(parts, func(p record.Partition) bool { return table.HasMajority(table.Layout(), p, (*peers.Peer).Out) })
	if i < 0 {
		return peers.ErrNoMajority
	}
	others, _ := s.tell(ctx, lagRequest{Network: network}, parts[i])
	if len(others) < len(table.Layout().Now.Replicas(parts[i]))/2 {
		return peers.ErrNoMajority
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	now, err := s.now(ctx)
	if err != nil {
		return err
	}
	var at Time
	if s.lags.with(network, func(l *lag) { at = l.heed(others, now) }); at == (Time{}) {
		return nil
	}
	if err := s.save(ctx, s.entry(marksOf(parts[i]), markFormat, uint64(at.MS), []byte(network), at, at)); err != nil {
		return err
	}
	s.lags.with(network, func(l *lag) {
		if l.news.Marked = true; l.unmarked.Compare(at) <= 0 {
			l.unmarked = Time{}
		}
	})
	return nil
}

func (s *Service) passOn(ctx context.Context, network string) (err error) {
	var n news
	if s.lags.with(network, func(l *lag) { n, l.news = l.news, news{} }); n == (news{}) {
		return nil
	}
	if _, err = s.tell(ctx, lagRequest{network, n}); err != nil {
		s.lags.with(network, func(l *lag) { l.news = l.news.and(n) })
	}
	return err
}

// marksQuery returns the dates of a partner's marks from some time on.
var marksQuery = store.Query[Since, []Time]{
	Name: "past/marks",
	Run: func(_ context.Context, shards []store.Shard, from Since) (dates []Time, _ error) {
		for _, shard := range shards {
			marks, err := shard.History(marksOf(shard.Partition))
			if err != nil {
				return nil, err
			}
			for i := range marks {
				if at := checkpoints.TimeOf(&marks[i]); marks[i].Value.Text == from.Network && at.Compare(from.After) >= 0 {
					dates = append(dates, at)
				}
			}
		}
		return dates, nil
	},
}
