package timeline

import (
	"cmp"
	"slices"
)

// A Slip says that at some time most of an era's committee had wall clocks that were ahead of its labels.
// It orders nothing. It only lets a date that is stated as an end be placed by whichever of the two comes to it first.
type Slip struct {
	Era    EraKey
	At, MS int64
}

// latestSlips returns the last of each era's, in the order of eras.
func latestSlips(all []Slip) []Slip {
	all = slices.DeleteFunc(slices.Clone(all), func(s Slip) bool { return s.MS < 0 || !inRange(s.At, s.MS) })
	slices.SortFunc(all, func(a, b Slip) int {
		return cmp.Or(a.Era.compare(b.Era), cmp.Compare(b.At, a.At), cmp.Compare(b.MS, a.MS))
	})
	return slices.CompactFunc(all, func(a, b Slip) bool { return a.Era == b.Era })
}

// Slips returns the slip of each era that has one. The caller must not change them.
func (o *Order) Slips() []Slip {
	if o == nil {
		return nil
	}
	return o.slips
}

// Slip returns by how many milliseconds an era's labels were last found to be behind.
func (o *Order) Slip(era EraKey) int64 {
	if i, found := slices.BinarySearchFunc(o.Slips(), era, func(s Slip, era EraKey) int { return s.Era.compare(era) }); found {
		return o.slips[i].MS
	}
	return 0
}
