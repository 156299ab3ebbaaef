// Package timeline reasons about time without a common clock. It brackets a
// report between two readings of an era, and says by at least how much an
// instant of one era is later than an instant of another. It is pure, and all
// its arithmetic is in integers.
package timeline

import (
	"cmp"
	"math"

	"example.org/entente/internal/model/record"
)

// DriftPPM bounds how far a healthy store's clock, and so an era, runs from
// true time, in parts per million.
const DriftPPM = 200

// TickMS is record.Tick in milliseconds.
const TickMS = int64(record.Tick / 1e6)

// MaxMS bounds the size of a reading, at about 35 years: twice what a stamp can say.
const MaxMS = 1 << 40

// An EraKey names an era among those of all networks.
type EraKey struct {
	Network string
	Era     record.Era `json:",string"` // since a JSON number cannot hold it exactly
}

func (k EraKey) compare(o EraKey) int {
	return cmp.Or(cmp.Compare(k.Network, o.Network), cmp.Compare(k.Era, o.Era))
}

// A Reading is an interval that holds an era's time, in milliseconds since its zero.
type Reading struct {
	Era              record.Era
	Earliest, Latest int64
}

// TickAtOrBefore rounds a lower bound down to a tick. One too early for a stamp
// becomes record.NoEarliest.
func TickAtOrBefore(ms int64) int32 {
	return int32(min(max(floorDiv(ms, TickMS), record.NoEarliest), record.NoLatest-1))
}

// TickAtOrAfter rounds an upper bound up to a tick. One too late for a stamp
// becomes record.NoLatest.
func TickAtOrAfter(ms int64) int32 {
	return int32(min(max(-floorDiv(-max(ms, -math.MaxInt64), TickMS), record.NoEarliest+1), record.NoLatest))
}

func floorDiv(a, b int64) int64 {
	if a%b < 0 {
		return a/b - 1
	}
	return a / b
}
