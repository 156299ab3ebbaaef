package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// settle is how long the audit lets a mended clock count as faulty: the stores
// compare clocks every 2 s.
const settle = 3 * time.Second

// storeFaults lists what may happen to one network's stores. At most one disk
// or clock is ever bad, and all stores catch up before the next fault.
func storeFaults(a *api) []func(*lane) {
	var faults []func(*lane)
	for _, fault := range []func(*lane, *api, []node){
		(*lane).kill, (*lane).pause, (*lane).freeze, (*lane).race, (*lane).wander,
		(*lane).wipe, (*lane).rollBack, (*lane).damage, (*lane).damage, (*lane).blackOut, (*lane).strand,
		(*lane).flicker, (*lane).forget,
	} {
		faults = append(faults, func(n *lane) {
			stores := n.lab.nodes(a.name, "store")
			n.rng.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
			fault(n, a, stores)
			n.recover(a)
		})
	}
	return faults
}

// restart kills a store, changes its directory, and starts it again.
func (n *lane) restart(kind string, store node, change func(dir string) error) {
	n.do("kill", store.Name)
	n.fail(change(store.Dir))
	n.hold(kind, store.Name)
	n.do("start", store.Name)
}

func (n *lane) kill(_ *api, stores []node) {
	n.restart("kill", stores[0], func(string) error { return nil })
}

func (n *lane) pause(_ *api, stores []node) {
	n.do("pause", stores[0].Name)
	n.hold("pause", stores[0].Name)
	n.do("resume", stores[0].Name)
}

func (n *lane) freeze(_ *api, stores []node) {
	n.do("freeze", stores[0].Name, "10000h")
	n.hold("freeze", stores[0].Name)
	n.do("resume", stores[0].Name)
	sleep(n.ctx, settle)
}

// race makes one store's clocks 2% fast or slow for a while.
func (n *lane) race(_ *api, stores []node) {
	n.do("drift", stores[0].Name, pick(n.rng, []string{"20000", "-20000"}))
	n.linger()
	n.hold("bad-clock", stores[0].Name)
	n.do("drift", stores[0].Name, "0")
	sleep(n.ctx, settle)
}

// wander leaves a whole network's clocks drifting, within what is called healthy.
func (n *lane) wander(a *api, _ []node) {
	ppm := fmt.Sprint(n.rng.IntN(301) - 150)
	n.do("drift", a.name, ppm)
	n.note(Fault{Kind: "drift", Target: a.name, Detail: ppm}, n.run.clock.now())
}

func empty(dir string) error { return errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)) }

func (n *lane) wipe(_ *api, stores []node) { n.restart("wipe", stores[0], empty) }

// rollBack backs a store up, lets it save more, and restores the backup.
func (n *lane) rollBack(a *api, stores []node) {
	backup := filepath.Join(n.run.dir, "backup-"+stores[0].Name)
	n.restart("kill", stores[0], func(dir string) error { return os.CopyFS(backup, os.DirFS(dir)) })
	n.recover(a)
	n.linger()
	n.restart("roll-back", stores[0], func(dir string) error {
		return errors.Join(empty(dir), os.CopyFS(dir, os.DirFS(backup)), os.RemoveAll(backup))
	})
}

// damage flips a bit in, truncates or deletes some of a store's files.
func (n *lane) damage(_ *api, stores []node) {
	n.restart("damage", stores[0], func(dir string) error {
		files, err := os.ReadDir(dir)
		if err != nil {
			return err
		}
		files = slices.DeleteFunc(files, func(f os.DirEntry) bool { return !f.Type().IsRegular() })
		for _, i := range n.rng.Perm(len(files))[:min(len(files), 1+n.rng.IntN(3))] {
			path := filepath.Join(dir, files[i].Name())
			b, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			how, at := n.rng.IntN(4), n.rng.IntN(len(b)+1)
			detail := fmt.Sprintf("%s at %d of %d bytes", files[i].Name(), at, len(b))
			switch {
			case how == 0 || at == len(b):
				detail, err = "deleted "+files[i].Name(), os.Remove(path)
			case how == 1:
				detail, err = "truncated "+detail, os.Truncate(path, int64(at))
			default:
				b[at] ^= 1 << n.rng.IntN(8)
				detail, err = "flipped "+detail, os.WriteFile(path, b, 0o600)
			}
			if err != nil {
				return err
			}
			n.note(Fault{Kind: "damaged-file", Target: stores[0].Name, Detail: detail}, n.run.clock.now())
		}
		return nil
	})
}

// blackOut kills every store of a network. All but one return, and must serve
// without the last.
func (n *lane) blackOut(a *api, stores []node) {
	start := n.run.clock.now()
	for _, store := range stores {
		n.do("kill", store.Name)
	}
	n.linger()
	for _, store := range stores[1:] {
		n.do("start", store.Name)
	}
	n.note(Fault{Kind: "black-out", Target: a.name, Outage: true}, start)
	n.hold("kill", stores[0].Name)
	n.do("start", stores[0].Name)
}

// strand leaves the newest writes on one dead store alone: the second that had
// them is wiped, and the third was down when they were made. Those two are a
// majority, and must not answer without them.
func (n *lane) strand(a *api, stores []node) {
	n.do("kill", stores[0].Name)
	n.leaveOnLast("strand", a, stores, func() {})
}

// leaveOnLast is the rest of a strand, once the first store is dead. It calls dark while all three are.
func (n *lane) leaveOnLast(kind string, a *api, stores []node, dark func()) {
	behind, wiped, keeper := stores[0], stores[1], stores[2]
	n.hold("kill", behind.Name)
	start := n.run.clock.now()
	n.do("kill", keeper.Name)
	n.do("kill", wiped.Name)
	n.fail(empty(wiped.Dir))
	dark()
	n.do("start", behind.Name)
	n.do("start", wiped.Name)
	n.linger()
	n.do("start", keeper.Name)
	n.recover(a)
	n.note(Fault{Kind: kind, Target: a.name, Detail: keeper.Name, Outage: true}, start)
}

// flicker kills every store of a network several times over, before it has
// recovered. Each time the wall clocks are set anew, and the stores start together or one by one.
func (n *lane) flicker(a *api, stores []node) {
	start := n.run.clock.now()
	for range 2 + n.rng.IntN(3) {
		for _, store := range stores {
			n.do("kill", store.Name)
		}
		n.do("skew", a.name, pick(n.rng, skews))
		stagger := pick(n.rng, []int{1, 1000})
		errs := make([]error, len(stores))
		var wg sync.WaitGroup
		for i, store := range stores {
			wait := time.Duration(n.rng.IntN(stagger)) * time.Millisecond
			wg.Go(func() {
				sleep(n.ctx, wait)
				errs[i] = n.lab.fault("start", store.Name)
			})
		}
		wg.Wait()
		n.fail(errors.Join(errs...))
		sleep(n.ctx, time.Duration(n.rng.IntN(2000))*time.Millisecond)
	}
	n.note(Fault{Kind: "flicker", Target: a.name, Outage: true}, start)
}

// forget is a strand in which the newest era, too, is known only to the dead
// store. The wall clocks are set back before the others return.
func (n *lane) forget(a *api, stores []node) {
	start := n.run.clock.now()
	for _, store := range stores {
		n.do("kill", store.Name)
	}
	n.do("skew", a.name, "40m")
	for _, store := range stores[1:] {
		n.do("start", store.Name)
	}
	n.note(Fault{Kind: "black-out", Target: a.name, Outage: true}, start)
	n.leaveOnLast("forget", a, stores, func() { n.do("skew", a.name, "-40m") })
}
