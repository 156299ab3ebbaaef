package timeline

import (
	"maps"
	"math"
	"slices"
	"time"
)

// skewGrain is what a skew is rounded to, so that most crossings change none.
const skewGrain = 10 * time.Second

// Skews say, by network, how far its labels were ahead of one common clock. A network whose labels
// never were is left out. Unlike Floor they are estimates, and prove nothing.
type Skews map[string][]Step

// A Step is the skew of the labels from an era's zero to the next step, and of all earlier ones if it is the first.
// Both are in milliseconds.
type Step struct{ From, Ahead int64 }

// Skews returns those that each era's last crossings show. The caller must not change them.
func (o *Order) Skews() Skews {
	if o == nil {
		return nil
	}
	return o.skews
}

// Equal reports whether two sets of skews are the same.
func (s Skews) Equal(other Skews) bool { return maps.EqualFunc(s, other, slices.Equal) }

// Correct returns a network's label, less its skew. It never falls as the label rises.
func (s Skews) Correct(network string, label int64) int64 {
	steps, most := s[network], int64(math.MaxInt64)
	for i, step := range slices.Backward(steps) {
		if label >= step.From || i == 0 {
			return min(label-step.Ahead, most)
		}
		most = min(most, step.From-step.Ahead)
	}
	return label
}

func skewsOf(between map[string]map[string][]Crossing) Skews {
	last := lastCrossings(between)
	skews, ahead := Skews{}, map[EraKey]int64{}
	for _, era := range slices.SortedFunc(maps.Keys(last), EraKey.compare) {
		steps, before := skews[era.Network], int64(0)
		if steps != nil {
			before = steps[len(steps)-1].Ahead
		}
		if _, reached := ahead[era]; !reached { // nothing says that its clock has been set
			ahead[era] = before
			spread(last, ahead, era)
		}
		if steps == nil || ahead[era] != before {
			skews[era.Network] = append(steps, Step{era.Era.Label(0).UnixMilli(), ahead[era]})
		}
	}
	maps.DeleteFunc(skews, func(_ string, steps []Step) bool { return len(steps) == 1 && steps[0].Ahead == 0 })
	return skews
}

// lastCrossings returns the last between each two eras, by A and then B.
func lastCrossings(between map[string]map[string][]Crossing) map[EraKey]map[EraKey]Crossing {
	last := map[EraKey]map[EraKey]Crossing{}
	for _, partners := range between {
		for _, crossings := range partners {
			for _, c := range crossings {
				if last[c.A] == nil {
					last[c.A] = map[EraKey]Crossing{}
				}
				if known, is := last[c.A][c.B]; !is || c.Sent > known.Sent {
					last[c.A][c.B] = c
				}
			}
		}
	}
	return last
}

// spread gives a skew to every era to which crossings lead from one that has its own.
func spread(last map[EraKey]map[EraKey]Crossing, ahead map[EraKey]int64, from EraKey) {
	for queue := []EraKey{from}; len(queue) > 0; queue = queue[1:] {
		for _, other := range slices.SortedFunc(maps.Keys(last[queue[0]]), EraKey.compare) {
			if _, reached := ahead[other]; !reached {
				ahead[other], queue = ahead[queue[0]]+last[queue[0]][other].skew(), append(queue, other)
			}
		}
	}
}

// skew returns the least by which B's labels must have differed from A's.
func (c Crossing) skew() int64 {
	zeros := c.B.Era.Label(0).UnixMilli() - c.A.Era.Label(0).UnixMilli()
	least := min(max(0, zeros+c.Earliest-c.Back), zeros+c.Latest-c.Sent)
	return least - least%skewGrain.Milliseconds()
}
