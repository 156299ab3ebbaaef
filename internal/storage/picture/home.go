package picture

import (
	"slices"

	"entente/internal/frontier"
)

// HomeOnlySources returns the names of the sources that have made a home-only
// report on a thing. Only another such report of its source displaces one.
func (p *Partition) HomeOnlySources(name string) map[string]bool {
	sources := map[string]bool{}
	if logs := p.picture.Logs; logs != nil && !slices.ContainsFunc(logs.Frontier(p.number), func(e frontier.Entry) bool { return e.Log.Lane == frontier.Home }) {
		return sources // writes ask this, and in a rush must not wait for the picture to catch up
	}
	b := takeBench()
	defer benches.GiveBack(b)
	e := &b.entry
	p.note(p.facts(e, thingFrom(name, ""), func() bool {
		for i := range e.Claims {
			if c := &e.Claims[i]; c.HomeOnly {
				sources[c.Teller.Source] = true
			}
		}
		return true
	}))
	return sources
}
