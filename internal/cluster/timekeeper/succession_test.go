package timekeeper

import (
	"testing"
	"time"

	"example.org/entente/internal/model/placement"
)

// wantLater fails unless one reading is provably later than another.
func (w *world) wantLater(y, x observed) {
	w.t.Helper()
	if floor, related := w.order().Floor(y.era, y.Earliest, x.era); !related || floor <= x.Latest {
		w.t.Errorf("%+v is not provably later than %+v: %d, %t", y, x, floor, related)
	}
}

func forEach(stores []*store, do func(*store)) {
	for _, s := range stores {
		do(s)
	}
}

func TestASiteThatLostPowerFirstAndHasItBackFirstUnordersNothing(t *testing.T) {
	t.Parallel()
	for _, restartMeanwhile := range []bool{false, true} {
		simulate(t, 3, []int{9}, func(w *world) {
			site, rest := w.sites[0].stores[6:], w.sites[0].stores[:6]
			rest[0].now()
			time.Sleep(10 * time.Second)
			forEach(site, (*store).kill)
			w.advance(5 * time.Hour)
			time.Sleep(10 * time.Second)
			readings := []observed{rest[0].now()}
			time.Sleep(5 * time.Second)
			if restartMeanwhile {
				forEach(rest, (*store).kill)
				forEach(rest, (*store).start)
				w.advance(5 * time.Hour)
				time.Sleep(30 * time.Second)
				readings = append(readings, rest[0].now())
				time.Sleep(5 * time.Second)
			}
			forEach(rest, (*store).kill)
			w.advance(time.Hour)
			forEach(site, (*store).start)
			time.Sleep(30 * time.Second)
			forEach(rest, (*store).start)
			time.Sleep(30 * time.Second)
			for _, before := range readings {
				w.wantLater(rest[0].now(), before)
			}
		})
	}
}

// The stores' disks have the era after a power cut, and its crossing never reached the documents.
func TestASecondPowerCutUnordersNothing(t *testing.T) {
	t.Parallel()
	simulate(t, 3, []int{3}, func(w *world) {
		s := w.sites[0]
		before := s.stores[0].now()
		time.Sleep(5 * time.Second)
		documents := s.State()
		for range 2 {
			w.each((*store).kill)
			w.each((*store).start)
			time.Sleep(20 * time.Second)
			w.locked(func() { s.state = documents })
		}
		w.each((*store).kill)
		w.locked(func() { s.state = documents })
		w.each((*store).start)
		time.Sleep(20 * time.Second)
		w.wantLater(s.stores[0].now(), before)
	})
}

func TestAFastClockMislabelsNoEraButItsOwn(t *testing.T) {
	t.Parallel()
	const fast = 5 * 365 * 24 * time.Hour
	for _, stores := range []int{1, 3} {
		simulate(t, 3, []int{stores}, func(w *world) {
			all := w.sites[0].stores
			restart := func(skew time.Duration, up []*store) (off time.Duration) {
				time.Sleep(5 * time.Second)
				w.each((*store).kill)
				w.advance(time.Minute)
				w.locked(func() { all[0].skew = skew })
				forEach(up, (*store).start)
				time.Sleep(10 * time.Second)
				now := all[0].now()
				return now.Era.Label(time.Duration(now.Latest) * time.Millisecond).Sub(w.zero.Add(w.truth())).Abs()
			}
			all[0].now()
			if off := restart(fast, all[:placement.Majority(stores)]); stores > 1 && off > time.Second {
				w.t.Errorf("beside a right clock, labels are %v off", off)
			}
			if off := restart(0, all); off > time.Second {
				w.t.Errorf("with the clock put right, labels are %v off", off)
			}
		})
	}
}

func TestTheCommitteeOutlivesAnyOneZone(t *testing.T) {
	for zones, want := range map[string]int{"abc": 3, "aabc": 3, "aaabc": 3, "aaaaabc": 3, "aabbc": 5, "aaabbc": 5, "aaaaa": 5, "a": 1, "ab": 2} {
		m := &placement.Map{}
		for _, zone := range zones {
			m.Stores = append(m.Stores, placement.Node{Zone: string(zone)})
		}
		if got := committeeSize(m); got != want {
			t.Errorf("stores in the zones %s have a committee of %d, want %d", zones, got, want)
		}
	}
}
