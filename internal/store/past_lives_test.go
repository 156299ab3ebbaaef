package store_test

import (
	"testing"
	"time"
)

// In each of a network's lives, its partner reports on one road. Every chain of checkpoints but the first begins from earlier ones.
func TestThePastOfEachOfManyLivesIsKept(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.found("norvale", 1), w.found("tessaly", 1)
		w.link(a, b)
		w.boot()
		values := []string{"open", "closed", "restricted"}
		var times []time.Time
		began := a.now()
		for life := range 10 {
			b.save(b.report("crew", 2, "road/1", values[life%len(values)]))
			w.await(time.Minute, a.imported(b, b.now()))
			time.Sleep(15 * time.Second)
			times = append(times, a.now())
			time.Sleep(15 * time.Second)
			a.halt()
			a.start()
		}
		for life, at := range times {
			if f := a.knewAt(at, "road/1"); f.Value.Text != values[life%len(values)] {
				w.Errorf("in life %d the road was %v", life, f.Value)
			}
			journal, err := a.api().Arrivals(w.Context(), began)
			w.must(err)
			var came int64
			for _, arrival := range journal.Arrivals {
				came += arrival.Records[b.name]
			}
			if began = at; came != int64(len(times)-life) {
				w.Errorf("from life %d on, %d reports came", life, came)
			}
		}
	})
}
