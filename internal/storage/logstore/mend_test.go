package logstore

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/testkit/memdisk"
)

// tend does a store's upkeep for a while. Collect fails while it cannot read.
func (f *fixture) tend(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(5 * time.Second) {
		f.Scrub(0)
		f.must(f.Mend())
		_, _ = f.Collect(1)
		f.must(f.Checkpoint())
	}
}

func (f *fixture) hasFirstPack() bool {
	names, err := f.Disk.List()
	f.must(err)
	return slices.Contains(names, firstPack)
}

const firstPack = "00000001.pack"

func badSector(name string, from, to int64) bool { return name == firstPack && from <= 100 && to > 100 }

func TestADiskThatGivesNothingForAWhileLosesNothing(t *testing.T) {
	t.Parallel()
	for suffix, lasts := range map[string]time.Duration{"": 10 * readPatience, ".pack": readPatience / 2} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(1)
			f := w.listed(t)
			f.disk.FailReads(memdisk.Ending(suffix))
			if f.tend(lasts); f.Unreadable() == nil || f.Failing() != (suffix == "") {
				t.Errorf("*%s: unreadable %v, failing %t", suffix, f.Unreadable(), f.Failing())
			}
			f.disk.FailReads(nil)
			if f.tend(time.Second); f.lost > 0 || f.Unreadable() != nil || f.Failing() {
				t.Errorf("*%s: afterwards %d losses, unreadable %v, failing %t", suffix, f.lost, f.Unreadable(), f.Failing())
			}
			f.reopen()
			w.check(f)
		})
	}
}

func TestAPieceThatStaysUnreadableIsKeptUntilItIsHeldAgain(t *testing.T) {
	t.Parallel()
	for _, fromPeer := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(1)
			f := w.listed(t)
			all := f.Frontier(0).Minus(nil)
			regained := func() bool { return len(f.Lacks(all...)) == 0 }
			f.disk.FailReads(badSector)
			if f.tend(2 * readPatience); f.lost == 0 {
				t.Fatal("a bad sector was never given up")
			}
			f.lost = 0
			f.reopen()
			if f.tend(2 * readPatience); f.lost > 0 || regained() || !f.hasFirstPack() {
				t.Fatalf("after a restart: %d more losses, regained %t, the file is kept %t", f.lost, regained(), f.hasFirstPack())
			}
			if fromPeer {
				f.pull(w.r, newWorld(1).listed(t))
			} else {
				f.disk.FailReads(nil)
			}
			if f.tend(longestWait); !regained() || f.hasFirstPack() {
				t.Errorf("from a peer %t: regained %t, the file is kept %t", fromPeer, regained(), f.hasFirstPack())
			}
			f.reopen()
			w.check(f)
		})
	}
}
