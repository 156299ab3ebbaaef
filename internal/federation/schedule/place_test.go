package schedule

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// relayedBacklog is a county's, of which a hub has offered a few spans for each origin and partition.
func relayedBacklog(random *rand.Rand, origins, spans int) (*Scheduler, map[string]*Places) {
	s, relayed := new(Scheduler), map[string]*Places{}
	for i := range origins {
		relayed[fmt.Sprint("county", i)] = new(Places)
	}
	s.Place("hub", new(Places), relayed)
	for range spans {
		w := want(record.Partition(random.IntN(record.Partitions)), frontier.Bulk, 1, 1+random.Int64N(4000))
		w.Span.Log.Origin = fmt.Sprint("county", random.IntN(origins))
		s.Put(w)
	}
	return s, relayed
}

// withOneChanged returns the places after one partition of one origin has got another.
func withOneChanged(random *rand.Rand, relayed map[string]*Places) map[string]*Places {
	next, changed := map[string]*Places{}, fmt.Sprint("county", random.IntN(len(relayed)))
	for origin, places := range relayed {
		next[origin] = new(*places)
	}
	next[changed][random.IntN(record.Partitions)] = Place(random.IntN(int(Withheld) + 1))
	return next
}

func TestEachWantStaysInItsRankAndIsCountedAsPlacesChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	s, relayed := relayedBacklog(random, 2, 2000)
	left := s.Len()
	for range 300 {
		relayed = withOneChanged(random, relayed)
		s.Place("hub", new(Places), relayed)
		left -= len(s.Take(time.Time{}, Size{1, 1}, free))
		var offered [record.Partitions]int64
		for r, l := range s.lines {
			var bytes int64
			for _, w := range l.wants {
				if bytes += w.Bytes; s.rank(&w) != rank(r) {
					t.Fatalf("a want of rank %d is in line %d", s.rank(&w), r)
				} else if w.Span.Log.Origin == "county1" {
					offered[w.Span.Log.Partition] += w.Bytes
				}
			}
			if bytes != l.bytes {
				t.Fatalf("line %d has %d bytes, and counts %d", r, bytes, l.bytes)
			}
		}
		if s.Len() != left || s.Offered("county1") != offered {
			t.Fatalf("%d of %d wants are left, and %v are counted for %v", s.Len(), left, s.Offered("county1"), offered)
		}
	}
}

func BenchmarkPlace(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	s, relayed := relayedBacklog(random, 29, 30_000)
	for b.Loop() {
		relayed = withOneChanged(random, relayed)
		s.Place("hub", new(Places), relayed)
		s.Put(s.Take(time.Time{}, Size{1, 1}, free)[0])
	}
}

func BenchmarkOffered(b *testing.B) {
	s, relayed := relayedBacklog(rand.New(rand.NewPCG(1, 0)), 29, 30_000)
	for b.Loop() {
		for origin := range relayed {
			s.Offered(origin)
		}
	}
}
