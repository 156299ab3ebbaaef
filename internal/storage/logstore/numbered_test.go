package logstore

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

func TestNumberedRecordsComeAFewWholeNumbersAtATime(t *testing.T) {
	const numbers, each, size = 30, 4, 1000
	f, rng := newFixture(t, "a", 1), rand.New(rand.NewPCG(1, 2))
	for at, i := range rng.Perm(numbers * each) {
		r := record.Record{Thing: things[0], Attribute: "told", Seq: uint64(i / each), Teller: record.Intern("a", "hook", "b", "x", "l"), Value: record.TextValue(fmt.Sprint(i, strings.Repeat("x", size)))}
		span := frontier.Span{Log: frontier.Log{Origin: "a", Life: 100}, Range: frontier.Range{From: uint64(at), To: uint64(at + 1)}}
		if f.must(f.Append(NewBatch([]frontier.Span{span}, []record.Record{r}))); at%25 == 24 {
			f.must(f.Flush())
		}
	}
	for _, most := range []int{1, 10 * size, 50 * size} {
		for from := uint64(0); from < numbers; {
			got, err := Numbered(f.Ledger, things[0], from, most)
			if f.must(err); len(got) == 0 || len(got)%each != 0 || len(got) > max(each, most/size) {
				t.Fatalf("from %d, %d bytes hold %d records", from, most, len(got))
			}
			for i, r := range got {
				if r.Seq != from+uint64(i/each) {
					t.Fatalf("from %d, record %d has number %d", from, i, r.Seq)
				}
			}
			from += uint64(len(got) / each)
		}
	}
}
