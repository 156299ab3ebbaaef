package timekeeper

import (
	"testing"
	"time"
)

func TestBusyStoresReadTheTimeTogetherAndALoneCallerWaitsForNobody(t *testing.T) {
	t.Parallel()
	simulate(t, 21, []int{8}, func(w *world) {
		stores := w.sites[0].stores
		time.Sleep(3 * time.Second)
		stop := load(time.Millisecond, stores[0])
		time.Sleep(time.Second)
		w.wantSmooth(stop, 5*time.Millisecond)

		var stops []func() ([]observed, int)
		for i := range 10 {
			time.Sleep(time.Millisecond)
			stops = append(stops, load(time.Duration(3+i)*time.Millisecond, stores...))
		}
		time.Sleep(2 * time.Second)
		const period = 16
		var phases [period]int
		total := 0
		for _, stop := range stops {
			all, failed := stop()
			if failed > 0 {
				w.t.Errorf("%d reads failed", failed)
			}
			for _, o := range all {
				phases[(o.Earliest+o.Latest)/2%period]++
				total++
			}
		}
		if near := phases[period-1] + phases[0] + phases[1] + phases[2] + phases[3]; near < total*9/10 {
			w.t.Errorf("of %d readings, so many fell in each millisecond of the beat: %v", total, phases)
		}
	})
}
