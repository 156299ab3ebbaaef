package block

import (
	"math/rand/v2"
	"testing"

	"example.org/entente/internal/model/frontier"
)

// Blocks are joined in random stages. Any of the first ones can still be told from the rest, and damaged seams cause no panic.
func FuzzSeams(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(seed, []byte{byte(seed), byte(seed * 7), 3, 0, 0xff}[:seed%6])
	}
	f.Fuzz(func(t *testing.T, seed uint64, damage []byte) {
		rng := rand.New(rand.NewPCG(seed, 3))
		span, records := reports(1 + rng.IntN(80))
		whole := Sort(span, records)
		imported := func(from, to uint64) *Block {
			b := whole.Cut(frontier.Range{From: from, To: to}).Pack()
			b.Positions = nil
			return &b
		}
		var blocks []*Block
		var wanted frontier.Ranges
		for at := span.Range.From; at < span.Range.To; {
			b := imported(at, at+1+rng.Uint64N(9))
			if blocks, at = append(blocks, b), b.Span.Range.To; rng.IntN(2) == 0 {
				wanted = wanted.Plus(b.Span.Range)
			}
		}
		for len(blocks) > 1 {
			first := rng.IntN(len(blocks) - 1)
			last := first + 1 + rng.IntN(len(blocks)-first-1)
			joined, err := imported(blocks[first].Span.Range.From, blocks[last].Span.Range.To).Replacing(blocks[first : last+1])
			if err != nil {
				t.Fatal(err)
			}
			blocks = append(append(blocks[:first:first], joined), blocks[last+1:]...)
		}
		b := blocks[0]
		known, inside, err := b.Within(wanted)
		if err != nil || frontier.Count(known.Spans(span.Log)) != frontier.Count(wanted.Spans(span.Log)) {
			t.Fatalf("of %v it knows %v, %v", wanted, known, err)
		}
		for i, r := range whole.Records {
			if at := span.Range.From + r.Seq; inside[i] != (len(wanted.Lacks(frontier.Range{From: at, To: at + 1})) == 0) {
				t.Fatalf("whether position %d is within %v is said to be %t", at, wanted, inside[i])
			}
		}
		b.Positions = append([]byte{seamsFormat}, damage...)
		if _, inside, err := b.Within(wanted); err == nil && len(inside) != len(records) {
			t.Fatalf("damaged seams tell of %d of %d records", len(inside), len(records))
		}
		_, _ = imported(span.Range.From, span.Range.To).Replacing([]*Block{b}) // it may refuse
	})
}
