package timekeeper

import (
	"crypto/sha256"
	"testing"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

const year = 365 * 24 * time.Hour

func TestCrossingsAreFewAndPrompt(t *testing.T) {
	t.Parallel()
	simulate(t, 1, []int{3, 3}, func(w *world) {
		n, ts := w.sites[0], w.sites[1]
		time.Sleep(time.Second)
		w.link(n, ts, true)
		time.Sleep(70 * time.Millisecond)
		n.wantStatements(1)
		for range 20 {
			time.Sleep(5 * time.Second)
			w.link(n, ts, false)
			w.advance(10 * time.Minute)
			time.Sleep(time.Second)
			w.link(n, ts, true)
		}
		n.wantStatements(1)

		w.link(n, ts, false)
		w.advance(36 * time.Hour)
		time.Sleep(time.Second)
		w.link(n, ts, true)
		time.Sleep(30 * time.Millisecond)
		w.advance(5 * time.Minute) // in mid-crossing
		time.Sleep(300 * time.Millisecond)
		a, b := n.stores[1].now(), ts.stores[1].now()
		if floor, ok := w.order().Floor(b.era, b.Earliest, a.era); !ok || a.Latest-floor > 200 {
			w.t.Errorf("after link-up the cone is %d ms wide (%t)", a.Latest-floor, ok)
		}

		linkBytes := func() (sum int64) {
			for _, x := range n.stores {
				for _, y := range ts.stores {
					sum += w.net.Bytes(x.node, y.node) + w.net.Bytes(y.node, x.node)
				}
			}
			return sum
		}
		before := linkBytes()
		time.Sleep(10 * time.Minute)
		rate := (linkBytes() - before) * 8 / 600
		if w.t.Logf("an idle link carries %d bit/s", rate); rate > 1000 {
			w.t.Error("that is over 1 kbit/s")
		}
		ts.wantStatements(2)
		n.stores[0].wantAlarm("")
	})
}

func TestAnotherMemberCrossesForAPausedOne(t *testing.T) {
	t.Parallel()
	simulate(t, 2, []int{3, 3}, func(w *world) {
		time.Sleep(time.Second)
		for _, s := range w.sites {
			s.stores[0].host.Pause(true)
		}
		w.link(w.sites[0], w.sites[1], true)
		time.Sleep(2500 * time.Millisecond)
		w.sites[0].wantStatements(1)
	})
}

// sealed returns a block, signed by the store, with one stamp that claims a time.
func (s *store) sealed(era record.Era, ms int64) (*block.Block, map[record.Era]int32) {
	tick := timeline.TickAtOrBefore(ms)
	r := record.Record{
		Thing: "bridge/1", Attribute: "status", Value: record.TextValue("open"),
		Teller: record.Intern(s.name, "crew", "b", "roads", "field"), Stamp: record.Stamp{Era: era, Earliest: tick, Latest: tick + 1},
	}
	log := frontier.Log{Origin: s.name, Life: 1, Partition: record.PartitionOf(r.Thing), Lane: frontier.Bulk}
	set := block.Sort(frontier.Span{Log: log, Range: frontier.Range{To: 1}}, []record.Record{r})
	b := set.Pack()
	b.Seal = set.Sign(s.keeper.c.Identity)
	return &b, must(b.Verify(s.State()))
}

// admit has s admit a stamp from origin, and returns how long that took.
func (s *store) admit(origin *store, era record.Era, ms int64) time.Duration {
	s.w.t.Helper()
	start := time.Now()
	b, newest := origin.sealed(era, ms)
	if err := s.keeper.Admit(s.w.t.Context(), b, newest); err != nil {
		s.w.t.Fatal(err)
	}
	return time.Since(start)
}

// wantNotAhead fails if a stamp counts as later than the store's present.
func (s *store) wantNotAhead(era timeline.EraKey, ms int64) {
	s.w.t.Helper()
	now := must(s.keeper.Now(s.w.t.Context()))
	if _, related := s.keeper.Order().Floor(era, ms, s.keeper.key(now.Era)); !related || s.keeper.ahead(claim{era, ms}, now) {
		s.w.t.Errorf("%d in %v is unrelated (%t), or counts as later than %+v", ms, era, !related, now)
	}
}

// linked runs a test on two networks that have crossed, with a store of each.
func linked(t *testing.T, test func(w *world, ours, theirs *store)) {
	simulate(t, 3, []int{3, 3}, func(w *world) {
		w.link(w.sites[0], w.sites[1], true)
		time.Sleep(10 * time.Second)
		test(w, w.sites[0].stores[1], w.sites[1].stores[1])
	})
}

func TestHonestStampsAreAdmittedAtOnce(t *testing.T) {
	linked(t, func(w *world, ours, theirs *store) {
		for _, d := range []time.Duration{0, time.Hour, 30 * 24 * time.Hour} {
			w.advance(d)
			o := theirs.now()
			if took := ours.admit(theirs, o.Era, o.Earliest); took != 0 {
				w.t.Errorf("after %v, admitting took %v", d, took)
			}
		}
		ours.wantStatements(1)
	})
}

func TestPostDatingCapsTheEra(t *testing.T) {
	linked(t, func(w *world, ours, theirs *store) {
		o := theirs.now()
		ours.admit(theirs, o.Era, o.Earliest+year.Milliseconds())
		for _, s := range []*store{ours, theirs} {
			if at, capped := s.keeper.Order().Cap(o.era); !capped || at < o.Earliest || at > o.Latest+1000 {
				w.t.Errorf("%s has cap %d, %t; the era read %d", s.node, at, capped, o.Latest)
			}
			s.wantAlarm("is capped")
		}
		if took := ours.admit(theirs, o.Era, o.Earliest+2*year.Milliseconds()); took != 0 {
			w.t.Errorf("admitting a capped era took %v", took)
		}
		time.Sleep(3 * time.Second)
		next := theirs.now()
		if _, capped := w.order().Cap(next.era); capped {
			w.t.Error("the origin stayed in its capped era")
		}
		ours.wantNotAhead(next.era, next.Earliest)
	})
}

func TestAClockThatJumpedWidensTheCone(t *testing.T) {
	linked(t, func(w *world, ours, theirs *store) {
		w.locked(func() {
			for _, s := range theirs.stores {
				s.count += year
			}
		})
		now := must(theirs.keeper.Now(w.t.Context()))
		ours.admit(theirs, now.Era, now.Earliest)
		era := theirs.keeper.key(now.Era)
		ours.wantNotAhead(era, now.Earliest)
		ours.wantNotAhead(era, now.Earliest/2)
		if e := ours.keeper.Evidence(); len(e.Crossings) != 2 || len(e.Caps)+len(e.Ceilings) > 0 {
			w.t.Errorf("got %+v, want only one more crossing", e)
		}
		ours.wantAlarm("a clock broke")
	})
}

func TestAnEraThatBecomesRelatedIsCheckedThen(t *testing.T) {
	linked(t, func(w *world, ours, theirs *store) {
		o, secret := theirs.now(), theirs.keeper.key(77)
		if took := ours.admit(theirs, secret.Era, year.Milliseconds()); took != 0 {
			w.t.Errorf("admitting an unrelated era took %v", took)
		}
		time.Sleep(2 * saveGap)
		ours.kill()
		ours.start()
		theirs.keeper.recordAtHome(w.t.Context(), timeline.Crossing{A: o.era, B: secret, Sent: o.Earliest, Back: o.Latest})
		time.Sleep(time.Second)
		ours.wantNotAhead(secret, year.Milliseconds())
		ours.wantAlarm("ahead of the cone")
	})
}

func TestAPartnerCannotCapOrForgeOurEra(t *testing.T) {
	linked(t, func(w *world, ours, theirs *store) {
		o, before := ours.now(), w.order().Digest()
		receipt := func(b *block.Block, _ map[record.Era]int32) *block.Receipt { return must(b.Receipt("bridge/1")) }
		ask := func(exhibit []byte) signedReading {
			hash := sha256.Sum256(exhibit)
			return must(crossCall.Call(w.t.Context(), theirs.keeper.c.Routes.Endpoint("", ours.name, ""), challenge{Exhibit: hash[:]}))
		}
		early := ask(nil)
		time.Sleep(time.Minute)

		honest := wire.MustMarshal(receipt(ours.sealed(o.Era, ours.now().Earliest)))
		theirOwn := wire.MustMarshal(receipt(theirs.sealed(o.Era, year.Milliseconds())))
		altered := receipt(ours.sealed(o.Era, 0))
		altered.Rows = receipt(ours.sealed(o.Era, year.Milliseconds())).Rows
		unsealed := wire.MustMarshal(block.Receipt{})
		body := wire.MustMarshal(reading{Format: format, Asker: theirs.name, Era: o.Era, Earliest: year.Milliseconds(), Latest: year.Milliseconds()})
		for _, m := range []meeting{
			{Reading: early, Exhibit: honest},
			{Reading: ask(honest), Exhibit: honest},
			{Reading: ask(theirOwn), Exhibit: theirOwn},
			{Reading: ask(unsealed), Exhibit: unsealed},
			{Reading: ask(wire.MustMarshal(altered)), Exhibit: wire.MustMarshal(altered)},
			{Reading: signedReading{Body: body, Key: early.Key, Signature: early.Signature}},
			{Reading: signedReading{Body: body, Key: theirs.keeper.c.Identity.KeyID(), Signature: theirs.keeper.c.Identity.Sign(readingPurpose, body)}},
		} {
			m.Partner = ours.name
			if err := theirs.keeper.publish(w.t.Context(), statement{Format: format, Era: 5, Meeting: &m}); err != nil {
				w.t.Fatal(err)
			}
			if w.order().Digest() != before {
				w.t.Fatalf("%+v changed the order", m)
			}
		}
		time.Sleep(time.Minute)
		ours.now()
		ours.wantEras(1)
	})
}

func TestRelayedStampsNeverStall(t *testing.T) {
	t.Parallel()
	simulate(t, 4, []int{3, 1, 3}, func(w *world) {
		ours, theirs := w.sites[0].stores[0], w.sites[2].stores[0]
		w.link(w.sites[0], w.sites[1], true)
		w.link(w.sites[1], w.sites[2], true)
		time.Sleep(5 * time.Second)
		o := theirs.now()
		if took := ours.admit(theirs, o.Era, o.Earliest); took != 0 {
			w.t.Errorf("admitting an honest stamp took %v", took)
		}
		ours.now()
		if took := ours.admit(theirs, o.Era, year.Milliseconds()); took > 3*time.Second {
			w.t.Errorf("admitting a post-dated stamp took %v", took)
		}
		ours.wantNotAhead(o.era, year.Milliseconds())
		if took := ours.admit(theirs, o.Era, year.Milliseconds()+1000); took != 0 {
			w.t.Errorf("admitting the next took %v", took)
		}
	})
}

func FuzzStatement(f *testing.F) {
	f.Add(wire.MustMarshal(statement{Format: format, Era: 1, Home: &homeCrossing{To: 2, Back: 9, Latest: 9}}))
	f.Add(wire.MustMarshal(statement{Format: format, Ceiling: &ceiling{Origin: "tessaly", Claimed: 1 << 62}}))
	f.Add(wire.MustMarshal(statement{Format: format, Meeting: &meeting{Partner: "tessaly"}}))
	k := soleKeeper()
	f.Fuzz(func(t *testing.T, body []byte) {
		var s statement
		if wire.Unmarshal(body, &s) != nil {
			return
		}
		e, _ := s.open(k.c.Board.State(), "norvale")
		timeline.NewOrder(e).Alarms()
		for _, c := range e.Crossings {
			if c.A.Network != "norvale" || c.B.Network != "norvale" || e.Caps != nil {
				t.Fatalf("%+v speaks for a network that signed nothing", e)
			}
		}
	})
}
