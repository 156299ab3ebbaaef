package schedule

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

func TestSmallRelayedSpansAreFetchedByOriginAndTheRestByPartition(t *testing.T) {
	q := Queue{origin: "hub"}
	for p := range record.Partition(3) {
		for origin, records := range map[string]uint64{"hub": 1, "kent": 1, "gulf": 2, "utility": 1 << 14} {
			q.Put(Want{Span: frontier.Span{Log: frontier.Log{Origin: origin, Partition: p}, Range: frontier.Range{To: records}}, Bytes: int64(records)})
		}
	}
	var got []string
	for _, w := range q.Take(time.Now(), Size{1 << 30, 1 << 30}, claimAll) {
		got = append(got, w.Span.Log.Origin)
	}
	if want := []string{"kent", "kent", "kent", "gulf", "gulf", "gulf", "hub", "utility", "hub", "utility", "hub", "utility"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestARelaysNewReportsLeaveABacklogItsStreams(t *testing.T) {
	const streams, tick = 6, 50 * time.Millisecond
	for seed := range uint64(20) {
		r, now := rand.New(rand.NewPCG(seed, 0)), time.Now()
		var s Scheduler
		s.Place("hub", new(Places), nil)
		put := func(lane frontier.Lane, records uint64, w Want) {
			from := r.Uint64N(1 << 40)
			w.Span, w.After = frontier.Span{Log: frontier.Log{Origin: "kent", Lane: lane}, Range: frontier.Range{From: from, To: from + records}}, now
			s.Put(w)
		}
		for range 1000 {
			put(frontier.Bulk, 8192, Want{Bytes: 64 << 10})
		}
		roundTrip, every := time.Duration(500+r.IntN(700))*time.Millisecond, 1+r.IntN(5)
		var flying []*Flight
		busy, ticks := 0, 600
		for i := range ticks {
			if now = now.Add(tick); i%every == 0 {
				put(frontier.Urgent, 1, Want{Bytes: 256, News: true})
				put(frontier.Bulk, 1, Want{Bytes: 256, News: true})
			}
			flying = slices.DeleteFunc(flying, func(f *Flight) bool {
				if !f.Job[0].News {
					busy++
					f.Received(5000)
				}
				landed := now.Sub(f.began) >= roundTrip && (f.Job[0].News || f.Bytes() >= f.size.Bytes)
				if landed {
					s.Land(now, f, false)
				}
				return landed
			})
			start, _ := s.Step(now, Limits{Links: []string{"a"}, Streams: streams, Records: 1 << 16}, claimAll)
			for _, f := range start {
				if w := f.Job[0]; w.News && now.Sub(w.After) > roundTrip+2*tick {
					t.Fatalf("seed %d: a new report waited %v", seed, now.Sub(w.After))
				}
			}
			if flying = append(flying, start...); len(flying) > 2*streams {
				t.Fatalf("seed %d: %d streams", seed, len(flying))
			}
		}
		if busy < (streams-1)*ticks {
			t.Errorf("seed %d: the backlog had %.1f streams of %d", seed, float64(busy)/float64(ticks), streams)
		}
	}
}

// A link is taken for choked after one slow call, or while only news crosses. New reports then never leave its one stream.
func TestSteadyNewsDoesNotKeepAGoodLinkChoked(t *testing.T) {
	const tick, linkRate, backlog = 50 * time.Millisecond, 600_000, 16 << 20
	for seed := range uint64(20) {
		r, now := rand.New(rand.NewPCG(seed, 0)), time.Now()
		var s Scheduler
		s.Place("hub", new(Places), nil)
		origin, roundTrip := []string{"hub", "kent"}[seed%2], time.Duration(500+r.IntN(700))*time.Millisecond
		put := func(w Want) {
			from := r.Uint64N(1 << 40)
			w.Span, w.After = frontier.Span{Log: frontier.Log{Origin: origin, Lane: frontier.Bulk}, Range: frontier.Range{From: from, To: from + 1}}, now
			s.Put(w)
		}
		s.Choked()
		for range backlog / 8192 {
			put(Want{Bytes: 8192})
		}
		var flying []*Flight
		crossed := int64(0)
		for i := range 2 * time.Minute / tick {
			if now = now.Add(tick); i%2 == 0 {
				put(Want{Bytes: 256, News: true})
			}
			share := int64(linkRate*tick.Seconds()) / int64(max(1, len(flying)))
			flying = slices.DeleteFunc(flying, func(f *Flight) bool {
				if now.Sub(f.began) >= roundTrip {
					f.Received(int(min(share, f.size.Bytes-f.Bytes())))
				}
				if f.Bytes() < f.size.Bytes {
					return false
				}
				if s.Land(now, f, false); !f.Job[0].News {
					crossed += f.size.Bytes
				}
				return true
			})
			start, _ := s.Step(now, Limits{Links: []string{"a"}, Streams: 6, Records: 1 << 16}, claimAll)
			flying = append(flying, start...)
		}
		// The partner's own reports come in its watch as a rule. Those that must be fetched may take every stream but one.
		if origin == "hub" && crossed < backlog/4 || origin != "hub" && crossed != backlog {
			t.Errorf("seed %d: %d bytes crossed in two minutes", seed, crossed)
		}
	}
}

func claimAll(s frontier.Span, _ bool) ([]frontier.Span, bool) { return []frontier.Span{s}, true }
