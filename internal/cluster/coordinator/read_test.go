package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

type reply struct {
	answered, omitted []record.Partition
	stale             bool
	policy            string
}

func (r reply) Omitted() []record.Partition { return r.omitted }
func (r reply) PolicyVersion() string       { return r.policy }

// sevenStores returns a table of stores that hold each partition three times, and all the partitions.
func sevenStores() (*peers.Table, []record.Partition) {
	m := new(placement.Map)
	var all []record.Partition
	for p := range record.Partitions {
		m.Partitions[p], all = []string{fmt.Sprint(p % 7), fmt.Sprint((p + 1) % 7), fmt.Sprint((p + 3) % 7)}, append(all, record.Partition(p))
	}
	return &peers.Table{Config: peers.Config{Layout: func() peers.Layout { return peers.Layout{Now: m} }}}, all
}

func TestEachPartitionGetsTheBestAnswerThatAnyHolderHas(t *testing.T) {
	const none, stale, fresh = 0, 1, 2
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			table, all := sevenStores()
			allowStale, down := seed%2 == 0, fmt.Sprint(random.IntN(7))
			can, want := map[record.Partition]map[string]int{}, make([]int, len(all))
			for _, p := range all {
				can[p] = map[string]int{}
				for _, name := range table.Layout().Holders(p) {
					if can[p][name] = min(random.IntN(3+int(seed)), fresh); name != down && (allowStale || can[p][name] == fresh) {
						want[p] = max(want[p], can[p][name])
					}
				}
			}
			replies, whyStale, err := Read[reply]{Peers: table, AllowStale: allowStale, NotReady: func(string) error { return rpc.ErrUnavailable },
				Ask: func(_ context.Context, a Attempt) (r reply, _ error) {
					if r.stale = a.Stale; a.To.Name == down {
						return r, rpc.ErrUnavailable
					}
					for _, p := range a.Partitions {
						if has := can[p][a.To.Name]; has == fresh || has == stale && a.Stale {
							r.answered = append(r.answered, p)
						} else {
							r.omitted = append(r.omitted, p)
						}
					}
					return r, nil
				},
			}.Gather(t.Context(), all)
			got := make([]int, len(all))
			for _, r := range replies {
				for _, p := range r.answered {
					if got[p] != none {
						t.Errorf("seed %d: partition %d is in two replies", seed, p)
					}
					got[p] = map[bool]int{true: stale, false: fresh}[r.stale]
				}
			}
			if !slices.Equal(got, want) || (err != nil) != slices.Contains(want, none) || (whyStale != nil) != (allowStale && slices.Min(want) < fresh) {
				t.Errorf("seed %d: got %v (%v; stale for %v), want %v", seed, got, err, whyStale, want)
			}
		})
	}
}

func TestARefusalIsFinal(t *testing.T) {
	table, all := sevenStores()
	asked := 0
	_, whyStale, err := Read[reply]{Peers: table, AllowStale: true, Ask: func(context.Context, Attempt) (reply, error) {
		asked++
		return reply{}, rpc.ErrRefused
	}}.Gather(t.Context(), all[:1])
	if asked != 1 || whyStale != nil || !errors.Is(err, rpc.ErrRefused) {
		t.Errorf("asked %d times, and got %v, stale for %v", asked, err, whyStale)
	}
}

func TestNoAnswerMixesPolicies(t *testing.T) {
	for mixed, succeeds := range map[int]bool{3: true, 1000: false} {
		synctest.Test(t, func(t *testing.T) {
			replies, err := UnderOnePolicy(t.Context(), func() ([]reply, error) {
				if mixed--; mixed >= 0 {
					return []reply{{policy: "new"}, {policy: "old"}}, nil
				}
				return []reply{{policy: "new"}, {policy: "new"}}, nil
			})
			if (err == nil) != succeeds || slices.ContainsFunc(replies, func(r reply) bool { return r.policy == "old" }) {
				t.Errorf("got %v, %v", replies, err)
			}
		})
	}
}
