package sim

import (
	"slices"
	"time"

	"example.org/entente/internal/testkit/memdisk"
)

func (e episode) restart(powerCut bool, machines ...*machine) {
	for _, m := range machines {
		e.note("stop", "node", m.name, "power_cut", powerCut)
		m.stop(powerCut)
	}
	e.wait()
	for _, i := range e.random.Perm(len(machines)) {
		e.note("start", "node", machines[i].name)
		if machines[i].start(); !slices.Contains(e.network.gateways, machines[i]) {
			machines[i].pounce()
		}
		e.sleep(oneOf(e.random, 0, 0, between(e.random, 0, 2*time.Second)))
	}
}

// until waits for a moment that is worth a fault, or for as long as is worthwhile.
func (e episode) until(moment <-chan struct{}) {
	select {
	case <-moment:
	case <-time.After(3 * time.Second):
	}
}

// crashInSync crashes a store several times, each in the middle of a write, of packing or of its recovery.
func crashInSync(e episode) {
	e.lasts /= 10
	for range 4 {
		for range 1 + e.random.IntN(12) {
			e.until(e.store.disk.Syncing())
		}
		e.restart(e.random.IntN(3) > 0, e.store)
	}
}

// blackoutOnSaved cuts the site's power the instant that a client hears "saved".
func blackoutOnSaved(e episode) {
	e.until(e.network.saved.Wait())
	e.restart(true, e.network.allStores()...)
}

// outliveMajority makes one store miss some writes, then brings it back just as another goes.
func outliveMajority(e episode) {
	e.store.stop(e.random.IntN(2) == 0)
	e.wait()
	e.until(e.network.saved.Wait())
	other := oneOf(e.random, e.network.allStores()...)
	other.stop(true)
	e.store.start()
	e.store.pounce()
	e.wait()
	other.start()
}

func slowDisk(e episode) {
	e.store.disk.SetSyncTime(between(e.random, 50*time.Millisecond, 800*time.Millisecond))
	e.wait()
	e.store.disk.SetSyncTime(e.store.syncTime)
}

func (e episode) pause(m *machine) {
	m.pause(1)
	e.wait()
	m.pause(-1)
	if m == e.store {
		m.pounce()
	}
}

func fillDisk(e episode) {
	e.store.disk.SetRoom(e.random.Int64N(2000))
	e.wait()
	e.store.disk.SetRoom(-1)
}

// freeze suspends a machine: it does nothing, and its clocks stand still.
func freeze(e episode) {
	e.store.clock.freeze()
	defer e.store.clock.thaw()
	if e.random.IntN(3) == 0 {
		e.wait() // only the clock has stopped
	} else {
		e.pause(e.store)
	}
}

func drift(e episode) {
	e.store.clock.drift(oneOf[int64](e.random, -500_000, -20_000, 20_000, 500_000))
	e.wait()
	e.store.clock.drift(e.store.ppm)
}

// replaceDisk restarts the store on another disk, and waits until it has refilled.
func (e episode) replaceDisk(image memdisk.Image) {
	e.store.stop(false)
	e.store.disk.Restore(image)
	e.revive()
}

func (e episode) revive() {
	e.sleep(between(e.random, 0, 2*time.Second))
	e.store.start()
	e.store.pounce()
	_ = e.await(2*time.Minute, e.network.ready) // the check for convergence says why not
}

func rollBack(e episode) {
	backup := e.store.disk.Copy()
	e.wait()
	e.replaceDisk(backup)
}

// damage harms the files of a running store, which later restarts on them.
func damage(harm func(*memdisk.Disk) string) func(episode) {
	return func(e episode) {
		for range 1 + e.random.IntN(3) {
			e.note("damage", "node", e.store.name, "file", harm(e.store.disk))
		}
		e.sleep(oneOf(e.random, 0, e.lasts))
		e.store.stop(false)
		e.revive()
	}
}
