package store_test

import (
	"errors"
	"testing"
	"time"

	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memnet"
)

func TestALeaverHandsOverTheBacklogThatItsRuleHasMixed(t *testing.T) {
	for story, afterLeaving := range map[string]func(leaver, stayer *network){
		"with no more ado":                       func(_, _ *network) {},
		"after a second rule":                    func(leaver, _ *network) { leaver.share("depot", "nobody") },
		"after copying later reports for a file": func(leaver, stayer *network) { leaver.carryOut(stayer, true) },
	} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				leaver, stayer := w.aboutToLeave(3)
				leaver.confide("substation/1")
				leaver.share("substation", "nobody")
				saved := leaver.now()
				time.Sleep(2 * time.Second)
				w.agree(withoutStewards(stayer.without(leaver)), stayer, leaver)
				time.Sleep(5 * time.Second)
				leaver.populate(7)
				afterLeaving(leaver, stayer)
				w.must(errors.Join(leaver.handsOver(stayer), stayer.imported(leaver, saved)()))
				stayer.content()
			})
		})
	}
}

func TestARuleThatFollowsALeavingCopiesNothingLater(t *testing.T) {
	inWorld(t, func(w *world) {
		leaver, stayer := w.aboutToLeave(3)
		w.agree(withoutStewards(stayer.without(leaver)), stayer, leaver)
		time.Sleep(5 * time.Second)
		leaver.populate(7) // into the same logs
		leaver.share("substation", "nobody")
		time.Sleep(time.Minute)
		w.must(leaver.handsOver(stayer))
	})
}

// admit has a new network join.
func (n *network) admit() *network {
	joiner := n.found("pelagia", 1)
	n.link(joiner, n)
	n.agree(nil, n, joiner)
	joiner.start()
	return joiner
}

func TestAJoinerGetsWhatALeaverSavedBeforeItsRule(t *testing.T) {
	for story, byDrive := range map[string]bool{"by link": false, "by drive": true} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				leaver, stayer := w.pair(1)
				leaver.populate(20)
				leaver.confide("substation/1")
				stayer.merges(leaver, time.Minute)
				stayer.share("substation", leaver.name)
				time.Sleep(5 * time.Second)
				leaver.share("substation", stayer.name)
				time.Sleep(5 * time.Second)
				w.cut(leaver, stayer, memnet.Reset)
				w.agree(withoutStewards(stayer.without(leaver)), stayer, leaver)
				if byDrive {
					stayer.carryIn(leaver.carryOut(stayer, false))
				} else {
					w.cut(leaver, stayer, memnet.Whole)
					w.await(time.Minute, parted(leaver, stayer))
				}
				joiner := stayer.admit()
				w.await(2*time.Minute, joiner.holds(counts{leaver.name: 20}))
				w.await(10*time.Second, joiner.marks("road/0", false))
				joiner.content()
			})
		})
	}
}

func TestAKindThatALeaverGaveToAllEndsUnmarked(t *testing.T) {
	for story, cut := range map[string]memnet.Cut{"lifted in time": memnet.Whole, "lifted in a cut": memnet.Reset} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				leaver, stayer := w.pair(1)
				leaver.share("bridge", stayer.name)
				stayer.share("bridge", leaver.name)
				time.Sleep(10 * time.Second)
				w.cut(leaver, stayer, cut)
				leaver.populate(20)
				leaver.share("bridge", "all")
				time.Sleep(30 * time.Second)
				w.agree(withoutStewards(stayer.without(leaver)), stayer, leaver)
				w.cut(leaver, stayer, memnet.Whole)
				w.await(time.Minute, parted(leaver, stayer))
				stayer.save(stayer.report("crew", 3, "bridge/own", "open"))
				for _, with := range []string{"nobody", "all"} {
					stayer.share("bridge", with)
					w.must(stayer.marks("bridge/own", false)())
				}

				joiner := stayer.admit()
				w.await(2*time.Minute, joiner.marks("bridge/own", false))
				w.must(joiner.holds(counts{leaver.name: 20, stayer.name: 1})())
			})
		})
	}
}

func TestAJoinerGetsWhatALeaversStolenKeySealed(t *testing.T) {
	inWorld(t, func(w *world) {
		leaver, stayer := w.pair(1)
		leaver.populate(20)
		stayer.merges(leaver, time.Minute)
		leaver.loseKey()
		w.await(time.Minute, stayer.imported(leaver, leaver.now()))
		w.agree(withoutStewards(stayer.without(leaver)), stayer, leaver)
		w.await(time.Minute, parted(leaver, stayer))
		w.await(2*time.Minute, stayer.admit().holds(counts{leaver.name: 20}))
	})
}

func TestAJoinerCallsNothingClearUntilALeaversHistoryCanReachIt(t *testing.T) {
	inWorld(t, func(w *world) {
		leaver, stayer := w.pair(1)
		leaver.populate(20)
		stayer.merges(leaver, time.Minute)
		leaver.share("substation", "nobody")
		time.Sleep(10 * time.Second)
		w.cut(leaver, stayer, memnet.Reset)
		w.agree(withoutStewards(stayer.without(leaver)), stayer, leaver)
		joiner := stayer.admit()
		stayer.save(stayer.report("engineer", 4, "road/own", "open"))
		time.Sleep(time.Minute)
		w.must(joiner.marks("road/own", true)())
		w.must(stayer.marks("road/own", false)())
		err := joiner.holds(counts{leaver.name: 20, stayer.name: 1})()
		knownissue.Shows(w.T, "joiner-lacks-uncopied-history", err != nil, "%v", err)

		stayer.carryIn(leaver.carryOut(stayer, false))
		w.await(2*time.Minute, joiner.holds(counts{leaver.name: 20, stayer.name: 1}))
		w.await(time.Minute, joiner.marks("road/own", false))
	})
}

func TestAJoinerCallsNothingClearThatADroppedMemberMayHaveClosed(t *testing.T) {
	inWorld(t, func(w *world) {
		dropped, stayer := w.pair(1)
		stayer.save(stayer.report("engineer", 4, "road/a", "open"))
		dropped.save(dropped.report("engineer", 4, "road/a", "closed"))
		stayer.merges(dropped, time.Minute)
		w.cut(dropped, stayer, memnet.Reset)
		text := withoutStewards(stayer.without(dropped))
		w.drop(dropped, stayer)
		joiner := stayer.admit()
		w.await(time.Minute, joiner.imported(stayer, stayer.now()))
		w.must(joiner.marks("road/a", true)())
		w.must(stayer.marks("road/a", false)())

		w.must(dropped.operator.Sign(text)) // after all
		w.must(stayer.operator.Adopt(dropped.operator.Public()...))
		stayer.sync()
		w.await(2*time.Minute, joiner.holds(counts{dropped.name: 1, stayer.name: 1}))
		w.await(10*time.Second, joiner.marks("road/a", false))
	})
}
