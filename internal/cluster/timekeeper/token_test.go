package timekeeper

import (
	"errors"
	"testing"
	"time"

	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/tool/admin"
)

// soleKeeper returns a keeper that is not running, and whose era 1 has reached one hour.
func soleKeeper() *Keeper {
	s := &site{w: &world{}, name: "norvale"}
	network := must(admin.New(s.name, 3, s.addStore(0, 0)))
	s.state = network.State
	k := &Keeper{c: Config{Identity: network.Nodes[s.stores[0].node].Identity, Board: s}}
	k.current = &track{era: era{ID: 1}, hasFloor: true, heard: true, floor: time.Hour + margin}
	return k
}

func TestTokenIsReadAnywhereAtHomeAndNowhereElse(t *testing.T) {
	linked(t, func(w *world, ours, theirs *store) {
		o := ours.now()
		token := ours.keeper.Token()
		r, err := ours.stores[2].keeper.ReadToken(token, o.Era)
		if err != nil || r.Earliest > o.Earliest || r.Earliest <= o.Earliest-timeline.TickMS || len(token) != 114 || token[:2] > "Af" {
			w.t.Errorf("token %q reads %+v, %v; the time was %+v", token, r, err, o)
		}
		if _, err := theirs.keeper.ReadToken(token, theirs.now().Era); !errors.Is(err, ErrBadToken) {
			w.t.Errorf("got %v for a partner's token", err)
		}
	})
}

func TestTokenDoesNotFollowARacingClock(t *testing.T) {
	linked(t, func(w *world, ours, _ *store) {
		w.locked(func() { ours.count += time.Hour })
		token := ours.keeper.Token()
		o := ours.now()
		if r := must(ours.keeper.ReadToken(token, o.Era)); r.Earliest > o.Latest {
			w.t.Errorf("the token reads %d, ahead of %d", r.Earliest, o.Latest)
		}
		time.Sleep(time.Second)
		ours.wantAlarm("was corrected")
	})
}

func FuzzToken(f *testing.F) {
	k := soleKeeper()
	good := k.Token()
	f.Add(good)
	f.Add("")
	for i := range good {
		f.Add(good[:i] + string(good[i]^1) + good[i+1:])
	}
	f.Add(good[:50] + "\n" + good[51:])
	f.Fuzz(func(t *testing.T, s string) {
		r, err := k.ReadToken(s, 1)
		if s == good && (err != nil || r.Earliest != time.Hour.Milliseconds()) || s != good && !errors.Is(err, ErrBadToken) {
			t.Fatalf("%q reads %+v, %v", s, r, err)
		}
	})
}

func BenchmarkToken(b *testing.B) {
	k := soleKeeper()
	for b.Loop() {
		must(k.ReadToken(k.Token(), 1))
	}
}

// A token of an era that only its signer has saved would show the others to be old, if the signer then lost its disk.
func TestAStoreRecallsAnEraThatBeganJustBeforeAPowerCut(t *testing.T) {
	for seed := range uint64(10) {
		if forgot := cutPowerInANewEra(t, seed, saveGap/10); len(forgot) > 0 {
			t.Errorf("seed %d: %v told the time in an era that they do not recall", seed, forgot)
		}
	}
}

// cutPowerInANewEra cuts it some time after two stores have first told the time in one. It returns those that then do not recall it.
func cutPowerInANewEra(t *testing.T, seed uint64, after time.Duration) (forgot []string) {
	simulate(t, seed, []int{3}, func(w *world) {
		stores := w.sites[0].stores
		time.Sleep(3*time.Second + time.Duration(seed)*saveGap/10)
		was := stores[0].now().Era
		stores[2].kill()
		stores[1].kill()
		stores[1].start()
		stores = stores[:2]
		var m Moment
		for _, s := range stores {
			o, ok := s.try()
			for ; !ok || o.Era == was; o, ok = s.try() {
				time.Sleep(10 * time.Millisecond)
			}
			m = Moment{o.Era, o.Earliest}
		}
		time.Sleep(after)
		for _, s := range stores {
			s.kill()
		}
		for _, s := range stores {
			if s.start(); s.keeper.Recalls(m) != Recalled {
				forgot = append(forgot, s.node)
			}
		}
	})
	return forgot
}
