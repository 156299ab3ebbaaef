package logstore

import (
	"slices"
	"testing"

	"example.org/entente/internal/model/frontier"
)

// Three replicas hold different parts of an origin's logs, which have many copies. The importer or the second may be faulty.
func TestABorrowedReductionIsTheOneThatTheReplicaWouldMake(t *testing.T) {
	t.Parallel()
	var borrowed, besideMore int
	for seed := range uint64(6) {
		w, origin := newWorld(seed), newFixture(t, "a", seed)
		replicas := []*fixture{newFixture(t, "b", seed), newFixture(t, "b", seed), newFixture(t, "b", seed)}
		importer, second, third := replicas[0], replicas[1], replicas[2]
		for range 40 {
			origin.must(origin.Append(w.batch(1 + w.r.IntN(12))))
			origin.must(origin.Flush())
			lacking := importer.Lacks(origin.Frontier(0).Spans()...)
			blocks, err := origin.Serve(lacking[w.r.IntN(len(lacking))], true)
			origin.must(err)
			if w.r.IntN(4) == 0 {
				some := replicas[w.r.IntN(3)]
				some.must(some.Put(blocks...))
				continue
			}
			var made [3]*Reduction
			for i, f := range replicas {
				made[i], err = f.ReduceVerified(blocks)
				f.must(err)
			}
			lent := []Reduction{*made[0], *made[1]}
			faulty, fault := &lent[w.r.IntN(2)], w.r.IntN(12)
			switch faulty.Run, faulty.Outlines = slices.Clone(faulty.Run), slices.Clone(faulty.Outlines); fault {
			case 0:
				faulty.Run[w.r.IntN(len(faulty.Run))]++
			case 1:
				faulty.added.Count += 1000
			case 2:
				faulty.added.Sum.Lo++
			case 3:
				faulty.Outlines[0].Survey = nil
			}
			want := made[2]
			if got := third.Borrow(blocks, lent[0].Share(), lent[1].Digest()); got != nil {
				if fault <= 3 || got.Digest() != want.Digest() || got.Tally.Count != want.Tally.Count || got.Tally.Sum != want.Tally.Sum || !slices.Equal(got.Tally.Spans, want.Tally.Spans) {
					t.Fatalf("seed %d: with fault %d it borrowed the tally %+v, and would make %+v", seed, fault, got.Tally, want.Tally)
				}
				if borrowed, made[2] = borrowed+1, got; frontier.Count(want.added.Spans) > frontier.Count(got.added.Spans) {
					besideMore++
				}
			}
			for i, f := range replicas {
				if f.must(f.PutReduced(blocks, made[i])); f != importer && w.r.IntN(3) == 0 {
					f.pull(w.r, importer)
				}
			}
		}
		for _, f := range []*fixture{second, third} {
			f.pull(w.r, origin)
			w.check(f)
		}
	}
	if borrowed < 25 || besideMore == 0 {
		t.Errorf("it borrowed %d times, and %d of them with more than the importer held", borrowed, besideMore)
	}
}
