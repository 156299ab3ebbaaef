package fileimport_test

import (
	"fmt"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/tool/fileimport"
)

func TestNoReadingEndsNoHazard(t *testing.T) {
	t.Parallel()
	r := newRoom(t)
	// A gauge's list has its depth in the column of the status, and a shelter's its beds.
	for attribute, levels := range map[string][2]string{"water_depth_cm": {"180", "3"}, "free_beds": {"0", "40"}} {
		hazard, safe := levels[0], levels[1]
		for _, issuer := range []string{"self", outside} {
			t.Run(attribute+"/"+issuer, func(t *testing.T) {
				t.Parallel()
				f := r.feed(t, issuer).with(noGoneValue...).with(`name = "status"`, fmt.Sprintf("name = %q", attribute), `name = "free_beds"`, `name = "population"`,
					`type = "text"`, `type = "number"`, "[thing]", "[file]\nblank = ['n/a', 9999]\n[thing]")
				for _, mark := range []string{"", "n/a", "9999.0", "-9999"} {
					f = f.elsewhere()
					f.load(f.day, ago(9), "A,"+hazard+",1")
					f.load(f.day, ago(6), "A,"+mark+",1")
					if fact, err := f.here.Fact(t.Context(), f.thing("A"), attribute); err != nil || !fact.Hazard {
						t.Errorf("after %q it is %+v, %v", mark, fact, err)
					}
					f.load(f.day, ago(3), "A,"+safe+",1")
					if shown := f.unqueued(attribute); shown != safe {
						t.Errorf("a reading of %s after %q shows %q", safe, mark, shown)
					}
				}
			})
		}
	}
	t.Run("from a sensor", func(t *testing.T) {
		t.Parallel()
		f := r.feed(t, "self")
		gauge := r.person(t, "norvale", "gauge", volunteer)
		for _, mark := range []client.Value{client.Number(-9999, 0), client.Number(65535, 0), client.Text("NaN"), client.Text(""), client.Bool(false)} {
			f = f.elsewhere()
			for i, v := range []client.Value{client.Number(180, 0), mark} {
				f.report(gauge, "boot", false, client.Observation{Seq: uint64(i + 1), Thing: f.thing("A"), Attribute: "water_depth_cm", Value: v})
			}
			if fact, err := f.here.Fact(t.Context(), f.thing("A"), "water_depth_cm"); err != nil || !fact.Hazard && fact.Rank == 0 {
				t.Errorf("after %q it is %+v, %v", mark, fact, err)
			}
		}
	})
}

func TestOnlyItsFeedsWordEndsAWorkZonesClosure(t *testing.T) {
	t.Parallel()
	r := newRoom(t)
	for name, c := range map[string]struct {
		next   string
		closed bool
	}{
		"past its estimated end": {zones(1, 9, 3, ""), true},
		"past its verified end":  {zones(1, 9, 3, `, "is_end_date_verified": true`), false},
		"cancelled":              {zones(1, 9, -3, `, "event_status": "cancelled"`), false},
		"postponed":              {zones(1, -30, -33, ""), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := r.feed(t, outside)
			m := shipped(t, "wzdx", `feed = "wzdx"`, fmt.Sprintf("feed = %q", name), "wzdx-", f.things)
			for i, feed := range []string{zones(5, 9, 3, ""), c.next} {
				if _, err := open(t, write(t, "feed", feed), fileimport.Options{Mapping: m}).Send(t.Context(), f.day); err != nil {
					t.Fatal(err)
				}
				fact, err := f.here.Fact(t.Context(), "road-event/"+f.things+"A", "vehicle_impact")
				if err != nil || fact.Hazard != (i == 0 || c.closed) || fact.Clear {
					t.Fatalf("after list %d it is %+v, %v", i+1, fact, err)
				}
			}
		})
	}
}
