package logstore

import (
	"slices"
	"sync"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A Meter measures what each origin takes of a ledger. It goes through each piece's
// survey once, so a look costs little more than listing the pieces. It is safe
// for concurrent use.
type Meter struct {
	ledger *Ledger

	mu       sync.Mutex
	read     map[*piece]bool
	sessions map[string][]uint64 // by origin: the keys of those met in shared lanes, in order
}

// Usage is what one origin's shared logs take.
type Usage struct {
	Bytes    int64 // of their pieces
	Sessions int64 // the boots of sources
}

// NewMeter returns a Meter of the ledger.
func (l *Ledger) NewMeter() *Meter { return &Meter{ledger: l, sessions: map[string][]uint64{}} }

// Measure returns each origin's Usage now.
func (m *Meter) Measure() map[string]Usage {
	m.mu.Lock()
	defer m.mu.Unlock()
	bytes, read := map[string]int64{}, make(map[*piece]bool, len(m.read))
	var keys []uint64
	for p := range record.Partitions {
		leave := m.ledger.readers.enter()
		pieces, _ := m.ledger.contents(record.Partition(p), sharedLog)
		for _, piece := range pieces {
			origin := piece.span.Log.Origin
			if bytes[origin] += int64(piece.place.Load().Size); !m.read[piece] {
				survey, err := m.ledger.surveyOf(piece)
				if keys = keys[:0]; err != nil {
					continue // it is fetched again, and measured then
				}
				for key := range survey.all {
					keys = append(keys, key)
				}
				m.meet(origin, keys)
			}
			read[piece] = true
		}
		leave()
	}
	m.read = read
	usage := map[string]Usage{}
	for origin := range bytes {
		usage[origin] = Usage{bytes[origin], int64(len(m.sessions[origin]))}
	}
	return usage
}

func sharedLog(log frontier.Log) bool { return log.Lane.Shared() }

// meet takes keys in order, and overwrites them.
func (m *Meter) meet(origin string, keys []uint64) {
	known := m.sessions[origin]
	rest := known
	keys = slices.DeleteFunc(slices.Compact(keys), func(key uint64) bool {
		const near = 16 // where a piece has most sessions, the next is found here
		within := len(rest)
		if within > near && rest[near-1] >= key {
			within = near
		}
		at, found := slices.BinarySearch(rest[:within], key)
		rest = rest[at:]
		return found
	})
	all := append(known, keys...)
	for at := len(all) - 1; len(keys) > 0; at-- {
		if last := len(known) - 1; last >= 0 && known[last] > keys[len(keys)-1] {
			all[at], known = known[last], known[:last]
		} else {
			all[at], keys = keys[len(keys)-1], keys[:len(keys)-1]
		}
	}
	m.sessions[origin] = all
}

// MeasureTails is Measure for Shares alone, and also covers what has yet to be packed.
func (m *Meter) MeasureTails() {
	s := newSurveyor()
	defer s.end()
	for p := range record.Partitions {
		_, tail := m.ledger.contents(record.Partition(p), sharedLog)
		for _, set := range tail {
			s.add(set.Records)
		}
	}
	s.sort()
	var keys []uint64
	for _, session := range s.sessions {
		keys = append(keys, session.key)
	}
	m.mu.Lock()
	m.meet(m.ledger.Home, keys)
	m.mu.Unlock()
	// Second, since a tail that is packed meanwhile becomes a piece.
	m.Measure()
}

// Shares reports whether a source of home had a shareable record here when last measured.
func (m *Meter) Shares(source string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	keys, key := m.sessions[m.ledger.Home], record.SourceKey(source)
	at, _ := slices.BinarySearch(keys, key)
	return at < len(keys) && keys[at]>>record.BootKeyBits == key>>record.BootKeyBits
}
