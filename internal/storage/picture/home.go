package picture

import (
	"slices"

	"entente/internal/answer"
	"entente/internal/frontier"
	"entente/internal/record"
	"entente/internal/storage/run"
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

// Claims reports whether a report is among a fact's claims. One that has been superseded is not.
func (p *Partition) Claims(key answer.Key, report record.Reference) bool {
	b := takeBench()
	defer benches.GiveBack(b)
	found, err := p.entry(&b.entry, keyOf(key))
	p.note(err)
	return found && slices.ContainsFunc(b.entry.Claims, func(c run.Claim) bool {
		t := c.Teller
		return c.Seq == report.Seq && t.Network == report.Network && t.Source == report.Source && t.Boot == report.Boot
	})
}
