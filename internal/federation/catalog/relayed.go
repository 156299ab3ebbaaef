package catalog

import (
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/federation/watch"
)

// Unlinked returns the other members, present and former, to which no gateway has a link, if any has one to a third.
func (c *Catalog) Unlinked() []string { return slices.Clone(c.unlinked()) }

// A linkage is Unlinked for as long as the routes and the members stay the same. Every answer asks about every member.
type linkage struct {
	routes   <-chan struct{}
	state    *metadata.State
	unlinked []string
}

func (c *Catalog) unlinked() []string {
	l := linkage{routes: c.Routes.Changed(), state: c.Board.State()}
	if last := c.linkage.Load(); last != nil && last.routes == l.routes && last.state == l.state {
		return last.unlinked
	}
	others := l.state.Others()
	if cut := slices.DeleteFunc(slices.Clone(others), func(p string) bool { return len(c.Routes.Gateways(p)) > 0 }); len(cut) < len(others) {
		l.unlinked = cut
	}
	c.linkage.Store(new(l))
	return l.unlinked
}

// IsRelayed reports whether a network's own word has lately come through another.
func (c *Catalog) IsRelayed(origin string) bool {
	const lately = 8 * watch.Heartbeat
	c.mu.Lock()
	at, ever := c.relayed[origin]
	c.mu.Unlock()
	return ever && time.Since(at) < lately && slices.Contains(c.unlinked(), origin)
}

// NoteRelayed records that a network's own word has just come through another.
func (c *Catalog) NoteRelayed(origin string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.relayed[origin] = time.Now()
}
