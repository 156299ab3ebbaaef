package picture

import (
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/storage/run"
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
	p.note(p.keys(thingFrom(name, ""), func(s *snapshot, key run.Key) (bool, error) {
		call := summons{key: key, policy: p.Policy()}
		return true, p.seat(b, s, call, func() {
			for i := range b.entry.Claims { // a home-only one is never frozen
				if c := &b.entry.Claims[i]; c.HomeOnly {
					sources[c.Teller.Source] = true
				}
			}
		})
	}))
	return sources
}
