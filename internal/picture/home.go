package picture

import "entente/internal/record"

// HomeOnlySources returns the names of the sources that have made a home-only
// report on a thing. Only another such report of its source displaces one.
func (p *Partition) HomeOnlySources(name string) map[string]bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	sources := map[string]bool{}
	if thing, ok := p.findThing(name); ok {
		for _, f := range p.factsOf(thing) {
			for c := range p.claimsOf(f) {
				if p.shapes[c.shape].marks&isHomeOnly != 0 {
					sources[record.TellerAt(c.teller).Source] = true
				}
			}
		}
	}
	return sources
}
