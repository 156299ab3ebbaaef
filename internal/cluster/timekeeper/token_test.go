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
