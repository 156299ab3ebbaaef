package timeline

import (
	"maps"
	"slices"
)

// Caps returns the cap in force on each era that has one, in order of era.
func (o *Order) Caps() (caps []Cap) {
	if o == nil {
		return nil
	}
	for _, era := range slices.SortedFunc(maps.Keys(o.caps), EraKey.compare) {
		caps = append(caps, Cap{Era: era, At: o.caps[era]})
	}
	return caps
}
