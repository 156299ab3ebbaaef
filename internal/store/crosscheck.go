package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/cluster/judging"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// Every exchange compares ranges, and not what is in them. So two histories of one log that went
// to two replicas, or to two networks, would never meet. Stores therefore cross-check: where
// their ranges are equal and their records are not, one fetches the other's blocks and looks.

// callFingerprints asks for the fingerprint of each of some partitions.
const callFingerprints rpc.Method[[]record.Partition, []fingerprint] = "store/fingerprints"

// A fingerprint is hashes of what is held of a partition's shared logs.
type fingerprint struct {
	_               struct{} `cbor:",toarray"`
	Ranges, Records uint64
}

func (s *Store) serveFingerprints(ctx context.Context, parts []record.Partition) (all []fingerprint, _ error) {
	if len(parts) > record.Partitions {
		return nil, fmt.Errorf("%w: more partitions than there are", rpc.ErrRefused)
	}
	// A digest would let a partner test a guess at what is withheld from it.
	state, caller := s.Board.State(), rpc.Caller(ctx).Network
	if caller != "" && caller != s.home && slices.ContainsFunc(append([]string{s.home}, state.Others()...), func(origin string) bool { return len(state.Sharing().Withheld(origin, caller)) > 0 }) {
		return nil, nil
	}
	for _, p := range parts {
		all = append(all, s.fingerprint(p))
	}
	return all, nil
}

// fingerprint is zero for a partition with much to count, which is too busy to match another's.
func (s *Store) fingerprint(p record.Partition) fingerprint {
	if s.ledger.Uncounted(p) < logstore.SmallBlock {
		if _, sum, err := s.ledger.Tally(p); err == nil {
			return fingerprint{Ranges: xxh3.Hash(s.frontier(p, isShared).Summary()), Records: sum.Lo}
		}
	}
	return fingerprint{}
}

// runCrossChecks takes each peer in turn, for its records and its pictures, and each store of each partner that could show up a third.
func (s *Store) runCrossChecks() {
	const every, mostOnALink = 2 * time.Minute, 32
	var examined [record.Partitions]time.Time
	for turn := 0; host.Pause(s.ctx, every, nil); turn++ {
		state, l := s.Board.State(), s.layout()
		held := record.PartitionsWhere(func(p record.Partition) bool { return l.Holds(s.name, p) })
		peers := slices.DeleteFunc(l.Now.ReplicasOfAny(held), func(name string) bool { return name == s.name })
		if len(peers) > 0 {
			peer := s.peer(peers[turn%len(peers)])
			both := slices.DeleteFunc(held, func(p record.Partition) bool { return !l.Holds(peer.Name, p) })
			if s.comparer.Compare(s.ctx, judging.Peer{Name: peer.Name, Endpoint: peer.Endpoint()}, both); len(state.Others()) > 0 {
				s.crossCheck(peer.Endpoint(), both, &examined)
			}
		}
		for _, partner := range state.Partners() {
			gateways, theirs, led := s.Routes.Gateways(partner), state.Map(partner), record.PartitionsWhere(s.Puller.Leads)
			if len(state.Others()) < 2 || len(gateways) == 0 || theirs == nil || len(led) == 0 {
				continue
			}
			at := turn * mostOnALink % len(led)
			led = slices.Concat(led[at:], led[:at])
			if replicas := theirs.Replicas(led[0]); len(replicas) > 0 {
				store := replicas[turn%len(replicas)]
				led = slices.DeleteFunc(led, func(p record.Partition) bool { return !theirs.Holds(store, p) })
				s.crossCheck(s.Routes.Endpoint(gateways[turn%len(gateways)], partner, store), led[:min(len(led), mostOnALink)], &examined)
			}
		}
	}
}

// crossCheck compares partitions with another store, and examines one in which they differ.
// Only signed blocks raise an alarm, so a liar gains one fetch a day for each partition.
func (s *Store) crossCheck(with rpc.Endpoint, parts []record.Partition, examined *[record.Partitions]time.Time) {
	const again = 24 * time.Hour
	ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	parts = s.differing(ctx, with, slices.DeleteFunc(parts, func(p record.Partition) bool { return time.Since(examined[p]) < again }))
	// A store that is counting a block has its records before its range.
	if len(parts) > 0 && host.Sleep(ctx, 5*time.Second) {
		parts = s.differing(ctx, with, parts)
	}
	if len(parts) == 0 {
		return
	}
	imported := s.frontier(parts[0], func(log frontier.Log) bool { return isShared(log) && !s.isHome(log) }).Minus(nil)
	for spans := range slices.Chunk(imported, 512) {
		if err := s.fetcher.Blocks(s.ctx, with, spans, s.verifier.LookForForks); err != nil {
			s.Log.Warn("fetch a partition that differs", "partition", parts[0], "error", err)
			return
		}
	}
	examined[parts[0]] = time.Now()
}

// differing returns the partitions in which another store has the same ranges and other records.
func (s *Store) differing(ctx context.Context, with rpc.Endpoint, parts []record.Partition) (differ []record.Partition) {
	theirs, err := callFingerprints.Call(ctx, with, parts)
	ours, _ := s.serveFingerprints(ctx, parts)
	if err != nil || len(theirs) != len(ours) {
		return nil
	}
	for i, p := range parts {
		if ours[i].Ranges == theirs[i].Ranges && ours[i].Records != theirs[i].Records {
			differ = append(differ, p)
		}
	}
	return differ
}
