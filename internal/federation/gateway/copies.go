package gateway

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/rpc"
)

// A process names one run of a gateway. It starts the id of each link that the run dials.
type process [4]byte

func newProcess() (p process) {
	rand.Read(p[:])
	return p
}

// copies tells a partner's gateway from a running copy of it, which has the same key. A restart
// looks the same, but the process that a restart replaced does not keep coming back.
type copies struct {
	mu      sync.Mutex
	callers map[rpc.Peer]*callers
}

// callers is the processes that have dialled with one gateway's key.
type callers struct {
	site      uint64    // the latest that any has named
	met       []process // the first first
	last      process
	returns   int // how often an earlier one has displaced a later
	refused   []process
	refusedAt time.Time
}

// admit refuses a process that has been found to run beside an earlier one of its site, or one of a later site.
func (c *copies) admit(peer rpc.Peer, h hello, site uint64) error {
	const remembered = 16
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.callers == nil {
		c.callers = map[rpc.Peer]*callers{}
	}
	if c.callers[peer] == nil || c.callers[peer].site < site {
		c.callers[peer] = &callers{site: site}
	}
	known, caller := c.callers[peer], process(h.Link[:len(process{})])
	if site < known.site || slices.Contains(known.refused, caller) {
		known.refusedAt = time.Now()
		return Trouble{Refused, describeCopy(peer)}
	}
	switch i := slices.Index(known.met, caller); {
	case i < 0:
		known.met, known.returns = append(known.met[max(0, len(known.met)-remembered):], caller), 0
	case i < slices.Index(known.met, known.last):
		// Once may be the last words of a process that has ended, on a slow link.
		if known.returns++; known.returns > 1 {
			known.refused = append(known.refused[max(0, len(known.refused)-remembered):], known.last)
		}
	}
	known.last = caller
	return nil
}

func describeCopy(peer rpc.Peer) string {
	return fmt.Sprintf("two processes have dialled as %s of %s, so a copy of that network is running, and the later is refused. "+
		"Have its operator switch the copy off and restart the real gateway, or run 'entente sync --take-over' at the real site", peer.Node, peer.Network)
}

func (c *copies) alarms() map[string]string { return c.refusedWithin(alarm.Linger) }

// refusedWithin describes, by network, the copies that have lately dialled.
func (c *copies) refusedWithin(lately time.Duration) map[string]string {
	c.mu.Lock()
	defer c.mu.Unlock()
	raised := map[string]string{}
	for peer, known := range c.callers {
		if time.Since(known.refusedAt) < lately {
			raised[peer.Network] = describeCopy(peer) + "."
		}
	}
	return raised
}
