package logstore

import (
	"slices"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

func TestNothingIsJoinedAcrossAFence(t *testing.T) {
	f, log, end := newFixture(t, "a", 1), frontier.Log{Origin: "a", Life: 7}, uint64(0)
	write := func(n uint64) {
		span := frontier.Span{Log: log, Range: frontier.Range{From: end, To: end + n}}
		records := make([]record.Record, n)
		for i := range records {
			end++
			records[i] = record.Record{Thing: things[0], Teller: record.Intern("a", "s", "b", "x", "l"), Seq: end}
		}
		f.must(f.Append(NewBatch([]frontier.Span{span}, records)))
		f.must(f.Flush())
	}
	expect := func(want ...int) {
		t.Helper()
		f.tidy()
		f.tidy()
		var got []int
		for _, p := range f.allPieces() {
			got = append(got, p.span.Len())
		}
		if !slices.Equal(got, want) {
			t.Fatalf("the pieces have %v records, not %v", got, want)
		}
	}
	write(10)
	write(20)
	f.Fence("b")
	write(40)
	write(50)
	expect(30, 90)
	f.must(f.Checkpoint())
	f.reopen()
	expect(30, 90)
	f.Fence("b")
	write(5)
	expect(120, 5)
	f.Unfence("b")
	expect(125)
}
