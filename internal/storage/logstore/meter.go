package logstore

import (
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A Meter measures what each origin takes of a ledger. It goes through each piece's
// survey once, and looks only at the partitions that have changed. It is safe
// for concurrent use.
type Meter struct {
	ledger *Ledger

	mu          sync.Mutex
	partitions  [record.Partitions]measured
	keys, spare []uint64           // of the survey in hand
	sessions    map[string]*sketch // by origin: those met in shared lanes
	sources     []uint64           // the keys of home's that were, in order
	since       time.Time          // when those of other networks were last forgotten
}

// Usage is what one origin's shared logs take.
type Usage struct {
	Bytes    int64 // of their pieces
	Sessions int64 // about how many boots its sources have; of another network, those in the pieces that are new in this sessionsWindow
}

// sessionsWindow is how long another network's boots count. It is about as long as a silent boot's name stays in a crowded memory.
const sessionsWindow = 10 * time.Minute

// NewMeter returns a Meter of the ledger.
func (l *Ledger) NewMeter() *Meter { return &Meter{ledger: l, sessions: map[string]*sketch{}} }

// Measure returns each origin's Usage now.
func (m *Meter) Measure() map[string]Usage {
	m.mu.Lock()
	defer m.mu.Unlock()
	starting := m.since.IsZero()
	if starting || time.Since(m.since) >= sessionsWindow {
		m.since, m.sessions = time.Now(), map[string]*sketch{m.ledger.Home: m.sessionsOf(m.ledger.Home)}
	}
	usage := map[string]Usage{}
	for p := range m.partitions {
		m.measure(record.Partition(p), starting)
		for origin, bytes := range m.partitions[p].bytes {
			usage[origin] = Usage{Bytes: usage[origin].Bytes + bytes}
		}
	}
	for origin, u := range usage {
		usage[origin] = Usage{u.Bytes, m.sessionsOf(origin).count()}
	}
	return usage
}

// A measured partition is one as it was when its pieces had changed so many times.
type measured struct {
	shelved uint64
	read    []*piece
	bytes   map[string]int64 // by origin
}

func (m *Meter) measure(p record.Partition, starting bool) {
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
		if now.bytes[origin] += int64(piece.place.Load().Size); !read[piece] && (!starting || origin == m.ledger.Home) {
			survey, err := m.ledger.surveyOf(piece)
			if err != nil {
				now.shelved = was.shelved // so that it is tried again
				continue
			}
			m.keys = survey.appendKeys(m.keys[:0])
			m.note(origin, m.keys)
		}
		now.read = append(now.read, piece)
	}
	*was = now
}

func (m *Meter) sessionsOf(origin string) *sketch {
	if m.sessions[origin] == nil {
		m.sessions[origin] = &sketch{size: 4096}
	}
	return m.sessions[origin]
}

// note takes the keys of some sessions, in order, and overwrites them.
func (m *Meter) note(origin string, keys []uint64) {
	if origin == m.ledger.Home {
		m.spare = m.spare[:0]
		for _, key := range keys {
			m.spare = append(m.spare, key>>record.BootKeyBits)
		}
		m.sources = withKeys(m.sources, m.spare)
	}
	m.sessionsOf(origin).add(keys)
}

func sharedLog(log frontier.Log) bool { return log.Lane.Shared() }

// withKeys returns the union of two lists that are in order, and overwrites both.
func withKeys(known, keys []uint64) []uint64 {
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
	return all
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
	m.note(m.ledger.Home, keys)
	m.mu.Unlock()
	// Second, since a tail that is packed meanwhile becomes a piece.
	m.Measure()
}

// Shares reports whether a source of home had a shareable record here when last measured.
func (m *Meter) Shares(source string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, found := slices.BinarySearch(m.sources, record.SourceKey(source)>>record.BootKeyBits)
	return found
}
