package store_test

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/testkit/memnet"
)

// aboutToLeave boots two networks, of which the first saves five reports in a cut.
func (w *world) aboutToLeave(stores int) (leaver, stayer *network) {
	leaver, stayer = w.pair(stores)
	w.await(time.Minute, stayer.imported(leaver, time.Time{}))
	w.cut(stayer, leaver, memnet.Reset)
	leaver.populate(5)
	return leaver, stayer
}

// handsOver mends the link, and checks that the five reports cross and no others.
func (n *network) handsOver(to *network) error {
	n.cut(n, to, memnet.Whole)
	n.await(3*time.Minute, parted(n, to))
	return to.holds(counts{n.name: 5})()
}

func TestALeaverWhoseFirstStartFailsHandsOverWhatItHadSaved(t *testing.T) {
	for story, failToStart := range map[string]func(c node.Config) error{
		"before its logs are open": func(c node.Config) error {
			_, err := gossip.Open(gossip.Config{Identity: c.Identity, Documents: c.Documents, Disk: c.Disk, Log: c.Log})
			return err
		},
		"before it runs": func(c node.Config) error {
			_, err := node.New(c)
			return err
		},
	} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				leaver, a := w.aboutToLeave(3)
				text := withoutStewards(a.without(leaver))
				leaver.halt()
				w.must(errors.Join(a.operator.Sign(text), leaver.operator.Sign(text)))
				w.must(errors.Join(leaver.operator.Adopt(a.operator.Public()...), a.operator.Adopt(leaver.operator.Public()...)))
				a.sync()
				for _, m := range leaver.stores {
					w.must(failToStart(node.Config{
						Identity: leaver.operator.Nodes[m.name].Identity, Documents: leaver.operator.State.Documents(),
						Disk: m.disk.Mount(), Clock: host.SystemClock(), Log: slog.New(slog.DiscardHandler),
					}))
				}
				leaver.start()
				leaver.populate(3)
				w.must(leaver.handsOver(a))
			})
		})
	}
}

func TestALeaverThatReplacesAllItsStoresGivesALastImportPoint(t *testing.T) {
	inWorld(t, func(w *world) {
		leaver, a := w.aboutToLeave(3)
		saved, old := leaver.now(), slices.Clone(leaver.stores)
		for _, m := range old {
			defer m.stop()
		}
		time.Sleep(5 * time.Second)
		w.agree(withoutStewards(a.without(leaver)), a, leaver)
		time.Sleep(5 * time.Second)
		for _, m := range leaver.add(3, old[0].name, old[1].name, old[2].name) {
			leaver.install(m)
		}
		leaver.stores = leaver.stores[3:]
		leaver.settle(2)
		time.Sleep(20 * time.Second)
		leaver.sync()
		for _, m := range old {
			m.stop()
			_, err := leaver.operator.Retire(m.name, false)
			w.must(err)
		}
		leaver.sync()
		leaver.populate(3)
		w.must(leaver.handsOver(a))
		w.must(a.imported(leaver, saved)())
	})
}

func TestALeaverWhoseOnlyKeyIsStolenHandsOverWhatItHadSaved(t *testing.T) {
	inWorld(t, func(w *world) {
		leaver, a := w.aboutToLeave(1)
		saved := leaver.now()
		time.Sleep(5 * time.Second)
		w.agree(withoutStewards(a.without(leaver)), a, leaver)
		time.Sleep(5 * time.Second)
		leaver.loseKey()
		w.must(errors.Join(leaver.handsOver(a), a.imported(leaver, saved)()))
	})
}
