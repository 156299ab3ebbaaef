package check

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.org/entente/internal/model/record"
)

// oneTimeline is the Order of a network that has one era.
type oneTimeline struct{ Order }

func (oneTimeline) Floor(_ Era, ms int64, _ Era) (int64, bool) { return ms, true }

// Clocks run up to twice as fast as they may, and some stamps are a little wrong.
func TestMisordersFindsWhatEveryPairShows(t *testing.T) {
	const slackMS, yearMS = 500, 365 * 24 * 3_600_000
	wrong := 0
	for seed := range uint64(400) {
		rng := rand.New(rand.NewPCG(seed, 0))
		minutes, ppm, span := map[int64]*Edges{}, rng.Int64N(2*driftPPM), []int64{1e4, 1e7, yearMS}[seed%3]
		for minute := range int64(40) {
			at := rng.Int64N(span) - span/10
			tick := int32((at+at*ppm/1e6)/tickMS) + rng.Int32N(40)/39*(rng.Int32N(13)-6)
			addEdges(minutes, minute, edgesOf(record.Stamp{Earliest: tick, Latest: tick + 1}, at))
		}
		pairs, worst, want := int64(0), int64(slackMS), []string{}
		for _, y := range minutes {
			for _, x := range minutes {
				claimed, truth := y.Earliest.Stamp-x.Latest.Stamp, y.Earliest.True-x.Latest.True
				if claimed <= 0 {
					continue
				}
				over := claimed - truth - max(truth, 0)*driftPPM/1e6
				if pairs++; over > worst {
					worst, want = over, nil
				}
				if over == worst && over > slackMS {
					want = append(want, fmt.Sprintf("is called %d ms later than one at %d ms", claimed, x.Latest.True))
				}
			}
		}
		tested, problems := Envelope{{}: minutes}.Misorders(oneTimeline{}, slackMS)
		found := len(want) == 0 && len(problems) == 0
		for _, text := range want {
			found = found || len(problems) == 1 && strings.Contains(problems[0], text)
		}
		if wrong += len(problems); tested != pairs || !found {
			t.Fatalf("seed %d: of %d claims it finds %q, where %d pairs show %q", seed, tested, problems, pairs, want)
		}
	}
	if wrong < 100 || wrong > 300 {
		t.Errorf("%d of 400 envelopes were wrong", wrong)
	}
}
