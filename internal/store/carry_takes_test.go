package store_test

import (
	"testing"
	"time"

	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/testkit/memnet"
)

func TestADriveBringsOnlyWhatALinkWould(t *testing.T) {
	for _, when := range []string{"before the cut", "in the cut"} {
		t.Run(when, func(t *testing.T) {
			inWorld(t, func(w *world) {
				hub, county, refused := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 1)
				w.link(county, hub)
				w.link(refused, hub)
				w.bootWithOptionalMeters()
				time.Sleep(10 * time.Second)
				if when == "in the cut" {
					w.cut(county, hub, memnet.Reset)
				}
				county.declineMeters(true)
				county.publish(county.state().NewPause(county.operator.Root, refused.name, true))
				time.Sleep(30 * time.Second)
				w.cut(county, hub, memnet.Reset)
				refused.populate(3)
				hub.saveMeters(20, "closed")
				hub.populate(5)
				w.await(time.Minute, hub.holds(counts{hub.name: 25, refused.name: 3}))
				saved := hub.now()
				time.Sleep(time.Second)

				if loaded := county.carryIn(hub.carryOut(county, false)); loaded.Lacking > 0 || len(loaded.Refused) > 0 {
					w.Errorf("it loads as %+v", loaded)
				}
				w.must(county.holds(counts{hub.name: 5})())
				w.must(county.imported(hub, saved)())
			})
		})
	}
}

func TestADriveBringsAHubTheKindThatItCarries(t *testing.T) {
	inWorld(t, func(w *world) {
		hub, utility, county := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 1)
		w.link(county, hub)
		w.link(utility, hub)
		w.bootWithOptionalMeters()
		hub.declineMeters(true)
		time.Sleep(time.Minute)
		w.cut(utility, hub, memnet.Reset)
		utility.saveMeters(20, "closed")
		hub.carryIn(utility.carryOut(hub, false))
		w.await(time.Minute, county.holds(counts{utility.name: 20}))
	})
}

func TestAHubThatRestartsInACutStillTakesFromADriveTheKindThatItCarries(t *testing.T) {
	inWorld(t, func(w *world) {
		hub, utility, county := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 1)
		w.link(county, hub)
		w.link(utility, hub)
		w.bootWithOptionalMeters()
		hub.declineMeters(true)
		time.Sleep(time.Minute)
		w.cut(utility, hub, memnet.Reset)
		w.cut(county, hub, memnet.Reset)
		hub.halt()
		hub.start()
		utility.saveMeters(20, "closed")
		hub.carryIn(utility.carryOut(hub, false))
		county.carryIn(hub.carryOut(county, false))
		w.await(time.Minute, county.holds(counts{utility.name: 20}))
	})
}

func TestAWarningPassesAnAccountThatIsFullOfEras(t *testing.T) {
	inWorld(t, func(w *world) {
		hub, county := w.found("norvale", 1), w.found("tessaly", 1)
		w.link(county, hub)
		w.boot()
		hub.publish(hub.state().NewLimits(hub.operator.Root, county.name, quota.Amount{Eras: 1}))
		county.populate(1)
		w.await(time.Minute, hub.raised("account_full", true))
		era := county.report("crew", 3, "", "").Stamp.Era
		county.halt()
		county.start()
		closure := county.report("crew", 3, "road/100", "closed")
		if closure.Stamp.Era == era {
			w.Fatal("the restart has begun no era")
		}
		county.save(closure)
		w.await(time.Minute, hub.shows("road/100"))
	})
}
