package timeline

import (
	"sort"

	"example.org/entente/internal/model/record"
)

// Translate returns the bounds that a network's stamp proves in another era, after
// any cap. A bound that the crossings do not carry over is left open.
func (o *Order) Translate(network string, s record.Stamp, to EraKey) record.Stamp {
	const tick = int64(record.Tick / 1e6)
	from, out := EraKey{Network: network, Era: s.Era}, record.Stamp{Era: to.Era, Earliest: record.NoEarliest, Latest: record.NoLatest}
	if s.Earliest > s.Latest {
		return out
	}
	earliest, latest := int64(s.Earliest)*tick, int64(s.Latest)*tick
	if limit, capped := o.Cap(from); capped {
		earliest, latest = min(earliest, limit), min(latest, limit)
	}
	if ms, ok := o.Floor(from, earliest, to); ok && s.Bounded() {
		out.Earliest = int32(min(max(floorDiv(ms, tick), record.NoEarliest), record.NoLatest))
	}
	// The stamp has ended by the first tick of the other era that proves so much.
	if back := o.Relation(to, from); back != nil && s.Latest != record.NoLatest {
		out.Latest = int32(record.NoEarliest + 1 + 2*firstToReach(record.NoLatest, latest, 2*tick, func(i int64) int64 {
			ms, _ := back.Floor((record.NoEarliest + 1 + 2*i) * tick)
			return ms
		}))
	}
	return out
}

// firstToReach returns the least i below n at which a function that never falls is at least goal, or else n.
// It takes few calls if the function rises by about slope at each step, as one clock does against another.
func firstToReach(n, goal, slope int64, f func(i int64) int64) int64 {
	const guesses = 8
	from, to := int64(0), n
	for k, i := 0, n/2; k < guesses && from < to; k++ {
		short := goal - f(i)
		if short > 0 {
			from = i + 1
		} else {
			to = i
		}
		i = min(max(i+short/slope, from), to-1)
	}
	return from + int64(sort.Search(int(to-from), func(k int) bool { return f(from+int64(k)) >= goal }))
}
