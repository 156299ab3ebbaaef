package catalog

import (
	"slices"
	"time"

	"example.org/entente/internal/federation/watch"
)

// Unlinked returns the other members, present and former, to which no gateway has a link, if any has one to a third.
func (c *Catalog) Unlinked() []string {
	others := c.Board.State().Others()
	cut := slices.DeleteFunc(slices.Clone(others), func(p string) bool { return len(c.Routes.Gateways(p)) > 0 })
	if len(cut) == len(others) {
		return nil
	}
	return cut
}

// IsRelayed reports whether a network's own word has lately come through another.
func (c *Catalog) IsRelayed(origin string) bool {
	const lately = 8 * watch.Heartbeat
	c.mu.Lock()
	at, ever := c.relayed[origin]
	c.mu.Unlock()
	return ever && time.Since(at) < lately && slices.Contains(c.Unlinked(), origin)
}

// NoteRelayed records that a network's own word has just come through another.
func (c *Catalog) NoteRelayed(origin string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.relayed[origin] = time.Now()
}
