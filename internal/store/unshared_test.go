package store_test

import (
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/tool/crosswalk"
)

func TestAnAllClearThatRestsOnAHomeOnlyTwinIsMarked(t *testing.T) {
	inWorld(t, func(w *world) {
		n, _ := w.pair(1)
		n.save(n.report("crew", 2, "bridge/7", "open"), n.report("other", 2, "Bridge/7", "closed"))
		n.save(n.report("crew", 2, "bridge/8", "open"), n.report("other", 2, "Bridge/8", "open"))
		time.Sleep(time.Minute)
		for _, twin := range []string{"Bridge/7", "Bridge/8"} {
			reopened := n.report("other", 2, twin, "open")
			reopened.HomeOnly = true
			n.save(reopened)
		}
		time.Sleep(time.Minute)
		page, err := n.api().Facts(w.Context())
		w.must(err)
		for _, listed := range page.Facts {
			if want, read := listed.Thing != "bridge/8", n.fact(listed.Thing); listed.HomeOnly != want || read.HomeOnly != want || !read.Clear {
				w.Errorf("%s is listed as %+v, and read as %+v", listed.Thing, listed, read.Summary)
			}
		}
	})
}

func TestNoPairIsSuggestedOfWhatMayNotLeave(t *testing.T) {
	inWorld(t, func(w *world) {
		n, _ := w.pair(1)
		n.share("substation", "nobody")
		for _, thing := range []string{"bridge/1", "refuge/1", "substation/1"} {
			r := n.report("crew", 2, thing, "closed")
			r.Extra, r.HomeOnly = &record.Extra{Location: `{"type":"Point","coordinates":[10,60]}`}, thing == "refuge/1"
			n.save(r)
		}
		things, err := crosswalk.Things(w.Context(), n.api(), "")
		if w.must(err); len(things) != 1 || things[0].ID != "bridge/1" {
			w.Errorf("pairs are sought among %+v", things)
		}
	})
}

func TestARuleIsSetAndLiftedInAnySpellingOfItsKind(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, _ := w.pair(1)
		for _, kind := range []string{"sığınak", "istasyon", "İstasyon", "γέφυρα", "işlik"} {
			origin.share(kind, "nobody")
		}
		signed := origin.operator.State.Sharing().Restricted(origin.name)
		for _, kind := range []string{"SIĞINAK", "Sığınak", "İSTASYON", "İstasyon", "ΓΕΦΥΡΑ", "Γέφυρα", "İşlik", "İŞLİK"} {
			if sharing.Among(signed, kind+"/1") < 0 {
				w.Errorf("%s is not among %+q", kind, signed)
			}
		}
		for _, kind := range []string{"SIĞINAK", "istasyon", "ΓΕΦΥΡΑ", "işlik"} {
			origin.share(kind, "all")
		}
		if left := origin.operator.State.Sharing().Restricted(origin.name); len(left) > 0 {
			w.Errorf("%+q are still restricted", left)
		}
	})
}

func TestARuleThatIsSetAfterALossOutlastsALostWidening(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, _ := w.pair(3)
		origin.share("substation", "nobody")
		rule, err := origin.operator.ShareRule("substation", []string{"all"})
		w.must(err)
		lost := metadata.NewShareRule(origin.operator.Root, rule)
		file := origin.backup()
		origin.loseEveryDisk()
		origin.refusesAsLost("may have lost")
		origin.restore(file)
		w.must(origin.operator.Add(origin.state().Documents()...))
		origin.share("substation", "nobody")
		if origin.publish(lost); len(origin.state().Sharing().Restricted(origin.name)) == 0 {
			w.Error("the kind is shared with all")
		}
	})
}
