package schedule

import (
	"testing"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// summary request wants a piece of each of 85 partitions.
func (m *model) summaryRequest(kind Kind, bytes float64) {
	for p := range record.Partition(85) {
		span := frontier.Span{Log: frontier.Log{Life: frontier.Life(kind), Partition: p}, Range: frontier.Range{To: 1}}
		m.Put(Want{Span: span, From: "far", Bytes: int64(bytes), After: m.now, Kind: kind})
		m.lacking[span] = bytes
	}
}

func dishes(t *testing.T) *model {
	m := newModel(t, map[string]float64{"a": 200 * kB, "b": 200 * kB, "c": 200 * kB})
	m.trip = 600 * time.Millisecond
	return m
}

func TestTheUrgentTierIsAskedForInOneRound(t *testing.T) {
	m := dishes(t)
	m.summaryRequest(UrgentRows, 12*kB)
	if m.run(tick); m.Len() > 0 || m.calls != m.streams {
		t.Errorf("%d calls have left %d pieces for a second round", m.calls, m.Len())
	}
}

func TestPatchesThatAreSlowToComeAreNotAskedForAgain(t *testing.T) {
	m := dishes(t)
	m.offer(300, frontier.Bulk, 50*kB)
	m.run(time.Hour)
	m.calls, m.trip = 0, 8*time.Second
	m.summaryRequest(Patch, kB)
	if m.run(time.Hour); m.calls != 1 {
		t.Errorf("a round of patches took %d calls", m.calls)
	}
}

func TestPiecesThatAreSmallerThanGuessedAreNoTrickle(t *testing.T) {
	for _, c := range []struct {
		rate     float64
		trickles bool
	}{{6 * kB, false}, {1, true}} {
		m := newModel(t, map[string]float64{"a": c.rate})
		m.trip = time.Second
		m.Choked()
		m.summaryRequest(HazardRows, 6*kB)
		for span := range m.lacking {
			m.lacking[span] = 150
		}
		m.run(time.Minute)
		if rate, trickles := m.Trickle(); trickles != c.trickles || len(m.flights) == 0 {
			t.Errorf("on a link of %.0f bytes a second, %d pieces have come, at %.0f, and that is a trickle: %t", c.rate, len(m.done), rate, trickles)
		}
	}
}
