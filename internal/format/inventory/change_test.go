package inventory

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/frontier"
)

func TestAChangeGivesExactlyWhatWasSigned(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		vary := func() *Inventory {
			spans := slices.DeleteFunc(history(r.IntN(4), 0).Spans, func(frontier.Span) bool { return r.IntN(20) == 0 })
			for i := range spans {
				spans[i].Range.To += uint64(r.IntN(11) / 10)
			}
			return Sign(signer{}, Subject{Network: "norvale"}, 1, r.Int64N(9), spans)
		}
		old, now := vary(), vary()
		was := old.text()
		if got, err := old.Changed(now.Since(old)); err != nil || !bytes.Equal(got.text(), now.text()) || !bytes.Equal(old.text(), was) {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestAChangeCostsTheSpansThatGrew(t *testing.T) {
	old, now := history(3, 0), history(3, 0)
	for i := range 5 {
		now.Spans[len(now.Spans)-1-40*i].Range.To++
	}
	if size := len(wire.MustMarshal(now.Since(old))); size > 220 {
		t.Errorf("it takes %d bytes, and an update %d", size, len(wire.MustMarshal(now.Beyond(old.Summary()))))
	}
}

func FuzzChange(f *testing.F) {
	old := history(1, 0)
	f.Add(wire.MustMarshal(history(2, 1).Since(old)))
	f.Add(wire.MustMarshal(Change{Kept: []uint32{255, 0}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var c Change
		if wire.Unmarshal(encoded, &c) != nil {
			return
		}
		if got, err := old.Changed(&c); err == nil && !slices.IsSortedFunc(got.Spans, compareSpans) {
			t.Error("its spans are out of order")
		}
	})
}
