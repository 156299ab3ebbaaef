package lease

import (
	"testing"
	"time"
)

// neverWaits has every store but one act for two leases.
func (n *network) neverWaits(t *testing.T, but string) {
	for range 40 {
		time.Sleep(lease / 20)
		for name, s := range n.running {
			if start := time.Now(); name != but && (s.Current(t.Context()) != nil || time.Since(start) > 0) {
				t.Fatalf("%s had to wait for a lease, without %q", name, but)
			}
		}
	}
}

func TestTheBusiestIdleStoreMakesNoMoreCallsInALargeNetwork(t *testing.T) {
	t.Parallel()
	for _, stores := range []int{12, 256} {
		inNetwork(t, 1, stores, func(t *testing.T, n *network) {
			time.Sleep(lease)
			for _, calls := range n.involved {
				calls.Store(0)
			}
			n.neverWaits(t, "")
			var most int64
			for _, calls := range n.involved {
				most = max(most, calls.Load()/2)
			}
			if t.Logf("among %d stores, the busiest made or served %d calls in a lease", stores, most); most > (branches+2)*wavesInALease {
				t.Fail()
			}
		})
	}
}

func TestNoStoreWaitsForALeaseWhileAnotherIsPaused(t *testing.T) {
	t.Parallel()
	inNetwork(t, 1, 90, func(t *testing.T, n *network) {
		time.Sleep(lease)
		for _, name := range []string{"s89", "s0", "s1", "s2"} { // one at each level of the tree
			n.running[name].host.Pause(true)
			n.neverWaits(t, name)
			n.running[name].host.Pause(false)
			n.neverWaits(t, name)
		}
	})
}

func TestATicketOfAnotherProcessGivesNoLease(t *testing.T) {
	t.Parallel()
	before, after := New(Config{}), New(Config{})
	old := before.newTicket()
	old.Age = 0
	if after.redeem(old); after.current.reaches(after.began) {
		t.Error("it is current")
	}
	if after.redeem(after.newTicket()); !after.current.reaches(after.began) {
		t.Error("its own gives none either")
	}
}

func TestNoTicketComesBackFromAStoreThatLacksItsHoldersDocuments(t *testing.T) {
	t.Parallel()
	inNetwork(t, 1, 12, func(t *testing.T, n *network) {
		s := n.running["s1"]
		s.documents.Store(1)
		for _, gives := range []bool{false, true} {
			s.givesNothing.Store(!gives)
			time.Sleep(2 * lease)
			if s.waved.reaches(s.began) != gives {
				t.Errorf("its documents can be taken: %t, and the waves gave it a lease: %t", gives, !gives)
			}
		}
	})
}
