package linking

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/progress"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A round brings a store's groups up to one cut, in two steps. First the hosts are judged, which takes only claims. Then the other ids take their
// hosts' rows, for which another store may have to take its first step. That needs only the turn for claims, so no two stores wait for each other.
type round struct {
	cut
	audience
	store  *store.Store
	policy *verdict.Policy
	held   [record.Partitions]*picture.Partition // reads of the store's partitions, under that policy
	near   [record.Partitions]bool               // those that have passed its readers' barriers
	asked  []record.Partition
	memory int64
	digest uint64 // its cut's, once it has begun

	lacked      lacked
	unconfirmed bool // some guests or twins were, while it judged
}

func (s *Service) newRound(ctx context.Context, shards []store.Shard, c cut) *round {
	first := shards[0].Picture
	r := &round{cut: c, store: s.store, policy: first.Policy(), memory: shards[0].Memory()}
	r.Began.PolicyVersion = r.policy.Version
	for _, p := range record.AllPartitions() {
		if _, ready := store.HeldShard(s.store, p); ready {
			r.held[p] = first.Beside(p)
		}
		r.near[p] = store.IsNear(ctx, p)
	}
	for _, shard := range shards {
		r.held[shard.Partition], r.asked = first.Beside(shard.Partition), append(r.asked, shard.Partition)
	}
	slices.Sort(r.asked)
	return r
}

// digest stands for all that hosts' rows are sure to reflect, once they have been judged for the cut.
func (c *cut) digest() uint64 {
	var twins [record.Partitions]uint64
	for p, v := range c.Versions {
		twins[p] = v.Twins
	}
	return xxh3.HashSeed(wire.MustMarshal(&twins), xxh3.HashStringSeed(c.Began.PolicyVersion, c.Basis)) | 1
}

// passesOver reports whether a stale read found no replica of a partition, and goes by the copies that it has.
func (r *round) passesOver(p record.Partition) bool {
	return r.Began.Stale && r.Versions[p].Picture == 0
}

// isNear reports whether a partition has passed the read's barrier at this store, and is still held.
func (r *round) isNear(p record.Partition) bool {
	_, ready := store.HeldShard(r.store, p)
	return ready && r.near[p]
}

// versionOf returns that at which a reply shows its partition. Hosts' rows have none of their own.
func (r *round) versionOf(cargo picture.Cargo, at *picture.Labels) uint64 {
	if cargo == picture.Claims {
		return at.Version
	} else if r.Began.Stale {
		return 0
	}
	return r.digest
}

// askFor puts a courier's question to each of its partitions. A store that is asked for rows first judges its hosts.
func askFor[Q, A any](ctx context.Context, r *round, by *courier, q store.Query[byPartition[Q], byPartition[A]], asked byPartition[Q]) (_ byPartition[A], unconfirmed bool, _ error) {
	if by.cargo == picture.HostRows && len(asked) > 0 {
		c := r.cut
		c.HostsOnly = true
		ctx = store.WithCut(ctx, wire.MustMarshal(&c))
	}
	return ask(progress.With(ctx, &by.meter), r.store, q, r.Began, asked)
}

// errFormerPolicy has a read begin again. Reads under two policies would otherwise take turns at judging many groups.
var errFormerPolicy = fmt.Errorf("%w: the policy has changed since the read began", rpc.ErrUnavailable)

// catchUp awaits a round. It then has those shards hold their groups that do not, or that have got twins since, and returns them.
func (s *Service) catchUp(ctx context.Context, shards []store.Shard, c cut, h *holding) (fresh []store.Shard, err error) {
	r := s.join(ctx, s.newRound(ctx, shards, c))
	defer s.queue.leave(r)
	progress.Of(ctx).Step() // it has passed its barriers
	defer progress.Of(ctx).Follow(&s.claims.meter)()
	if !c.HostsOnly { // or two stores that wait for each other's hosts would each take the other's waiting for work
		defer progress.Of(ctx).Follow(&s.rows.meter)()
	}
	select {
	case <-r.ended: // it has the turn for claims, unless it has failed
		err = r.err
	case <-ctx.Done():
		err = ctx.Err()
	}
	for i := 0; err == nil && r.unconfirmed && i < len(shards); i++ {
		shards[i].Picture.Unconfirm()
	}
	for i := 0; err == nil && !c.HostsOnly && i < len(shards); i++ {
		if p := shards[i].Partition; h[p] != s.twins.stirs[p]+1 {
			h[p], fresh, err = s.twins.stirs[p]+1, append(fresh, shards[i]), shards[i].Picture.HoldGroups()
		}
	}
	return fresh, err
}

// play takes a round's steps, unless its readers leave before it has its turns. No other round comes between them, but one for hosts only.
func (s *Service) play(ctx context.Context, r *round) {
	ctx, cancel := context.WithCancel(progress.With(ctx, &s.claims.meter))
	defer cancel()
	defer context.AfterFunc(s.life, cancel)()
	var began, judged time.Time
	var err error
	ended := false
	first := func() error {
		return s.inTurn(r.awaited, &s.claims, func() error {
			s.queue.begin(r)
			began = time.Now()
			defer func() { judged = time.Now() }()
			return s.judgeHosts(ctx, r)
		})
	}
	if r.HostsOnly {
		err = first()
	} else {
		err = s.inTurn(r.awaited, &s.rows, func() error {
			if err := first(); err != nil {
				return err
			}
			return s.lodge(ctx, r, func() { ended = true; r.end(nil) })
		})
	}
	if !began.IsZero() && time.Since(began) > time.Second {
		s.store.Log.Info("judged linked ids for lists", "hosts", judged.Sub(began).Round(time.Millisecond), "others", time.Since(judged).Round(time.Millisecond), "lists", len(r.IDs), "error", err)
	}
	if !ended {
		r.end(err)
	}
}

// inTurn does work with a courier's turn. If that panics, the courier learns everything anew.
func (s *Service) inTurn(ctx context.Context, c *courier, work func() error) error {
	done, err := c.turn.take(ctx)
	if err != nil {
		return err
	}
	defer done()
	c.meter.Step()
	if err = host.Contain(work); errors.Is(err, host.ErrPanicked) {
		c.homes, c.sources = [record.Partitions]home{}, [record.Partitions]source{}
	}
	return err
}

// adopt has the courier of claims take up a round's partitions.
func (s *Service) adopt(r *round) error {
	fresh, err := s.claims.adopt(r)
	for _, p := range fresh {
		s.twins.told[p] = false
	}
	if fresh != nil {
		s.recalled, s.followed = [record.Partitions]recollection{}, nil
	}
	return err
}

// judgeHosts is the first step, for every partition that has passed the read's barrier.
func (s *Service) judgeHosts(ctx context.Context, r *round) error {
	const many = 16 << 10
	if r.policy != s.store.Policy() && r.held[r.asked[0]].HostsUnderOtherPolicy() && s.claims.watching() > many {
		return errFormerPolicy
	}
	near := record.PartitionsWhere(func(p record.Partition) bool { return r.held[p] != nil && r.near[p] })
	err := s.adopt(r)
	if err == nil {
		err = s.followTwins(ctx, r)
	}
	if err != nil {
		return err
	}
	again := s.followed.has(r, near)
	if err := s.claims.follow(ctx, r, func(p record.Partition, seen uint64) bool {
		return !again && (seen == 0 || seen != r.Versions[p].Picture)
	}); err != nil {
		return err
	}
	order := picture.Order{Cargo: picture.Claims, Again: again && r.HostsOnly}
	for lacking := true; lacking && err == nil; order.Again = true {
		var needs *[record.Partitions]picture.Needs
		if needs, err = s.pass(ctx, r, near, order); err == nil {
			lacking = lacks(needs, picture.Claims)
		}
	}
	if err == nil && !again {
		s.followed = s.followed.with(r, near)
	}
	return err
}

// pass makes one over some partitions' groups, and fetches the claims that they lack. Its caller has the turn for those.
func (s *Service) pass(ctx context.Context, r *round, parts []record.Partition, order picture.Order) (*[record.Partitions]picture.Needs, error) {
	needs := new([record.Partitions]picture.Needs)
	r.unconfirmed = r.unconfirmed || s.twins.unconfirmed() || s.claims.unconfirmed() || order.Cargo == picture.HostRows && s.rows.unconfirmed()
	order.Near = r.isNear
	order.Twins, order.AtLeisure = s.twins.lookup(), r.AtLeisure
	err := inTeam(func(_ int, p record.Partition) (err error) {
		h, order := &s.claims.homes[p], order
		if _, due := slices.BinarySearch(parts, p); !due {
			return nil
		} else if order.Cargo == picture.Claims && !order.Again && ctx.Err() == nil {
			h.Settle()
		}
		if order.Generation = h.generation; ctx.Err() == nil {
			needs[p], err = h.JudgeGroups(order)
		}
		s.claims.meter.Step()
		return errors.Join(err, h.Err(), ctx.Err())
	})
	if err == nil {
		err = r.lacked.note(needs)
	}
	for p := range needs {
		if s.claims.forget(record.Partition(p), needs[p].Dropped[picture.Claims]); order.Cargo == picture.HostRows { // whose turn it has too
			s.rows.forget(record.Partition(p), needs[p].Dropped[picture.HostRows])
		}
	}
	if !lacks(needs, picture.Claims) {
		return needs, err
	}
	if s.claims.order(needs); err != nil {
		return needs, err
	}
	return needs, s.claims.fetch(ctx, r)
}

// lodge is the second step, for the partitions that are asked about. It calls whole, with both turns, unless it fails.
// If some things have got other hosts it is taken twice, so that they no longer keep those hosts' claims when a merge comes.
func (s *Service) lodge(ctx context.Context, r *round, whole func()) error {
	again := false
	err := s.lodgeOnce(ctx, r, func(newHosts bool) {
		if again = newHosts; !again {
			whole()
		}
	})
	if err == nil && again {
		err = s.lodgeOnce(ctx, r, func(bool) { whole() })
	}
	return err
}

func (s *Service) lodgeOnce(ctx context.Context, r *round, whole func(newHosts bool)) error {
	_, err := s.rows.adopt(r)
	if err == nil {
		err = s.rows.follow(ctx, r, func(p record.Partition, seen uint64) bool { return seen != r.digest || r.near[p] })
	}
	order, newHosts := picture.Order{Cargo: picture.HostRows}, false
	if slices.ContainsFunc(record.AllPartitions(), r.passesOver) {
		order.Unreachable = func(host string) bool { return r.passesOver(record.PartitionOf(host)) }
	}
	for lacking := true; lacking && err == nil; order.Again = true {
		var needs *[record.Partitions]picture.Needs
		err = s.inTurn(ctx, &s.claims, func() (err error) {
			if err = s.resume(r); err != nil {
				return err
			}
			needs, err = s.pass(ctx, r, r.asked, order)
			newHosts = newHosts || slices.ContainsFunc(needs[:], func(n picture.Needs) bool { return n.NewHosts })
			if lacking = lacks(needs, picture.Claims) || lacks(needs, picture.HostRows); err == nil && !lacking {
				whole(newHosts)
			}
			return err
		})
		if err == nil && lacks(needs, picture.HostRows) {
			s.rows.order(needs)
			err = s.rows.fetch(ctx, r)
		}
	}
	return err
}

var errRebuilt = errors.New("a partition has been rebuilt or has moved")

// resume has the courier of claims go on with a round, after other rounds may have had it.
func (s *Service) resume(r *round) error {
	for p := range s.claims.homes {
		s.claims.homes[p].Partition = r.held[p]
	}
	for _, p := range r.asked {
		if h := &s.claims.homes[p]; !h.adopted || !s.twins.told[p] || h.generation != s.rows.homes[p].generation {
			return errRebuilt
		}
	}
	return nil
}

func outOfDate(err error) error {
	if err != nil {
		return fmt.Errorf("%w: the rows of linked things and twins are not up to date: %s", rpc.ErrUnavailable, err.Error())
	}
	return nil
}
