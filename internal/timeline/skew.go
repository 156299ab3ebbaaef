package timeline

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// skewGrain is what a skew is rounded to, so that most crossings change none.
const skewGrain = 10 * time.Second

// Skews returns, in milliseconds, how far the labels of each network were ahead at its last crossing: of those of the first
// network, by name, to which crossings lead. It leaves out zeros. Unlike Floor it is an estimate, and proves nothing.
// The caller must not change the map.
func (o *Order) Skews() map[string]int64 {
	if o == nil {
		return nil
	}
	return o.skews
}

func skewsOf(between map[string]map[string][]Crossing) map[string]int64 {
	skews := map[string]int64{}
	for _, first := range slices.Sorted(maps.Keys(between)) {
		if _, reached := skews[first]; reached {
			continue
		}
		skews[first] = 0
		for queue := []string{first}; len(queue) > 0; queue = queue[1:] {
			for _, other := range slices.Sorted(maps.Keys(between[queue[0]])) {
				if _, reached := skews[other]; !reached {
					last := slices.MaxFunc(between[queue[0]][other], func(a, b Crossing) int {
						return cmp.Or(cmp.Compare(a.A.Era, b.A.Era), cmp.Compare(a.Sent, b.Sent), cmp.Compare(a.B.Era, b.B.Era))
					})
					skews[other], queue = skews[queue[0]]+last.skew(), append(queue, other)
				}
			}
		}
	}
	maps.DeleteFunc(skews, func(_ string, ms int64) bool { return ms == 0 })
	return skews
}

// skew returns the least by which B's labels must have differed from A's.
func (c Crossing) skew() int64 {
	zeros := c.B.Era.Label(0).UnixMilli() - c.A.Era.Label(0).UnixMilli()
	least := min(max(0, zeros+c.Earliest-c.Back), zeros+c.Latest-c.Sent)
	return least - least%skewGrain.Milliseconds()
}
