package summarysync

import "example.org/entente/internal/model/frontier"

// StandsFor returns the records that every tier of the chain reflects, and whether no tier reflects more.
func (c *Chain) StandsFor() (spans []frontier.Span, all bool) {
	if c.Tiers != All {
		return nil, false
	}
	cut, _ := c.reach()
	return cut.Spans(), !c.Halved()
}
