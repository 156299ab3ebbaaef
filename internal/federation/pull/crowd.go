package pull

import (
	"sync/atomic"
	"time"

	"example.org/entente/internal/platform/schedlag"
)

// A store that serves or imports from many networks at once is slow for each, which looks like a slow link at both ends.
// A summary or a table would only add to its work. See journal/thirty-networks.md.

// A crowding is when some store last had more work at hand than its processors could do.
type crowding struct{ at atomic.Pointer[time.Time] }

func (c *crowding) note(crowded bool) {
	if crowded {
		c.at.Store(new(time.Now()))
	}
}

// lately reports whether a measured rate may still show it.
func (c *crowding) lately() bool {
	const shows = 10 * time.Second
	at := c.at.Load()
	return at != nil && time.Since(*at) < shows
}

// crowded reports whether this store or the partner's has lately been crowded, among more than two networks.
func (im *importer) crowded() bool {
	pl := im.puller
	pl.crowding.note(schedlag.Crowded())
	return len(pl.Board.State().Others()) > 1 && (pl.crowding.lately() || im.crowding.lately())
}

// relaysCrowded reports whether that is so of any partner that has a link.
func (pl *Puller) relaysCrowded() (crowded bool) {
	pl.importers.Range(func(_, v any) bool {
		im := v.(*importer)
		crowded = len(pl.Routes.Gateways(im.partner)) > 0 && im.crowded()
		return !crowded
	})
	return crowded
}
