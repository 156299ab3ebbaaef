package arith_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"example.org/entente/internal/format/arith"
)

// mixture codes values of every kind, and returns their sum.
func mixture(c *arith.Coder, seed uint64, values func(uint64) uint64) (sum uint64) {
	var m struct {
		bit    arith.Bit
		symbol [32]arith.Bit
		number arith.Number
		signed arith.Signed
	}
	random := rand.New(rand.NewPCG(seed, 1))
	wild := func() uint64 { return random.Uint64() >> random.IntN(65) }
	for range seed * seed {
		v, other := wild(), wild()
		var got uint64
		switch random.IntN(5) {
		case 0:
			if c.Bit(&m.bit, values(v) == 1) {
				got = 1
			}
		case 1:
			got = uint64(c.Symbol(m.symbol[:], int(values(v)%32)))
		case 2:
			got = c.Number(&m.number, values(v))
		case 3:
			got = c.Uniform(values(v)%(other|1), other|1)
		default:
			got = uint64(c.Near(&m.signed, int64(values(v)), -int64(other), int64(wild())))
		}
		sum = sum*31 + got
	}
	return sum
}

func TestAReaderReturnsWhatWasWritten(t *testing.T) {
	for seed := range uint64(100) {
		w := arith.NewWriter()
		want := mixture(&w, seed, func(v uint64) uint64 { return v })
		r := arith.NewReader(w.Finish())
		if got := mixture(&r, seed, func(uint64) uint64 { return 0 }); got != want || r.Left() != 0 {
			t.Fatalf("seed %d: read %x, not %x, with %d bytes left", seed, got, want, r.Left())
		}
	}
}

func TestChoicesCostTheirEntropy(t *testing.T) {
	const n = 400_000
	for _, p := range []float64{0.002, 0.1, 0.5, 0.97} {
		var m arith.Bit
		w, random, set := arith.NewWriter(), rand.New(rand.NewPCG(1, 2)), 0.0
		for range n {
			if w.Bit(&m, random.Float64() < p) {
				set++
			}
		}
		entropy := -set*math.Log2(set/n) - (n-set)*math.Log2(1-set/n)
		if over := (8*float64(len(w.Finish())) - entropy) / n; over > 0.002 {
			t.Errorf("a chance of %v costs %.4f bits more than its entropy", p, over)
		}
	}
}
