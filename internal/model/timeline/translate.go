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
	if ms, ok := o.Floor(from, earliest, to); ok && s.Earliest != record.NoEarliest {
		out.Earliest = int32(min(max(floorDiv(ms, tick), record.NoEarliest), record.NoLatest))
	}
	// The stamp has ended by the first tick of the other era that proves so much.
	if back := o.Relation(to, from); back != nil && s.Latest != record.NoLatest {
		out.Latest = int32(record.NoEarliest + 1 + 2*int64(sort.Search(record.NoLatest, func(i int) bool {
			ms, _ := back.Floor((record.NoEarliest + 1 + 2*int64(i)) * tick)
			return ms >= latest
		})))
	}
	return out
}
