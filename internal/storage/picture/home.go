package picture

import "entente/internal/storage/run"

// HomeOnlySources returns the names of the sources that have made a home-only
// report on a thing. Only another such report of its source displaces one.
func (p *Partition) HomeOnlySources(name string) map[string]bool {
	sources := map[string]bool{}
	var e run.Entry
	p.note(p.facts(&e, thingFrom(name, ""), func() bool {
		for i := range e.Claims {
			if c := &e.Claims[i]; c.HomeOnly {
				sources[c.Teller.Source] = true
			}
		}
		return true
	}))
	return sources
}
