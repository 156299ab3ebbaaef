package sim

import (
	"slices"
	"time"
)

// wipeBeforeMajority wipes a store that has acknowledged writes whose majority is still to
// come, and lets it refill before they have one. Then it takes away the only other holder.
func wipeBeforeMajority(e episode) {
	n := e.network
	others := slices.DeleteFunc(slices.Clone(n.allStores()), func(m *machine) bool { return m == e.store })
	defer n.trouble(others...)()
	slow := oneOf(e.random, others...)
	absent := slices.DeleteFunc(others, func(m *machine) bool { return m == slow })
	absent = absent[:min(len(absent), 1+e.random.IntN(2))]
	for _, m := range absent {
		m.stop(false)
	}
	e.sleep(between(e.random, 0, 2*time.Second))
	slow.pauseDisk(1)
	e.sleep(between(e.random, 100*time.Millisecond, 1500*time.Millisecond))
	e.store.stop(false)
	e.store.disk.Restore(nil)
	for _, m := range append(absent, e.store) {
		m.start()
	}
	_ = e.await(3*time.Second, n.ready) // a refill may have to wait for the slow disk
	slow.pauseDisk(-1)
	e.until(n.saved.Wait())
	e.lasts /= 4
	e.store.pounce()
	e.restart(false, slow)
	_ = e.await(2*time.Minute, n.ready) // the check for convergence says why not
}

// failSyncs has a store's syncs fail, restarts it with no reboot, and later cuts its power.
func failSyncs(e episode) {
	e.lasts /= 3
	e.store.disk.FailSyncs(true)
	e.wait()
	e.store.stop(false)
	e.store.disk.FailSyncs(false)
	e.store.start()
	e.wait()
	e.restart(true, e.store)
}

// rollBackInAMove rolls the victim back while the only store that could notice is away, and
// changes the map meanwhile. Until that store has handed over, reads may lack what was saved: see mayLack.
func (n *network) rollBackInAMove() {
	w, rolled := n.w, n.victim
	w.faults.Wait()
	if !slices.Contains(n.allStores(), rolled) || w.await(time.Minute, n.calm) != nil {
		return // the check for convergence says why
	}
	others := slices.DeleteFunc(slices.Clone(n.allStores()), func(m *machine) bool { return m == rolled })
	w.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	away, behind := others[0], others[1:]
	w.note("roll back in a move", "network", n.name, "store", rolled.name, "away", away.name)
	w.history.count(func(t *tally) { t.Faults++ })
	defer n.trouble(n.allStores()...)()

	backup, since := rolled.disk.Copy(), w.now()
	behind = behind[:min(len(behind), n.operator.State.LatestMap().Copies/2)]
	for _, m := range behind {
		m.stop(false)
	}
	w.sleep(between(w.random, time.Second, 4*time.Second))
	away.stop(false)
	rolled.stop(false)
	defer w.history.hide(away, since)()
	rolled.disk.Restore(backup)
	for _, m := range append(behind, rolled) {
		m.start()
	}
	drain := oneOf(w.random, away, away, rolled, nil)
	n.reshape(reshaping{add: 1, drain: drain})
	w.sleep(between(w.random, 0, 8*time.Second))
	away.start()
	w.faults.Wait()
	w.sleep(recovery)
}
