package logstore

import (
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

func surplusOf(records []record.Record) int64 {
	ids := map[record.ID]bool{}
	for i := range records {
		if !records[i].IsNotice() {
			ids[records[i].ID()] = true
		}
	}
	return int64(len(records) - len(ids))
}

func TestTheSurplusOfABacklogIgnoresWhatCameBeforeAndAfter(t *testing.T) {
	for seed := range uint64(20) {
		w, origin, partner := newWorld(seed), newFixture(t, "a", seed), newFixture(t, "b", seed)
		cross := func(batches int) {
			for range batches {
				origin.must(origin.Append(w.batch(1 + w.r.IntN(60))))
			}
			if partner.pull(w.r, origin); w.r.IntN(4) > 0 {
				partner.counted()
			}
		}
		cross(w.r.IntN(4))
		before, from := partner.Frontier(0), len(w.written)
		cross(w.r.IntN(12))
		backlog, want := partner.Frontier(0).Minus(before), surplusOf(w.written[from:])
		for range 3 {
			if got, err := partner.Surplus(0, "a", backlog); got != want || err != nil {
				t.Fatalf("seed %d: the surplus of %d records is %d, not %d: %v", seed, frontier.Count(backlog), got, want, err)
			}
			cross(w.r.IntN(2))
		}
	}
}

func TestABacklogIsNotReadAgainForItsSurplus(t *testing.T) {
	w, origin, partner := newWorld(1), newFixture(t, "a", 1), newFixture(t, "b", 1)
	origin.must(origin.Append(w.batch(10)))
	partner.pull(w.r, origin)
	before := partner.Frontier(0)
	w.seq, w.written = w.seq+100, nil // so that no record is a copy of an earlier one
	origin.must(origin.Append(w.batch(5 * SmallBlock)))
	origin.must(origin.Flush())
	partner.pull(w.r, origin)
	partner.counted()
	partner.read.Store(0)
	got, err := partner.Surplus(0, "a", partner.Frontier(0).Minus(before))
	if read := partner.read.Load(); got != surplusOf(w.written) || err != nil || read > SmallBlock {
		t.Errorf("the surplus is %d of %d, and took %d bytes of packs: %v", got, surplusOf(w.written), read, err)
	}
}
