package linking

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A mirror is a cache, so replicas compare theirs. Under traffic no two are ever made from the very same records of every partition, so they
// compare thing by thing. One is in dispute if they differ on it twice running while neither changes. Neither can tell which is wrong, so both judge it again.

const (
	auditEvery   = 30 * time.Second
	auditsAtOnce = 4 // partitions
)

type auditKey struct{}

// Run compares the mirrors that have changed with another replica's, until ctx ends. That brings
// both up to date, which is not worth it while nobody lists.
func (s *Service) Run(ctx context.Context) {
	defer func() {
		s.stop()
		s.turn <- struct{}{} // a mirror may be catching up
		<-s.turn
	}()
	for host.Sleep(ctx, auditEvery) {
		if !s.listed.Swap(false) {
			continue
		}
		left := auditsAtOnce
		for _, p := range rand.Perm(record.Partitions) {
			if left > 0 && s.unaudited[p].Load() && !store.TakesBacklog(s.store) {
				left--
				s.unaudited[p].Store(false)
				s.audit(ctx, record.Partition(p))
			}
		}
	}
}

// audit gives up if either replica does not answer. The partition's next change brings another.
func (s *Service) audit(ctx context.Context, p record.Partition) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	self := s.store.Identity.Node
	others := slices.DeleteFunc(slices.Clone(s.store.Board.State().Map(s.store.Identity.Network).Replicas(p)), func(name string) bool { return name == self })
	if len(others) == 0 {
		return
	}
	replicas := [2]string{self, others[rand.IntN(len(others))]}
	first := s.differences(ctx, p, replicas, nil)
	if len(first) == 0 || !host.Sleep(ctx, 2*time.Second) {
		return
	}
	disputed := s.differences(ctx, p, replicas, nil)
	if maps.DeleteFunc(disputed, func(id string, shown [2]uint64) bool { return first[id] != shown }); len(disputed) > 0 {
		ids := slices.Sorted(maps.Keys(disputed))
		s.store.Log.Warn("two replicas list linked things differently, so both judge them again", "peer", replicas[1], "things", len(ids), "first", ids[0])
		s.differences(ctx, p, replicas, ids)
	}
}

// differences returns the digests of the things that two replicas show differently. It has them judge some ids again before their next lists.
func (s *Service) differences(ctx context.Context, p record.Partition, replicas [2]string, disputed []string) map[string][2]uint64 {
	ctx, before, err := s.Mirrored(context.WithValue(ctx, auditKey{}, true), nil, false)
	if err != nil || before.OnSummary() {
		return nil
	}
	shown := map[string][2]uint64{}
	for i, name := range replicas {
		replies, _, err := s.shownQuery().AskAt(ctx, s.store, func(record.Partition) string { return name }, []record.Partition{p}, false, disputed)
		if err != nil || replies[0].Store != name {
			return nil
		}
		for _, thing := range replies[0].Things {
			both := shown[thing.Name]
			both[i] = thing.Digest
			shown[thing.Name] = both
		}
	}
	maps.DeleteFunc(shown, func(_ string, both [2]uint64) bool { return both[0] == both[1] })
	return shown
}

type shownReply struct {
	Store  string
	Things []picture.Shown
}

func (s *Service) shownQuery() store.Query[[]string, shownReply] {
	return store.Query[[]string, shownReply]{
		Name: "shown",
		Run: func(ctx context.Context, shards []store.Shard, disputed []string) (shownReply, error) {
			reply := shownReply{Store: shards[0].Store}
			if len(disputed) == 0 {
				shards[0].Picture.Read(func(v picture.View) { reply.Things = v.Shown() })
				return reply, nil
			}
			done, err := s.takeTurn(ctx)
			if err == nil {
				s.soil(disputed...)
				done()
			}
			return reply, err
		},
	}
}
