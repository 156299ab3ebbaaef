package pull

import (
	"sync"
	"time"

	"example.org/entente/internal/platform/schedlag"
)

// A store that serves or imports from many networks at once, or takes a storm under heavy traffic, is slow. That looks like a slow link at both ends.
// A summary or a table would only add to its work. See journal/thirty-networks.md.

// A crowding is the last spell in which some store had more work at hand than its processors could do.
type crowding struct {
	mu          sync.Mutex
	began, last time.Time
}

// shows is how long a measured rate may show a spell that has ended.
const shows = 10 * time.Second

func (c *crowding) note(crowded bool) {
	if !crowded {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.last) > shows {
		c.began = time.Now()
	}
	c.last = time.Now()
}

// lasted returns how long ago the spell began, or 0 if it no longer shows.
func (c *crowding) lasted() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.last) > shows {
		return 0
	}
	return time.Since(c.began) + 1
}

// crowded returns for how long this store or the partner's has been crowded. It is 0
// over a link as long as a satellite's, which is slow whatever the stores do. The caller holds im.mu.
func (im *importer) crowded() time.Duration {
	pl := im.puller
	if pl.crowding.note(schedlag.Crowded()); im.far {
		return 0
	}
	return max(pl.crowding.lasted(), im.crowding.lasted())
}

func (pl *Puller) hasSolePartner() bool { return len(pl.Board.State().Others()) < 2 }

// relaysCrowded is the longest of that for any partner that has a link. Between two networks nothing is relayed.
func (pl *Puller) relaysCrowded() (longest time.Duration) {
	if pl.hasSolePartner() {
		return 0
	}
	pl.importers.Range(func(_, v any) bool {
		if im := v.(*importer); len(pl.Routes.Gateways(im.partner)) > 0 {
			im.mu.Lock()
			defer im.mu.Unlock()
			longest = max(longest, im.crowded())
		}
		return true
	})
	return longest
}
