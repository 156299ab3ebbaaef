// Package histogram keeps quantiles of many numbers in little space, in a form
// that can be sent between machines and added up.
package histogram

import "math/bits"

// Each power of two has 2^precision buckets, so a quantile is less than 1.6% too high.
const precision = 6

// A Histogram counts numbers from 0 up. Its zero value is empty. It is not safe
// for concurrent use.
type Histogram struct {
	Buckets    []int64
	Count, Max int64
}

func (h *Histogram) grow(buckets int) {
	if more := buckets - len(h.Buckets); more > 0 {
		h.Buckets = append(h.Buckets, make([]int64, more)...)
	}
}

// Add counts n, or 0 if n is negative.
func (h *Histogram) Add(n int64) {
	n = max(n, 0)
	shift := max(0, bits.Len64(uint64(n))-1-precision)
	bucket := shift<<precision + int(n>>shift)
	h.grow(bucket + 1)
	h.Buckets[bucket]++
	h.Count, h.Max = h.Count+1, max(h.Max, n)
}

// Merge counts everything that g has counted.
func (h *Histogram) Merge(g Histogram) {
	h.grow(len(g.Buckets))
	for i, n := range g.Buckets {
		h.Buckets[i] += n
	}
	h.Count, h.Max = h.Count+g.Count, max(h.Max, g.Max)
}

// Quantile returns a number that at least the share q of those counted do not exceed.
func (h *Histogram) Quantile(q float64) int64 {
	var seen int64
	for bucket, n := range h.Buckets {
		if seen += n; float64(seen) >= q*float64(h.Count) {
			shift := max(0, bucket>>precision-1)
			return min(h.Max, int64(bucket-shift<<precision+1)<<shift-1)
		}
	}
	return 0
}
