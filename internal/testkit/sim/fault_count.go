package sim

import (
	"net/http"
	"slices"
	"time"

	"example.org/entente/internal/platform/rpc"
)

// These faults each try to have a store counted for more than it is worth, or for less.

func (e episode) others() []*machine {
	others := slices.DeleteFunc(slices.Clone(e.network.allStores()), func(m *machine) bool { return m == e.store })
	e.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}

// misdirect has the address of a store that is down lead to the victim. The rest go down too, and the victim then loses its disk.
func misdirect(e episode) {
	others := e.others()
	defer e.network.trouble(others...)()
	others[0].stop(false)
	alias := e.net.Start(others[0].name, rpc.Peer{})
	alias.Serve(homePort, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		running := e.store.running()
		if running == nil {
			panic(http.ErrAbortHandler)
		}
		running.Home.ServeHTTP(w, r)
	}))
	e.wait()
	for _, m := range others[1:] {
		m.stop(false)
	}
	e.until(e.network.saved.Wait())
	alias.Kill()
	e.loseDiskBefore(others)
}

// holdOnOneStore lets writes reach the victim alone, while devices retry and readers read. It then loses its disk.
func holdOnOneStore(e episode) {
	others := e.others()
	defer e.network.trouble(others...)()
	for _, m := range others[1:] {
		m.stop(false)
	}
	others[0].disk.SetRoom(0)
	e.sleep(e.lasts + 2*time.Second)
	e.store.pounce()
	e.sleep(time.Second)
	others[0].stop(false)
	others[0].disk.SetRoom(-1)
	e.loseDiskBefore(others)
}

// loseDiskBefore wipes the episode's store, and then starts it with some that are down.
func (e episode) loseDiskBefore(down []*machine) {
	e.store.stop(false)
	e.store.disk.Restore(nil)
	for _, m := range down {
		m.start()
	}
	e.revive()
}

// rollBackAfterARefill puts back a disk that remembers a peer as it was before that peer lost its own.
func rollBackAfterARefill(e episode) {
	backup, peer := e.store.disk.Copy(), e
	peer.store = e.others()[0]
	defer e.network.trouble(peer.store)()
	peer.store.stop(false)
	peer.revive()
	peer.replaceDisk(nil)
	e.wait()
	e.replaceDisk(backup)
}

// fillDiskInAMove replaces a store that is down while another's disk is full. After a power cut, those two are the first to start.
func (n *network) fillDiskInAMove() {
	w := n.w
	w.faults.Wait()
	if w.await(time.Minute, n.calm) != nil {
		return // the check for convergence says why
	}
	e := episode{world: w, random: w.fork(), network: n, store: oneOf(w.random, n.allStores()...)}
	full, away := e.store, e.others()[0]
	w.note("full disk in a move", "network", n.name, "store", full.name, "away", away.name)
	w.history.count(func(t *tally) { t.Faults++ })
	defer n.trouble(n.allStores()...)()
	away.stop(false)
	full.disk.SetRoom(0)
	w.faults.Go(func() {
		w.sleep(between(e.random, 3*time.Second, 8*time.Second))
		rest := slices.DeleteFunc(e.others(), func(m *machine) bool { return m == away })
		defer n.trouble(rest...)()
		for _, m := range append(slices.Clip(rest), full) {
			m.stop(true)
		}
		full.start()
		away.start()
		full.pounce()
		w.sleep(3 * time.Second)
		full.disk.SetRoom(-1)
		for _, m := range rest {
			m.start()
		}
	})
	n.reshape(reshaping{add: 1, drain: away})
	w.faults.Wait()
	w.sleep(recovery)
}
