package store_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// bootWithRegistrars is boot under a treaty by which the first two networks can admit others.
func (w *world) bootWithRegistrars() {
	var founders []*admin.Network
	for _, n := range w.networks {
		founders = append(founders, n.operator)
	}
	w.must(admin.Agree(nil, founders...))
	text, err := founders[0].Draft()
	w.must(err)
	const terms = "\n[admission]\nregistrars = [%q, %q]\nneeds = 2\nhighest_class = \"trained\"\ndropped = []\n"
	w.must(admin.Agree(fmt.Appendf(text, terms, founders[0].Name(), founders[1].Name()), founders...))
	for _, n := range w.networks {
		n.start()
	}
}

// newcomer starts a network that is admitted, and is linked to the first. The second registrar hears of it by its own link.
func (w *world) newcomer(name string, stores int) *network {
	hub, second, n := w.networks[0], w.networks[1], w.found(name, stores)
	hub.sync()
	w.must(n.operator.Join(hub.state().Draft(hub.state().TreatyDigest()).Text, nil))
	_, err := hub.operator.Admit(n.operator.Public()...)
	w.must(err)
	hub.sync()
	w.await(time.Minute, func() error {
		second.sync()
		_, err := second.operator.AdmitByName(name)
		if err == nil {
			second.sync()
			_ = n.operator.Adopt(second.operator.Public()...) // it may speak of others who wait
		}
		return err
	})
	w.link(n, hub)
	n.start()
	return n
}

func TestANewcomerJoinsWhileAMemberIsCutOff(t *testing.T) {
	inWorld(t, func(w *world) {
		hub, second, away := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 1)
		w.link(second, hub)
		w.link(away, hub)
		w.bootWithRegistrars()
		away.save(away.report("crew", 3, "bridge/1", "closed"))
		w.await(time.Minute, hub.shows("bridge/1"))
		w.cut(away, hub, memnet.Reset)

		gulf := w.newcomer("gulf", 3)
		gulf.save(gulf.report("crew", 4, "bridge/2", "closed"), gulf.report("crew", 4, "bridge/1", "open"))
		w.await(time.Minute, second.shows("bridge/2"))
		w.await(time.Minute, func() error {
			if f := gulf.fact("bridge/1"); f.Clear {
				w.Fatalf("the newcomer says %q", f.Sentence)
			}
			return gulf.marks("bridge/1", false)()
		})
		if f := second.fact("bridge/2"); f.Inputs[0].Class != "trained" || !f.Hazard {
			w.Errorf("its highest level gives %+v", f)
		}
		w.cut(away, hub, memnet.Whole)
		w.await(time.Minute, away.shows("bridge/2"))
		w.await(time.Minute, gulf.imported(away, away.now()))
		w.await(time.Minute, onePicture(w.networks...))
	})
}

func TestANewcomerIsPartialWithoutADroppedOrADecliningMembersReports(t *testing.T) {
	inWorld(t, func(w *world) {
		hub, second := w.found("norvale", 1), w.found("tessaly", 1)
		w.link(second, hub)
		w.bootWithRegistrars()
		gone := w.newcomer("gone", 1)
		gone.save(gone.report("crew", 3, "bridge/1", "closed"))
		w.await(time.Minute, hub.shows("bridge/1"))
		gone.halt()
		text, err := hub.operator.Draft()
		w.must(err)
		w.agree(bytes.Replace(text, []byte("dropped = []"), []byte(`dropped = ["gone"]`), 1), hub, second)

		second.publish(second.state().NewPause(second.operator.Root, "gulf", true))
		second.save(second.report("crew", 3, "bridge/2", "closed"))
		gulf := w.newcomer("gulf", 1)
		gulf.save(gulf.report("crew", 3, "bridge/2", "open"))
		w.await(time.Minute, gulf.shows("bridge/1"))
		time.Sleep(time.Minute)
		w.must(gulf.marks("bridge/2", true)())
		w.must(gulf.holds(counts{gone.name: 1, gulf.name: 1})())

		second.publish(second.state().NewPause(second.operator.Root, "gulf", false))
		w.await(time.Minute, func() error {
			if f := gulf.fact("bridge/2"); f.Clear && len(f.Inputs) < 2 {
				w.Fatalf("the newcomer says %q", f.Sentence)
			}
			return gulf.marks("bridge/2", false)()
		})
		w.must(gulf.holds(counts{gone.name: 1, gulf.name: 1, second.name: 1})())
	})
}

func TestNewcomersShareOneCap(t *testing.T) {
	inWorld(t, func(w *world) {
		hub, second := w.found("norvale", 1), w.found("tessaly", 1)
		w.link(second, hub)
		w.bootWithRegistrars()
		newcomers := []*network{w.newcomer("x", 1), w.newcomer("y", 1), w.newcomer("z", 1)}
		hub.save(hub.report("crew", 2, "road/1", "restricted"))
		for _, n := range newcomers {
			n.save(n.report("crew", 2, "road/1", "open"))
		}
		w.await(time.Minute, hub.holds(counts{hub.name: 1, "x": 1, "y": 1, "z": 1}))
		if f := hub.fact("road/1"); f.Status != "contested" || f.Rule != "no-margin" {
			w.Errorf("three newcomers against one founder give %q, by %s", f.Sentence, f.Rule)
		}
	})
}
