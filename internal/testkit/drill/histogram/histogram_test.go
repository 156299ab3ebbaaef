package histogram

import "testing"

func TestQuantilesAreNeverLowAndBarelyHigh(t *testing.T) {
	var all, odd Histogram
	const n = 1_000_000
	for i := int64(1); i <= n; i += 2 {
		odd.Add(i)
		all.Add(i + 1)
	}
	all.Merge(odd)
	for _, q := range []float64{0.00001, 0.0002, 0.5, 0.99, 1} {
		if got, want := float64(all.Quantile(q)), q*n; got < want || got > want*1.016+1 {
			t.Errorf("quantile %v is %v, want %v", q, got, want)
		}
	}
}
