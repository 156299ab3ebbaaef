package logstore

import (
	"slices"
	"sync"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A Meter measures what each origin takes of a ledger. It goes through each piece's
// survey once, and looks only at the partitions that have changed. It is safe
// for concurrent use.
type Meter struct {
	ledger *Ledger

	mu         sync.Mutex
	partitions [record.Partitions]measured
	keys       []uint64            // of the survey in hand
	sessions   map[string][]uint64 // by origin: the keys of those met in shared lanes, in order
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
	usage := map[string]Usage{}
	for p := range m.partitions {
		m.measure(record.Partition(p))
		for origin, bytes := range m.partitions[p].bytes {
			usage[origin] = Usage{Bytes: usage[origin].Bytes + bytes}
		}
	}
	for origin, u := range usage {
		usage[origin] = Usage{u.Bytes, int64(len(m.sessions[origin]))}
	}
	return usage
}

// A measured partition is one as it was when its pieces had changed so many times.
type measured struct {
	shelved uint64
	read    []*piece
	bytes   map[string]int64 // by origin
}

func (m *Meter) measure(p record.Partition) {
	part, was := &m.ledger.partitions[p], &m.partitions[p]
	part.mu.Lock()
	shelved := part.shelved
	if part.mu.Unlock(); shelved == was.shelved {
		return
	}
	defer m.ledger.readers.enter()()
	read := make(map[*piece]bool, len(was.read))
	for _, piece := range was.read {
		read[piece] = true
	}
	pieces, _ := m.ledger.contents(p, sharedLog)
	now := measured{shelved, pieces[:0], map[string]int64{}}
	for _, piece := range pieces {
		origin := piece.span.Log.Origin
		if now.bytes[origin] += int64(piece.place.Load().Size); !read[piece] {
			survey, err := m.ledger.surveyOf(piece)
			if err != nil {
				now.shelved = was.shelved // so that it is tried again
				continue
			}
			m.keys = m.keys[:0]
			for key := range survey.all {
				m.keys = append(m.keys, key)
			}
			m.meet(origin, m.keys)
		}
		now.read = append(now.read, piece)
	}
	*was = now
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
