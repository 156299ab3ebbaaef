package logstore

import (
	"fmt"
	"slices"
	"testing"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// An exporter sends a block whole if the importer holds only its first few records.
func TestABlockThatReplacesCountedOnesLeavesATallyToStartFrom(t *testing.T) {
	t.Parallel()
	f, p := newFixture(t, "b", 1), record.PartitionOf("road/1")
	blockOf := func(life frontier.Life, n uint64) block.Block {
		var records []record.Record
		for i := range n {
			records = append(records, record.Record{Thing: "road/1", Attribute: "status", Seq: i, Value: record.TextValue("open"), Teller: record.Intern("a", "crew", fmt.Sprint(life), "Roads", "crew")})
		}
		b := f.sealed(block.Sort(frontier.Span{Log: frontier.Log{Origin: "a", Life: life, Partition: p}, Range: frontier.Range{To: n}}, records))
		b.Positions = nil
		return *b
	}
	f.must(f.Put(blockOf(1, 500), blockOf(2, 2), blockOf(3, 1)))
	_, _, err := f.Tally(p)
	f.must(err)
	f.must(f.Put(blockOf(2, 200), blockOf(3, 100)))
	s := f.partitions[p].stock("a")
	if !slices.ContainsFunc(s.starts, func(start Tally) bool { _, _, ok := divide(s.parts, start.Spans); return ok && start.Count > 500 }) {
		t.Error("the whole history would be counted again")
	}
	fresh := newFixture(t, "b", 2)
	fresh.must(fresh.Put(blockOf(1, 500), blockOf(2, 200), blockOf(3, 100)))
	_, want, _ := fresh.Tally(p)
	if counts, sum, err := f.Tally(p); err != nil || counts["a"] != 800 || sum != want {
		t.Errorf("it counts %v with sum %v, error %v; want 800 with %v", counts, sum, err, want)
	}
}
