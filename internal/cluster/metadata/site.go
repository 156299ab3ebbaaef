package metadata

import (
	"cmp"
	"errors"
	"slices"

	"example.org/entente/internal/platform/trust"
)

// A site says that the network has been taken over, and runs only on machines that hold a certain document of addresses. That one never
// crosses a link or comes with a restore. So anyone may deliver a site, and a machine that has only the site knows that it was left behind.
type site struct {
	Number    uint64 `json:"number"` // the highest counts; before any, it is 0
	Addresses []byte `json:"addresses"`
}

func (s *site) check() error {
	if s.Number == 0 || len(s.Addresses) != len(trust.DocumentID{}) {
		return errors.New("it has no number, or names no addresses")
	}
	return nil
}

// NewSite returns the documents by which the nodes of the latest map, at their present addresses, take the network over.
func (s *State) NewSite(root *trust.Root) []Document {
	m := s.LatestMap()
	next := addresses{Nodes: slices.Concat(m.Stores, m.Gateways)}
	for _, known := range s.MapsAhead() {
		next.Maps = slices.Compact(append(next.Maps, known.ID.Root()))
	}
	for _, word := range standingRehearsals(s) {
		next.Ends = append(next.Ends, word.ID)
	}
	placed := signAddresses(s, root, next)
	id := placed.ID()
	return []Document{placed, root.Document(kindSite, site{max(s.Site(s.Home())+1, neededSite(s)), id[:]})}
}

// latestSite returns nil if the network has never been taken over.
func (s *State) latestSite(network string) (latest *entry) {
	for _, e := range s.byKind[kindSite] {
		if e.Anchor.Network == network && (e.Anchor == s.home || s.counts(e)) &&
			(latest == nil || cmp.Or(cmp.Compare(e.body.(*site).Number, latest.body.(*site).Number), compareEntries(e, latest)) > 0) {
			latest = e
		}
	}
	return latest
}

// Site returns the number of the site that runs home or a member.
func (s *State) Site(network string) uint64 {
	if e := s.latestSite(network); e != nil {
		return e.body.(*site).Number
	}
	return 0
}

// SiteProof returns the documents that show that number to any node of the network. They all may cross a link.
func (s *State) SiteProof(network string) (docs []Document) {
	latest := s.latestSite(network)
	if latest == nil {
		return nil
	}
	for _, e := range s.parties[latest.Anchor].rotations {
		docs = append(docs, e.Document)
	}
	return append(docs, latest.Document)
}

// ErrSuperseded is why a node whose State is Superseded serves nothing.
var ErrSuperseded = errors.New("another site has taken the network over")

// Superseded reports whether home has been taken over by a site that this State is not of, as far as it can tell.
func (s *State) Superseded() bool {
	e := s.latestSite(s.Home())
	return e != nil && !s.Has(e.body.(*site).needs())
}

func (s *site) needs() trust.DocumentID { return trust.DocumentID(s.Addresses) }
