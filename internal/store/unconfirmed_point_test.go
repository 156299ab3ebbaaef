package store_test

import (
	"testing"
	"time"

	"example.org/entente/internal/testkit/memnet"
)

// hideAReport saves one that then only the last of three stores holds, and leaves that store away. It returns a time after the saving.
func (n *network) hideAReport() time.Time {
	n.stores[1].stop()
	image := n.stores[0].disk.Copy()
	n.save(n.report("engineer", 3, "bridge/hidden", "closed"))
	n.stores[2].stop()
	n.restart(n.stores[0], backTo(image))
	n.restart(n.stores[1], asItIs)
	return n.now()
}

func TestAnUnconfirmedNetworkHoldsItsImportPoint(t *testing.T) {
	for _, way := range []string{"link", "relay", "drive"} {
		t.Run(way, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b, relay := w.triangle()
				w.await(time.Minute, b.imported(a, a.now()))
				w.cut(a, b, memnet.Reset)
				w.cut(a, relay, memnet.Reset)
				saved := a.hideAReport()
				cross := map[string]func(){
					"link":  func() { w.cut(a, b, memnet.Whole) },
					"relay": func() { w.cut(a, relay, memnet.Whole) },
					"drive": func() { w.must(new(b.carryIn(a.carryOut(b, false))).Shortfall()) },
				}[way]
				for round := int64(1); round <= 3; round++ { // the last comes after the importers have stepped aside for each other
					a.populate(20)
					cross()
					w.await(30*time.Second, b.holds(counts{a.name: 20 * round}))
					if time.Sleep(35 * time.Second); b.imported(a, saved)() == nil {
						w.Fatalf("the point has passed a report that is missing: %+v", b.status())
					}
				}
				a.restart(a.stores[2], asItIs)
				cross()
				w.await(30*time.Second, b.imported(a, saved))
				w.must(b.holds(counts{a.name: 61})())
			})
		})
	}
}

func TestAnUnconfirmedLeaverGivesNoLastPoint(t *testing.T) {
	inWorld(t, func(w *world) {
		leaver, stayer := w.pair(3)
		w.cut(leaver, stayer, memnet.Reset)
		saved := leaver.hideAReport()
		leaver.populate(5)
		time.Sleep(5 * time.Second)
		leaver.stores = leaver.stores[:2]
		w.agree(withoutStewards(stayer.without(leaver)), stayer, leaver)
		w.cut(leaver, stayer, memnet.Whole)
		w.await(time.Minute, parted(leaver, stayer))
		if w.must(stayer.holds(counts{leaver.name: 5})()); stayer.imported(leaver, saved)() == nil {
			w.Errorf("the point has passed a report that is missing: %+v", stayer.status())
		}
	})
}
