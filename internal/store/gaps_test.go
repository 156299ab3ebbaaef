package store_test

import (
	"testing"
	"time"

	"example.org/entente/client"
)

func TestAnOperatorsWordForAGapMakesAllClearsFreshAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		a.save(a.report("crew", 2, "road/1", "open"), a.report("crew", 2, "road/2", "closed"))
		for range 2 {
			time.Sleep(20 * time.Second)
			a.halt()
			w.leap(time.Hour)
			a.start()
		}
		time.Sleep(20 * time.Second)
		expect := func(when string, gaps int, fresh bool) *client.Gaps {
			time.Sleep(3 * time.Second)
			left, err := a.api().Gaps(w.Context())
			if f := a.fact("road/1"); err != nil || len(left.Gaps) != gaps || f.Clear != fresh || f.Overdue == fresh || !a.fact("road/2").Hazard {
				w.Fatalf("%s the gaps are %+v, %v, and the road is %+v", when, left, err, f)
			}
			return left
		}
		gaps := expect("after two power cuts", 2, false).Gaps
		for api, most := range map[*client.Client]time.Duration{a.api(): 59 * time.Minute, a.officer(): 2 * time.Hour} {
			if _, err := api.BoundGap(w.Context(), gaps[0].Era, most); err == nil {
				w.Fatalf("a word for %s was taken", most)
			}
		}
		for range 2 { // a retry
			_, err := a.api().BoundGap(w.Context(), gaps[0].Era, 2*time.Hour)
			w.must(err)
			expect("with one bounded", 1, false)
		}
		_, err := a.api().BoundGap(w.Context(), gaps[1].Era, 3*time.Hour)
		w.must(err)
		expect("with both bounded", 0, true)
		w.await(time.Minute, onePicture(a, b))
		w.leap(6*time.Hour + 40*time.Minute) // a road is fresh for twelve
		expect("just within its time", 0, true)
		w.leap(30 * time.Minute)
		expect("once it may be past its time", 0, false)
		if alarms := a.stores[0].Keeper.Order().Alarms(); alarms != nil {
			w.Errorf("the alarms are %q", alarms)
		}
	})
}
