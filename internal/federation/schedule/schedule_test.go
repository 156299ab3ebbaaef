package schedule

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

const (
	kB, mB = 1e3, 1e6
	tick   = 50 * time.Millisecond
	// A link of this rate fails each call at once.
	refuses = -1
)

// A model is one store whose links divide their rates among its flights. A broken fetch resumes at the byte.
type model struct {
	Scheduler
	*testing.T
	rates   map[string]float64 // bytes a second
	trip    time.Duration      // before a flight's first byte
	streams int

	began, now time.Time
	lacking    map[frontier.Span]float64 // bytes
	claimed    map[frontier.Span]bool
	flying     []*Flight
	done       map[frontier.Span]time.Duration
	carried    map[string]float64
	calls      int
}

func newModel(t *testing.T, rates map[string]float64) *model {
	start := time.Unix(1e9, 0)
	return &model{
		T: t, rates: rates, trip: 100 * time.Millisecond, streams: 6, began: start, now: start,
		lacking: map[frontier.Span]float64{}, claimed: map[frontier.Span]bool{}, done: map[frontier.Span]time.Duration{}, carried: map[string]float64{},
	}
}

func (m *model) offer(n int, lane frontier.Lane, bytes float64) (spans []frontier.Span) {
	for range n {
		id := len(m.lacking) + len(m.done)
		span := frontier.Span{Log: frontier.Log{Life: frontier.Life(id), Partition: record.Partition(id), Lane: lane}, Range: frontier.Range{To: 100}}
		m.Put(Want{Span: span, From: "far", Bytes: int64(bytes), After: m.now})
		m.lacking[span], spans = bytes, append(spans, span)
	}
	return spans
}

func (m *model) claim(span frontier.Span, _ bool) ([]frontier.Span, bool) {
	if _, lacks := m.lacking[span]; !lacks || m.claimed[span] {
		m.Fatalf("%s is asked for twice", span)
	}
	m.claimed[span] = true
	return []frontier.Span{span}, true
}

func (m *model) land(f *Flight, failed bool) {
	m.Land(m.now, f, failed)
	m.flying = slices.DeleteFunc(m.flying, func(other *Flight) bool { return other == f })
	for _, w := range f.Job {
		if delete(m.claimed, w.Span); m.lacking[w.Span] > 0 {
			m.Put(w)
		}
	}
}

// run goes on until nothing is lacking, or for so long. It returns the time since the start.
func (m *model) run(limit time.Duration) time.Duration {
	for end := m.now.Add(limit); len(m.lacking) > 0 && m.now.Before(end); m.now = m.now.Add(tick) {
		start, recall := m.Step(m.now, Limits{Links: slices.Sorted(maps.Keys(m.rates)), Streams: m.streams, Records: 1 << 16}, m.claim)
		m.flying, m.calls = append(m.flying, start...), m.calls+len(start)
		for _, f := range recall {
			m.land(f, true)
		}
		sharers := map[string]float64{}
		sending := slices.DeleteFunc(slices.Clone(m.flying), func(f *Flight) bool { return m.now.Sub(f.began) < m.trip })
		for _, f := range sending {
			sharers[f.Link]++
		}
		for _, f := range sending {
			if rate, up := m.rates[f.Link]; !up || rate == refuses {
				m.land(f, true)
			} else {
				m.carry(f, rate*tick.Seconds()/sharers[f.Link])
			}
		}
	}
	return m.now.Sub(m.began)
}

func (m *model) carry(f *Flight, bytes float64) {
	for _, w := range f.Job {
		left, lacks := m.lacking[w.Span]
		if !lacks {
			continue
		}
		n := min(left, bytes)
		f.Received(int(n))
		m.carried[f.Link], m.lacking[w.Span], bytes = m.carried[f.Link]+n, left-n, bytes-n
		if n < left {
			return
		}
		delete(m.lacking, w.Span)
		m.done[w.Span] = m.now.Sub(m.began)
	}
	m.land(f, false)
}

func (m *model) last(spans []frontier.Span) (at time.Duration) {
	for _, span := range spans {
		at = max(at, cmp.Or(m.done[span], time.Hour))
	}
	return at
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func TestAMergeTakesWhatItsGoodLinksNeed(t *testing.T) {
	for name, bad := range map[string]float64{"equal": 2 * mB, "a third": 0.7 * mB, "a stand-by": 8 * kB, "a trickle": 50, "silent": 0, "failing": refuses} {
		for _, streams := range []int{2, 6} {
			m := newModel(t, map[string]float64{"a": bad, "b": 2 * mB, "c": 2 * mB})
			m.streams = streams
			urgent := m.offer(8, frontier.Urgent, 0.5*mB)
			m.offer(80, frontier.Bulk, 1.5*mB)
			took, rate := m.run(time.Hour), 4*mB
			if streams > 2 {
				rate += max(bad, 0)
			}
			if limit := seconds(1.15*124*mB/rate + 5); took > limit && bad != 0.7*mB || took > 55*time.Second {
				t.Errorf("%s, %d streams: took %s, want at most %s", name, streams, took, limit)
			}
			if at := m.last(urgent); at > 6*time.Second {
				t.Errorf("%s, %d streams: urgent things took %s", name, streams, at)
			}
			if m.calls > 130 {
				t.Errorf("%s, %d streams: %d calls for 88 spans", name, streams, m.calls)
			}
		}
	}
}

func TestASlowLinkHelpsWithALongMerge(t *testing.T) {
	m := newModel(t, map[string]float64{"dish": 100 * kB, "fibre": mB})
	m.offer(1000, frontier.Bulk, 100*kB)
	if took := m.run(time.Hour); took > 97*time.Second || m.carried["dish"] < 7*mB {
		t.Errorf("took %s, and carried %v", took, m.carried)
	}
}

func TestWorkFollowsALinkThatDiesOrRecovers(t *testing.T) {
	m := newModel(t, map[string]float64{"a": mB, "b": 10})
	m.offer(100, frontier.Bulk, mB)
	m.run(30 * time.Second)
	m.rates["a"], m.rates["b"] = 0, mB
	if took := m.run(time.Hour); took > 115*time.Second {
		t.Errorf("took %s", took)
	}
}

func TestASlowLinkIsUsedWhenTheFastOneFails(t *testing.T) {
	m := newModel(t, map[string]float64{"a": mB, "b": 50 * kB})
	m.offer(100, frontier.Bulk, 100*kB)
	m.run(8 * time.Second)
	m.rates["a"] = refuses
	urgent := m.offer(1, frontier.Urgent, 20*kB)
	if took := m.run(time.Hour); took > 70*time.Second || m.last(urgent) > 20*time.Second {
		t.Errorf("took %s, and urgent things %s", took, m.last(urgent))
	}
}

func TestStreamsFollowTheRate(t *testing.T) {
	for rate, want := range map[float64]int{kB: 2, 10 * kB: 6, mB: 6} {
		m := newModel(t, map[string]float64{"a": rate, "b": rate, "c": rate})
		m.offer(10000, frontier.Bulk, 10*kB)
		if m.run(10 * time.Second); len(m.flying) > want || len(m.flying) < want/2 {
			t.Errorf("%d streams at %v bytes a second a link, want about %d", len(m.flying), rate, want)
		}
	}
}

func TestUrgentWorkWaitsForNoBulk(t *testing.T) {
	m := newModel(t, map[string]float64{"a": 100 * kB})
	m.offer(20, frontier.Bulk, 20*mB)
	m.run(10 * time.Second)
	urgent := m.offer(1, frontier.Urgent, 10*kB)
	if m.run(5 * time.Second); m.last(urgent) > 12*time.Second {
		t.Errorf("it crossed after %s", m.last(urgent))
	}
}

func TestASlowSenderIsNotChasedFromLinkToLink(t *testing.T) {
	m := newModel(t, map[string]float64{"a": mB, "b": mB, "c": mB})
	m.trip = 20 * time.Second
	m.offer(1, frontier.Bulk, mB)
	if took := m.run(time.Hour); took > time.Minute {
		t.Errorf("took %s and %d calls", took, m.calls)
	}
}

func TestOnlyALastingTrickleIsReported(t *testing.T) {
	for rate, want := range map[float64]bool{0: true, 200: true, 3 * kB: false} {
		m := newModel(t, map[string]float64{"a": rate})
		m.offer(100, frontier.Bulk, mB)
		m.run(10 * time.Second)
		_, early := m.Trickle()
		m.run(30 * time.Second)
		if _, got := m.Trickle(); early || got != want {
			t.Errorf("at %v bytes a second: %t after 10 s, %t after 40 s", rate, early, got)
		}
	}
}

// Whatever the links do meanwhile, everything crosses once, soon after one of them is good.
func TestEverythingCrossesOnceAnyLinkIsGood(t *testing.T) {
	kinds := []float64{refuses, 0, 30, 5 * kB, 200 * kB, 5 * mB}
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			m := newModel(t, nil)
			m.streams = 2 + random.IntN(8)
			draw := func() {
				m.rates = map[string]float64{}
				for _, name := range []string{"a", "b", "c", "d"}[random.IntN(3):] {
					m.rates[name] = kinds[random.IntN(len(kinds))]
				}
			}
			for range 5 {
				m.offer(random.IntN(10), frontier.Lane(random.IntN(2)), float64(int(100)<<random.IntN(16)))
				draw()
				m.run(time.Duration(random.IntN(20)) * time.Second)
			}
			draw()
			m.rates["d"] = mB
			var left float64
			for _, bytes := range m.lacking {
				left += bytes
			}
			if m.run(seconds(5*left/mB + 90)); len(m.lacking) > 0 || m.Len() > 0 || m.size != (Size{}) {
				t.Errorf("over %v, %d spans of %.0f bytes are still lacking; the queue has %v", m.rates, len(m.lacking), left, m.size)
			}
		})
	}
}

func TestSmallWantsCrossAChokedLinkOfLongRoundTrips(t *testing.T) {
	m := newModel(t, map[string]float64{"a": mB})
	m.trip = 2 * time.Second
	m.Choked()
	for _, span := range m.offer(200, frontier.Bulk, 256) {
		m.lacking[span] = 130 // less than was guessed
	}
	if took := m.run(time.Hour); took > 30*time.Second {
		t.Errorf("they took %s, in %d calls", took, m.calls)
	}
}
