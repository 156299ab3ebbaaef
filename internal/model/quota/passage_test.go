package quota

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

func TestNoWayPassesMoreThanItEarns(t *testing.T) {
	const largest = 100 * ReportCost
	for seed := range uint64(200) {
		var p Passage
		var passed [Uncut + 1]int64
		rng, start := rand.New(rand.NewPCG(seed, 1)), time.Unix(1e9, 0)
		now, sources := start, 1+rng.IntN(100)
		for range 2000 {
			now = now.Add(time.Duration(rng.IntN(200)) * time.Millisecond)
			bytes := 1 + rng.Int64N(largest)
			l := Load{Way: Way(rng.IntN(3)), Bytes: bytes, Sources: map[string]int64{fmt.Sprint(rng.IntN(sources)): bytes}, Backlog: rng.IntN(2) == 0}
			if p.Take(now, l) {
				passed[l.Way] += bytes
			} else if !p.Turn(now, l).After(now) {
				t.Fatalf("seed %d: a load that must wait is told to ask again at once", seed)
			}
			if most := int64((now.Sub(start)+[...]time.Duration{savings, savings, uncutSavings}[l.Way]).Seconds()*originRate) + largest; passed[l.Way] > most {
				t.Fatalf("seed %d: %d bytes have passed, of at most %d", seed, passed[l.Way], most)
			}
		}
	}
}

func TestAFloodLeavesRoomForOtherSourcesAndForNews(t *testing.T) {
	var p Passage
	now := time.Unix(1e9, 0)
	take := func(source string, backlog bool) bool {
		return p.Take(now, Load{Bytes: ReportCost, Sources: map[string]int64{source: ReportCost}, Backlog: backlog})
	}
	for i := range 10_000 {
		take(fmt.Sprint("old ", i), true)
		take("head-end", false)
	}
	if head, old, crew := take("head-end", false), take("another", true), take("crew", false); head || old || !crew {
		t.Errorf("the flood passes: %t, the backlog: %t, and the crew: %t", head, old, crew)
	}
}
