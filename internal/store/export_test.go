package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
)

func TestAStreamOfNewReportsCrossesInFewBytes(t *testing.T) {
	const eachSecond, seconds, together = 500, 10, 25
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 300 * time.Millisecond, BytesPerSecond: 125_000, Fair: true}
		a, b := w.pair(3)
		w.await(time.Minute, b.imported(a, time.Time{}))
		time.Sleep(10 * time.Second) // for the pool
		before, random := w.net.Bytes(a.gateway.name, b.gateway.name), rand.New(rand.NewPCG(1, 1))
		for range eachSecond * seconds / together {
			reports := make([]record.Record, together)
			for i := range reports {
				reports[i] = a.report(fmt.Sprint("crew-", random.IntN(200)), 2, fmt.Sprint("road/", random.IntN(100_000)), "open")
			}
			a.save(reports...)
			time.Sleep(time.Second * together / eachSecond)
		}
		w.await(5*time.Second, b.holds(counts{a.name: eachSecond * seconds}))
		each := float64(w.net.Bytes(a.gateway.name, b.gateway.name)-before) / (eachSecond * seconds)
		if w.Logf("%.1f bytes for each", each); each > 40 {
			w.Error("that is over half a signature")
		}
	})
}
