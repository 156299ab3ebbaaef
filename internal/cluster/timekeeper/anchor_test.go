package timekeeper

import (
	"testing"
	"time"
)

func TestAGapIsMeasuredOnlyWhereMostCountersRanOnAndAgree(t *testing.T) {
	t.Parallel()
	// Each machine stays up (u), reboots (r), is frozen for the gap (f) or stays dead (d).
	for machines, measured := range map[string]bool{
		"uuu": true, "ruu": true, "duu": true, "fuu": true, "ffu": true, "uurru": true,
		"u": false, "urr": false, "ufr": false, "ufd": false, "urd": false, "uurrf": false,
	} {
		t.Run(machines, func(t *testing.T) {
			simulate(t, 1, []int{len(machines)}, func(w *world) {
				const gap = 6 * time.Hour
				stores := w.sites[0].stores
				reader := stores[len(stores)/2]
				w.each(func(s *store) { w.locked(func() { s.boot = "first" }) })
				time.Sleep(10 * time.Second)
				before := reader.now()
				w.each((*store).kill)
				for i, s := range stores {
					if machines[i] == 'f' {
						s.setRate(0)
					}
				}
				w.advance(gap)
				for i, s := range stores {
					if s.setRate(1); machines[i] == 'r' {
						w.locked(func() { s.boot = "second" })
					}
					if machines[i] != 'd' {
						s.start()
					}
				}
				time.Sleep(20 * time.Second)
				after := reader.now()
				floor, related := w.order().Floor(before.era, before.Earliest, after.era)
				age, truth := time.Duration(after.Latest-floor)*time.Millisecond, after.called-before.returned
				if related != measured || related && (age < truth || age > truth+30*time.Second) {
					t.Errorf("a gap of %v is called at most %v (%t)", truth, age, related)
				}
				if gaps := w.order().Gaps("norvale"); len(gaps) != 1 {
					t.Errorf("the gaps are %v", gaps)
				}
			})
		})
	}
}
