package timeline

import (
	"maps"
	"slices"
	"time"
)

// skewGrain is what a skew is rounded to, so that most crossings change none.
const skewGrain = 10 * time.Second

// Skews say, by network, how far its labels were ahead of one common clock. A network whose labels
// never were is left out. Unlike Floor they are estimates, and prove nothing.
type Skews map[string][]Step

// A Step is the skew of an era and those that follow it, and of all earlier ones if it is the first. All are in milliseconds.
type Step struct {
	From  int64 // the label of the era's zero
	Ahead int64
	// Back is by how much the network's own crossings show its labels to have been set back, in all.
	// With that added they never run twice through one stretch, and are said to be unfolded.
	Back int64
}

// Skews returns those that each era's last crossings show. The caller must not change them.
func (o *Order) Skews() Skews {
	if o == nil {
		return nil
	}
	return o.skews
}

// Equal reports whether two sets of skews are the same.
func (s Skews) Equal(other Skews) bool { return maps.EqualFunc(s, other, slices.Equal) }

// Correct returns a label of the era whose zero is given, less its skew.
func (s Skews) Correct(network string, zero, label int64) int64 {
	return label - s.last(network, func(step Step) bool { return step.From <= zero }).Ahead
}

// Unfold returns a label of the era whose zero is given in a form that needs no era. It depends on no other network's crossings.
func (s Skews) Unfold(network string, zero, label int64) int64 {
	return label + s.last(network, func(step Step) bool { return step.From <= zero }).Back
}

// CorrectUnfolded is Correct for what Unfold has returned.
func (s Skews) CorrectUnfolded(network string, at int64) int64 {
	step := s.last(network, func(step Step) bool { return step.From+step.Back <= at })
	return at - step.Back - step.Ahead
}

func (s Skews) last(network string, begun func(Step) bool) Step {
	for i, step := range slices.Backward(s[network]) {
		if i == 0 || begun(step) {
			return step
		}
	}
	return Step{}
}

func skewsOf(home map[EraKey][]Crossing, between map[string]map[string][]Crossing) Skews {
	last := lastCrossings(between)
	eras := slices.Compact(slices.SortedFunc(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(last)), maps.Keys(home))), EraKey.compare))
	skews, ahead, back := Skews{}, map[EraKey]int64{}, setBacks(eras, home)
	for i, era := range eras {
		steps := skews[era.Network]
		// An era that has met no other network goes by the one before it, or else by the first that has.
		like := era
		if steps != nil {
			like = eras[i-1]
		} else if k := slices.IndexFunc(eras[i:], func(e EraKey) bool { return e.Network == era.Network && last[e] != nil }); k >= 0 {
			like = eras[i+k]
		}
		if _, reached := ahead[era]; !reached {
			ahead[era] = ahead[like] + back[like] - back[era]
			spread(last, ahead, era)
		}
		if steps == nil || ahead[era] != ahead[like] || back[era] != back[like] {
			skews[era.Network] = append(steps, Step{era.Era.Label(0).UnixMilli(), ahead[era], back[era]})
		}
	}
	maps.DeleteFunc(skews, func(_ string, steps []Step) bool { return len(steps) == 1 && steps[0].Ahead == 0 })
	return skews
}

// setBacks returns the Back of each of some eras, which are in order.
func setBacks(eras []EraKey, home map[EraKey][]Crossing) map[EraKey]int64 {
	back := map[EraKey]int64{}
	for i, era := range eras {
		if i > 0 && eras[i-1].Network == era.Network {
			back[era] = back[eras[i-1]]
		}
		for _, c := range home[era] {
			if c.A == era && !c.OneWay {
				c = c.reversed()
			}
			if c.A.Era < era.Era {
				back[era] = max(back[era], back[c.A]+c.setBack())
			}
		}
	}
	return back
}

// setBack returns the least by which B's labels were behind A's, or zero.
func (c Crossing) setBack() int64 {
	least := max(0, c.A.Era.Label(0).UnixMilli()+c.Sent-c.B.Era.Label(0).UnixMilli()-c.Latest)
	return least - least%skewGrain.Milliseconds()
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
