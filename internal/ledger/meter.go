package ledger

import (
	"sync"

	"entente/internal/frontier"
	"entente/internal/record"
)

// A Meter measures what each origin takes of a ledger. It goes through each piece's
// sessions once, so a look costs little more than listing the pieces. It is safe
// for concurrent use.
type Meter struct {
	ledger *Ledger

	mu       sync.Mutex
	read     map[*piece]bool
	sessions bitSet           // those met in shared lanes
	sharers  bitSet           // by SourceIndex, likewise
	counts   map[string]int64 // of those sessions, by origin
}

// Usage is what one origin's shared logs take.
type Usage struct {
	Bytes int64 // of their pieces
	// Sessions is the boots of sources met since the ledger was opened, whose names stay in memory.
	Sessions int64
}

// NewMeter returns a Meter of the ledger.
func (l *Ledger) NewMeter() *Meter { return &Meter{ledger: l, counts: map[string]int64{}} }

// Measure returns each origin's Usage now.
func (m *Meter) Measure() map[string]Usage {
	m.mu.Lock()
	defer m.mu.Unlock()
	bytes, read := map[string]int64{}, make(map[*piece]bool, len(m.read))
	for p := range record.Partitions {
		pieces, _ := m.ledger.contents(record.Partition(p), sharedLog)
		for _, piece := range pieces {
			bytes[piece.span.Log.Origin] += int64(piece.place.Load().Size)
			if read[piece] = true; !m.read[piece] {
				for _, r := range piece.sessions {
					m.meet(r.session)
				}
			}
		}
	}
	m.read = read
	usage := map[string]Usage{}
	for origin := range bytes {
		usage[origin] = Usage{bytes[origin], m.counts[origin]}
	}
	return usage
}

func sharedLog(log frontier.Log) bool { return log.Lane.Shared() }

func (m *Meter) meet(session uint32) {
	if m.sessions.add(session) {
		t := record.TellerAt(session)
		m.counts[t.Network]++
		m.sharers.add(t.SourceIndex)
	}
}

// MeasureTails is Measure for Shares alone, and also covers what has yet to be packed.
func (m *Meter) MeasureTails() {
	m.mu.Lock()
	for p := range record.Partitions {
		_, tail := m.ledger.contents(record.Partition(p), sharedLog)
		for _, set := range tail {
			for i := range set.Records {
				m.meet(set.Records[i].Teller.Session)
			}
		}
	}
	m.mu.Unlock()
	// Second, since a tail that is packed meanwhile becomes a piece.
	m.Measure()
}

// Shares reports whether a source of home had a shareable record here when last measured.
func (m *Meter) Shares(source string) bool {
	index := record.Intern(m.ledger.Home, source, "", "", "").SourceIndex
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.sharers.has(index)
}

type bitSet []uint64

func (s bitSet) has(i uint32) bool { return int(i/64) < len(s) && s[i/64]&(1<<(i%64)) != 0 }

// add reports whether i is new.
func (s *bitSet) add(i uint32) bool {
	if s.has(i) {
		return false
	}
	*s = append(*s, make([]uint64, max(int(i/64)+1-len(*s), 0))...)
	(*s)[i/64] |= 1 << (i % 64)
	return true
}
