// Package crosscheck finds two histories of one log that went to different stores.
//
// Every exchange compares ranges, and not what is in them, so those histories would never meet. Stores therefore compare
// fingerprints, and where those differ, one fetches the other's blocks and looks. Only signed blocks convict their origin.
//
// The logs that both may have come to have the same ranges, so they share one fingerprint for each partition.
// Those that a sharing rule keeps from either do not, and are compared one by one (withheld.go).
// A fingerprint would let its reader test a guess, so none covers a record that is withheld from it.
// Nor is the block of such a record shown, so a log that has one is compared by its other records, and a difference only raises an alarm (sifted.go).
package crosscheck

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// callFingerprints asks for the fingerprint of each of some partitions.
const callFingerprints rpc.Method[[]record.Partition, []fingerprint] = "store/fingerprints"

// A fingerprint is hashes of what is held of some logs.
type fingerprint struct {
	_               struct{} `cbor:",toarray"`
	Ranges, Records uint64
}

// lookAgainAfter bounds what a liar gains: one fetch of each partition in this time.
const lookAgainAfter = 24 * time.Hour

// A Checker is one store's part in cross-checks. Only one goroutine calls Check.
type Checker struct {
	Board   *gossip.Board
	Ledger  *logstore.Ledger
	Fetcher *fetch.Client
	// MayServe says why a partner is to get nothing, if it is not. Once it has passed, the store knows every sharing rule.
	MayServe func(partner string) error
	// Look reports each of some blocks that contradicts what is held.
	Look func([]block.Block) error
	// Suspect reports that a partner's copy of a log contradicts what is held, by that partner's word. Things has some that the partner lacks.
	Suspect func(log frontier.Log, partner string, things []string)

	examined [record.Partitions]time.Time
	compared map[listKey]comparison
	tallies  sync.Map // tallyKey -> logstore.Tally, where some of the origin's logs are left out
	surveys  sync.Map // frontier.Log -> survey
	sifting  sync.Mutex
}

type tallyKey struct {
	partition     record.Partition
	origin, other string
}

// Register adds the calls that home stores and other networks may make.
func (c *Checker) Register(home, partner *http.ServeMux) {
	callFingerprints.Handle(home, peers.FromStore(c.serveFingerprints))
	callFingerprints.Handle(partner, c.serveFingerprints)
	callLists.Handle(partner, c.serveLists)
	callSifted.Handle(partner, c.serveSifted)
}

// common returns the test for logs that both home and another network may have. For home itself, that is all the shared ones.
// It goes by lives, so it is no frontier.Scope.
func common(state *metadata.State, other string) func(frontier.Log) bool {
	home := state.Home()
	return func(log frontier.Log) bool {
		return log.Lane.Shared() && (other == home ||
			!state.Withholds(log.Origin, other) && !state.Withholds(log.Origin, home) && state.Sharing().Access(log, home, other) == sharing.Given &&
				!state.Sharing().Declines(home, log) && !state.Sharing().Declines(other, log))
	}
}

func (c *Checker) admit(caller string, partitions int) error {
	if partitions > record.Partitions {
		return fmt.Errorf("%w: more partitions than there are", rpc.ErrRefused)
	} else if caller == c.Ledger.Home {
		return nil
	}
	return c.MayServe(caller)
}

func (c *Checker) serveFingerprints(ctx context.Context, parts []record.Partition) (all []fingerprint, _ error) {
	caller := rpc.Caller(ctx).Network
	if err := c.admit(caller, len(parts)); err != nil {
		return nil, err
	}
	for _, p := range parts {
		all = append(all, c.fingerprint(p, caller))
	}
	return all, nil
}

// fingerprint is of the logs that home has in common with another network. It is zero for a partition with much to count, which is too busy to match another's.
func (c *Checker) fingerprint(p record.Partition, other string) fingerprint {
	if c.Ledger.Uncounted(p) >= logstore.SmallBlock {
		return fingerprint{}
	}
	_, sum, err := c.Ledger.Tally(p)
	shared, inCommon := c.Ledger.Visible(p, func(log frontier.Log) bool { return log.Lane.Shared() }), common(c.Board.State(), other)
	held := shared.Only(inCommon)
	if err == nil && len(held) < len(shared) {
		sum, err = c.sumOf(p, c.Ledger.Origins(p), other, inCommon)
	}
	if err != nil {
		return fingerprint{}
	}
	return fingerprint{Ranges: xxh3.Hash(held.Summary()), Records: sum.Lo}
}

// Records returns a hash of the records in a partition's shared logs, or zero if it has much to count.
func (c *Checker) Records(p record.Partition) uint64 { return c.fingerprint(p, c.Ledger.Home).Records }

func (c *Checker) sumOf(p record.Partition, origins []string, other string, inCommon func(frontier.Log) bool) (sum record.Sum, _ error) {
	for _, origin := range origins {
		key := tallyKey{p, origin, other}
		kept, _ := c.tallies.Load(key)
		earlier, _ := kept.(logstore.Tally)
		t, err := c.Ledger.TallyOf(p, origin, inCommon, earlier)
		if err != nil {
			return sum, err
		}
		c.tallies.Store(key, t)
		sum = sum.Plus(t.Sum)
	}
	return sum, nil
}

// Check compares some partitions with a store of home or of a partner, and examines at most one in which they differ.
func (c *Checker) Check(ctx context.Context, network string, store rpc.Endpoint, parts []record.Partition) error {
	asking, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	differ := c.differing(asking, network, store, slices.DeleteFunc(slices.Clone(parts), func(p record.Partition) bool { return time.Since(c.examined[p]) < lookAgainAfter }))
	// A store that is counting a block has its records before its range.
	if len(differ) > 0 && host.Sleep(asking, 5*time.Second) {
		differ = c.differing(asking, network, store, differ)
	}
	if len(differ) == 0 {
		return c.checkWithheld(ctx, network, store, parts)
	}
	inCommon := common(c.Board.State(), network)
	imported := c.Ledger.Frontier(differ[0]).Only(func(log frontier.Log) bool { return inCommon(log) && log.Origin != c.Ledger.Home })
	err := c.examine(ctx, fetch.Call, store, imported.Spans())
	if err == nil {
		c.examined[differ[0]] = time.Now()
	}
	return err
}

// differing returns the partitions in which another store has the same ranges and other records.
func (c *Checker) differing(ctx context.Context, network string, store rpc.Endpoint, parts []record.Partition) (differ []record.Partition) {
	theirs, err := callFingerprints.Call(ctx, store, parts)
	if err != nil || len(theirs) != len(parts) {
		return nil
	}
	for i, p := range parts {
		if ours := c.fingerprint(p, network); ours.Ranges == theirs[i].Ranges && ours.Records != theirs[i].Records {
			differ = append(differ, p)
		}
	}
	return differ
}

func (c *Checker) examine(ctx context.Context, call rpc.Stream[fetch.Request], store rpc.Endpoint, spans []frontier.Span) error {
	for some := range slices.Chunk(spans, 512) {
		if err := c.Fetcher.BlocksBy(ctx, call, store, some, nil, nil, c.Look); err != nil {
			return fmt.Errorf("partition %d: %w", some[0].Log.Partition, err)
		}
	}
	return nil
}
