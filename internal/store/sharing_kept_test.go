package store_test

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/testkit/memnet"
)

func TestARuleOutlastsARotationARepairAndTheLossOfEveryDisk(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, excluded := w.pair(4)
		w.cut(origin, excluded, memnet.Reset)
		origin.populate(300)
		origin.confide("substation/1")
		backup := origin.backup() // which has no rule
		origin.share("substation", "nobody")
		crosses := func(reports int64) {
			w.Helper()
			origin.confide("substation/2")
			origin.populate(10)
			w.await(3*time.Minute, excluded.imported(origin, origin.now()))
			w.await(time.Minute, excluded.holds(counts{origin.name: reports}))
			excluded.content()
		}
		origin.loseEveryDisk()
		origin.restore(backup)
		w.cut(origin, excluded, memnet.Whole)
		crosses(310)

		origin.repairAway(origin.stores[3])
		crosses(320)

		// The folder that rotates has not heard of the rule.
		behind, _ := metadata.Build(origin.state().Anchor(), slices.DeleteFunc(origin.state().Documents(), func(d metadata.Document) bool {
			return slices.Equal(d, origin.state().ShareRules()[0])
		})...)
		_, rotation := behind.Rotate(origin.operator.Root)
		origin.publish(rotation)
		crosses(330)
	})
}

func TestAnExcludedPartnerThatLosesItsDisksGetsAllButTheRestrictedKindAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, excluded := w.pair(3)
		origin.populate(300)
		origin.confide("substation/1")
		excluded.merges(origin, time.Minute)
		origin.share("substation", "nobody")
		time.Sleep(time.Minute)
		excluded.loseEveryDisk()
		w.await(time.Minute, func() error { return excluded.api().AcceptLoss(w.Context()) })
		w.await(3*time.Minute, excluded.imported(origin, time.Time{}))
		w.must(excluded.holds(counts{origin.name: 300})())
	})
}

func TestLinksAndThePastHeedARule(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, excluded := w.pair(3)
		origin.save(origin.report("crew", 3, "bridge/theirs", "open"))
		excluded.save(excluded.report("crew", 3, "bridge/ours", "open"))
		chief := origin.officer()
		origin.sayOf(chief, "same", "bridge/ours", "bridge/theirs")
		excluded.sayOf(excluded.officer(), "same", "bridge/ours", "bridge/theirs")
		moments := func() [2]time.Time {
			time.Sleep(2 * time.Minute)
			defer time.Sleep(2 * time.Minute)
			return [2]time.Time{origin.now(), excluded.now()}
		}
		before := moments()
		origin.share("bridge", "nobody")
		origin.confide("bridge/theirs", "bridge/OURS")
		origin.sayOf(chief, "same", "bridge/theirs", "bridge/hidden")
		during := moments()
		for _, path := range []string{"/v1/facts", "/v1/thing?thing=bridge/ours", "/v1/same", "/v1/export?shareable=true&format=geojson"} {
			if _, body := excluded.get(excluded.stores[1], path); regexp.MustCompile(`hidden|OURS|"clear": ?true`).MatchString(body) || !strings.Contains(body, "bridge/theirs") {
				w.Errorf("%s gives %s", path, body)
			}
		}
		var file bytes.Buffer
		_, err := origin.api().Export(w.Context(), &file, "csv", client.Shareable(), client.KnownAt(before[0]))
		if w.must(err); strings.Contains(file.String(), "bridge/") || origin.api().Evidence(w.Context(), &file, "bridge/theirs", client.KnownAt(before[0])) == nil {
			w.Errorf("a file of the past has %s", &file)
		}

		origin.share("bridge", "all")
		w.await(time.Minute, excluded.marks("bridge/ours", false))
		for at, partial := range map[time.Time]bool{before[1]: false, during[1]: true} {
			f, err := excluded.api().Fact(w.Context(), "bridge/ours", "status", client.KnownAt(at))
			if w.must(err); f.Partial != partial || f.Clear == partial || !excluded.fact("bridge/ours").Hazard {
				w.Errorf("at %v: %s", at, f.Sentence)
			}
			if kinds := f.Imports[origin.name].Partial; (len(kinds) > 0) != partial {
				w.Errorf("at %v, the import point leaves out %q", at, kinds)
			}
		}
	})
}

func TestALeaverHandsOverNoRestrictedKind(t *testing.T) {
	inWorld(t, func(w *world) {
		stayer, leaver := w.pair(3)
		leaver.share("substation", "nobody")
		w.await(time.Minute, stayer.imported(leaver, leaver.now()))
		w.cut(leaver, stayer, memnet.Reset)
		leaver.populate(20)
		leaver.confide("substation/1")
		w.agree(withoutStewards(stayer.without(leaver)), stayer, leaver)
		w.cut(leaver, stayer, memnet.Whole)
		w.await(2*time.Minute, parted(leaver, stayer))
		w.must(stayer.holds(counts{leaver.name: 20})())
		saved := leaver.now()
		time.Sleep(time.Second)
		stayer.carryIn(leaver.carryOut(stayer, true))
		w.must(errors.Join(stayer.holds(counts{leaver.name: 20})(), stayer.imported(leaver, saved)()))
	})
}
