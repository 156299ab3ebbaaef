// Package coordinator directs a read that one store has been asked for, and that the
// replicas of its partitions answer. It knows nothing of what is read.
//
// [Read.Gather] takes these steps:
//
//  1. It divides the partitions among their holders, and asks those at once.
//  2. What a holder fails or leaves out goes to the next. One that is asked again is told to insist.
//  3. If the reader allows it, what is still unanswered is asked for once more, as a stale read.
//
// [UnderOnePolicy] repeats a whole read until its replies agree on the policy.
//
// Invariants:
//
//   - No partition is in two replies. Without an error, each is in exactly one.
//   - No stale answer is asked for until a fresh one has failed, and the caller is then told why.
//   - A refusal is final: it is tried neither elsewhere nor as a stale read.
package coordinator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// An Attempt is one holder's share of a read.
type Attempt struct {
	To         *peers.Peer
	GiveUp     peers.GiveUp
	Partitions []record.Partition
	Stale      bool // it may answer without a majority
	Insist     bool // it has passed this read on before, and no other replica has answered
}

// A Reply is a holder's answer to an Attempt.
type Reply interface {
	// Omitted returns the partitions that the holder was not ready to answer for.
	Omitted() []record.Partition
	// PolicyVersion returns the policy under which it answered.
	PolicyVersion() string
}

// A Read says whom to ask, and how.
type Read[R Reply] struct {
	Peers      *peers.Table
	Prefer     func(record.Partition) string // a holder to try first; may be nil
	AllowStale bool
	Ask        func(context.Context, Attempt) (R, error)
	NotReady   func(store string) error // the reason for what a holder omits
}

// Gather returns the replies for some partitions, and with an error those that it did get.
// If any was asked for as stale, whyStale is why a fresh answer could not be had.
func (r Read[R]) Gather(ctx context.Context, parts []record.Partition) (replies []R, whyStale, err error) {
	var mu sync.Mutex
	var failed sync.Map // the peers that have, in this read
	scatter := peers.Scatter{Peers: r.Peers, Prefer: r.Prefer, Patience: 2 * time.Second,
		Try: func(ctx context.Context, to *peers.Peer, giveUp peers.GiveUp, some []record.Partition) ([]record.Partition, error) {
			_, insist := failed.Load(to)
			reply, err := r.Ask(ctx, Attempt{to, giveUp, some, whyStale != nil, insist})
			if err != nil {
				failed.Store(to, true)
				return some, err
			}
			mu.Lock()
			defer mu.Unlock()
			if replies = append(replies, reply); len(reply.Omitted()) > 0 {
				err = r.NotReady(to.Name)
			}
			return reply.Omitted(), err
		},
	}
	if r.AllowStale {
		scatter.Patience = 100 * time.Millisecond
	}
	if parts, err = scatter.Run(ctx, parts); err != nil && r.AllowStale && !peers.Final(err) {
		whyStale = err
		_, err = scatter.Run(ctx, parts)
	}
	return replies, whyStale, err
}

// UnderOnePolicy repeats a read until all its replies are under one policy.
// A new policy reaches the stores within moments, and one answer must not mix two.
func UnderOnePolicy[R Reply](ctx context.Context, read func() ([]R, error)) ([]R, error) {
	for tries := 0; ; tries++ {
		replies, err := read()
		if err != nil || !slices.ContainsFunc(replies, func(r R) bool { return r.PolicyVersion() != replies[0].PolicyVersion() }) {
			return replies, err
		}
		if tries == 20 || !host.Sleep(ctx, 50*time.Millisecond) {
			return nil, fmt.Errorf("%w: the stores do not yet agree on the policy", rpc.ErrUnavailable)
		}
	}
}
