package barrier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// CatchUp returns once this store, which is ready for the partitions, holds all
// that was saved at home in them before the call. Every saved record is on a
// majority, so it is enough to catch up with any majority, unless that has lost its disks.
// It returns the partitions in which a replica that is away may hold what a restarted one has forgotten.
func (b *Barrier) CatchUp(ctx context.Context, l peers.Layout, parts []record.Partition) (unconfirmed []record.Partition, _ error) {
	return b.catchUp(ctx, l, parts, noImports)
}

// catchUp takes what a majority of each partition has.
func (b *Barrier) catchUp(ctx context.Context, l peers.Layout, parts []record.Partition, scope catchUpScope) (unconfirmed []record.Partition, _ error) {
	if len(parts) == 1 {
		return b.meetMajority(ctx, l, parts, scope)
	}
	var groups [][]record.Partition
	for _, p := range parts {
		replicas := l.Now.Replicas(p)
		i := slices.IndexFunc(groups, func(group []record.Partition) bool {
			theirs := l.Now.Replicas(group[0])
			return len(theirs) == len(replicas) && !slices.ContainsFunc(theirs, func(name string) bool { return !slices.Contains(replicas, name) })
		})
		if i < 0 {
			i, groups = len(groups), append(groups, nil)
		}
		groups[i] = append(groups[i], p)
	}
	var g errgroup.Group
	outcomes := make([][]record.Partition, len(groups))
	for i, group := range groups {
		g.Go(func() (err error) {
			outcomes[i], err = b.meetMajority(ctx, l, group, scope)
			return err
		})
	}
	err := g.Wait()
	return slices.Concat(outcomes...), err
}

// meetMajority is catchUp for partitions that have the same replicas.
func (b *Barrier) meetMajority(ctx context.Context, l peers.Layout, parts []record.Partition, scope catchUpScope) (unconfirmed []record.Partition, _ error) {
	replicas := l.Now.Replicas(parts[0])
	need := placement.Majority(len(replicas))
	// A majority may have saved what this read will lack, for as long as it can be made of replicas that are unmet or unconfirmed.
	unmet, unsure := len(replicas), map[record.Partition]int{}
	count := func(o outcome) {
		unmet--
		for _, p := range o.unconfirmed {
			unsure[p]++
		}
	}
	inDoubt := func(p record.Partition) bool {
		return (unmet > 0 || !l.Settled()) && unmet+unsure[p] >= placement.Majority(len(replicas))
	}
	var healthy, slow, doubtful, stalled []*peer
	for _, name := range replicas {
		switch p := b.peer(name); {
		case p.Self():
			count(outcome{unconfirmed: b.Unconfirmed(parts)})
			need--
		case !p.Suspect() && p.Lagging():
			slow = append(slow, p)
		case !p.Suspect():
			healthy = append(healthy, p)
		case !p.Stalled():
			doubtful = append(doubtful, p)
		default:
			stalled = append(stalled, p)
		}
	}
	others := slices.Concat(healthy, slow, doubtful)
	attend := func(p *peer, giveUp peers.GiveUp) (o outcome) {
		o.unconfirmed, o.err = peers.Attend(ctx, p.Peer, giveUp, func(ctx context.Context) ([]record.Partition, error) {
			return b.meet(ctx, l, p, parts, scope)
		})
		return o
	}
	outcomes := make(chan outcome, len(others))
	why := peers.ErrNoMajority
	for pending := 0; need > 0; pending-- {
		for ; pending < need && len(others) > 0; pending++ {
			p, giveUp := others[0], (*peers.Peer).Suspect
			if others = others[1:]; len(others) == 0 || others[0].Suspect() {
				giveUp = (*peers.Peer).Stalled
			}
			meet := func() { outcomes <- attend(p, giveUp) }
			if need == 1 {
				meet()
			} else {
				go meet()
			}
		}
		if pending < need {
			return nil, why
		}
		if o := <-outcomes; o.err == nil {
			count(o)
			need--
		} else if errors.Is(o.err, errBehind) {
			return nil, o.err
		} else if errors.Is(o.err, errCannotKeep) {
			why = o.err
		}
	}
	for _, p := range append(others, stalled...) {
		if !slices.ContainsFunc(parts, inDoubt) {
			break
		}
		if giveUp, ask := p.LastResort(); ask {
			if o := attend(p, giveUp); o.err == nil {
				count(o)
			} else if errors.Is(o.err, errBehind) { // it is not away, and can serve the read
				return nil, o.err
			}
		}
	}
	for _, p := range parts {
		if inDoubt(p) {
			unconfirmed = append(unconfirmed, p)
		}
	}
	return unconfirmed, nil
}

// An outcome is that of meeting one replica.
type outcome struct {
	unconfirmed []record.Partition
	err         error
}

var errCannotKeep = fmt.Errorf("%w: its disk cannot take reports that another replica has, so it gives only stale answers", rpc.ErrUnavailable)

var errStuck = errors.New("a write has yet to finish")

type patienceKey struct{}

// WithPatience returns a context whose barriers wait less long than usual for one write to the disk.
func WithPatience(ctx context.Context, d time.Duration) context.Context {
	return context.WithValue(ctx, patienceKey{}, d)
}

// keepUnlessStuck is keep for a caller that another replica could serve. A disk counts
// as hung only after longer than a client waits, and a write may be waiting for this read.
func (b *Barrier) keepUnlessStuck(ctx context.Context, l peers.Layout, blocks []block.Block) error {
	patience, _ := ctx.Value(patienceKey{}).(time.Duration)
	stuck := func() error {
		if b.Ledger.Stuck(cmp.Or(patience, 2*time.Second)) && b.OthersKeep(l, blocks[0].Span.Log.Partition) {
			return errStuck
		}
		return nil
	}
	if err := stuck(); err != nil {
		return err
	}
	_, err := host.UnlessStuck(stuck, func() (none struct{}, _ error) { return none, b.Keep(blocks) })
	return err
}

// meet catches up with one replica.
func (b *Barrier) meet(ctx context.Context, l peers.Layout, p *peer, parts []record.Partition, scope catchUpScope) (unconfirmed []record.Partition, _ error) {
	m, err := p.compare(ctx, parts)
	if err != nil {
		return nil, err
	}
	mine := record.SetOf(parts)
	return m.reply.Unconfirmed, b.take(ctx, l, p, &m.reply, &mine, scope)
}

// take gets what a comparison has found at a replica, in some partitions.
func (b *Barrier) take(ctx context.Context, l peers.Layout, p *peer, reply *Comparison, mine *record.PartitionSet, scope catchUpScope) error {
	if err := b.LearnFrom(ctx, p.Name, reply.Governance); err != nil {
		return err
	}
	if reply.Map != l.ID() {
		b.CatchUpMap(ctx, p.Name)
		return peers.OtherMap(p.Name, reply.Map, l.ID())
	}
	if b.Peers.Layout().Now.Addressing() != l.Now.Addressing() { // it may have been ready by the word of machines that stores have left
		return peers.NotReady(b.Peers.Self)
	}
	if slices.ContainsFunc(reply.Uncounted, func(p record.Partition) bool { return mine[p] }) {
		return peers.NotReady(p.Name)
	}
	ofMine := func(spans []frontier.Span) []frontier.Span {
		return slices.DeleteFunc(slices.Clone(spans), func(span frontier.Span) bool { return !mine[span.Log.Partition] })
	}
	if scope != noImports {
		tips := slices.DeleteFunc(slices.Clone(reply.Summaries), func(tip summarysync.Tip) bool { return !mine[tip.Key.Partition] })
		if err := b.takeImports(ctx, l, p, ofMine(reply.ImportOffers), tips, scope); err != nil {
			return err
		}
	}
	lacking := b.Ledger.Lacks(ofMine(reply.Offers)...)
	if !slices.ContainsFunc(lacking, func(span frontier.Span) bool { return !b.Sending(l, span.Log, appendPatience) }) {
		lacking = b.Ledger.Await(ctx, lacking, appendPatience)
	}
	return b.pull(ctx, l, p, lacking)
}

// appendPatience is how long a barrier waits for an append that is on its way. To fetch the same records takes a seal, a call and another sync.
const appendPatience = 50 * time.Millisecond

// pull fetches from a replica some spans for which a read is waiting.
func (b *Barrier) pull(ctx context.Context, l peers.Layout, p *peer, lacking []frontier.Span) error {
	if len(lacking) == 0 {
		return nil
	}
	// Readers of a busy partition lack the same records, so one fetches them while the rest wait.
	turn := p.meetings.turnToFetch(lacking[0].Log.Partition)
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if lacking = b.Ledger.Lacks(lacking...); len(lacking) == 0 {
		return nil
	}
	if err := b.Fetch(ctx, p.Endpoint(), lacking, func(blocks []block.Block) error {
		if err := b.keepUnlessStuck(ctx, l, blocks); err != nil {
			return fmt.Errorf("%s: %w: %w", b.Peers.Self, errCannotKeep, err)
		}
		return nil
	}); err != nil {
		return err
	}
	if len(b.Ledger.Lacks(lacking...)) > 0 {
		return errors.New("the peer did not send all that it offered")
	}
	return nil
}
