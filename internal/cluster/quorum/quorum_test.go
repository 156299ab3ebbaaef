package quorum_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// The model counts, for each partition, the replicas that answered, are believed, and whose disk no receipt shows to be lost.
func TestAMajorityIsOfReceiptsThatStillCount(t *testing.T) {
	t.Parallel()
	parts := []record.Partition{0, 1, 2, 3}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var m placement.Map
		for _, p := range parts {
			for _, store := range random.Perm(5)[:3] {
				m.Partitions[p] = append(m.Partitions[p], fmt.Sprint(store))
			}
		}
		receipts, lost := map[string]quorum.Receipt{}, map[string]bool{}
		for _, name := range m.ReplicasOfAny(parts) {
			if random.IntN(5) == 0 {
				continue
			}
			r := quorum.Receipt{Uncounted: []record.Partition{record.Partition(random.IntN(12))}}
			if random.IntN(8) == 0 {
				other := fmt.Sprint(random.IntN(5))
				r.Seen, lost[other] = quorum.Incarnations{other: {Losses: 1}}, true
			}
			receipts[name] = r
		}
		want := slices.DeleteFunc(slices.Clone(parts), func(p record.Partition) bool {
			return len(slices.DeleteFunc(slices.Clone(m.Replicas(p)), func(name string) bool {
				r, answered := receipts[name]
				return !answered || lost[name] || slices.Contains(r.Uncounted, p)
			})) >= 2
		})
		send := func(to string, _ []int) (quorum.Receipt, error) {
			if r, answers := receipts[to]; answers {
				return r, nil
			}
			return quorum.Receipt{}, errors.New("it is down")
		}
		if got := quorum.Count(&m, quorum.EmptySpans(parts), send); !slices.Equal(got, want) {
			t.Fatalf("seed %d: Count leaves %v, want %v", seed, got, want)
		}
		if len(lost) > 0 { // Gather may have its majority before it hears of that
			continue
		}
		q := quorum.Quorum{Self: "0", Heard: func(string, quorum.Mark) {}}
		if got, why := q.Gather(&m, quorum.EmptySpans(parts), nil, send); !slices.Equal(got, want) || (why == nil) != (len(want) == 0) {
			t.Fatalf("seed %d: Gather leaves %v (%v), want %v", seed, got, why, want)
		}
	}
}
