package standing

import (
	"math/rand/v2"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
)

func TestGainsLeavesOutNoPointThatWouldBeTaken(t *testing.T) {
	d, parts := provision(t), []record.Partition{3, 1, 4}
	for seed := range uint64(200) {
		rng, plain, picky := rand.New(rand.NewPCG(seed, 0)), d.start(t), d.start(t)
		draw := func(latest int) (points []watermark.Point) {
			for range parts {
				era := rng.IntN(latest + 1)
				points = append(points, watermark.Point{Era: record.Era(era), MS: int64(min(era, 1) * rng.IntN(9))})
			}
			return points
		}
		for round := range 12 {
			at, left := draw(1+round/4), draw(round/4)
			take := func(st *Standing, places []int) {
				st.HearPoint("b", watermark.Point{Era: record.Era(1 + round/4), MS: 9}, true)
				for _, i := range places {
					st.Advance("b", parts[i], 0, at[i], false)
					st.AdoptLeft("b", parts[i], 0, watermark.Course{At: at[i], Left: left[i]})
				}
			}
			take(plain, []int{0, 1, 2})
			take(picky, picky.Gains("b", parts, at, left))
			for _, p := range parts {
				if got, want := picky.course("b", p), plain.course("b", p); got != want {
					t.Fatalf("seed %d: partition %d has %v, want %v", seed, p, got, want)
				}
			}
		}
	}
}
