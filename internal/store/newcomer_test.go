package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// isNeverClear reads a fact for some time.
func (n *network) isNeverClear(thing string, d time.Duration) {
	n.Helper()
	for start := time.Now(); time.Since(start) < d; time.Sleep(time.Second) {
		if f := n.fact(thing); f.Clear {
			n.Fatalf("%s says %q", n.name, f.Sentence)
		}
	}
}

// catchesUpWith waits until a fact is no longer partial. It must not be clear then, or before.
func (n *network) catchesUpWith(thing string) {
	n.Helper()
	n.await(5*time.Minute, func() error {
		if f := n.fact(thing); f.Clear {
			n.Fatalf("%s says %q", n.name, f.Sentence)
		} else if f.Partial {
			return errors.New(f.Sentence)
		}
		return nil
	})
}

// threeFounders boots a hub, the second registrar and a utility.
func (w *world) threeFounders(utilityStores int) (hub, utility *network) {
	hub, second, utility := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", utilityStores)
	w.link(second, hub)
	w.link(utility, hub)
	w.bootWithRegistrars()
	return hub, utility
}

func TestANewcomerWaitsForTheCopiesOfARestrictingMembersHistory(t *testing.T) {
	inWorld(t, func(w *world) {
		hub, utility := w.threeFounders(1)
		utility.save(utility.report("crew", 3, "road/1", "closed"))
		w.await(time.Minute, hub.shows("road/1"))
		utility.share("substation", "nobody")
		time.Sleep(10 * time.Second)
		w.cut(utility, hub, memnet.Reset)

		gulf := w.newcomer("gulf", 1)
		gulf.save(gulf.report("crew", 3, "road/1", "open"))
		gulf.isNeverClear("road/1", time.Minute)
		w.cut(utility, hub, memnet.Whole)
		gulf.catchesUpWith("road/1")
	})
}

func TestANewcomerWaitsForTheRecordsBehindItsHubsSummary(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(2 * time.Minute)
		hub, utility := w.threeFounders(3)
		w.await(time.Minute, hub.imported(utility, time.Time{}))
		w.cut(utility, hub, memnet.Reset)
		utility.storm(20, 1000)
		utility.save(utility.report("engineer", 3, "road/a", "closed"))
		time.Sleep(10 * time.Second)
		w.cut(utility, hub, memnet.Whole)
		w.await(20*time.Second, hub.pictured(utility))
		w.cut(utility, hub, memnet.Reset)

		w.summaries = summarysync.Limits{}
		gulf := w.newcomer("gulf", 1)
		gulf.save(gulf.report("crew", 3, "road/a", "open"))
		gulf.isNeverClear("road/a", time.Minute)
		w.must(gulf.marks("road/a", true)())
		w.cut(utility, hub, memnet.Whole)
		gulf.catchesUpWith("road/a")
	})
}

func TestANewcomerCatchesUpAgainAfterALoss(t *testing.T) {
	for _, how := range []string{"accepted", "restored"} {
		t.Run(how, func(t *testing.T) {
			inWorld(t, func(w *world) {
				hub, _ := w.threeFounders(1)
				gulf := w.newcomer("gulf", 1)
				gulf.save(gulf.report("crew", 3, "road/2", "open"))
				w.await(time.Minute, gulf.marks("road/2", false))
				file := gulf.backup()
				hub.save(hub.report("crew", 3, "road/1", "closed"))
				w.await(time.Minute, gulf.shows("road/1"))
				gulf.sync()
				w.cut(gulf, hub, memnet.Reset)

				gulf.loseEveryDisk()
				if gulf.sync(); how == "restored" {
					gulf.restore(file)
				} else {
					w.await(time.Minute, func() error { return gulf.api().AcceptLoss(w.Context()) })
				}
				gulf.save(gulf.report("crew-2", 3, "road/1", "open"))
				gulf.isNeverClear("road/1", 30*time.Second)
				w.cut(gulf, hub, memnet.Whole)
				gulf.catchesUpWith("road/1")
			})
		})
	}
}

// The first state lets members decline meters, and the second has a county behind its hub.
func TestACrewsReportsAndImportPointsCrossInItsSecondState(t *testing.T) {
	inWorld(t, func(w *world) {
		hub, county := w.threeFounders(1)
		first, crew := w.found("coast", 1), w.found("gulf", 1)
		w.link(crew, first)
		w.link(crew, hub)
		text, err := first.operator.Draft()
		w.must(err)
		text = bytes.Replace(text, []byte("\nurgent = "), []byte("\noptional = [\"meter\"]\nurgent = "), 1)
		text = fmt.Appendf(text, "\n[admission]\nregistrars = [%q]\nneeds = 1\nhighest_class = \"trained\"\n", first.name)
		w.must(admin.Agree(text, first.operator))
		enter := func(registrars ...*network) {
			state := registrars[0].operator.State
			w.must(crew.operator.Join(state.Draft(state.TreatyDigest()).Text, nil))
			for _, n := range registrars {
				_, err := n.operator.Admit(crew.operator.Public()...)
				w.must(err)
				_ = crew.operator.Adopt(n.operator.Public()...) // it may speak of others
			}
		}
		enter(first)
		first.start()
		crew.start()
		time.Sleep(10 * time.Second)
		crew.save(crew.report("crew", 3, "meter/1", "closed"))
		w.await(time.Minute, first.shows("meter/1"))

		w.agree(nil, crew)
		enter(w.networks[:2]...)
		for _, n := range []*network{hub, w.networks[1], crew} {
			n.sync()
		}
		w.await(2*time.Minute, hub.shows("meter/1"))
		w.await(time.Minute, hub.imported(crew, crew.now()))
		w.await(time.Minute, crew.imported(county, county.now()))
		w.await(time.Minute, county.imported(crew, crew.now()))
	})
}

func TestADroppedMemberHasNoLinkAndALaterOneNoPast(t *testing.T) {
	inWorld(t, func(w *world) {
		hub, utility := w.threeFounders(1)
		hub.save(hub.report("crew", 3, "road/1", "closed"))
		time.Sleep(10 * time.Second)
		then := hub.now()
		time.Sleep(10 * time.Second)
		gulf := w.newcomer("gulf", 1)
		w.await(time.Minute, hub.imported(gulf, gulf.now()))
		past, err := hub.api().Fact(w.Context(), "road/1", "status", client.KnownAt(then))
		w.must(err)
		if _, named := past.Imports[gulf.name]; named || len(past.Imports) != 2 {
			w.Errorf("before the admission, the import points were %v", past.Imports)
		}

		text, err := hub.operator.Draft()
		w.must(err)
		w.agree(bytes.Replace(text, []byte("dropped = []"), []byte(`dropped = ["gulf"]`), 1), hub, w.networks[1], utility)
		links, err := hub.api().Links(w.Context())
		w.must(err)
		if _, linked := links.Partners[gulf.name]; linked || len(links.Partners) != 2 || hub.status().Imports[gulf.name].AsOf == nil {
			w.Errorf("once it is dropped, the links are %v, and the import points %v", links.Partners, hub.status().Imports)
		}
	})
}

func TestAFollowerLearnsAcrossARestartThatANewcomerHasCaughtUp(t *testing.T) {
	inWorld(t, func(w *world) {
		hub, _ := w.threeFounders(1)
		w.net.Cut("gulf-gateway", hub.gateway.name, memnet.Reset)
		gulf := w.newcomer("gulf", 1)
		limit := gulf.report("crew", 3, "bridge/1", "")
		limit.Attribute, limit.Value = "load_limit_t", record.NumberValue(20, 0)
		gulf.save(limit)
		first, err := gulf.api().Changes(w.Context())
		if w.must(err); len(first.Facts) != 1 || !first.Facts[0].Partial {
			w.Fatalf("the feed begins with %+v", first)
		}
		w.cut(gulf, hub, memnet.Whole)
		w.await(time.Minute, func() error {
			if f, err := gulf.api().Fact(w.Context(), "bridge/1", "load_limit_t"); err != nil || f.Partial {
				return errors.Join(err, errors.New("it has not caught up"))
			}
			return nil
		})
		gulf.halt()
		gulf.start()
		next, err := gulf.api().Changes(w.Context(), client.Cursor(first.Cursor))
		if w.must(err); len(next.Facts) != 1 || next.Facts[0].Partial {
			w.Errorf("the feed goes on with %+v", next)
		}
	})
}
