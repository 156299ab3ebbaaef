package metadata

import (
	"maps"
	"slices"

	"example.org/entente/internal/base/sorted"
	"example.org/entente/internal/platform/trust"
)

// partedMemo is the kind of the statement that ends a Parting. Its body is the treaty's digest and the other network's name.
const partedMemo = "parted"

// A Parting is what is left of the link between a member that has signed its own leaving and one that stayed.
// It carries only what the leaver had saved by then.
type Parting struct {
	Treaty  string // the digest of the version that leaves it out
	With    string // the other network
	Leaving bool   // home is the one that left
}

func (p Parting) name() string { return p.Treaty + " " + p.With }

// End returns the statement that closes the link. That of a member which stayed tells the others that it has the last reports.
func (p Parting) End(id *trust.Identity) Document {
	return NewStatement(id, partedMemo, []byte(p.name()), !p.Leaving)
}

// Partings returns those of home that have not ended, by network. A pause holds one up at the gateway, like any link.
func (s *State) Partings() (open []Parting) {
	if len(s.others) == len(s.partners) {
		return nil
	}
	latest, signatures := map[string]Parting{}, s.votes(kindSignature)
	for _, d := range s.history {
		if parent := s.Draft(d.Treaty.Parent); parent != nil && slices.Contains(parent.text.anchors, s.home) {
			stays := func(a trust.Anchor) bool { return slices.Contains(d.text.anchors, a) }
			parts := func(a trust.Anchor) bool {
				return signatures[voter{a, d.Digest}].Parts && !stays(a) && !slices.ContainsFunc(d.text.anchors, func(stayer trust.Anchor) bool {
					return slices.Contains(signatures[voter{stayer, d.Digest}].Without, a.Network)
				})
			}
			for _, a := range parent.text.anchors {
				if delete(latest, a.Network); parts(a) && stays(s.home) || parts(s.home) && stays(a) {
					latest[a.Network] = Parting{d.Digest, a.Network, stays(a)}
				}
			}
		}
	}
	for _, network := range slices.Sorted(maps.Keys(latest)) {
		p := latest[network]
		ends := func(m Statement) bool { return m.Network == s.Home() && string(m.Body) == p.name() }
		if !slices.Contains(s.partners, network) && !slices.ContainsFunc(s.Statements(partedMemo), ends) {
			open = append(open, p)
		}
	}
	return open
}

// PartingWith returns the open Parting with a network, if there is one.
func (s *State) PartingWith(network string) (Parting, bool) {
	for _, p := range s.Partings() {
		if p.With == network {
			return p, true
		}
	}
	return Parting{}, false
}

// AwaitsLastReports reports whether a Parting with a network is open, and needs a link of its own.
// It does not once a partner has taken all the last reports that home is owed, and so relays them.
func (s *State) AwaitsLastReports(network string) bool {
	p, open := s.PartingWith(network)
	return open && (p.Leaving || !slices.ContainsFunc(s.Statements(partedMemo), func(m Statement) bool {
		return string(m.Body) == p.name() && slices.Contains(s.partners, m.Network) &&
			len(sorted.Minus(s.sharing.Withheld(network, m.Network), s.sharing.Withheld(network, s.Home()))) == 0
	}))
}

// TreatyDocuments returns a treaty's text and its signatures.
func (s *State) TreatyDocuments(digest string) []Document {
	return s.documents(func(h Held) bool { return treatyOf(s.held[h.ID]) == digest })
}
