package logstore

import (
	"strings"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

func TestAWindowOfLargeRecordsHasFewerOfThem(t *testing.T) {
	const count, noteBytes, limit = 200, 60_000, 4096
	f := newFixture(t, "a", 1)
	records := make([]record.Record, count)
	for i := range records {
		records[i] = record.Record{
			Thing: things[0], Attribute: "status", Seq: uint64(i + 1), Teller: record.Intern("a", "crew", "b", "x", "l"),
			Value: record.TextValue("open"), Extra: &record.Extra{Note: strings.Repeat("n", noteBytes)},
		}
	}
	span := frontier.Span{Log: frontier.Log{Origin: "a", Life: 100}, Range: frontier.Range{To: count}}
	f.must(f.Append(NewBatch([]frontier.Span{span}, records)))
	var last uint64
	for more := true; more; {
		from := last
		var err error
		more, err = f.Window(0, things[0], func(r *record.Record) bool { return r.Seq <= from }, limit, func(run []record.Record) bool {
			last += uint64(len(run))
			return true
		})
		f.must(err)
		if got := int(last - from); more && got == 0 || (got-1)*noteBytes > limit*usualRecord {
			t.Fatalf("a window has %d records of %d bytes", got, noteBytes)
		}
	}
	if last != count {
		t.Errorf("the windows have %d of %d records", last, count)
	}
}

func TestLargeRecordsAreJoinedOnlyIntoSmallBlocks(t *testing.T) {
	for size, want := range map[int]int{200: 100_000, 60_000: 70} {
		var pieces []*piece
		for i := range uint64(10_000) {
			pieces = append(pieces, &piece{span: frontier.Span{Range: frontier.Range{From: 10 * i, To: 10*i + 10}}, plain: 10 * size})
		}
		if r, _ := (Thrift{Growth: 1, Pieces: 2}).choose(pieces); r.Len() != want {
			t.Errorf("%d records of %d bytes are joined; want %d", r.Len(), size, want)
		}
	}
}
